package jigsaw.evidence.repair;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.query.CopyCheck;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;

/**
 * Finds out which replicas are up to date: reconciled, on a disk that is verified and has room, and
 * holding all that their peers hold after the question. No flag could say so, because a replica
 * that falls behind need not notice.
 */
public final class CopyChecker {
  private static final long PATIENCE_MS = 1500;
  private static final String FETCHING = "it is still comparing or fetching its squads' evidence";

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final Reconciler reconciler;

  /** Those who ask during a round share the next, since this one began before their question. */
  private final List<Consumer<CopyCheck>> waiting = new ArrayList<>();

  private boolean running;

  public CopyChecker(
      StripeContext stripe, StoredLogs logs, Replicas replicas, Reconciler reconciler) {
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.reconciler = reconciler;
  }

  public void check(Consumer<CopyCheck> answer) {
    waiting.add(answer);
    startIfDue();
  }

  private void startIfDue() {
    if (!running && !waiting.isEmpty()) {
      running = true;
      Round round = new Round(List.copyOf(waiting));
      waiting.clear();
      round.start();
    }
  }

  /** What rules the replica out whatever its peers hold, or nothing. */
  private String obstacle(SquadReplica squad) {
    if (!logs.isFit()) {
      return logs.isFull() ? "its disk is full" : "it is still checking its disk for damage";
    }
    return squad.isReconciled() && !squad.isDropped() ? "" : lag(squad);
  }

  private String lag(SquadReplica squad) {
    String silent =
        squad.peersAmong(squad.membership().members()).stream()
            .filter(peer -> !peer.isHeard(stripe.nowMs()))
            .map(peer -> stripe.peers().nameOf(peer.node))
            .collect(Collectors.joining(" and "));
    return silent.isEmpty() ? FETCHING : "it cannot compare its evidence with that of " + silent;
  }

  private final class Round {
    private final List<Consumer<CopyCheck>> askers;
    private final List<SquadReplica> caughtUp = new ArrayList<>();
    private final Set<String> lacks = new LinkedHashSet<>();
    private int open;

    Round(List<Consumer<CopyCheck>> askers) {
      this.askers = askers;
    }

    void start() {
      for (SquadReplica squad : replicas.squads()) {
        if (squad.isLearner()) {
          lacks.add(FETCHING);
        } else if (admits(squad)) {
          open++;
          reconciler.awaitAcknowledged(squad, PATIENCE_MS, passed -> onBarrier(squad, passed));
        }
      }
      finishIfDone();
    }

    private boolean admits(SquadReplica squad) {
      String obstacle = obstacle(squad);
      if (!obstacle.isEmpty()) {
        lacks.add(obstacle);
      }
      return obstacle.isEmpty();
    }

    private void onBarrier(SquadReplica squad, boolean passed) {
      if (passed) {
        caughtUp.add(squad);
      } else {
        lacks.add(lag(squad));
      }
      open--;
      finishIfDone();
    }

    private void finishIfDone() {
      if (open == 0) {
        // Damage may have been found meanwhile.
        List<Integer> upToDate =
            caughtUp.stream().filter(this::admits).map(squad -> squad.index).toList();
        CopyCheck result = new CopyCheck(upToDate, List.copyOf(lacks));
        askers.forEach(asker -> asker.accept(result));
        running = false;
        stripe.loop().execute(CopyChecker.this::startIfDue);
      }
    }
  }
}
