package jigsaw.swarm.generate.fleet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The map and who works where: regions, their work areas, and the squads that share them. */
public final class Fleet {
  public static final double REGION_M = 20_000;
  private static final int AREAS_FOR_EACH_BORDER = 10;
  private static final int AGENTS_PER_AREA = 125;
  private static final int AGENTS_PER_SQUAD = 40;
  private static final double SITES_PER_AREA = 2000 / 48.0;
  private static final int CELLS_PER_AREA = 25;
  private static final int ZONES_PER_AREA = 5;
  private static final int MAX_AT_MOST = 24;
  private static final double AREA_SKEW = 0.6;
  private static final double HUGE_ZONE_SHARE = 0.4;

  /** A quarter of 60,000 agents. */
  private static final int SQUARES_OF_BUSIEST = 30;

  final int regions;
  public final int regionsAcross;
  public final List<WorkArea> areas = new ArrayList<>();
  public final List<PlannedAgent> members = new ArrayList<>();

  /** The busiest area of each region. A zone of its own covers it whole. */
  public final List<WorkArea> busiestAreas = new ArrayList<>();

  private final Workload workload;
  private final SplittableRandom random;
  private int squads;
  private int sites;
  private int cells;
  private int zones;

  /** The last squad of the last region is of average size; it is the one that goes dark. */
  public Fleet(Workload workload, SplittableRandom random) {
    this.workload = workload;
    this.random = random;
    regions = workload.squares();
    regionsAcross = (int) Math.ceil(Math.sqrt(regions * 1.2));
    int[] agents = Zipf.split(workload.agents(), regions, 0);
    int[] squadCounts =
        Zipf.split(Math.max(4 * regions, workload.agents() / AGENTS_PER_SQUAD), regions, 0);
    for (int region = 0; region < regions; region++) {
      addRegion(region, agents[region], squadCounts[region]);
    }
    for (int i = 0; i < areas.size(); i++) {
      addPlaces(areas.get(i), (int) Math.round((i + 1) * SITES_PER_AREA) - sites);
    }
  }

  /** The zones that are blocks of an area. Wider ones are numbered after them. */
  public int blockZones() {
    return zones;
  }

  /** How many rows of regions, from the south, the huge zone covers; 0 if there is none. */
  public int hugeZoneRows() {
    if (hasBorders()) {
      return Math.ceilDiv(regions, regionsAcross);
    }
    return workload.preset() == Preset.TENFOLD
        ? (int) Math.ceil(HUGE_ZONE_SHARE * regions / regionsAcross)
        : 0;
  }

  public boolean hasBorders() {
    return workload.preset().isRegional();
  }

  /** The huge zone is the last. */
  public int hugeZoneIndex() {
    return zones + busiestAreas.size();
  }

  /** The zone that covers this area and nothing else, or -1. */
  public int wholeZoneOf(WorkArea area) {
    return busiestAreas.get(area.region).equals(area) ? zones + area.region : -1;
  }

  public boolean isInHugeZone(WorkArea area) {
    return area.region < hugeZoneRows() * regionsAcross;
  }

