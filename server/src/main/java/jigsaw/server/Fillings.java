package jigsaw.server;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import jigsaw.host.Loop;
import jigsaw.mission.control.Configuration;
import jigsaw.mission.control.Control;
import jigsaw.mission.control.NodeChanges;
import jigsaw.mission.control.Order;
import jigsaw.mission.control.Outcome;
import jigsaw.mission.control.RefusedChangeException;
import jigsaw.squad.SquadStatus;
import jigsaw.squad.SquadTier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the control group when the squads that this node has gained are filled. Until then their
 * other replicas may hold the only copies of something, and are not replaced. A drain or
 * rebalancing also waits to hear that this node has caught up since it started.
 */
final class Fillings {
  private static final long LOOK_EVERY_MICROS = 250_000;

  private final Loop loop;
  private final Control control;
  private final SquadTier squads;
  private final int self;
  private @Nullable Configuration applied;
  private boolean busy;

  Fillings(Loop loop, Control control, SquadTier squads, int self) {
    this.loop = loop;
    this.control = control;
    this.squads = squads;
    this.self = self;
  }

  /** On the loop, once the squad tier has been given this configuration. */
  void follow(Configuration latest) {
    applied = latest;
    if (!busy) {
      look();
    }
  }

  private void look() {
    Configuration known = Objects.requireNonNull(applied);
    busy = known.unfilled().containsValue(self) || NodeChanges.hasPlannedMoves(known);
    if (!busy) {
      control.setReconciled(false);
    } else {
      boolean ready = squads.ready();
      var _ =
          squads
              .status()
              .thenCompose(
                  status -> {
                    control.setReconciled(
                        ready && status.squads().stream().allMatch(SquadStatus::reconciled));
                    return announce(known, status.squads());
                  })
              .whenComplete((_, _) -> loop.schedule(LOOK_EVERY_MICROS, this::look));
    }
  }

  private CompletableFuture<?> announce(Configuration known, List<SquadStatus> replicas) {
    List<Integer> filled =
        replicas.stream()
            .filter(SquadStatus::reconciled)
            .map(SquadStatus::squad)
            .filter(squad -> Objects.equals(known.unfilled().get(squad), self))
            .toList();
    if (filled.isEmpty()) {
      return CompletableFuture.completedFuture(filled);
    }
    String name = known.placement().nodes().get(self).name();
    return control.commit(
        new Order(
            name + " filled at " + known.revision(),
            "the cluster",
            "node-filled",
            name + " holds the evidence of " + filled.size() + " more squads"),
        (current, _) -> {
          if (current.placement().version() != known.placement().version()) {
            throw new RefusedChangeException("the placement has changed meanwhile");
          }
          return new Outcome(current.withFilled(filled), List.of());
        });
  }
}
