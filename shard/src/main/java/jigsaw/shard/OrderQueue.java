package jigsaw.shard;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.Control;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.FenceNeed;
import jigsaw.core.spec.Mission;
import jigsaw.host.Loop;
import jigsaw.shard.answer.Fencing;
import org.jspecify.annotations.Nullable;

/**
 * Orders that wait at this node. Each round takes all of them, fences all shards side by side if
 * they need it, and commits the orders in one entry. So they do not race each other, and a round
 * costs the same few round trips however many orders and shards there are. One loop owns it.
 */
final class OrderQueue {
  private static final long PATIENCE_NANOS = 30_000_000_000L;
  private static final long CONFIRM_PATIENCE_MS = 3000;
  private static final long PAUSE_MICROS = 100_000;

  /**
   * Orders are worked out for a window that is seconds away, so a round takes no more after this.
   */
  private static final long MOST_WORK_NANOS = 500_000_000;

  /** Another revision got in first. */
  private static final class SupersededException extends RuntimeException {}

  private record Waiting(
      Order order,
      Administration.Change change,
      CompletableFuture<AuditEntry> result,
      long sinceNanos) {}

  /** An order of a round, with what it does after those before it. */
  private record Step(Waiting waiting, Outcome outcome, long fromMs) {}

  private final Control control;
  private final MissionTier tier;
  private final Loop loop;
  private final @Nullable OrderQueue fencing;
  private final List<Waiting> queue = new ArrayList<>();
  private boolean busy;

  /** Some shard has decided the windows before this, as far as the waiting orders have learnt. */
  private long decidedToMs;

  /** The waiting orders were too large for one entry. */
  private boolean oneByOne;

  /** The last round committed nothing, so the next asks that other orders wait for it. */
  private boolean overtaken;

  /** With {@code fencing}, this queue waits for no shard, and hands on each order that must. */
  OrderQueue(Control control, MissionTier tier, Loop loop, @Nullable OrderQueue fencing) {
    this.fencing = fencing;
    this.control = control;
    this.tier = tier;
    this.loop = loop;
  }

  void add(Order order, Administration.Change change, CompletableFuture<AuditEntry> result) {
    queue.add(new Waiting(order, change, result, loop.monotonicNanos()));
    if (!busy) {
      busy = true;
      beginRound();
    }
  }

  /** Lifts the fences at a revision, by using up the one that they wait for. */
  void abandon(long revision) {
    Order order =
        new Order("fence " + revision, "the cluster", "change-abandon", "it did not complete");
    var _ = control.commit(order, only(revision, (current, _) -> new Outcome(current, List.of())));
  }

  private void beginRound() {
    queue.removeIf(waiting -> waiting.result.isDone());
    if (queue.isEmpty()) {
      busy = false;
      oneByOne = false;
      overtaken = false;
      decidedToMs = 0;
    } else if (fencing != null) {
      fence(control.current());
    } else {
      confirmAndFence();
    }
  }