  private void addRegion(int region, int agents, int squadCount) {
    int areaCount = Math.clamp(agents / AGENTS_PER_AREA, 1, 4);
    List<WorkArea> own = new ArrayList<>();
    int regionRow = region / regionsAcross;
    double quarterM = REGION_M / 2;
    for (int quarter : shuffled(4).subList(0, areaCount)) {
      int quarterRow = quarter / 2;
      own.add(
          new WorkArea(
              region,
              (region % regionsAcross) * REGION_M
                  + (quarter % 2) * quarterM
                  + random.nextDouble(200, quarterM - WorkArea.SIDE_M - 200),
              regionRow * REGION_M
                  + quarterRow * quarterM
                  + random.nextDouble(200, quarterM - WorkArea.SIDE_M - 200)));
    }
    areas.addAll(own);
    busiestAreas.add(own.getFirst());

    int lastSize = Math.min(AGENTS_PER_SQUAD, Math.ceilDiv(agents, 4));
    int[] sizes =
        Arrays.copyOf(
            Zipf.split(agents - lastSize, squadCount - 1, random.nextDouble(0.4, 1.1)), squadCount);
    sizes[squadCount - 1] = lastSize;
    int[] room = Zipf.split(agents, areaCount, AREA_SKEW);
    for (int i = 0; i < squadCount; i++) {
      // Two rounds, there and back, give every area two squads; the rest go where there is room.
      int area = i < areaCount ? i : 2 * areaCount - 1 - i;
      if (area < 0) {
        area =
            IntStream.range(0, areaCount)
                .boxed()
                .max(Comparator.comparingInt(each -> room[each]))
                .orElseThrow();
      }
      room[area] -= sizes[i];
      addSquad(own.get(area), homeOfNextSquad(own.get(area), areaCount * regions), sizes[i]);
    }
  }

  /** Every tenth area is a border, where the next region's squads make up about half the agents. */
  private int homeOfNextSquad(WorkArea area, int allAreas) {
    int home = homeOf(area.region);
    long guests = area.members.stream().filter(member -> member.home != home).count();
    boolean border =
        hasBorders()
            && areas.indexOf(area) % AREAS_FOR_EACH_BORDER
                == Math.min(AREAS_FOR_EACH_BORDER, allAreas) / 2;
    if (!border || 2 * guests >= area.members.size()) {
      return home;
    }
    return home + 1 < workload.regions() ? home + 1 : Math.max(0, home - 1);
  }

  private int homeOf(int square) {
    int others = workload.regions() - 1;
    int wantedByFirst =
        switch (workload.preset()) {
          case BUSIEST_REGION -> SQUARES_OF_BUSIEST;
          case TWO_REGIONS -> regions / 2;
          default -> regions / 4;
        };
    int ofFirst = Math.clamp(wantedByFirst, 1, regions - others);
    return square < ofFirst ? 0 : 1 + (square - ofFirst) * others / (regions - ofFirst);
  }

  private void addSquad(WorkArea area, int home, int size) {
    for (int i = 0; i < size; i++) {
      PlannedAgent member =
          new PlannedAgent(members.size(), squads, home, area, workload.liveFromMs(), random);
      members.add(member);
      area.members.add(member);
    }
    squads++;
  }

  private void addPlaces(WorkArea area, int siteCount) {
    for (int i = 0; i < siteCount; i++) {
      area.sites.add(new Site(sites++, random));
    }
    int across = Zone.BLOCKS_ACROSS;
    int blockZoneCount =
        busiestAreas.get(area.region).equals(area) ? ZONES_PER_AREA - 1 : ZONES_PER_AREA;
    for (int block : shuffled(across * across).subList(0, blockZoneCount)) {
      area.zones.add(new Zone(zones++, block % across, block / across, new Bookings()));
    }
    int gaps = Stop.LANES - 1;
    List<Integer> regulars = shuffled(area.members.size());
    int nextRegular = 0;
    for (int gap : shuffled(gaps * gaps).subList(0, CELLS_PER_AREA)) {
      Stop gate = new Stop(Stop.lane(gap % gaps) + Stop.LANE_GAP_M / 2, Stop.lane(gap / gaps));
      int largest = Math.min(MAX_AT_MOST, regulars.size() / 4);
      Cell cell =
          new Cell(
              cells++,
              gate,
              Math.max(Cell.USUAL_AT_MOST, largest / (area.cells.size() + 1)),
              new Bookings());
      area.cells.add(cell);
      for (int i = 0; i < cell.atMost(); i++) {
        area.members.get(regulars.get(nextRegular++ % regulars.size())).regularOf.add(cell);
      }
    }
  }

  private List<Integer> shuffled(int count) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    Collections.shuffle(order, random);
    return order;
  }
}
