package jigsaw.swarm.generate;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.RuleSpec;
import jigsaw.swarm.generate.fleet.Cell;
import jigsaw.swarm.generate.fleet.Fleet;
import jigsaw.swarm.generate.fleet.PlannedAgent;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Site;
import jigsaw.swarm.generate.fleet.WorkArea;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.generate.fleet.Zone;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/** States a planned fleet as a mission. */
final class MissionMaker {
  private static final GeometryFactory SHAPES = new GeometryFactory();
  private static final double POSITION_ERROR_M = 30;
  private static final double BUILDING_M = 30;

  private final Fleet fleet;
  private final Budgets budgets;

  MissionMaker(Fleet fleet, Budgets budgets) {
    this.fleet = fleet;
    this.budgets = budgets;
  }

  Mission make(Workload workload, long startsMs, List<Route> routes) {
    List<PlaceSpec> sites = new ArrayList<>();
    List<PlaceSpec> zones = new ArrayList<>();
    List<PlaceSpec> cells = new ArrayList<>();
    for (WorkArea area : fleet.areas) {
      area.sites.forEach(site -> sites.add(site(area, site)));
      area.zones.forEach(zone -> zones.add(zone(area, zone)));
      area.cells.forEach(cell -> cells.add(cell(area, cell)));
    }
    for (WorkArea area : fleet.busiestAreas) {
      zones.add(
          new PlaceSpec(
              "zone-" + (zones.size() + 1), outlineOf(area), budgets.underAround(area.members)));
    }
    if (fleet.hugeZoneRows() > 0) {
      zones.add(hugeZone());
    }
    RuleSpec.Scope reach = RuleSpec.Scope.REACH;
    return new Mission(
            workload.preset().label() + "-" + workload.seed(),
            1,
            startsMs,
            workload.endsMs(),
            Workload.WINDOW_MS,
            POSITION_ERROR_M,
            fleet.members.stream()
                .map(member -> agent(member, routes.get(member.index), startsMs, workload.preset()))
                .toList(),
            List.of(),
            List.of(
                new RuleSpec(
                    "jigsaw", "collection", reach, List.copyOf(sites), Site.WITHIN_MS, Site.KINDS),
                new RuleSpec(
                    "radio-budget", "budget", reach, List.copyOf(zones), Zone.WITHIN_MS, List.of()),
                new RuleSpec("crowding", "occupancy", reach, List.copyOf(cells), 0, List.of())))
        .withTolerance(workload.tolerance());
  }

  private AgentSpec agent(PlannedAgent member, Route route, long startsMs, Preset preset) {
    Route.Follower start = route.follow();
    Fix base = new Fix(startsMs, member.area.latE7(start.y), member.area.lonE7(start.x));
    return new AgentSpec(
        (member.flies ? "d-" : "g-") + (member.index + 1),
        "squad-" + (member.squad + 1),
        "region-" + (member.home + 1),
        base,
        member.maxSpeedMps(),
        member.kinds.stream().map(Site.KINDS::get).toList(),
        member.sensorRangeM(),
        budgets.maxEmit(member),
        AgentSpec.NO_AREA,
        "",
        preset.hasRanges()
            ? new RangeLimit(base.latE7(), base.lonE7(), Math.ceil(route.furthestM()))
            : null);
  }

  private static PlaceSpec site(WorkArea area, Site site) {
    double x = site.stop.x();
    double y = site.stop.y() - Site.SETBACK_M;
    Geometry shape =
        site.index % 4 == 0
            ? square(area, x - BUILDING_M / 2, y - BUILDING_M / 2, BUILDING_M)
            : SHAPES.createPoint(new Coordinate(area.lonE7(x), area.latE7(y)));
    return new PlaceSpec(site.name, shape, 0);
  }

  private static PlaceSpec cell(WorkArea area, Cell cell) {
    Geometry shape =
        square(
            area, cell.gate().x() - Cell.SIDE_M / 2, cell.gate().y() + Cell.SETBACK_M, Cell.SIDE_M);
    return new PlaceSpec("cell-" + (cell.index() + 1), shape, cell.atMost());
  }

  private PlaceSpec zone(WorkArea area, Zone zone) {
    double side = Zone.BLOCK_M - 2 * Zone.MARGIN_M;
    double near = Zone.CORNER_M;
    double far = side - near;
    Geometry octagon =
        polygon(
            area,
            zone.column() * Zone.BLOCK_M + Zone.MARGIN_M,
            zone.row() * Zone.BLOCK_M + Zone.MARGIN_M,
            new double[][] {
              {near, 0},
              {far, 0},
              {side, near},
              {side, far},
              {far, side},
              {near, side},
              {0, far},
              {0, near}
            });
    return new PlaceSpec("zone-" + (zone.index() + 1), octagon, budgets.under(zone));
  }

  /** The southern rows of regions, or all. */
  private PlaceSpec hugeZone() {
    int rows = fleet.hugeZoneRows();
    Envelope extent =
        new Envelope(
            WorkArea.onMap(0, 0),
            WorkArea.onMap(fleet.regionsAcross * Fleet.REGION_M, rows * Fleet.REGION_M));
    return new PlaceSpec(
        fleet.isInHugeZone(fleet.areas.getLast()) && fleet.hasBorders() ? "zone-all" : "zone-south",
        SHAPES.toGeometry(extent),
        budgets.hugeUnder());
  }

  static Geometry outlineOf(WorkArea area) {
    return square(area, 0, 0, WorkArea.SIDE_M);
  }

  static Geometry square(WorkArea area, double west, double south, double side) {
    return polygon(area, west, south, new double[][] {{0, 0}, {side, 0}, {side, side}, {0, side}});
  }

  private static Geometry polygon(WorkArea area, double west, double south, double[][] corners) {
    Coordinate[] ring = new Coordinate[corners.length + 1];
    for (int i = 0; i < ring.length; i++) {
      double[] corner = corners[i % corners.length];
      ring[i] = new Coordinate(area.lonE7(west + corner[0]), area.latE7(south + corner[1]));
    }
    return SHAPES.createPolygon(ring);
  }
}
