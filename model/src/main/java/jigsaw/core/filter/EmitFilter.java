package jigsaw.core.filter;

import jigsaw.core.geo.Places;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;

/** Each emission of more than nothing is a piece, for the zones that hold it. */
public final class EmitFilter extends Filter {
  public EmitFilter(Mission mission, Places zones) {
    super(mission, zones);
  }

  @Override
  public Concerns reads() {
    return Concerns.EMIT;
  }

  @Override
  public boolean concerns(AgentSpec agent) {
    return agent.maxEmit() > 0;
  }

  @Override
  public boolean isHiddenBy(Concerns blind, AgentSpec agent) {
    return blind.emissions() && concerns(agent);
  }

  @Override
  public boolean takes(EventView event) {
    return event.type() == EventType.EMIT && event.value() > 0;
  }

  @Override
  public String describeMiss(String distance) {
    return "emitted " + distance + " outside the zone";
  }
}
