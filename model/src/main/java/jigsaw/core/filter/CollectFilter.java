package jigsaw.core.filter;

import java.util.Arrays;
import java.util.List;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.text.Unicode;

/** Each collect of one of the rule's kinds is a piece. */
public final class CollectFilter extends SiteFilter {
  private final List<String> kinds;

  public CollectFilter(Mission mission, int rule, Places places) {
    super(mission, rule, places);
    kinds = mission.rules().get(rule).kinds();
  }

  @Override
  public Concerns reads() {
    return kinds.stream().map(Concerns::collect).reduce(Concerns::and).orElse(Concerns.COLLECT);
  }

  @Override
  public boolean concerns(AgentSpec agent) {
    for (String kind : agent.kinds()) {
      if (Unicode.contains(kinds, kind)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean isHiddenBy(Concerns blind, AgentSpec agent) {
    return agent.kinds().stream()
        .anyMatch(kind -> Unicode.contains(kinds, kind) && blind.collectionOf(kind));
  }

  @Override
  public double rangeM(AgentSpec agent) {
    return agent.sensorRangeM();
  }

  @Override
  public boolean takes(EventView event) {
    return event.type() == EventType.COLLECT && Unicode.contains(kinds, event.label());
  }

  @Override
  public double outsideM(int agent, EventView event, int site) {
    return countsInRange(event, site) || Arrays.binarySearch(placeNamedBy(event), site) >= 0
        ? super.outsideM(agent, event, site)
        : NO_PIECE;
  }

  @Override
  public String describeMiss(String distance) {
    return "collected " + distance + " beyond its range";
  }
}
