package jigsaw.server.takeover;

import jigsaw.host.Loop;
import jigsaw.mission.control.Configuration;
import jigsaw.mission.control.Control;
import jigsaw.mission.control.NodeChanges;
import jigsaw.mission.control.Order;
import jigsaw.server.mirror.Partners;
import jigsaw.wire.Placement;

/** Revokes each of this region's stand-ins whose host is revoked. One worker owns it. */
final class HostWatch {
  private static final long RETRY_MICROS = 1_000_000;

  private final Control control;
  private final Loop worker;
  private boolean ordering;

  HostWatch(Control control, Loop worker) {
    this.control = control;
    this.worker = worker;
  }

  void start() {
    control.subscribe(worker, _ -> look());
  }

  private void look() {
    Configuration known = control.current();
    Partners.inService(Partners.own(known))
        .map(Placement.Node::name)
        .filter(name -> !ordering && known.atlas().runsOnRevokedHost(name))
        .findFirst()
        .ifPresent(name -> revoke(name, known.revision()));
  }

  private void revoke(String name, long revision) {
    ordering = true;
    Order order =
        new Order(
            "revoke %s at %d".formatted(name, revision),
            "the cluster",
            "node-revoke",
            "its host is revoked");
    var _ =
        control
            .commit(order, NodeChanges.revoke(name))
            .whenCompleteAsync((_, _) -> worker.schedule(RETRY_MICROS, this::goOn), worker);
  }

  private void goOn() {
    ordering = false;
    look();
  }
}
