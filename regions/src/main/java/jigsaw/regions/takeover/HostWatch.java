package jigsaw.regions.takeover;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.proto.RegionMessages;
import jigsaw.api.region.RegionMap;
import jigsaw.control.Control;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.StandInMoves;
import jigsaw.control.region.RegionCalls;
import jigsaw.control.region.RegionLinks;
import jigsaw.host.Loop;
import jigsaw.regions.mirror.Partners;
import jigsaw.schema.atlas.StoredAddress;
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
    Placement.Node offer = RegionMap.nodeOf(RegionMessages.parse(StoredAddress.parser(), request));
    if (!known.regionMap().hostsOf(Partners.own(known)).contains(from.region())
        || known.regionMap().region(from.region()).stream()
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
            .filter(known.regionMap()::runsOnRevokedHost)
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
