package jigsaw.rules.sequence;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.filter.ActionFilter;
import jigsaw.core.filter.Filter;
import jigsaw.core.filter.SiteFilter;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Step;
import jigsaw.core.spec.Tolerance;

/**
 * An event that can take any of the steps is a piece, for the places that hold it. A collect is
 * also one wherever a collection rule would count it. A set of steps has a bit for each, the first
 * step's lowest.
 */
final class StepFilter extends SiteFilter {
  private final List<Step> steps;
  private final List<ActionFilter> actions;
  private final boolean everyAgent;
  private final boolean collects;
  private final Set<String> fields;

  /** By the agent's name. A shard asks this about each unheard agent for every place. */
  private final Map<String, OpenSteps> lastOpen = new ConcurrentHashMap<>();

  private record OpenSteps(AgentSpec row, int steps) {}

  StepFilter(Mission mission, int index, Places places) {
    super(mission, index, places);
    RuleSpec rule = mission.rules().get(index);
    collects = rule.hasSites();
    steps = rule.steps();
    everyAgent = rule.scope() == RuleSpec.Scope.FLEET;
    actions =
        steps.stream()
            .map(
                step ->
                    new ActionFilter(
                        mission,
                        places,
                        rule.scope(),
                        step.type(),
                        step.where(),
                        ActionFilter.EVENTS))
            .toList();
    fields = actions.stream().flatMap(one -> one.fields().stream()).collect(Collectors.toSet());
  }

  int count() {
    return steps.size();
  }

  private int stepsWith(IntPredicate test) {
    int found = 0;
    for (int step = 0; step < steps.size(); step++) {
      found |= test.test(step) ? 1 << step : 0;
    }
    return found;
  }

  /** The steps that the event may take, whoever made it. */
  int matching(EventView event) {
    return stepsWith(step -> actions.get(step).takes(event));
  }

  /** Those of them that are open to its agent. */
  int possible(int agent, EventView event) {
    int matching = matching(event);
    if (matching == 0) {
      return 0;
    }
    AgentSpec row = mission.rosterHistory(agent).at(event.timeMs());
    return matching & stepsWith(step -> steps.get(step).isOpenTo(row));
  }

  /** Those among the possible ones that the log shows it to take. */
  int certain(int possible, EventView event) {
    return stepsWith(step -> (possible >> step & 1) != 0 && actions.get(step).isCertain(event));
  }

  /** The steps that an agent can take within these limits. */
  int openTo(AgentSpec agent) {
    OpenSteps open = lastOpen.get(agent.name());
    if (open == null || !open.row.equals(agent)) {
      open = new OpenSteps(agent, stepsWith(step -> isHidden(step, Concerns.ALL, agent)));
      lastOpen.put(agent.name(), open);
    }
    return open.steps;
  }

  private boolean isHidden(int step, Concerns blind, AgentSpec agent) {
    ActionFilter action = actions.get(step);
    if (!steps.get(step).isOpenTo(agent)) {
      return false;
    }
    return (everyAgent || !action.reads().equals(Concerns.COLLECT))
        ? action.isHiddenBy(blind, agent)
        : agent.kinds().stream()
            .anyMatch(
                kind ->
                    blind.collectionOf(kind) && action.isHiddenBy(Concerns.collect(kind), agent));
  }

  @Override
  public Concerns reads() {
    return actions.stream().map(Filter::reads).reduce(Concerns::and).orElseThrow();
  }

  @Override
  public boolean concerns(AgentSpec agent) {
    return openTo(agent) != 0;
  }

  @Override
  public boolean isHiddenBy(Concerns blind, AgentSpec agent) {
    return stepsWith(step -> isHidden(step, blind, agent)) != 0;
  }

  /** A step that is taken again adds nothing. */
  @Override
  public long mostInAWindow(AgentSpec agent) {
    return Integer.bitCount(openTo(agent));
  }

  @Override
  public long amountOf(EventView piece) {
    return 1;
  }

  @Override
  public Set<String> fields() {
    return fields;
  }

  @Override
  public boolean takes(EventView event) {
    return matching(event) != 0;
  }

  @Override
  public double rangeM(AgentSpec agent) {
    boolean able =
        !agent.kinds().isEmpty()
            && stepsWith(step -> steps.get(step).isCollect() && steps.get(step).isOpenTo(agent))
                != 0;
    return able ? agent.sensorRangeM() : 0;
  }

  /** A collect by an agent that carries no kind breaks a limit, and counts like any other. */
  @Override
  public double rangeM(AgentSpec agent, EventView event, int place) {
    if (Arrays.binarySearch(placeNamedBy(event), place) >= 0) {
      return Double.MAX_VALUE;
    }
    return event.type() == EventType.COLLECT && countsInRange(event, place)
        ? agent.sensorRangeM()
        : 0;
  }

  @Override
  public int[] placeNamedBy(EventView event) {
    return collects ? super.placeNamedBy(event) : Places.NONE;
  }

  @Override
  public boolean namesUnknownPlace(EventView event) {
    return event.type() == EventType.COLLECT && super.namesUnknownPlace(event);
  }

  /** Whatever it names, its agent may have been inside another place. */
  @Override
  public boolean needsFix(EventView event) {
    return takes(event);
  }

  @Override
  public int[] placesOf(int agent, EventView event) {
    return certain(possible(agent, event), event) != 0 ? placesAt(agent, event, 0) : Places.NONE;
  }

  @Override
  public int[] placesBeside(int agent, EventView event, int[] shown) {
    if (possible(agent, event) == 0) {
      return Places.NONE;
    }
    Tolerance tolerance = mission.tolerance();
    return Places.only(
        placesAt(agent, event, tolerance.isNone() ? 0 : tolerance.outerFixM()),
        place -> Arrays.binarySearch(shown, place) < 0);
  }

  /** The places, ascending, for which the event counts if its fix may be off by so much. */
  private int[] placesAt(int agent, EventView event, double errorM) {
    int[] around = errorM == 0 ? places.holding(event) : places.near(event, errorM);
    if (event.type() != EventType.COLLECT) {
      return around;
    }
    return IntStream.concat(Arrays.stream(around), Arrays.stream(sitesOf(agent, event, errorM)))
        .distinct()
        .sorted()
        .toArray();
  }

  @Override
  public String describeMiss(String distance) {
    return "acted " + distance + " outside the place";
  }
}
