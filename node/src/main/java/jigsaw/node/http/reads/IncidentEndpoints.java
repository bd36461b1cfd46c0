package jigsaw.node.http.reads;

import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.Json;
import jigsaw.node.http.duties.TwinFinder;
import jigsaw.node.http.orders.AdminActions;
import jigsaw.node.http.orders.AdminEndpoints;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.ConfirmedAnswers;
import jigsaw.node.http.request.FeedHead;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.JsonFields;
import jigsaw.node.http.request.KnownRegions;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Rights;
import jigsaw.node.http.request.Selections;
import jigsaw.node.http.request.Tokens;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.alert.Dispatcher;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentAcknowledgements;
import jigsaw.operator.incident.IncidentTracker;
import jigsaw.operator.incident.NamedHomes;
import jigsaw.operator.incident.NewsId;
import jigsaw.operator.incident.ToDo;
import jigsaw.regions.merge.TwinIncidents;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.MissionStatus;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Lists incidents and acknowledges them. */
public final class IncidentEndpoints {
  private static final Duration LAG_PATIENCE = Duration.ofSeconds(2);

  private static final String ROUTE = "incidents";

  /** A parameter that only nodes give: it leaves out what the reader may see, but not close. */
  private static final String THEIRS = "theirs";

  private static final long PATIENCE_MS = 9000;
  private static final int MOST_DESCRIBED = 20_000;

  private record Described(Incident incident, IncidentAcknowledgements notes, JsonNode text) {}

  private final Map<String, Described> described = new ConcurrentHashMap<>();
  private final IncidentTracker tracker;
  private final Dispatcher dispatcher;
  private final MissionQueries queries;
  private final Gateway gateway;
  private final TwinFinder twins;
  private final ConfirmedAnswers confirmed;
  private final LongSupplier clockMs;

  public IncidentEndpoints(
      IncidentTracker tracker,
      Dispatcher dispatcher,
      MissionQueries queries,
      Gateway gateway,
      TwinFinder twins,
      ConfirmedAnswers confirmed,
      LongSupplier clockMs) {
    this.confirmed = confirmed;
    this.tracker = tracker;
    this.dispatcher = dispatcher;
    this.queries = queries;
    this.gateway = gateway;
    this.twins = twins;
    this.clockMs = clockMs;
    gateway.define(ROUTE, this::part);
  }

  public void incidents(Context request, Reply reply) throws IOException {
    Parameters parameters =
        new Parameters(
            request, "id", "open", "pending", "kind", "rule", "place", "agent", "region", "offset",
            "limit");
    Paging paging = Paging.of(parameters);
    ReaderScope scope = gateway.scope(parameters);
    requireNamed(scope, parameters);
    CompletableFuture<ObjectNode> page = page(scope, parameters, paging);
    reply.document(
        scope.isRegional() ? reply.awaitDocument(page) : Reply.awaitSilently(page, PATIENCE_MS));
  }

  /** An empty list would tell a confined reader that all is calm in another region. */
  private void requireNamed(ReaderScope scope, Parameters parameters) {
    KnownRegions known = gateway.known();
    if (!parameters.text("agent").isEmpty()) {
      Rights.requireAgent(parameters.caller(), parameters.text("agent"), known);
    }
    if (scope.confined()
        && scope.regions().stream()
            .flatMap(home -> known.slice(home).mission().agents().stream())
            .noneMatch(
                row ->
                    scope.named().contains(row.region())
                        && Unicode.same(row.squad(), parameters.text("place")))) {
      gateway.requirePlace(scope, parameters);
    }
  }

  /** The incident of that id, as this reader's list has it. It blocks, and fails with 404. */
  JsonNode one(ReaderScope scope, String id) {
    Parameters byId = new Parameters(Map.of("id", id));
    JsonNode found =
        Reply.awaitSilently(page(scope, byId, Paging.of(byId)), PATIENCE_MS).path(ROUTE);
    if (found.isEmpty()) {
      throw ApiException.notFound("no incident of that region has the id '" + id + "'");
    }
    return found.path(0);
  }

