package jigsaw.node.http.status;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.client.ClusterClient;
import jigsaw.client.NodeReports;
import jigsaw.client.VerdictQuery;
import jigsaw.client.reading.ShortLists;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.node.http.duties.TwinFinder;
import jigsaw.node.http.orders.AdminEndpoints;
import jigsaw.node.http.reads.Paging;
import jigsaw.node.http.request.FeedHead;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.incident.NamedHomes;
import jigsaw.operator.status.Overview;
import jigsaw.regions.merge.MergedStatus;
import jigsaw.regions.merge.OneWindow;
import jigsaw.regions.merge.RegionCards;
import jigsaw.regions.merge.RegionPart;
import jigsaw.regions.reads.KnownSlice;
import jigsaw.shard.answer.AwaitedAgents;
import jigsaw.shard.answer.MatchedRules;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.wire.Placement;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The state now, and the mission so far: each rule's roll-up, the blockers, shards and nodes. */
public final class MissionStatusEndpoint {
  private static final String OVERVIEW = "overview";
  private static final String STATUS = "status";
  private static final String CLUSTER = "cluster";
  private static final String ATTENTION = "attention";
  private static final int MOST_MERGED = 60_000;

  private final Gateway gateway;
  private final Overviews overviews;
  private final TwinFinder twins;
  private final Supplier<ClusterClient> cluster;
  private final Supplier<Configuration> current;
  private final Batched<ObjectNode> nodes =
      new Batched<>(() -> nodeReports("clocks").addTo(Json.MAPPER.createObjectNode()));
  private final Map<ReaderScope.Outlook, Batched<ObjectNode>> attention = new ConcurrentHashMap<>();

  public MissionStatusEndpoint(
      Gateway gateway,
      Overviews overviews,
      TwinFinder twins,
      Supplier<ClusterClient> cluster,
      Supplier<Configuration> current) {
    this.gateway = gateway;
    this.overviews = overviews;
    this.twins = twins;
    this.cluster = cluster;
    this.current = current;
    define(OVERVIEW, (view, _) -> describe(view, overviews.of(view, false).join()));
    define(STATUS, (view, _) -> statusOf(view));
    define(CLUSTER, (view, _) -> clusterOf(view));
    define(
        ATTENTION,
        (view, _) ->
            view.away()
                ? attentionOf(view)
                : attention
                    .computeIfAbsent(view.outlook(), _ -> new Batched<>(() -> attentionOf(view)))
                    .get()
                    .join());
  }

