package jigsaw.mission;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import jigsaw.consensus.Group;
import jigsaw.core.spec.Mission;
import jigsaw.host.Loop;
import jigsaw.mission.control.Administration;
import jigsaw.mission.control.AuditEntry;
import jigsaw.mission.control.Configuration;
import jigsaw.mission.control.Control;
import jigsaw.mission.control.Order;
import jigsaw.mission.control.Outcome;
import jigsaw.mission.control.RefusedChangeException;
import jigsaw.mission.query.Fencing;
import org.jspecify.annotations.Nullable;

/**
 * Commits a change of rules, places or the roster, or an end of service that lies ahead, only after
 * every shard has fenced off the windows that it applies to. A fence belongs to one revision of the
 * configuration, and the change can commit only as the very next. So whatever the next revision is,
 * it tells each shard the outcome.
 */
public final class FencedAdministration implements Administration {
  private static final long WATCH_MICROS = 1_000_000;
  private static final int WATCHES_TO_ABANDON = 5;
  private static final int TRIES = 20;
  private static final long PAUSE_MICROS = 100_000;

  /** Another revision got in first. */
  private static final class SupersededException extends RuntimeException {}

  private final Control control;
  private final MissionTier tier;
  private final Loop loop;
  private long watchedRevision;
  private int watches;

  public FencedAdministration(Control control, MissionTier tier, Loop loop) {
    this.control = control;
    this.tier = tier;
    this.loop = loop;
    loop.execute(this::watch);
  }

  @Override
  public Configuration current() {
    return control.current();
  }

  @Override
  public CompletableFuture<Long> confirm(long patienceMs) {
    return control.confirm(patienceMs);
  }

  @Override
  public CompletableFuture<AuditEntry> commit(Order order, Change change) {
    Attempts attempts = new Attempts(order, change);
    loop.execute(attempts::next);
    return attempts.result;
  }

  /** A fence whose author has gone is lifted by using up the revision that it waits for. */
  private void watch() {
    long revision = current().revision();
    watches = tier.isFencedAt(revision) && revision == watchedRevision ? watches + 1 : 0;
    watchedRevision = revision;
    if (watches > 0 && watches % WATCHES_TO_ABANDON == 0) {
      Order order =
          new Order("fence " + revision, "the cluster", "change-abandon", "it did not complete");
      CompletableFuture<AuditEntry> _ =
          control.commit(order, only(revision, new Outcome(current(), List.of())));
    }
    loop.schedule(WATCH_MICROS, this::watch);
  }

  private static Change only(long revision, Outcome outcome) {
    return (current, _) -> {
      if (current.revision() != revision) {
        throw new SupersededException();
      }
      return outcome;
    };
  }

  private final class Attempts {
    final CompletableFuture<AuditEntry> result = new CompletableFuture<>();
    private final Order order;
    private final Change change;
    private int tries;

    Attempts(Order order, Change change) {
      this.order = order;
      this.change = change;
    }

    void next() {
      Configuration base = current();
      base.entryOf(order).ifPresent(result::complete);
      if (result.isDone()) {
        return;
      }
      try {
        Outcome outcome = change.applyTo(base, loop.wallMs());
        Mission next = outcome.next().mission();
        long fromMs = next.history().agreesWithUntilMs(base.mission().changeNumber());
        boolean onlyEnds = fromMs == Mission.NO_END;
        CompletableFuture<AuditEntry> _ =
            fence(base, onlyEnds ? comingEndMs(base.mission(), next) : fromMs, onlyEnds)
                .thenCompose(_ -> control.commit(order, only(base.revision(), outcome)))
                .whenCompleteAsync(this::finish, loop);
      } catch (RuntimeException e) {
        result.completeExceptionally(e);
      }
    }

    /**
     * The first new end of service that no shard should have judged yet. An earlier one is the
     * operator's word on the past, which the verdicts given so far did not have.
     */
    private long comingEndMs(Mission before, Mission next) {
      long judgedToMs = loop.wallMs() + next.windowMs() / 2;
      return next.history().services().entrySet().stream()
          .filter(entry -> entry.getValue().leavesMs() != before.service(entry.getKey()).leavesMs())
          .mapToLong(entry -> entry.getValue().leavesMs())
          .filter(leavesMs -> leavesMs > judgedToMs && tries < TRIES / 2)
          .reduce(Mission.NO_END, Math::min);
    }

    private CompletableFuture<?> fence(Configuration base, long fromMs, boolean onlyEnds) {
      if (fromMs == Mission.NO_END) {
        return CompletableFuture.completedFuture(true);
      }
      // A fence that the control group could not lift would hold up verdicts for nothing.
      if (control.member().filter(member -> member.leader() != Group.NO_LEADER).isEmpty()) {
        return CompletableFuture.failedFuture(
            new TimeoutException("this node is not in a control group that has a leader"));
      }
      CompletableFuture<?> all = CompletableFuture.completedFuture(true);
      for (int next = 0; next < base.placement().shardCount(); next++) {
        int shard = next;
        all =
            all.thenCompose(_ -> tier.fence(shard, base.revision(), fromMs))
                .thenAccept(answer -> requireStanding(answer, onlyEnds));
      }
      return all;
    }

    private static void requireStanding(Fencing answer, boolean onlyEnds) {
      switch (answer) {
        case Fencing.Standing _ -> {}
        case Fencing.Superseded _ -> throw new SupersededException();
        // The next try takes a later window, or finds that the stated time is not ahead.
        case Fencing.TooEarly _ when onlyEnds -> throw new SupersededException();
        case Fencing.TooEarly(long earliestMs) ->
            throw new RefusedChangeException(
                "windows before %s are decided, and a change cannot reach back to them"
                    .formatted(Instant.ofEpochMilli(earliestMs)));
      }
    }

    private void finish(@Nullable AuditEntry entry, @Nullable Throwable failure) {
      Throwable cause =
          failure != null && failure.getCause() != null ? failure.getCause() : failure;
      if (cause == null) {
        result.complete(entry);
      } else if (!(cause instanceof SupersededException)) {
        result.completeExceptionally(cause);
      } else if (++tries < TRIES) {
        loop.schedule(PAUSE_MICROS, this::next);
      } else {
        result.completeExceptionally(new TimeoutException("other changes keep getting in first"));
      }
    }
  }
}
