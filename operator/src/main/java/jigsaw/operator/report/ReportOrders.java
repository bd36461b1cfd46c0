package jigsaw.operator.report;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.files.mission.Names;
import jigsaw.operator.report.PlaceTimeline.RuleAndPlace;
import jigsaw.operator.report.PlaceTimeline.Version;
import tools.jackson.databind.JsonNode;

/**
 * The orders that bore on a report's places in its period: those that changed their terms, and
 * those about agents that could reach them.
 */
public final class ReportOrders {
  /** Gives the entries of the audit log that the reader may see. */
  public interface Audit {
    /** {@code regions} are those that carried the orders out. Others' entries do no harm. */
    List<JsonNode> entriesOf(Set<String> regions);
  }

  /**
   * One order. The last three are empty if the audit log does not tell the reader.
   *
   * @param fromMs from when it applied
   * @param at when it was given
   */
  record Order(long fromMs, String what, String at, String who, String reason) {
    static final Comparator<Order> IN_TIME =
        Comparator.comparingLong(Order::fromMs)
            .thenComparing(Order::at)
            .thenComparing(Order::what)
            .thenComparing(Order::reason);

    Order about(int agents) {
      String whom = agents == 1 ? " 1 agent" : " " + agents + " agents";
      return new Order(fromMs, what + whom, at, who, reason);
    }
  }

  /** An agent about which there are orders in the period. */
  private record Ordered(String name, AgentSpec loosest, List<MissionChange> changes) {}

  private final Map<RuleAndPlace, PlaceTimeline> timelines;
  private final long fromMs;
  private final long toMs;
  private final Map<RuleAndPlace, List<MissionChange>> atPlaces = new HashMap<>();

  /** By identity, since a whole mission takes long to hash. */
  private final IdentityHashMap<Mission, List<Ordered>> agents = new IdentityHashMap<>();

  private final IdentityHashMap<Mission, List<Ordered>> relayed = new IdentityHashMap<>();
  private final IdentityHashMap<Mission, Rulebook> rulebooks = new IdentityHashMap<>();
  private final Map<MissionChange, List<Order>> found = new HashMap<>();
  private final AuditIndex audit;
  private final WithheldNames withheld;

  /** {@code timelines} has just the report's places. */
  ReportOrders(
      List<Mission> missions,
      Map<RuleAndPlace, PlaceTimeline> timelines,
      long fromMs,
      long toMs,
      Audit log,
      Function<Collection<String>, WithheldNames> allBut) {
    this.timelines = timelines;
    this.fromMs = fromMs;
    this.toMs = toMs;
    missions.forEach(mission -> agents.put(mission, orderedIn(mission)));
    missions.forEach(mission -> relayed.put(mission, relayedIn(mission)));
    timelines.forEach((key, one) -> atPlaces.put(key, MissionChange.at(one, fromMs, toMs)));
    Set<String> homes = new TreeSet<>();
    Stream.concat(
            atPlaces.values().stream(),
            agents.values().stream().flatMap(List::stream).map(Ordered::changes))
        .forEach(changes -> changes.forEach(change -> homes.add(change.home())));
    audit = new AuditIndex(homes.isEmpty() ? List.of() : log.entriesOf(homes));
    List<String> shown = new ArrayList<>();
    timelines.forEach(
        (key, timeline) -> {
          shown.addAll(List.of(key.rule(), key.place()));
          timeline.stretches(fromMs, toMs).forEach(stretch -> shown.addAll(stretch.permits()));
        });
    withheld = allBut.apply(shown);
  }

  private List<Ordered> orderedIn(Mission mission) {
    return mission.history().services().keySet().stream()
        .map(
            agent ->
                new Ordered(
                    mission.agents().get(agent).name(),
                    // The row from just before the period is the one that an order may replace.
                    mission.rosterHistory(agent).loosestDuring(fromMs - 1, toMs),
                    MissionChange.about(mission, agent, fromMs, toMs)))
        .filter(one -> !one.changes.isEmpty())
        .toList();
  }

