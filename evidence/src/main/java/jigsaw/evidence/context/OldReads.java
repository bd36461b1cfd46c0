package jigsaw.evidence.context;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.core.log.LogKind;
import jigsaw.evidence.store.EvidenceStore;
import jigsaw.evidence.store.Wanted;

/**
 * Keeps a stripe's jobs from waiting for the disk. A job asks whether evidence is at hand before it
 * reads, and stops if not. Its next step then runs once a worker has fetched what it missed.
 */
public final class OldReads {
  private static final int MOST_MISSES = 64;
  private static final long SLOWEST_READ_MS = 1000;

  /** For each queue. It bounds the memory of what has been fetched and waits for its job. */
  private static final int MOST_UNDER_WAY = 64;

  private static final class Line {
    final Deque<Runnable> waiting = new ArrayDeque<>();
    int underWay;

    void advance() {
      for (; underWay < MOST_UNDER_WAY && !waiting.isEmpty(); underWay++) {
        waiting.remove().run();
      }
    }
  }

  private final EvidenceStore store;
  private final StripeContext stripe;
  private final Map<Scheduler.Queue, Line> lines = new EnumMap<>(Scheduler.Queue.class);
  private final Set<Wanted> missed = new LinkedHashSet<>();

  private int fetching;
  private long progressMs;

  OldReads(StripeContext stripe, EvidenceStore store) {
    this.stripe = stripe;
    this.store = store;
  }

  /** For how long the worker has been stuck, or 0 if that is still within a slow read's time. */
  public long hungMs() {
    long waitMs = fetching == 0 ? 0 : stripe.nowMs() - progressMs;
    return waitMs > SLOWEST_READ_MS ? waitMs : 0;
  }

  public boolean isAtHand(Wanted wanted) {
    boolean atHand = store.isAtHand(wanted);
    if (!atHand && missed.size() < MOST_MISSES && missed.stream().noneMatch(wanted::isOfTheLogOf)) {
      missed.add(wanted);
    }
    return atHand;
  }

  /** The same for an entry, after which the job will read on up to {@code through}. */
  public boolean isAtHand(int agent, LogKind log, long number, long through) {
    return isAtHand(new Wanted.Entry(agent, log, number, number, through));
  }

  /** A step begins, so what was missed before is not its own. */
  public void begin() {
    missed.clear();
  }

  public boolean hasMissed() {
    return !missed.isEmpty();
  }

  /** Queues the job's next step, behind the fetching of whatever this step has missed. */
  public void resume(Scheduler.Queue queue, Scheduler.Job step) {
    List<Wanted> wanted = List.copyOf(missed);
    missed.clear();
    Scheduler.Job next =
        () -> {
          begin();
          return step.run();
        };
    if (wanted.isEmpty()) {
      stripe.scheduler().defer(queue, next);
    } else {
      Line line = lines.computeIfAbsent(queue, _ -> new Line());
      line.waiting.add(() -> fetch(wanted, queue, line, next));
      line.advance();
    }
  }

  private void fetch(List<Wanted> wanted, Scheduler.Queue queue, Line line, Scheduler.Job next) {
    progressMs = fetching++ == 0 ? stripe.nowMs() : progressMs;
    store.fetch(
        wanted,
        putAtHand -> {
          fetching--;
          progressMs = stripe.nowMs();
          Scheduler.Job job =
              () -> {
                putAtHand.run();
                line.underWay--;
                line.advance();
                return next.run();
              };
          stripe.scheduler().defer(queue, job);
        });
  }
}
