package jigsaw.operator.status;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.client.reading.Problems;
import jigsaw.core.report.Coverage;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import jigsaw.operator.explain.FleetPicture;
import jigsaw.operator.explain.LatestWindow;
import jigsaw.shard.answer.Situation;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Each agent as the shards and its replicas know it. */
public final class AgentStates {
  /** How an agent stands. */
  public enum State {
    NEVER_HEARD,
    LATE,
    /** The shard that knows cannot be asked. */
    UNAVAILABLE,
    LOST,
    OFF,
    STOOD_DOWN,
    RETIRED,
    ON_TIME
  }

  /** An agent's latest log. */
  public record Row(Coverage coverage, AgentSpec spec, State state) {}

  private final LatestWindow moment;
  private final List<Integer> unavailableShards;
  private final List<Row> rows;

  /** By agent, what each node that has heard it says. */
  private final Map<String, List<JsonNode>> contacts;

  public AgentStates(LatestWindow moment, Situation situation, List<JsonNode> nodesContacts) {
    this(moment, situation, nodesContacts, IntStream.range(0, moment.mission().agents().size()));
  }

  /** Only these agents. Guests are on their home's roll. */
  public AgentStates(
      LatestWindow moment, Situation situation, List<JsonNode> nodesContacts, IntStream agents) {
    this.moment = moment;
    contacts =
        nodesContacts.stream().collect(Collectors.groupingBy(one -> one.path("agent").asString()));
    Map<String, Row> latest = new HashMap<>();
    unavailableShards = situation.unavailableShards();
    Map<Integer, Coverage> known =
        situation.agents().stream().collect(Collectors.toMap(Coverage::agent, one -> one));
    for (int agent : agents.filter(one -> !moment.mission().isGuest(one)).toArray()) {
      AgentSpec spec = moment.mission().agents().get(agent);
      Coverage coverage = known.get(agent);
      latest.put(
          spec.name(),
          coverage == null
              ? new Row(Coverage.initial(moment.mission(), agent), spec, State.UNAVAILABLE)
              : new Row(coverage, spec, stateOf(coverage, spec)));
    }
    rows =
        latest.values().stream()
            .sorted(
                Comparator.comparing(Row::state).thenComparingInt(row -> row.coverage().agent()))
            .toList();
  }

  public LatestWindow moment() {
    return moment;
  }

  public List<Integer> unavailableShards() {
    return unavailableShards;
  }

  /** Those that need attention come first. */
  public List<Row> rows() {
    return rows;
  }

  public ObjectNode describe(Row row) {
    ObjectNode json = FleetPicture.agent(moment.mission(), row.coverage());
    if (row.state() == State.UNAVAILABLE) {
      json.putNull("sealed_ms").remove(List.of("lat", "lon", "fix_ms"));
    }
    json.put("region", row.spec().region()).put("state", Json.word(row.state()));
    row.spec().kinds().forEach(json.putArray("kinds")::add);
    row.spec().tags().forEach(json.putArray("tags")::add);
    if (row.spec().hasGateway()) {
      json.put("gateway", row.spec().gateway());
    }
    List<JsonNode> heard = heard(row.spec());
    json.put("connected", heard.stream().anyMatch(one -> one.path("connected").asBoolean()));
    JsonNode last =
        heard.stream()
            .max(Comparator.comparingLong(one -> one.path("last_contact_ms").asLong()))
            .orElse(Json.MAPPER.missingNode());
    json.set("last_contact_ms", last.get("last_contact_ms"));
    json.set("clock_offset_ms", last.get("clock_offset_ms"));
    heard.stream()
        .filter(one -> one.has("protocol"))
        .mapToInt(one -> one.path("protocol").asInt())
        .max()
        .ifPresent(protocol -> json.put("protocol", protocol));
    Problems problems = new Problems();
    contacts.getOrDefault(row.spec().name(), List.of()).forEach(problems::addFrom);
    json.set("problems", problems.toJson());
    return json;
  }

  private List<JsonNode> heard(AgentSpec spec) {
    return contacts.getOrDefault(spec.name(), List.of()).stream()
        .filter(one -> one.has("last_contact_ms"))
        .toList();
  }

  private State stateOf(Coverage coverage, AgentSpec spec) {
    Mission mission = moment.mission();
    if (!coverage.isAwaited(mission)) {
      return mission.service(coverage.agent()).lost() ? State.LOST : State.RETIRED;
    }
    if (FleetPicture.isStoodDown(mission, coverage, moment.nowMs())) {
      return State.STOOD_DOWN;
    }
    boolean delivered =
        coverage.markedEndMs() > mission.joinsMs(coverage.agent())
            || coverage.heldEndMs() > 0
            || !coverage.received().isEmpty();
    if (!delivered && heard(spec).isEmpty()) {
      return State.NEVER_HEARD;
    }
    if (coverage.sealedThroughMs() < moment.toMs()) {
      return State.LATE;
    }
    return coverage.offUntilMs() > moment.nowMs() ? State.OFF : State.ON_TIME;
  }
}
