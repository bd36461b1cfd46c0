package jigsaw.node.http.status;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.evidence.query.AgentStatus;
import jigsaw.evidence.query.TierStatus;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.node.http.reads.Paging;
import jigsaw.node.http.reads.RegionPages;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Background;
import jigsaw.node.http.request.FeedHead;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Rights;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.explain.LatestWindow;
import jigsaw.operator.status.AgentStates;
import jigsaw.operator.status.Overview;
import jigsaw.regions.merge.MergedAgents;
import jigsaw.regions.merge.RegionPart;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.shard.answer.Situation;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The roll call, and one agent's page. */
public final class AgentEndpoints {
  private static final int MOST_BLOCKS = 100;
  private static final String AGENTS = "agents";
  private static final String AGENT = "agent";

  private final NodeServices services;
  private final Gateway gateway;
  private final Supplier<ClusterClient> cluster;

  private final Overviews overviews;
  private final Batched<AgentStates> agentStates = new Batched<>(this::callRoll);

  public AgentEndpoints(
      NodeServices services,
      Gateway gateway,
      Supplier<ClusterClient> cluster,
      Overviews overviews) {
    this.services = services;
    this.gateway = gateway;
    this.cluster = cluster;

    this.overviews = overviews;
    gateway.define(AGENTS, this::pageOf);
    gateway.define(AGENT, this::agentOf);
  }

  public void agents(Context request, Reply reply) throws IOException {
    Parameters parameters =
        new Parameters(request, "state", "squad", "region", "name", "offset", "limit");
    Paging paging = Paging.of(parameters);
    ReaderScope scope = gateway.scope(parameters).atHome();
    Set<AgentStates.State> states = parameters.choices("state", AgentStates.State.class);
    RegionPages pages =
        new RegionPages(
            gateway,
            AGENTS,
            part ->
                states.stream()
                    .sorted()
                    .map(state -> part.path("states").path(Json.word(state)).asLong())
                    .toList());
    List<RegionPart> parts =
        reply.awaitDocument(Background.inBackground(() -> pages.parts(scope, parameters, paging)));
    reply.document(
        scope.isRegional()
            ? MergedAgents.page(parts, paging.offset(), paging.limit())
            : parts.getFirst().document());
  }

  private ObjectNode pageOf(Viewpoint view, Parameters parameters) {
    Set<AgentStates.State> states = parameters.choices("state", AgentStates.State.class);
    String squad = gateway.selections(view.slice()).squad(parameters);
    String part = parameters.text("name").toLowerCase(Locale.ROOT);
    AgentStates roll = rollOf(view);
    List<AgentStates.Row> rows =
        roll.rows().stream()
            .filter(row -> squad.isEmpty() || row.spec().squad().equals(squad))
            .filter(row -> view.holdsAgent(row.coverage().agent()))
            .filter(row -> row.spec().name().toLowerCase(Locale.ROOT).contains(part))
            .toList();
    ObjectNode document = Json.MAPPER.createObjectNode().put("now_ms", roll.moment().nowMs());
    ObjectNode counts = FeedHead.marking(document, roll.unavailableShards()).putObject("states");
    for (AgentStates.State state : AgentStates.State.values()) {
      counts.put(Json.word(state), rows.stream().filter(row -> row.state() == state).count());
    }
    List<AgentStates.Row> chosen =
        rows.stream().filter(row -> states.contains(row.state())).toList();
    return RegionPages.ofRegion(view, parameters).put(chosen, roll::describe, AGENTS, document);
  }

