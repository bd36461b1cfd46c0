package jigsaw.operator.status;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import jigsaw.client.VerdictQuery;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.operator.explain.LatestWindow;
import jigsaw.operator.incident.Causes;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.ToDo;
import jigsaw.shard.answer.MissionStatus;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Answers "is everything all right now?": each rule's state in the latest window, what is open, and
 * whom to chase. Older windows count only through their incidents.
 *
 * @param pending the open incidents in the reader's list, and the breaches that ended
 *     unacknowledged; null if this node's incidents are not current for the available shards
 */
public record Overview(
    LatestWindow moment,
    Regions regions,
    MissionStatus status,
    @Nullable List<Incident> pending,
    List<ToDo> toDo) {

  public static final String AWAITS_OTHER_PLACES = "awaits_other_places";

  /** What a place, or for limits an agent, is in now. The first that applies counts. */
  public enum State {
    VIOLATION,
    CONTRADICTED,
    UNAVAILABLE,
    UNKNOWN,
    LOST,
    CLEAR
  }

  /** {@code region} is empty for the whole mission. */
  public ObjectNode describe(String region) {
    Mission mission = moment.mission();
    ObjectNode document = Json.MAPPER.createObjectNode().put("now_ms", moment.nowMs());
    document.put("region", region.isEmpty() ? null : region);

    document.put(
        "phase",
        !hasWindow() ? "not_begun" : moment.nowMs() < mission.endsMs() ? "running" : "ended");
    document.put("from", Times.format(moment.fromMs())).put("to", Times.format(moment.toMs()));
    List<Incident> concerning = Objects.requireNonNullElse(pending, List.of());
    List<Incident> own = concerning.stream().filter(one -> one.resolvedMs() == 0).toList();
    Map<String, Collection<State>> rules = states(region, own);
    String answer = answerOf(rules.values().stream().flatMap(Collection::stream).toList());
    document.put("answer", answer);
    if (!status.latest().heldRules().isEmpty()) {
      document.put(AWAITS_OTHER_PLACES, true);
    }
    unavailableShards().forEach(document.putArray("unavailable_shards")::add);
    ArrayNode rows = document.putArray("rules");
    rules.forEach(
        (rule, states) -> {
          ObjectNode row = rows.addObject().put("rule", rule).put("answer", answerOf(states));
          for (State state : State.values()) {
            row.put(Json.word(state), Collections.frequency(states, state));
          }
          long incidents = own.stream().filter(one -> one.rule().equals(rule)).count();
          row.put("open_incidents", pending == null ? null : Long.valueOf(incidents));
        });
    document.set("open", pending == null ? null : Incident.countByKind(own));
    document.put(
        "ended_unacknowledged",
        pending == null ? null : Integer.valueOf(concerning.size() - own.size()));
    ArrayNode chase = document.putArray("chase");
    addChase(region, chase);
    document.put(
        "all_clear",
        answer.equals(Json.word(Answer.CLEAR))
            && pending != null
            && unavailableShards().isEmpty()
            && concerning.isEmpty()
            && chase.isEmpty());
    addLosses(region, document.putArray("lost"));
    ToDo.addTo(document, toDo.stream());
    return document;
  }

  public List<Integer> unavailableShards() {
    return status.shards().stream()
        .filter(shard -> !shard.available())
        .map(MissionStatus.Shard::shard)
        .toList();
  }

  /** For each rule by name, and last for limits, the state of each place in force. */
  private Map<String, Collection<State>> states(String region, List<Incident> open) {
    Mission mission = moment.mission();
    Map<String, Map<String, State>> byRule = new LinkedHashMap<>();
    mission.rules().forEach(rule -> byRule.put(rule.name(), new HashMap<>()));
    byRule.put(Names.LIMITS, new HashMap<>());
    Names names = new Names(mission);
    BiConsumer<Verdict.Subject, State> note =
        (about, state) ->
            Objects.requireNonNull(byRule.get(names.rule(about.rule())))
                .merge(names.place(about.rule(), about.place()), state, Overview::worse);
    for (Verdict one : status.latest().verdicts()) {
      if ((one.answer() == Answer.VIOLATION || moment.isIn(one)) && regions.concerns(region, one)) {
        note.accept(one.subject(), stateOf(one));
      }
    }
    // An agent of the region could have a part in any place's verdict that cannot be read.
    status.latest().unavailable().stream()
        .filter(about -> about.rule() != Verdict.LIMITS || regions.holds(region, about))
        .forEach(about -> note.accept(about, State.UNAVAILABLE));
    // Other regions' places count as one, with no name, since the reader may have no right to them.
    for (int rule : status.latest().heldRules()) {
      Objects.requireNonNull(byRule.get(names.rule(rule))).put("", State.UNKNOWN);
    }
    for (Incident incident : open) {
      Map<String, State> places = byRule.get(incident.rule());
      if (incident.kind() == Incident.Kind.CONTRADICTION && places != null) {
        places.computeIfPresent(incident.place(), (_, state) -> worse(state, State.CONTRADICTED));
      }
    }
    byRule.values().removeIf(places -> places.isEmpty() && hasWindow());
    Map<String, Collection<State>> states = new LinkedHashMap<>();
    byRule.forEach((rule, places) -> states.put(rule, places.values()));
    return states;
  }

  private boolean hasWindow() {
    return moment.toMs() > moment.mission().startsMs();
  }

  private void addChase(String region, ArrayNode rows) {
    for (MissionStatus.Blocker blocker : status.blockers()) {
      if (regions.holds(region, blocker.agent())) {
        blocker.missing().stream()
            .filter(missing -> Causes.isAwaited(missing.cause()))
            .findFirst()
            .ifPresent(
                missing ->
                    rows.add(
                        row(missing, blocker.places()).put("places_at_least", blocker.orMore())));
      }
    }
  }

  /** The agents whose lost evidence keeps places Unknown now. Nobody can be chased for it. */
  private void addLosses(String region, ArrayNode rows) {
    Map<Integer, List<Missing>> byAgent = new TreeMap<>();
    status.latest().verdicts().stream()
        .filter(one -> one.answer() == Answer.UNKNOWN && moment.isIn(one))
        .filter(one -> one.rule() != Verdict.LIMITS && regions.concerns(region, one))
        .forEach(
            one ->
                one.missing().stream()
                    .filter(missing -> Causes.isLoss(missing.cause()))
                    .collect(Collectors.toMap(Missing::agent, first -> first, (first, _) -> first))
                    .forEach(
                        (agent, missing) ->
                            byAgent.computeIfAbsent(agent, _ -> new ArrayList<>()).add(missing)));
    byAgent.values().stream()
        .sorted(Comparator.comparingInt(places -> -places.size()))
        .forEach(places -> rows.add(row(places.getFirst(), places.size())));
  }

  private ObjectNode row(Missing missing, int places) {
    AgentSpec agent = moment.mission().agents().get(missing.agent());
    return Json.MAPPER
        .createObjectNode()
        .put("agent", agent.name())
        .put("squad", agent.squad())
        .put("region", agent.region())
        .put("places", places)
        .put("since", Times.format(missing.sinceMs()))
        .put("cause", Json.word(missing.cause()));
  }

  private static State stateOf(Verdict verdict) {
    if (verdict.answer() == Answer.VIOLATION) {
      return State.VIOLATION;
    }
    if (verdict.contradicted()) {
      return State.CONTRADICTED;
    }
    if (verdict.isUnavailable()) {
      return State.UNAVAILABLE;
    }
    return verdict.isAllClear() ? State.CLEAR : verdict.settled() ? State.LOST : State.UNKNOWN;
  }

  private static State worse(State one, State other) {
    return one.compareTo(other) <= 0 ? one : other;
  }

  /** With no place there is nothing to call Clear. */
  private static String answerOf(Collection<State> states) {
    if (states.contains(State.VIOLATION)) {
      return Json.word(Answer.VIOLATION);
    }
    if (states.contains(State.UNAVAILABLE)) {
      return VerdictQuery.UNAVAILABLE;
    }
    boolean clear = !states.isEmpty() && states.stream().allMatch(State.CLEAR::equals);
    return Json.word(clear ? Answer.CLEAR : Answer.UNKNOWN);
  }
}