  /** Those that changed the rule at that place. */
  List<Order> changing(RuleAndPlace key) {
    return atPlaces.getOrDefault(key, List.of()).stream()
        .flatMap(change -> ordersBehind(change).stream())
        .toList();
  }

  /** Those about agents that count at any of the places. For limits, the place is the agent. */
  List<Order> aboutAgentsAt(Collection<RuleAndPlace> keys) {
    Map<Order, Set<String>> agentsOf = new TreeMap<>(Order.IN_TIME.thenComparing(Order::who));
    agents.forEach(
        (mission, ordered) -> {
          for (Ordered agent : ordered) {
            if (keys.stream().anyMatch(key -> countsAt(key, mission, agent))) {
              agent.changes.stream()
                  .flatMap(change -> ordersBehind(change).stream())
                  .forEach(
                      order ->
                          agentsOf.computeIfAbsent(order, _ -> new TreeSet<>()).add(agent.name));
            }
          }
        });
    return agentsOf.entrySet().stream()
        .map(one -> one.getKey().about(one.getValue().size()))
        .toList();
  }

  /** The names of the gateways that signed, in the period, for an agent that counts at a place. */
  Set<String> gatewaysAt(Collection<RuleAndPlace> keys) {
    Set<String> gateways = new TreeSet<>();
    relayed.forEach(
        (mission, robots) -> {
          for (Ordered robot : robots) {
            String gateway = robot.loosest.gateway();
            if (!gateways.contains(gateway)
                && keys.stream().anyMatch(key -> countsAt(key, mission, robot))) {
              gateways.add(gateway);
            }
          }
        });
    return gateways;
  }

  /** One for each row that names a gateway and held in the period. */
  private List<Ordered> relayedIn(Mission mission) {
    List<Ordered> robots = new ArrayList<>();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      if (mission.joinsMs(agent) < toMs && mission.service(agent).leavesMs() > fromMs) {
        long sinceMs = 0;
        for (ServicePeriod.Row row : mission.rosterHistory(agent).rows()) {
          if (row.spec().hasGateway() && sinceMs < toMs && row.untilMs() > fromMs) {
            robots.add(new Ordered(row.spec().name(), row.spec(), List.of()));
          }
          sinceMs = row.untilMs();
        }
      }
    }
    return robots;
  }

  @SuppressWarnings("ReferenceEquality") // A version's indexes hold only in its very mission.
  private boolean countsAt(RuleAndPlace key, Mission mission, Ordered agent) {
    if (key.rule().equals(Names.LIMITS)) {
      return key.place().equals(agent.name);
    }
    PlaceTimeline timeline = timelines.get(key);
    return timeline != null
        && timeline.versions().stream()
            .filter(version -> version.mission() == mission)
            .anyMatch(version -> couldReach(agent.loosest, version));
  }

  private boolean couldReach(AgentSpec agent, Version version) {
    if (version.place().span().fromMs() >= toMs || version.place().span().toMs() <= fromMs) {
      return false;
    }
    Rulebook rulebook = rulebooks.computeIfAbsent(version.mission(), Rulebook::new);
    Rule rule = rulebook.rules().get(version.ruleIndex());
    return rule.concerns(agent)
        && (rule.spec().scope() == RuleSpec.Scope.FLEET
            || rulebook
                    .reach()
                    .earliestMs(agent, null, rule, version.placeIndex(), Event.MAX_TIME_MS)
                != Reach.NEVER);
  }

  private List<Order> ordersBehind(MissionChange change) {
    return found.computeIfAbsent(
        change,
        _ -> {
          List<Order> orders =
              audit.ordersBehind(change).stream()
                  .map(
                      entry ->
                          new Order(
                              change.fromMs(),
                              change.what(),
                              entry.path("at").asString(),
                              entry.path("who").asString(),
                              withheld.takenOutOf(entry.path("reason").asString())))
                  .toList();
          return orders.isEmpty()
              ? List.of(new Order(change.fromMs(), change.what(), "", "", ""))
              : orders;
        });
  }
}
