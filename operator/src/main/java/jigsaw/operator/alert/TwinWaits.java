package jigsaw.operator.alert;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.operator.incident.Incident;

/**
 * Holds back the first page of an old breach that another region has a part in, until that region
 * has been asked for its note. It may have proved the breach during a cut, and dealt with it. Any
 * thread may call.
 */
public final class TwinWaits {
  /** Nobody acknowledges a breach sooner after its window, so a live one is never held. */
  static final long OLD_AFTER_MS = 5000;

  static final long LONGEST_MS = 3000;

  /** By id, when each breach that needs no more waiting was found. */
  private final Map<String, Long> released = new ConcurrentHashMap<>();

  /** Hears that another region has no note on it. */
  public void release(Incident breach) {
    released.values().removeIf(foundMs -> breach.foundMs() - foundMs > LONGEST_MS);
    released.put(breach.id(), breach.foundMs());
  }

  List<Incident> withoutHeld(List<Incident> incidents, Mission mission, long nowMs) {
    return mission.homes().isSlice()
        ? incidents.stream().filter(one -> !isHeld(one, mission, nowMs)).toList()
        : incidents;
  }

  private boolean isHeld(Incident one, Mission mission, long nowMs) {
    Homes homes = mission.homes();
    return nowMs - one.foundMs() < LONGEST_MS
        && one.kind() == Incident.Kind.BREACH
        && one.foundMs() - one.fromMs() > OLD_AFTER_MS + mission.windowMs()
        && !released.containsKey(one.id())
        && one.regions().stream()
            .anyMatch(region -> !homes.ofRegion().getOrDefault(region, region).equals(homes.own()));
  }
}
