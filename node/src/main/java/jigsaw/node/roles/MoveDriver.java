package jigsaw.node.roles;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.consensus.Group;
import jigsaw.control.Control;
import jigsaw.control.admin.Outcome;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.evidence.SquadTier;
import jigsaw.evidence.query.MoveProgress;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * While squads move, tells the control group's members how far this node's replicas have come. On
 * the leader it also commits the steps that are due. It does nothing while no squad moves.
 */
final class MoveDriver {
  private static final String TOPIC = "moves";
  private static final int FORMAT = 1;

  private final Loop loop;
  private final Peers peers;
  private final Control control;
  private final SquadTier squads;
  private final MoveTracker tracker = new MoveTracker();
  private CompletableFuture<?> commit = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> report = CompletableFuture.completedFuture(null);
  private @Nullable Configuration applied;
  private boolean ticking;

  MoveDriver(Loop loop, Peers peers, Control control, SquadTier squads) {
    this.loop = loop;
    this.peers = peers;
    this.control = control;
    this.squads = squads;
    peers.listen(TOPIC, loop, (node, _, message) -> receive(node, new ByteReader(message)));
  }

  /** On the loop, once the squad tier has been given this configuration. */
  void follow(Configuration latest) {
    applied = latest;
    if (!ticking) {
      tick();
    }
  }

  private void tick() {
    Configuration latest = Objects.requireNonNull(applied);
    Placement known = latest.placement();
    boolean leading = control.member().map(Group::leading).orElse(false);
    List<MoveTracker.Step> due = tracker.tick(latest, leading);
    ticking = known.hasMoves();
    if (ticking) {
      if (report.isDone()) {
        report = squads.moveProgress().thenAccept(own -> send(own, known.controlMembers()));
      }
      if (!due.isEmpty() && commit.isDone()) {
        commit = take(due, known);
      }
      loop.schedule(MoveTracker.TICK_MS * 1000, this::tick);
    }
  }

  private void send(List<MoveProgress> progress, List<Integer> nodes) {
    byte[] message = new ByteWriter().u8(FORMAT).list(progress, MoveProgress::write).toBytes();
    nodes.forEach(node -> peers.send(node, TOPIC, message));
  }

  private void receive(int node, ByteReader in) {
    in.version(FORMAT, "a report on moves");
    tracker.heard(node, in.list(MoveProgress::read));
  }

  private CompletableFuture<?> take(List<MoveTracker.Step> steps, Placement known) {
    MoveTracker.Kind kind = steps.getFirst().kind();
    String id = "%s at placement %d".formatted(kind.action, known.version());
    return control.commit(
        new Order(id, "the cluster", kind.action, kind.reason),
        (current, _) -> {
          if (current.placement().version() != known.version()) {
            throw new RefusedChangeException("the placement has changed meanwhile");
          }
          return new Outcome(
              current.withPlacement(MoveTracker.apply(steps, known)),
              MoveTracker.describe(steps, known));
        });
  }
}
