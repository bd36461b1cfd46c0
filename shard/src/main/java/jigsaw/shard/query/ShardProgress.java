package jigsaw.shard.query;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.host.Loop;
import jigsaw.shard.state.CommittedFeed;

/**
 * Whether the shard still decides, as one member sees it. A shard can have a leader and answer
 * reads while it decides nothing. A leader that does decide commits the time at least every {@link
 * #BEAT_MS}, so the log itself tells, whatever the cause. One loop owns it.
 */
public final class ShardProgress {
  public static final long BEAT_MS = 500;

  /** With the feed's own wait for a silent member, readers know within 3 s. */
  private static final long STALLED_AFTER_MS = 1800;

  private static final long PROOF_PATIENCE_MICROS = 2 * BEAT_MS * 1000;

  private final Loop loop;
  private final CommittedFeed state;
  private final Set<Consumer<Boolean>> waiting = new LinkedHashSet<>();
  private long timeMs;
  private long movedNanos;

  ShardProgress(Loop loop, CommittedFeed state) {
    this.loop = loop;
    this.state = state;
    timeMs = state.timeMs();
    movedNanos = loop.monotonicNanos();
  }

  /** Call it after each entry. A time that is ahead of the clock cannot rise, and need not. */
  void onEntry() {
    boolean moved = state.timeMs() > timeMs || state.timeMs() >= loop.wallMs();
    timeMs = state.timeMs();
    if (moved) {
      movedNanos = loop.monotonicNanos();
      List<Consumer<Boolean>> proved = List.copyOf(waiting);
      waiting.clear();
      // What they go on to do must not hold up the entries that follow.
      proved.forEach(then -> loop.execute(() -> then.accept(true)));
    }
  }

  boolean isMoving() {
    return loop.monotonicNanos() - movedNanos < STALLED_AFTER_MS * 1_000_000;
  }

  /**
   * Says whether the shard decides. Call it after a linearizable read. An old time moves too while
   * a member catches up with a stalled shard, so only the next entry can tell that from a busy one.
   */
  void confirm(Consumer<Boolean> deciding) {
    if (isMoving() && loop.wallMs() - state.timeMs() < STALLED_AFTER_MS) {
      deciding.accept(true);
      return;
    }
    waiting.add(deciding);
    loop.schedule(
        PROOF_PATIENCE_MICROS,
        () -> {
          if (waiting.remove(deciding)) {
            deciding.accept(false);
          }
        });
  }
}
