package jigsaw.regions.takeover;

import jigsaw.api.configuration.Configuration;
import jigsaw.api.region.RegionMap;
import jigsaw.control.Control;
import jigsaw.control.placement.Growth;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.StandInMoves;
import jigsaw.control.region.RegionCalls;
import jigsaw.host.Loop;
import jigsaw.regions.mirror.Partners;
import jigsaw.wire.Placement;

/**
 * Offers this node's process to each hosted region that is short of machines. One worker owns it.
 */
final class SpareOffers {
  static final String SERVICE = "spare-stand-in";
  private static final long TICK_MICROS = 2_000_000;
  private static final long PATIENCE_MS = 2000;

  private final Control control;
  private final RegionCalls regions;
  private final StandInHost host;
  private final Loop worker;

  SpareOffers(Control control, RegionCalls regions, StandInHost host, Loop worker) {
    this.control = control;
    this.regions = regions;
    this.host = host;
    this.worker = worker;
  }

  void start() {
    worker.schedule(TICK_MICROS, this::tick);
  }

  private void tick() {
    start();
    Configuration known = control.current();
    int self = regions.links().self();
    if (!control.confirmed()
        || NodeChanges.drained(known).contains(self)
        || Growth.newNodes(known).contains(self)) {
      return;
    }
    Placement.Node own = known.placement().nodes().get(self);
    for (RegionMap.Region region : known.regionMap().regions()) {
      if (!own.isStandIn()
          && Partners.regionMapOf(known).hostsOf(region).contains(known.region())
          && StandInMoves.wantsSpareOn(own.name(), region.nodes())) {
        StandInPorts.on(own.host(), known, 0)
            .filter(host::hasFreePorts)
            .findFirst()
            .ifPresent(port -> offer(region, own, port));
      }
    }
  }

  private void offer(RegionMap.Region region, Placement.Node own, int port) {
    byte[] offer = RegionMap.addressOf(StandInPorts.beside(own, own.name(), port)).toByteArray();
    var _ = regions.call(region.name(), SERVICE, offer, PATIENCE_MS);
  }
}
