package jigsaw.server.takeover;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import jigsaw.host.Loop;
import jigsaw.mission.atlas.Atlas;
import jigsaw.mission.atlas.RegionCalls;
import jigsaw.mission.atlas.RegionLinks;
import jigsaw.mission.atlas.RegionMessages;
import jigsaw.mission.control.Administration;
import jigsaw.mission.control.AuditEntry;
import jigsaw.mission.control.Configuration;
import jigsaw.mission.control.Control;
import jigsaw.mission.control.NodeChanges;
import jigsaw.mission.control.Order;
import jigsaw.mission.control.Outcome;
import jigsaw.mission.control.RefusedChangeException;
import jigsaw.mission.control.StandInMoves;
import jigsaw.schema.atlas.StoredAddress;
import jigsaw.server.mirror.Partners;
import jigsaw.wire.Placement;

/**
 * Keeps this region's stand-ins on the right machines. It takes spares in, and revokes each
 * stand-in that one has relieved, or whose host is revoked. One worker owns it.
 */
final class HostWatch {
  private static final long RETRY_MICROS = 1_000_000;

  private final Control control;
  private final RegionCalls regions;
  private final Function<String, CompletableFuture<Administration.Change>> safeRevocation;
  private final Loop worker;
  private boolean ordering;

  HostWatch(RegionGuard.Parts parts, Loop worker) {
    control = parts.control();
    regions = parts.regions();
    safeRevocation = parts.safeRevocation();
    this.worker = worker;
  }

  void start() {
    regions.serve(SpareOffers.SERVICE, worker, this::takeSpare);
    control.subscribe(worker, _ -> look());
  }

  private CompletableFuture<byte[]> takeSpare(RegionLinks.Sender from, byte[] request) {
    Configuration known = control.current();
    Placement.Node offer = Atlas.nodeOf(RegionMessages.parse(StoredAddress.parser(), request));
    if (!known.atlas().hostsOf(Partners.own(known)).contains(from.region())
        || known.atlas().region(from.region()).stream()
            .flatMap(Partners::inService)
            .noneMatch(
                node -> node.name().equals(offer.name()) && node.host().equals(offer.host()))) {
      throw new RefusedChangeException(offer.name() + " is no node of its host");
    }
    Order order =
        new Order(
            "spare on %s at %d".formatted(offer.name(), known.revision()),
            "the cluster",
            "node-add",
            "its stand-ins are on fewer than three machines");
    return control.commit(order, StandInMoves.addSpare(offer)).thenApply(_ -> new byte[0]);
  }

  private void look() {
    if (ordering) {
      return;
    }
    Configuration known = control.current();
    Optional<String> hostless =
        Partners.inService(Partners.own(known))
            .map(Placement.Node::name)
            .filter(known.atlas()::runsOnRevokedHost)
            .findFirst();
    if (hostless.isPresent()) {
      await(revoke(hostless.get(), "its host is revoked", NodeChanges.revoke(hostless.get())));
    } else {
      StandInMoves.relieved(known).map(this::revokeIfSafe).ifPresent(this::await);
    }
  }

  private CompletableFuture<AuditEntry> revokeIfSafe(String name) {
    return safeRevocation
        .apply(name)
        .thenCompose(
            change -> revoke(name, "its work has moved to another machine", thenSpreading(change)));
  }

  private CompletableFuture<AuditEntry> revoke(
      String name, String why, Administration.Change change) {
    String id = "revoke %s at %d".formatted(name, control.current().revision());
    return control.commit(new Order(id, "the cluster", "node-revoke", why), change);
  }

  private static Administration.Change thenSpreading(Administration.Change change) {
    return (current, nowMs) -> {
      Outcome outcome = change.applyTo(current, nowMs);
      return new Outcome(StandInMoves.spreading(outcome.next()), outcome.changes());
    };
  }

  private void await(CompletableFuture<?> order) {
    ordering = true;
    var _ = order.whenCompleteAsync((_, _) -> worker.schedule(RETRY_MICROS, this::goOn), worker);
  }

  private void goOn() {
    ordering = false;
    look();
  }
}