  public void overview(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, Gateway.REGION, "limit");
    ReaderScope scope = gateway.scope(parameters);
    reply.document(
        reply.awaitDocument(
            merged(
                scope,
                OVERVIEW,
                parameters,
                parts -> withCards(scope, overviewOf(scope, parameters, parts)))));
  }

  public void status(Context request, Reply reply) throws IOException {
    reply.document(reply.awaitDocument(withNow(STATUS, request, true)));
  }

  /** With no rows for the regions. */
  public CompletableFuture<ObjectNode> status(Context request) {
    return withNow(STATUS, request, false);
  }

  public void cluster(Context request, Reply reply) throws IOException {
    reply.document(reply.awaitDocument(withNow(CLUSTER, request, true)));
  }

  /** What every open console asks for again and again. It reads no history. */
  public void attention(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, Gateway.REGION, "limit");
    reply.document(
        reply.awaitDocument(
            merged(
                gateway.scope(parameters),
                ATTENTION,
                parameters,
                parts -> MergedStatus.attention(gateway.known().regionMap(), parts))));
  }

  private CompletableFuture<ObjectNode> withNow(String route, Context request, boolean withCards) {
    Parameters parameters = new Parameters(request, Gateway.REGION, "limit");
    ReaderScope scope = gateway.scope(parameters);
    return merged(
        scope,
        route,
        parameters,
        parts -> {
          List<RegionPart> nows = parts.stream().map(part -> part.within("now")).toList();
          ObjectNode whole = new MergedStatus(gateway.known().regionMap(), nows).soFar(parts);
          ObjectNode now = overviewOf(scope, parameters, nows);
          return whole.set("now", withCards ? withCards(scope, now) : now.without("regions"));
        });
  }

  private ObjectNode withCards(ReaderScope scope, ObjectNode overview) {
    Map<String, String> named = new HashMap<>();
    scope.named().forEach(one -> named.putIfAbsent(gateway.known().homeOf(one), one));
    RegionCards.correct(
        overview,
        named,
        region -> {
          ReaderScope wide = gateway.known().scopeOf(List.of(region));
          ReaderScope its =
              new ReaderScope(wide.named(), wide.provers(), wide.regions(), scope.confined());
          Parameters none = new Parameters(Map.of());
          return its.equals(scope)
              ? CompletableFuture.completedFuture(overview)
              : merged(its, OVERVIEW, none, parts -> overviewOf(its, none, parts));
        });
    return overview;
  }

  private void define(String route, Gateway.Part whole) {
    gateway.define(
        route,
        (view, parameters) -> {
          ObjectNode all = whole.of(view, parameters);
          ObjectNode part = ShortLists.cut(all, limitIn(parameters));
          if (view.mission().homes().isSlice()) {
            countGuests(view, all, part);
          }
          return part;
        });
  }

  private static void countGuests(Viewpoint view, JsonNode all, ObjectNode part) {
    if (part.path("now") instanceof ObjectNode now) {
      countGuests(view, all.path("now"), now);
    }
    NamedHomes homes = view.slice().get(NamedHomes.class, NamedHomes::new);
    ObjectNode counts = part.putObject(MergedStatus.GUESTS);
    for (String list : List.of("blockers", "chase", "lost")) {
      counts.put(
          list,
          all.path(list)
              .valueStream()
              .filter(
                  row ->
                      !homes.of(Names.LIMITS, row.path("agent").asString()).equals(view.region()))
              .count());
    }
  }

  private CompletableFuture<ObjectNode> merged(
      ReaderScope scope,
      String route,
      Parameters parameters,
      Function<List<RegionPart>, ObjectNode> merge) {
    int limit = limitIn(parameters);
    return gateway.merged(
        scope,
        route,
        ofEach(scope, parameters),
        merge.andThen(whole -> ShortLists.cut(whole, limit)));
  }

  /** With many regions, each gives only its share of the rows that one node can merge at once. */
  private static Parameters ofEach(ReaderScope scope, Parameters parameters) {
    return parameters.with(
        "limit", Math.clamp(MOST_MERGED / scope.regions().size(), 1, limitIn(parameters)));
  }

  private static int limitIn(Parameters parameters) {
    return Paging.of(parameters, ShortLists.USUAL).limit();
  }

  private ObjectNode overviewOf(ReaderScope scope, Parameters parameters, List<RegionPart> nows) {
    Parameters share = ofEach(scope, parameters);
    List<RegionPart> level =
        OneWindow.of(nows, region -> gateway.askOne(region, scope, OVERVIEW, share));
    return new MergedStatus(gateway.known().regionMap(), level).overview(twins.among(scope, level));
  }

  private ObjectNode describe(Viewpoint view, Overview now) {
    ObjectNode document = overviews.describe(view, now);
    if (view.outlook().named().isEmpty() && document.path("about") instanceof ObjectNode row) {
      gateway
          .known()
          .scopeOf(List.of(view.region()))
          .regions()
          .forEach(row.putArray(RegionCards.NEIGHBOURS)::add);
    }
    return document;
  }

  private ObjectNode statusOf(Viewpoint view) {
    CompletableFuture<Optional<MatchedRules>> matched = view.queries().matchedRules();
    Overview now = overviews.of(view, true).join();
    MissionStatus status = now.status();
    VerdictJson json = view.slice().json();
    ObjectNode document = Json.MAPPER.createObjectNode().put("mission", view.mission().name());
    document.set("now", describe(view, now));
    // A rule may have no place in the reader's region. With no verdict at all, nothing is Clear.
    List<MissionStatus.Rule> judged =
        status.rules().stream()
            .filter(
                rule ->
                    rule.clear()
                            + rule.violation()
                            + rule.unknown()
                            + rule.contradicted()
                            + rule.unavailable()
                        > 0)
            .toList();
    List<MissionStatus.Rule> rules =
        judged.isEmpty() || view.outlook().named().isEmpty() ? status.rules() : judged;
    FeedHead.marking(document, now.unavailableShards()).put("answer", answerOf(rules));
    document
        .putArray("rules")
        .addAll(rules.stream().map(rule -> rule(rule, json, matched.join())).toList());
    return add(view, status.blockers(), status.shards(), document);
  }

  private ObjectNode clusterOf(Viewpoint view) {
    CompletableFuture<ObjectNode> reports =
        view.away() || view.isNeighbour()
            ? CompletableFuture.completedFuture(unaskedNodes(view))
            : nodes.get();
    return narrowed(view, statusOf(view).setAll(reports.join()));
  }

  private ObjectNode attentionOf(Viewpoint view) {
    NodeReports reports = view.away() || view.isNeighbour() ? null : nodeReports("recent");
    AwaitedAgents awaited = view.queries().awaited(view).join();
    ObjectNode document =
        add(
            view,
            awaited.blockers(),
            awaited.shards(),
            Json.MAPPER.createObjectNode().put("whole", awaited.whole()));
    return reports == null
        ? document.setAll(unaskedNodes(view))
        : narrowed(
            view,
            reports
                .addTo(document)
                .without("clock_offsets_ms")
                .setAll(AdminEndpoints.plansOf(current.get())));
  }

  /** The nodes speak of all their agents, and a plan may be about any. */
  private static ObjectNode narrowed(Viewpoint view, ObjectNode document) {
    if (view.seesOrders()) {
      return document;
    }
    List<AgentSpec> all = view.mission().agents();
    List<AgentSpec> own =
        IntStream.range(0, all.size()).filter(view::holdsAgent).mapToObj(all::get).toList();
    Set<String> agents = own.stream().map(AgentSpec::name).collect(Collectors.toSet());
    Set<String> squads = own.stream().map(AgentSpec::squad).collect(Collectors.toSet());
    ObjectNode copy = document.deepCopy().without("plans");
    copy.withArrayProperty("problems")
        .removeIf(row -> !agents.contains(row.path("agent").asString()));
    copy.withArrayProperty("short_of_copies")
        .removeIf(row -> !squads.contains(row.path("squad").asString()));
    if (copy.path("gateways") instanceof ArrayNode gateways) {
      Set<String> theirs = own.stream().map(AgentSpec::gateway).collect(Collectors.toSet());
      gateways.removeIf(row -> !theirs.contains(row.path("gateway").asString()));
      gateways.forEach(row -> ((ObjectNode) row).remove("unserved"));
    }
    if (copy.path("clock_offsets_ms") instanceof ObjectNode clocks) {
      clocks.retain(agents);
    }
    return copy;
  }

  private NodeReports nodeReports(String flag) {
    ClusterClient client = cluster.get();
    KnownSlice own = gateway.known().slice(gateway.known().own());
    return new NodeReports(
        client.nodes(),
        own.mission().homes(),
        own.get(Roster.class, Roster::new),
        node -> client.documentOf(node, "node", flag, "true"));
  }

  /** A neighbour's nodes are outside the reader's scope. */
  private ObjectNode unaskedNodes(Viewpoint view) {
    ObjectNode document = Json.MAPPER.createObjectNode();
    document.putArray("problems");
    document.putArray("short_of_copies");
    ArrayNode rows = document.putArray("nodes");
    gateway.known().regionMap().region(view.region()).filter(_ -> !view.isNeighbour()).stream()
        .flatMap(region -> region.nodes().stream())
        .filter(node -> !node.isRevoked())
        .forEach(
            node ->
                rows.addObject()
                    .put("node", node.name())
                    .put("state", "unreachable")
                    .put("reason", "its region gives no answer"));
    return document;
  }

  private ObjectNode add(
      Viewpoint view,
      List<MissionStatus.Blocker> blockers,
      List<MissionStatus.Shard> shards,
      ObjectNode document) {
    VerdictJson json = view.slice().json();
    document.putArray("blockers").addAll(blockers.stream().map(one -> blocker(one, json)).toList());
    document.putArray("shards").addAll(shards.stream().map(this::shard).toList());
    return document;
  }

  private static String answerOf(List<MissionStatus.Rule> rules) {
    if (rules.stream().anyMatch(rule -> rule.answer() == Answer.VIOLATION)) {
      return Json.word(Answer.VIOLATION);
    }
    if (rules.stream().anyMatch(rule -> rule.unavailable() > 0)) {
      return VerdictQuery.UNAVAILABLE;
    }
    boolean clear = rules.stream().allMatch(rule -> rule.answer() == Answer.CLEAR);
    return Json.word(clear ? Answer.CLEAR : Answer.UNKNOWN);
  }

  private static ObjectNode rule(
      MissionStatus.Rule rule, VerdictJson json, Optional<MatchedRules> matched) {
    return Json.MAPPER
        .createObjectNode()
        .put("rule", json.ruleName(rule.rule()))
        .put("answer", answerOf(List.of(rule)))
        .put("clear", rule.clear())
        .put("violation", rule.violation())
        .put("unknown", rule.unknown())
        .put("lost", rule.lost())
        .put("contradicted", rule.contradicted())
        .put("unavailable", rule.unavailable())
        .put(
            "matched",
            matched
                .filter(_ -> rule.rule() != Verdict.LIMITS)
                .map(known -> known.includes(json.mission(), json.ruleName(rule.rule())))
                .orElse(null));
  }

  private static ObjectNode blocker(MissionStatus.Blocker blocker, VerdictJson json) {
    AgentSpec agent = json.mission().agents().get(blocker.agent());
    ObjectNode entry = Json.MAPPER.createObjectNode().put("agent", agent.name());
    entry
        .put("squad", agent.squad())
        .put("places", blocker.places())
        .put("places_at_least", blocker.orMore());
    entry.putArray("missing").addAll(blocker.missing().stream().map(json::toJson).toList());
    return entry;
  }

  private ObjectNode shard(MissionStatus.Shard shard) {
    ObjectNode entry = Json.MAPPER.createObjectNode().put("shard", shard.shard());
    entry.put("available", shard.available());
    if (shard.available()) {
      Placement placement = current.get().placement();
      if (shard.leader() >= 0 && shard.leader() < placement.nodes().size()) {
        entry.put("leader", placement.nodes().get(shard.leader()).name());
      }
      entry.put("time", Times.format(shard.timeMs())).put("records", shard.records());
    }
    return entry;
  }
}