  /**
   * Two regions may have an incident of that id. The note goes to the alert's sender, or else to
   * one that the reader can have seen and that still needs it, and {@code TwinKeeper} brings it to
   * the other.
   */
  private void addressToKeeper(ObjectNode body, Context request) {
    String seen = JsonFields.text(body, "incident");
    Parameters parameters =
        new Parameters(request)
            .with("id", seen)
            .with(THEIRS, Tokens.callerOf(request).isConfined())
            .with(Gateway.REGION, body.path(Gateway.REGION).asString(""));
    ReaderScope scope = gateway.scope(parameters);
    if (!scope.isRegional() && !parameters.caller().isConfined()) {
      return;
    }
    String news = NewsId.withoutSender(seen);
    JsonNode kept =
        Reply.awaitSilently(gateway.ask(scope, ROUTE, parameters)).stream()
            .flatMap(
                part ->
                    Stream.concat(
                        part.rows(ROUTE),
                        part.rows(TwinIncidents.BORROWED)
                            .filter(one -> one.path("wanted").asBoolean())))
            .min(
                Comparator.comparing(
                        (JsonNode one) ->
                            !NewsId.sentBy(news, one.path("kept_by").asString("")).equals(seen))
                    .thenComparing(one -> !one.path("latest").asString().equals(news))
                    .thenComparing(one -> one.has("acknowledged"))
                    .thenComparing(one -> one.has("home")))
            .orElseThrow(
                () ->
                    ApiException.notFound("no incident of that region has the id '" + seen + "'"));
    if (scope.isRegional()) {
      body.set(Gateway.REGION, kept.path("kept_by"));
    }
  }

  private CompletableFuture<ObjectNode> page(
      ReaderScope scope, Parameters parameters, Paging paging) {
    return gateway.merged(
        scope,
        ROUTE,
        paging.ofEachRegion(parameters, scope.isRegional()),
        parts ->
            twins
                .among(scope, parts)
                .page(parts, paging.offset(), paging.limit(), !parameters.text("id").isEmpty()));
  }

  private ObjectNode part(Viewpoint view, Parameters parameters) {
    String id = parameters.text("id");
    if (view.away()) {
      if (!id.isEmpty()) {
        throw ApiException.notFound("no incident has the id '" + id + "'");
      }
      Predicate<Incident> _ = filter(view, parameters, tracker.acknowledgements());
      return FeedHead.marking(
          Json.MAPPER.createObjectNode(), view.queries().situation().join().unavailableShards());
    }
    CompletableFuture<Boolean> confirming = confirmed.tryBriefly();
    List<Integer> unavailable = catchUp(Reply.awaitSilently(queries.shards()));
    boolean isConfirmed = Reply.awaitSilently(confirming);
    IncidentAcknowledgements notes = tracker.acknowledgements();
    Predicate<Incident> wanted = filter(view, parameters, notes);
    List<Incident> all = tracker.incidents();
    List<String> news = dispatcher.newsIn(id);
    List<Incident> chosen =
        (id.isEmpty()
                ? all.stream().filter(one -> !one.isMerged())
                : news.stream().map(one -> find(one, all, unavailable)).distinct())
            .filter(wanted)
            .toList();
    if (!id.isEmpty()
        && view.outlook().confined()
        && news.stream().noneMatch(one -> view.lists(find(one, all, unavailable)))) {
      throw ApiException.notFound("no incident of that region has the id '" + id + "'");
    }
    List<Incident> open = all.stream().filter(notes::isOpen).filter(view::lists).toList();
    ObjectNode document = Json.MAPPER.createObjectNode().put("now_ms", clockMs.getAsLong());
    FeedHead.marking(document, unavailable).put("confirmed", isConfirmed);
    document.set("open", Incident.countByKind(open));
    if (!id.isEmpty() && !chosen.isEmpty()) {
      news.forEach(document.putArray("covers")::add);
    }
    Set<String> ids = chosen.stream().map(Incident::id).collect(Collectors.toSet());
    ToDo.addTo(document, tracker.toDo().stream().filter(one -> ids.contains(one.incident().id())));
    if (view.region().isEmpty() && id.isEmpty()) {
      return Paging.ofRegion(parameters).put(chosen, one -> textOf(one, notes), ROUTE, document);
    }
    NamedHomes homes = view.slice().get(NamedHomes.class, NamedHomes::new);
    if (!view.region().isEmpty()) {
      TwinFinder.addBorrowed(
          document,
          view.slice(),
          Stream.concat(chosen.stream(), open.stream().filter(one -> !ids.contains(one.id())))
              .toList(),
          notes,
          one -> ids.contains(one.id()));
    }
    return Paging.ofRegion(parameters)
        .put(
            chosen.stream().filter(one -> !homes.isBorrowed(one)).toList(),
            one -> TwinFinder.describe(one, notes, view.region()),
            ROUTE,
            document);
  }