  /** A fence that the control group could not lift would hold up verdicts for nothing. */
  private void confirmAndFence() {
    if (overtaken) {
      control.claimTurn();
    }
    var _ =
        control
            .confirm(CONFIRM_PATIENCE_MS)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    fence(control.current());
                  } else {
                    queue.forEach(waiting -> waiting.result.completeExceptionally(failure));
                    beginRound();
                  }
                },
                loop);
  }

  private void fence(Configuration base) {
    List<Step> steps = workOut(base);
    if (steps.isEmpty()) {
      beginRound();
      return;
    }
    long fromMs = steps.stream().mapToLong(Step::fromMs).min().orElseThrow();
    List<CompletableFuture<Fencing>> answers =
        IntStream.range(0, fromMs == Mission.NO_END ? 0 : base.placement().shardCount())
            .mapToObj(shard -> tier.fence(shard, base.revision(), fromMs))
            .toList();
    var _ =
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
            .whenCompleteAsync((_, failure) -> onFences(base, steps, answers, failure), loop);
  }

  private List<Step> workOut(Configuration base) {
    long startNanos = loop.monotonicNanos();
    List<Step> steps = new ArrayList<>();
    Configuration next = base;
    for (Waiting waiting : List.copyOf(queue)) {
      try {
        base.entryOf(waiting.order).ifPresent(waiting.result::complete);
        if (!waiting.result.isDone() && next.entryOf(waiting.order).isEmpty()) {
          Step step = workOut(waiting, next);
          if (fencing != null && step.fromMs != Mission.NO_END) {
            queue.remove(waiting);
            fencing.add(waiting.order, waiting.change, waiting.result);
            continue;
          }
          steps.add(step);
          next = step.outcome.next().audited(loop.wallMs(), waiting.order, step.outcome.changes());
        }
      } catch (RuntimeException e) {
        // A refusal that may rest on earlier steps counts only once those have committed.
        if (steps.isEmpty()) {
          waiting.result.completeExceptionally(e);
        }
      }
      if (!steps.isEmpty() && (oneByOne || loop.monotonicNanos() - startNanos > MOST_WORK_NANOS)) {
        break;
      }
    }
    return steps;
  }

  private Step workOut(Waiting waiting, Configuration before) {
    long nowMs = loop.wallMs();
    Outcome outcome = waiting.change.applyTo(before, nowMs);
    FenceNeed need = FenceNeed.of(before, outcome.next(), nowMs);
    if (need.changeFromMs() < decidedToMs) {
      throw new RefusedChangeException(
          "windows before %s are decided, and a change cannot reach back to them"
              .formatted(Instant.ofEpochMilli(decidedToMs)));
    }
    return new Step(waiting, outcome, need.fromMs());
  }

  private void onFences(
      Configuration base,
      List<Step> steps,
      List<CompletableFuture<Fencing>> answers,
      @Nullable Throwable failure) {
    List<Fencing> heard =
        answers.stream()
            .filter(answer -> !answer.isCompletedExceptionally())
            .map(CompletableFuture::resultNow)
            .toList();
    long standing = heard.stream().filter(Fencing.Standing.class::isInstance).count();
    if (standing == answers.size()) {
      commit(base, steps);
      return;
    }
    for (Fencing answer : heard) {
      if (answer instanceof Fencing.TooEarly(long earliestMs)) {
        decidedToMs = Math.max(decidedToMs, earliestMs);
      }
    }
    if (standing > 0) {
      abandon(base.revision());
    }
    if (failure != null) {
      steps.forEach(step -> step.waiting.result.completeExceptionally(causeOf(failure)));
    }
    overtaken = failure == null;
    tryAgain(PAUSE_MICROS);
  }

  /** The last order's proposal carries the entries of those before it. */
  private void commit(Configuration base, List<Step> steps) {
    Step last = steps.getLast();
    var _ =
        control
            .commit(
                last.waiting.order, only(base.revision(), (_, _) -> last.outcome), fencing == null)
            .whenCompleteAsync((_, failure) -> onCommit(steps, failure), loop);
  }

  private void onCommit(List<Step> steps, @Nullable Throwable failure) {
    if (failure instanceof RefusedChangeException && steps.size() > 1) {
      oneByOne = true;
    } else if (failure != null && !(failure instanceof SupersededException)) {
      steps.forEach(step -> step.waiting.result.completeExceptionally(failure));
    }
    overtaken = failure instanceof SupersededException;
    answerCommitted();
    tryAgain(0);
  }

  private void answerCommitted() {
    Configuration current = control.current();
    for (Waiting waiting : queue) {
      try {
        current.entryOf(waiting.order).ifPresent(waiting.result::complete);
      } catch (RefusedChangeException e) {
        waiting.result.completeExceptionally(e);
      }
    }
  }

  private void tryAgain(long pauseMicros) {
    for (Waiting waiting : queue) {
      if (loop.monotonicNanos() - waiting.sinceNanos > PATIENCE_NANOS) {
        waiting.result.completeExceptionally(
            new TimeoutException("other changes keep getting in first"));
      }
    }
    loop.schedule(pauseMicros, this::beginRound);
  }

  private static Administration.Change only(long revision, Administration.Change change) {
    return (current, nowMs) -> {
      if (current.revision() != revision) {
        throw new SupersededException();
      }
      return change.applyTo(current, nowMs);
    };
  }

  private static Throwable causeOf(Throwable failure) {
    return Objects.requireNonNullElse(failure.getCause(), failure);
  }
}
