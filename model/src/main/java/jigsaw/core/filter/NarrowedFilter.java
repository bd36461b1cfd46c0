package jigsaw.core.filter;

import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.EventView;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Tolerance;

/** A type's filter, less the pieces that a rule's {@link Narrowing} leaves out. */
final class NarrowedFilter extends Filter {
  private final Filter whole;
  private final Narrowing narrowing;

  /** For a shortfall: an action that the tolerance could put outside is only beside the place. */
  private final boolean onlyCertain;

  NarrowedFilter(Filter whole, Narrowing narrowing, boolean onlyCertain) {
    super(whole.mission, whole.places);
    this.onlyCertain = onlyCertain && !whole.mission.tolerance().isNone();
    this.whole = whole;
    this.narrowing = narrowing;
  }

  @Override
  public boolean concerns(AgentSpec agent) {
    return narrowing.isTagged(agent) && whole.concerns(agent);
  }

  @Override
  public boolean isHiddenBy(Concerns blind, AgentSpec agent) {
    return narrowing.isTagged(agent) && whole.isHiddenBy(blind, agent);
  }

  @Override
  public int[] placesOf(int agent, EventView event) {
    return Places.only(whole.placesOf(agent, event), place -> isShownAt(place, agent, event));
  }

  /** A presence outlasts its stamp, so its hours and permits apply to the stay that it begins. */
  private boolean isShownAt(int place, int agent, EventView event) {
    long timeMs = event.timeMs();
    Airspace airspace = narrowing.airspace(place);
    AgentSpec row = mission.rosterHistory(agent).at(timeMs);
    boolean counts =
        whole.lastsThroughMs(event, timeMs + 1) > timeMs
            ? narrowing.isTagged(mission.rosterHistory(agent).loosestSince(timeMs))
            : narrowing.counts(agent, place, timeMs, timeMs, 0);
    return counts
        && (airspace == null || airspace.holds(event, row, rangeM(row, event, place)))
        && (!onlyCertain || narrowing.depthM(place, places.shape(place), event, row) >= 0);
  }

  @Override
  public int[] placesBeside(int agent, EventView event, int[] shown) {
    return placesBeside(agent, event, shown, mission.rosterHistory(agent).at(event.timeMs()));
  }

  private int[] placesBeside(int agent, EventView event, int[] shown, AgentSpec row) {
    int[] inside = whole.placesOf(agent, event);
    int[] beside = whole.placesBeside(agent, event, inside);
    if (inside.length == shown.length && beside.length == 0) {
      return Places.NONE;
    }
    return IntStream.concat(Arrays.stream(inside), Arrays.stream(beside))
        .filter(place -> Arrays.stream(shown).noneMatch(sure -> sure == place))
        .filter(place -> mayCountAt(place, agent, event, row))
        .toArray();
  }

  @Override
  public int[] placesAbove(int agent, EventView event) {
    AgentSpec row = mission.rosterHistory(agent).at(event.timeMs());
    return Places.only(
        placesBeside(agent, event, placesOf(agent, event), row.withMaxHeight(AgentSpec.ANY_HEIGHT)),
        place -> !mayCountAt(place, agent, event, row));
  }

  private boolean mayCountAt(int place, int agent, EventView event, AgentSpec row) {
    Tolerance tolerance = mission.tolerance();
    Airspace airspace = narrowing.airspace(place);
    double fixM = tolerance.isNone() ? 0 : tolerance.outerFixM();
    return narrowing.counts(agent, place, event.timeMs(), event.timeMs(), tolerance.clockMs())
        && (airspace == null
            || airspace.leastWayM(event, row, 0, rangeM(row, event, place) + fixM) == 0);
  }

  @Override
  public double rangeM(AgentSpec row, EventView event, int place) {
    return whole.rangeM(row, event, place);
  }

  @Override
  public double rangeM(AgentSpec agent) {
    return whole.rangeM(agent);
  }

  @Override
  public Concerns reads() {
    return whole.reads();
  }

  @Override
  public boolean takes(EventView event) {
    return whole.takes(event);
  }

  @Override
  public int[] placeNamedBy(EventView event) {
    return whole.placeNamedBy(event);
  }

  @Override
  public boolean namesUnknownPlace(EventView event) {
    return whole.namesUnknownPlace(event);
  }

  @Override
  public boolean namesAwaitedPlace(EventView event) {
    return whole.namesAwaitedPlace(event);
  }

  @Override
  public boolean namesFarPlace(EventView event) {
    return whole.namesFarPlace(event);
  }

  @Override
  public boolean needsFix(EventView event) {
    return whole.needsFix(event);
  }

  @Override
  public int[] laterPlacesNeedingFix(EventView event) {
    return whole.laterPlacesNeedingFix(event);
  }

  @Override
  public long stampErrorMs() {
    return whole.stampErrorMs();
  }

  @Override
  public long lastsThroughMs(EventView event, long stayedThroughMs) {
    return whole.lastsThroughMs(event, stayedThroughMs);
  }

  @Override
  public double outsideM(int agent, EventView event, int place) {
    return whole.outsideM(agent, event, place);
  }

  @Override
  public String describeMiss(String distance) {
    return whole.describeMiss(distance);
  }

  @Override
  public long amountOf(EventView piece) {
    return whole.amountOf(piece);
  }

  @Override
  public long mostInAWindow(AgentSpec agent) {
    return whole.mostInAWindow(agent);
  }

  @Override
  public Set<String> fields() {
    return whole.fields();
  }
}
