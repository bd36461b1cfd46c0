package jigsaw.core.filter;

import java.util.Arrays;
import java.util.Set;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.EventView;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;

/**
 * Picks a rule's pieces out of the agents' logs. The squads apply it before they summarise, and the
 * shards ask it whose missing evidence could hide a piece, so the two cannot disagree. By default a
 * piece counts for each place that holds its fix. Immutable and thread-safe.
 */
public abstract class Filter {
  /** What {@link #outsideM} gives for an event that would be no piece wherever its fix lay. */
  public static final double NO_PIECE = Double.POSITIVE_INFINITY;

  protected final Mission mission;
  protected final Places places;

  protected Filter(Mission mission, Places places) {
    this.mission = mission;
    this.places = places;
  }

  /** What a log must record for it, in the words in which a blind says what went unrecorded. */
  public abstract Concerns reads();

  /** Whether an agent with these limits can make a piece at all. */
  public abstract boolean concerns(AgentSpec agent);

  /** Whether a blind with these concerns could hide a piece that this agent makes. */
  public abstract boolean isHiddenBy(Concerns blind, AgentSpec agent);

  /** From how far the agent can make a piece for a place. */
  public double rangeM(AgentSpec agent) {
    return 0;
  }

  /**
   * From how far this event counts for a layer of the place. One that names the place counts for
   * all of it.
   */
  public double rangeM(AgentSpec agent, EventView event, int place) {
    return Arrays.binarySearch(placeNamedBy(event), place) >= 0 ? Double.MAX_VALUE : rangeM(agent);
  }

  /** Whether the event is a piece for the places, if any, at which it happened. */
  public abstract boolean takes(EventView event);

  /** What a piece adds to a total, or may add if it is uncertain. */
  public long amountOf(EventView piece) {
    return piece.value();
  }

  /** The most that an agent with these limits can add in one window. */
  public long mostInAWindow(AgentSpec agent) {
    return agent.maxEmit();
  }

  /** The fields that it asks about. A piece that lacks one is uncertain. */
  public Set<String> fields() {
    return Set.of();
  }

  /** The places for which the log shows the event to be a piece. Do not change the array. */
  public int[] placesOf(int agent, EventView event) {
    return takes(event) ? places.holding(event) : Places.NONE;
  }

  /**
   * The further places for which it is a piece if its fix is off, within the tolerance.
   *
   * @param shown what {@link #placesOf} gave
   */
  public int[] placesBeside(int agent, EventView event, int[] shown) {
    return takes(event) && !mission.tolerance().isNone()
        ? places.beside(event, mission.tolerance().outerFixM())
        : Places.NONE;
  }

  /** The yet further places that only its agent's {@code max_height} keeps it from. */
  public int[] placesAbove(int agent, EventView event) {
    return Places.NONE;
  }

  /** The place that the event names, and so counts for wherever it happened, if any. */
  public int[] placeNamedBy(EventView event) {
    return Places.NONE;
  }

  /** Whether the event names a place, and this mission has none of that name. */
  public boolean namesUnknownPlace(EventView event) {
    return false;
  }

  /**
   * Whether the event names a place that another region's order may have changed. It counts nowhere
   * until a later version of the mission has the outcome.
   */
  public boolean namesAwaitedPlace(EventView event) {
    return false;
  }

  /** Whether it names another region's place that no agent of this one could reach then. */
  public boolean namesFarPlace(EventView event) {
    return false;
  }

  /** Whether this event, which has no fix, is a piece for a place that nobody knows. */
  public boolean needsFix(EventView event) {
    return takes(event);
  }

  /** The places added since this event, which has no fix, for which only a fix could place it. */
  public int[] laterPlacesNeedingFix(EventView event) {
    return Places.NONE;
  }

  /** How much later than its stamp a piece that a doubt hides can have happened. */
  public long stampErrorMs() {
    return mission.tolerance().clockMs();
  }

  /** The last instant of the event's piece, if its agent stayed where it was through that time. */
  public long lastsThroughMs(EventView event, long stayedThroughMs) {
    return event.timeMs();
  }

  /** By how many metres the log keeps the event from counting for the place, 0 if it counts. */
  public double outsideM(int agent, EventView event, int place) {
    if (takes(event) && Arrays.binarySearch(placeNamedBy(event), place) >= 0) {
      return 0;
    }
    if (!takes(event) || !event.hasFix()) {
      return NO_PIECE;
    }
    double rangeM = rangeM(mission.rosterHistory(agent).at(event.timeMs()), event, place);
    return Math.max(0, places.shape(place).distanceM(event.latE7(), event.lonE7()) - rangeM);
  }

  /** What an agent did that missed a place by a distance such as "1.0 m", for a person. */
  public abstract String describeMiss(String distance);
}