  /** Consoles ask for the same open incidents every second, and few have changed. */
  private JsonNode textOf(Incident incident, IncidentAcknowledgements notes) {
    Described held = described.get(incident.id());
    if (held == null || !held.notes.equals(notes) || !held.incident.equals(incident)) {
      if (described.size() >= MOST_DESCRIBED) {
        described.clear();
      }
      RawValue text = new RawValue(notes.describe(incident).toString());
      held = new Described(incident, notes, Json.MAPPER.getNodeFactory().rawValueNode(text));
      described.put(incident.id(), held);
    }
    return held.text;
  }

  public AdminEndpoints.Action acknowledge() {
    return AdminActions.addressed(AdminActions.of(this::note, "incident"), this::addressToKeeper);
  }

  private Administration.Change note(JsonNode body) {
    String seen = JsonFields.text(body, "incident");
    // A note covers only what it names, so one on a shard that is away can do no harm.
    List<MissionStatus.Shard> shards = Reply.awaitSilently(queries.shards());
    List<Integer> unavailable =
        shards.stream().anyMatch(MissionStatus.Shard::available)
            ? catchUp(shards)
            : shards.stream().map(MissionStatus.Shard::shard).toList();
    Incident incident = find(seen, tracker.incidents(), unavailable);
    List<String> changes = tracker.acknowledgements().changesFor(NewsId.parse(seen), incident);
    return (configuration, _) -> new Outcome(configuration, changes);
  }

  private Predicate<Incident> filter(
      Viewpoint view, Parameters parameters, IncidentAcknowledgements notes) {
    Set<Incident.Kind> kinds = parameters.choices("kind", Incident.Kind.class);
    Optional<Boolean> open = parameters.flag("open");
    Optional<Boolean> pending = parameters.flag("pending");
    boolean onlyTheirs = parameters.flag(THEIRS).orElse(false);
    Selections known = gateway.selections(view.slice());
    String rule = known.rule(parameters);
    String place = known.placeOrSquad(parameters);
    String agent = known.agent(parameters);

    return one ->
        kinds.contains(one.kind())
            && open.map(wanted -> wanted == notes.isOpen(one)).orElse(true)
            && pending.map(wanted -> wanted == notes.isPending(one)).orElse(true)
            && (rule.isEmpty() || rule.equals(one.rule()))
            && (place.isEmpty() || place.equals(one.place()))
            && (agent.isEmpty() || one.involves(agent))
            && view.lists(one)
            && (!onlyTheirs || view.isTheirs(one));
  }

  /**
   * Waits until the book has all that the available shards have shown, and returns the others. A
   * book that lags would list too few, so it lists none.
   */
  private List<Integer> catchUp(List<MissionStatus.Shard> shards) {
    FeedHead head = FeedHead.of(shards, tracker.cursor());
    if (!tracker.isCaughtUp() || !tracker.awaitRecordsBefore(head.cursor(), LAG_PATIENCE)) {
      throw ApiException.unavailable("this node's incidents are behind the feed");
    }
    return head.unavailableShards();
  }

  /** The id may be an alert's, or that of an incident which has become part of another. */
  private static Incident find(String id, List<Incident> all, List<Integer> unavailable) {
    String own = NewsId.parse(id).incident();
    Incident found =
        all.stream()
            .filter(one -> one.id().equals(own))
            .findFirst()
            .orElseThrow(
                () ->
                    unavailable.isEmpty()
                        ? ApiException.notFound("no incident has the id '" + id + "'")
                        : ApiException.unavailable(
                            "no incident that this node knows has the id '"
                                + id
                                + "', but a shard is unavailable"));
    return found.isMerged() ? find(found.course().mergedInto(), all, unavailable) : found;
  }
}
