package jigsaw.swarm.generate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Mission;
import jigsaw.swarm.generate.fleet.Assignment;
import jigsaw.swarm.generate.fleet.Cell;
import jigsaw.swarm.generate.fleet.PlannedAgent;
import jigsaw.swarm.generate.fleet.Site;
import jigsaw.swarm.generate.fleet.Stop;
import jigsaw.swarm.generate.fleet.WorkArea;
import jigsaw.swarm.generate.fleet.Zone;

/**
 * Applies the rules to what one work area's robots really did: their paths, and every action at its
 * true time and place. It reads no fix and no stamp.
 */
final class TrueBreaches {
  private static final int WITHIN_S = (int) (Zone.WITHIN_MS / 1000);

  private final Mission mission;
  private final WorkArea area;
  private final int wholeZone;
  private final List<TrueBreach> breaches = new ArrayList<>();
  private final Map<String, List<Event>> collectsBySite = new HashMap<>();
  private final Map<Integer, long[]> emittedByZone = new HashMap<>();
  private final Map<Stop, TreeMap<Long, Integer>> entriesByGate = new HashMap<>();

  /**
   * @param wholeZone the zone that covers the whole area, or -1
   */
  TrueBreaches(Mission mission, WorkArea area, int wholeZone) {
    this.mission = mission;
    this.area = area;
    this.wholeZone = wholeZone;
  }

  List<TrueBreach> find(Function<PlannedAgent, GeneratedLog> deeds, List<Route> routes) {
    for (PlannedAgent member : area.members) {
      follow(deeds.apply(member), routes.get(member.index));
    }
    area.sites.forEach(this::checkCollection);
    emittedByZone.forEach(this::checkBudget);
    area.cells.forEach(this::checkOccupancy);
    return breaches;
  }

  private void follow(GeneratedLog deeds, Route route) {
    Route.Follower at = route.follow();
    while (deeds.nextMs() < mission.endsMs()) {
      Event deed = deeds.next().event();
      if (deed.type() == EventType.COLLECT) {
        collectsBySite.computeIfAbsent(deed.site(), _ -> new ArrayList<>()).add(deed);
      } else if (deed.type() == EventType.EMIT) {
        at.moveTo(deed.timeMs());
        area.zones.stream()
            .filter(zone -> zone.holds(at.x, at.y))
            .forEach(zone -> emit(zone.index(), deed));
        if (wholeZone >= 0) {
          emit(wholeZone, deed);
        }
      }
    }
    for (Assignment visit : route.visits) {
      var entries = entriesByGate.computeIfAbsent(visit.stop(), _ -> new TreeMap<>());
      entries.merge(visit.pieces().getFirst().timeMs(), 1, Integer::sum);
      entries.merge(visit.pieces().getLast().timeMs(), -1, Integer::sum);
    }
  }

  private void emit(int zone, Event deed) {
    long[] perSecond =
        emittedByZone.computeIfAbsent(zone, _ -> new long[secondOf(mission.endsMs())]);
    perSecond[secondOf(deed.timeMs())] += deed.value();
  }

  private void checkCollection(Site site) {
    long[] latestMs = new long[Site.KINDS.size()];
    long throughMs = 0;
    List<Event> collects = new ArrayList<>(collectsBySite.getOrDefault(site.name, List.of()));
    collects.sort(Comparator.comparingLong(Event::timeMs));
    for (Event collect : collects) {
      latestMs[Site.KINDS.indexOf(collect.label())] = collect.timeMs();
      long lastsMs = Arrays.stream(latestMs).min().orElseThrow() + Site.WITHIN_MS;
      if (lastsMs >= collect.timeMs() && lastsMs > throughMs) {
        add(Planter.COLLECTION, site.index, Math.max(collect.timeMs(), throughMs + 1), lastsMs);
        throughMs = lastsMs;
      }
    }
  }

  /** A lookback that ends with a second is broken at that second's last instant. */
  private void checkBudget(int zone, long[] perSecond) {
    long under = mission.rules().get(Planter.BUDGET).places().get(zone).limit();
    long sum = 0;
    long sinceMs = -1;
    for (int second = 0; second <= perSecond.length; second++) {
      long lastMs = mission.startsMs() + second * 1000L + 999;
      sum =
          second == perSecond.length
              ? 0
              : sum + perSecond[second] - (second < WITHIN_S ? 0 : perSecond[second - WITHIN_S]);
      if (sum >= under && sinceMs < 0) {
        sinceMs = lastMs;
      } else if (sum < under && sinceMs >= 0) {
        add(Planter.BUDGET, zone, sinceMs, lastMs - 1000);
        sinceMs = -1;
      }
    }
  }

  private void checkOccupancy(Cell cell) {
    int inside = 0;
    long sinceMs = 0;
    for (var change : entriesByGate.getOrDefault(cell.gate(), new TreeMap<>()).entrySet()) {
      boolean wasCrowded = inside > cell.atMost();
      inside += change.getValue();
      if (inside > cell.atMost() && !wasCrowded) {
        sinceMs = change.getKey();
      } else if (inside <= cell.atMost() && wasCrowded) {
        add(Planter.OCCUPANCY, cell.index(), sinceMs, change.getKey() - 1);
      }
    }
  }

  private void add(int rule, int place, long fromMs, long throughMs) {
    if (fromMs < mission.endsMs()) {
      breaches.add(new TrueBreach(rule, place, fromMs, Math.min(throughMs, mission.endsMs() - 1)));
    }
  }

  private int secondOf(long timeMs) {
    return (int) ((timeMs - mission.startsMs()) / 1000);
  }
}
