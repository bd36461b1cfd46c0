package jigsaw.core.filter;

import jigsaw.core.geo.Places;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.EventView;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;

/** Merely being in a place is a piece, which lasts from a fix until the agent's next event. */
public final class PresenceFilter extends Filter {
  public PresenceFilter(Mission mission, Places cells) {
    super(mission, cells);
  }

  @Override
  public Concerns reads() {
    return Concerns.POSITION;
  }

  @Override
  public boolean concerns(AgentSpec agent) {
    return true;
  }

  @Override
  public boolean isHiddenBy(Concerns blind, AgentSpec agent) {
    return blind.position();
  }

  /** An event with no fix is no piece. The whole time up to the next fix is in doubt instead. */
  @Override
  public boolean takes(EventView event) {
    return event.hasFix();
  }

  /** The fixes on either side of a doubt say where the agent was just before and after it. */
  @Override
  public long stampErrorMs() {
    return 0;
  }

  @Override
  public long lastsThroughMs(EventView event, long stayedThroughMs) {
    return Math.max(event.timeMs(), stayedThroughMs);
  }

  @Override
  public String describeMiss(String distance) {
    return "came within " + distance + " of the edge";
  }
}