  public void agent(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, "name", Gateway.REGION);
    String name = parameters.text("name");
    if (name.isEmpty()) {
      throw ApiException.badRequest("the parameter 'name' is needed");
    }
    Rights.requireAgent(parameters.caller(), name, gateway.known());
    reply.document(
        reply.awaitDocument(
            gateway.merged(
                gateway.toPlace(gateway.known().ofOneAgent(gateway.scope(parameters), name), name),
                AGENT,
                parameters,
                parts ->
                    MergedAgents.one(parts, MOST_BLOCKS)
                        .orElseThrow(
                            () ->
                                ApiException.notFound(name + " is an agent of another region")))));
  }

  private AgentStates rollOf(Viewpoint view) {
    return view.away()
        ? new AgentStates(
            LatestWindow.of(view.mission(), services.clock().nowMs()),
            view.queries().situation().join(),
            List.of())
        : agentStates.get().join();
  }

  /** Where the agent is a guest, only the places that it blocks. */
  private ObjectNode agentOf(Viewpoint view, Parameters parameters) {
    int agent = gateway.selections(view.slice()).agentNamed(parameters.text("name"));
    CompletableFuture<Overview> asked = overviews.of(view, false);
    ObjectNode document = Json.MAPPER.createObjectNode();
    if (!view.mission().isGuest(agent)) {
      AgentStates roll = call(view, agent);
      document = roll.describe(roll.rows().getFirst()).put("now_ms", roll.moment().nowMs());
    }
    Overview now = asked.join();
    VerdictJson json = view.slice().json();
    MissionStatus.Blocker blocker =
        now.status().blockers().stream()
            .filter(one -> one.agent() == agent)
            .findFirst()
            .orElse(new MissionStatus.Blocker(agent, List.of(), 0, false));
    document.putArray("missing").addAll(blocker.missing().stream().map(json::toJson).toList());
    FeedHead.marking(document, now.unavailableShards());
    List<ObjectNode> blocks = blocks(agent, now, json);
    document.putArray("blocks").addAll(blocks.stream().limit(MOST_BLOCKS).toList());
    return document
        .put("places_at_least", blocker.orMore() || !now.unavailableShards().isEmpty())
        .put("blocks_total", Math.max(blocks.size(), blocker.places()));
  }

  /** What this node has heard from its squads' agents. */
  public void contacts(Context request, Reply reply) throws IOException {
    String only = new Parameters(request, "agent").text("agent");
    TierStatus tier = Reply.awaitSilently(services.squads().get());
    Mission mission = services.administration().current().mission();
    ObjectNode document = Json.MAPPER.createObjectNode();
    ArrayNode rows = document.putArray("contacts");
    for (AgentStatus agent : tier.agents()) {
      if (!only.isEmpty() && !only.equals(mission.agents().get(agent.agent()).name())) {
        continue;
      }
      ObjectNode row = rows.addObject().put("agent", mission.agents().get(agent.agent()).name());
      if (agent.lastHeardMs() > 0) {
        row.put("connected", agent.connected())
            .put("last_contact_ms", agent.lastHeardMs())
            .put("clock_offset_ms", agent.clockOffsetMs());
      }
      if (agent.protocol() > 0) {
        row.put("protocol", agent.protocol());
      }
      agent.problems().forEach(one -> row.withArray("problems").add(NodeEndpoints.toJson(one)));
    }
    reply.document(document);
  }

  /** The places whose latest verdict lacks the agent's evidence. */
  private static List<ObjectNode> blocks(int agent, Overview now, VerdictJson json) {

    return now.status().latest().verdicts().stream()
        .filter(verdict -> verdict.rule() != Verdict.LIMITS && now.moment().isIn(verdict))
        .flatMap(
            verdict ->
                verdict.missing().stream()
                    .filter(missing -> missing.agent() == agent)
                    .limit(1)
                    .map(missing -> block(verdict, missing, json)))
        .toList();
  }

  private static ObjectNode block(Verdict verdict, Missing missing, VerdictJson json) {
    return Json.MAPPER
        .createObjectNode()
        .put("rule", json.ruleName(verdict.rule()))
        .put("place", json.placeName(verdict.rule(), verdict.place()))
        .put("from", Times.format(verdict.fromMs()))
        .put("evidence", Json.word(verdict.shownEvidence()))
        .put("cause", Json.word(missing.cause()));
  }

  /** Asks only its own shard and replicas. */
  private AgentStates call(Viewpoint view, int agent) {
    ClusterClient client = cluster.get();
    String name = view.mission().agents().get(agent).name();
    List<CompletableFuture<JsonNode>> asked =
        (view.away() ? List.<Integer>of() : client.replicasOf(agent))
            .stream()
                .map(node -> Background.inBackground(() -> contactsOf(client, node, name)))
                .toList();
    LatestWindow moment = LatestWindow.of(view.mission(), services.clock().nowMs());
    return new AgentStates(
        moment,
        view.queries().situationOf(agent).join(),
        asked.stream().flatMap(one -> one.join().valueStream()).toList(),
        IntStream.of(agent));
  }

  private AgentStates callRoll() {
    ClusterClient client = cluster.get();
    List<CompletableFuture<JsonNode>> asked =
        IntStream.range(0, client.placement().nodes().size())
            .mapToObj(node -> Background.inBackground(() -> contactsOf(client, node, "")))
            .toList();
    long nowMs = services.clock().nowMs();
    Situation situation = services.queries().situation().join();
    FeedHead.requireAny(
        situation.unavailableShards(), services.queries().start().positions().size());
    List<JsonNode> contacts = asked.stream().flatMap(one -> one.join().valueStream()).toList();
    return new AgentStates(
        LatestWindow.of(services.administration().current().mission(), nowMs), situation, contacts);
  }

  /** None from a node that is away, since the agents' other replicas tell of them. */
  private static JsonNode contactsOf(ClusterClient client, int node, String agent) {
    try {
      return client.documentOf(node, "contacts", "agent", agent).path("contacts");
    } catch (IOException | RefusedException away) {
      return Json.MAPPER.missingNode();
    }
  }
}
