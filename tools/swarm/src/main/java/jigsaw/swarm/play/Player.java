package jigsaw.swarm.play;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import jigsaw.core.rule.Urgency;
import jigsaw.core.spec.Mission;
import jigsaw.files.trace.TraceLine;
import jigsaw.host.Loop;

/**
 * Plays one share's lines, and the windows' ends between them, on its agents' loop. What was past
 * when it started is played as fast as the cluster takes it; all else at its time, whatever the
 * cluster does.
 */
final class Player {
  /** Sockets get their turn after this many lines. */
  private static final int LINES_PER_TURN = 256;

  /** So many lines share one reading of the clock. */
  private static final int LINES_PER_STEP = 32;

  /** In the past, how much is played between two looks at the cluster's progress. */
  private static final int ITEMS_PER_LOOK = 20_000;

  private static final int ITEMS_PER_MARKER = 10;
  private static final long POLL_MICROS = 2000;

  /** A sleep this long at most notices a clock that steps. */
  private static final long MAX_SLEEP_MICROS = 1_000_000;

  private final Loop loop;
  private final Mission mission;
  private final Share.Cast cast;
  private final List<Unit> units;
  private final FleetLayout layout;
  private final Lines trace;
  private final int burstMs;
  private final TraceClock clock;
  private final Tally tally;
  private final long liveFromMs;
  private final long pastUntilMs = SharedClock.nowMs();
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private long window;
  private int linesInTurn;
  private int itemsSinceLook;
  private boolean waiting;
  private boolean live;

  Player(Share.Cast cast, Mission mission, Lines trace, int burstMs, Tally tally, SwarmRun run) {
    loop = cast.loop();
    this.cast = cast;
    units = cast.units();
    clock = cast.clock();
    this.mission = mission;
    this.trace = trace;
    this.burstMs = burstMs;
    this.tally = tally;
    layout = run.layout();
    liveFromMs = run.liveFromMs();
    // A workload states when it is live. A file is live once the player has reached the present.
    live = run.generated();
    window = mission.firstWindow();
  }

  /** Completes, on the loop, when all is played and the links have carried what they can. */
  CompletableFuture<Void> start() {
    loop.execute(this::play);
    return finished;
  }

  /** Whether it is held up by the cluster. */
  boolean waiting() {
    return waiting;
  }

  private void play() {
    for (linesInTurn = 0; linesInTurn < LINES_PER_TURN; ) {
      if (!step()) {
        return;
      }
    }
    loop.schedule(0, this::play);
  }

  /** Plays one thing and returns true, or arranges to carry on later. */
  private boolean step() {
    TraceLine line = trace.peek();
    if ((line == null && !trace.ended()) || !cast.accepting()) {
      loop.schedule(POLL_MICROS / 2, this::play);
      return false;
    }
    long lineMs = line == null ? Long.MAX_VALUE : (line.timeMs() / burstMs + 1) * burstMs - 1;
    long windowEndMs = window <= mission.lastWindow() ? mission.endOf(window) : Long.MAX_VALUE;
    long dueMs = Math.min(lineMs, windowEndMs);
    if (dueMs == Long.MAX_VALUE) {
      units.forEach(Unit::resume);
      units.forEach(Unit::markNow);
      await(PlayerWaits.drained(units), () -> finished.complete(null));
      return false;
    }
    long lateMicros = SharedClock.nowMicros() - dueMs * 1000;
    if (lateMicros < 0) {
      live = true;
      clock.allow(dueMs);
      loop.schedule(Math.min(-lateMicros, MAX_SLEEP_MICROS), this::play);
      return false;
    }
    boolean past = dueMs < pastUntilMs;
    if (past && itemsSinceLook >= ITEMS_PER_LOOK) {
      itemsSinceLook = 0;
      await(PlayerWaits.clusterKeepsUp(units), this::play);
      return false;
    }
    clock.reach(dueMs);
    if (line == null || windowEndMs <= lineMs) {
      endWindow(past);
      return true;
    }
    int lines = 1;
    if (line instanceof TraceLine.Recorded) {
      lines = recordDue(dueMs, past);
    } else {
      trace.advance();
    }
    linesInTurn += lines;
    if (dueMs >= liveFromMs && live) {
      tally.lateness.record(dueMs, lateMicros, lines);
    } else if (dueMs >= liveFromMs) {
      tally.catchUpLines += lines;
    }
    return !(line instanceof TraceLine.LinkChange change) || changeLinks(change, past);
  }

  private void endWindow(boolean past) {
    window++;
    linesInTurn++;
    itemsSinceLook += ITEMS_PER_MARKER * units.size();
    if (past) {
      units.forEach(Unit::markNow);
    } else {
      units.forEach(Unit::alive);
    }
  }

  /** Records a few of the next lines, as far as they are events and due, and counts them. */
  private int recordDue(long dueMs, boolean past) {
    int lines = 0;
    while (lines < LINES_PER_STEP
        && cast.accepting()
        && trace.peek() instanceof TraceLine.Recorded next
        && next.timeMs() <= dueMs) {
      // The past is played faster than timers run, so none of it can be left to one.
      unit(next.agent()).record(next.event(), past ? Urgency.NOW : trace.foreseen());
      trace.advance();
      lines++;
    }
    tally.events += lines;
    itemsSinceLook += lines;
    return lines;
  }

  private boolean changeLinks(TraceLine.LinkChange change, boolean past) {
    List<Unit> changed = change.agents().stream().map(this::unit).toList();
    if (!past) {
      CompletableFuture<Void> _ = apply(change, changed);
      return true;
    }
    await(
        PlayerWaits.readyFor(change, changed),
        () -> {
          CompletableFuture<Void> applied = apply(change, changed);
          await(applied::isDone, this::play);
        });
    return false;
  }

  private static CompletableFuture<Void> apply(TraceLine.LinkChange change, List<Unit> changed) {
    return CompletableFuture.allOf(
        changed.stream().map(unit -> unit.apply(change)).toArray(CompletableFuture<?>[]::new));
  }

  private void await(BooleanSupplier condition, Runnable then) {
    waiting = !condition.getAsBoolean();
    loop.schedule(waiting ? POLL_MICROS : 0, waiting ? () -> await(condition, then) : then);
  }

  private Unit unit(int agent) {
    return units.get(layout.slotOf(agent));
  }
}
