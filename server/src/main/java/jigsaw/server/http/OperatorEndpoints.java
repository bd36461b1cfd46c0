package jigsaw.server.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.NodeFolder;
import jigsaw.core.rule.Rulebook;
import jigsaw.files.Json;
import jigsaw.files.Names;
import jigsaw.files.Times;
import jigsaw.host.Disk;
import jigsaw.mission.control.AuditEntry;
import jigsaw.mission.control.Configuration;
import jigsaw.mission.query.MissionQueries;
import jigsaw.mission.query.Situation;
import jigsaw.operator.Console;
import jigsaw.operator.alert.Dispatcher;
import jigsaw.operator.explain.Explainer;
import jigsaw.operator.explain.FleetPicture;
import jigsaw.operator.incident.Acknowledgements;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentDesk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What the console and the operator's commands read, and the threads that keep incidents and send
 * alerts.
 */
final class OperatorEndpoints implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorEndpoints.class);
  private static final int USUAL_PAGE = 1000;
  private static final int LARGEST_PAGE = 20_000;

  private final MissionQueries queries;
  private final Supplier<Configuration> current;
  private final Supplier<Selections> selections;
  private final Supplier<Names> names;
  private final Supplier<ClusterClient> cluster;
  private final Supplier<Explainer> explainer;
  private final IncidentDesk desk;
  private final Dispatcher dispatcher;
  private final List<Thread> threads;

  OperatorEndpoints(
      NodeFolder node, NodeServices services, Supplier<Selections> selections, Disk disk) {
    this.queries = services.queries();
    this.current = services.administration()::current;
    this.selections = selections;
    names = Derived.ofMission(current, Names::new);
    cluster =
        new Derived<>(
            current,
            now ->
                new ClusterClient(
                    now.mission(),
                    now.placement(),
                    node.trust().sslContext(),
                    node.tokens(now.settings()).read()));
    explainer =
        new Derived<>(current, now -> new Explainer(new Rulebook(now.mission()), cluster.get()));
    desk = new IncidentDesk(queries, () -> current.get().mission(), names, disk);
    dispatcher = new Dispatcher(node.index(), desk, current, cluster, disk);
    threads =
        List.of(
            thread("incidents", desk::follow),
            thread("alerts", dispatcher::send),
            thread("deliveries", dispatcher::compare));
  }

  void start() {
    threads.forEach(Thread::start);
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  static void console(Context request) throws IOException {
    Console.Asset asset =
        Console.asset(request.pathParamMap().getOrDefault("file", "index.html"))
            .orElseThrow(() -> ApiException.notFound("the console has no such file"));
    request
        .header("Content-Security-Policy", Console.POLICY)
        .header("X-Content-Type-Options", "nosniff");
    request
        .header("Cache-Control", "no-cache")
        .contentType(asset.contentType())
        .result(asset.bytes());
  }

  void map(Context request, Reply reply) throws IOException {
    reply.document(FleetPicture.map(current.get().mission()));
  }

  void situation(Context request, Reply reply) throws IOException {
    Situation situation = reply.awaitDocument(queries.situation());
    reply.document(
        FleetPicture.situation(
            current.get().mission(), names.get(), situation, System.currentTimeMillis()));
  }

  void cluster(Context request, Reply reply) throws IOException {
    reply.document(reply.awaitDocument(inBackground(() -> cluster.get().status())));
  }

  void alerts(Context request, Reply reply) throws IOException {
    reply.document(
        dispatcher.describe(
            new Parameters(request, "after").parse("after", Long::parseLong, Long.MAX_VALUE)));
  }

  void incidents(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, "id", "kind", "offset", "limit");
    Explainer.Page page = pageOf(parameters, false);
    List<Incident.Kind> kinds =
        parameters.parse(
            "kind",
            words ->
                Stream.of(words.split(",", -1))
                    .map(word -> Json.constant(Incident.Kind.values(), word, "kind"))
                    .toList(),
            List.of(Incident.Kind.values()));
    List<Incident> chosen =
        incidents(parameters.text("id")).stream()
            .filter(one -> kinds.contains(one.kind()))
            .toList();
    Map<String, AuditEntry> notes = Acknowledgements.in(current.get());
    ObjectNode document = Json.MAPPER.createObjectNode();
    ArrayNode listed = document.putArray("incidents");
    for (Incident incident : chosen.stream().skip(page.offset()).limit(page.limit()).toList()) {
      ObjectNode entry = incident.toJson();
      AuditEntry note = notes.get(incident.id());
      if (note != null) {
        entry
            .putObject("acknowledged")
            .put("who", note.order().who())
            .put("at", Times.format(note.atMs()))
            .put("note", note.order().reason());
      }
      listed.add(entry);
    }
    long next = page.offset() + page.limit();
    reply.document(
        document
            .put("total", chosen.size())
            .put("next_offset", next < chosen.size() ? Long.valueOf(next) : null));
  }

  AdminEndpoints.Action acknowledge() {
    return AdminActions.of(
        body -> {
          incidents(AdminEndpoints.text(body, "incident"));
          return Acknowledgements.change(body);
        },
        "incident");
  }

  void explain(Context request, Reply reply) throws IOException {
    Parameters parameters =
        new Parameters(request, "rule", "place", "at", "all_events", "offset", "limit");
    if (Stream.of("rule", "place", "at").anyMatch(name -> parameters.text(name).isEmpty())) {
      throw ApiException.badRequest("the parameters 'rule', 'place' and 'at' are needed");
    }
    selections.get().from(parameters);
    long atMs = parameters.parse("at", Times::parse, 0L);
    Explainer.Page page = pageOf(parameters, parameters.text("all_events").equals("true"));
    reply.document(
        reply.awaitDocument(
            inBackground(
                    () ->
                        Explainer.verdictAt(
                            cluster.get(), parameters.text("rule"), parameters.text("place"), atMs))
                .thenCompose(
                    verdict ->
                        queries
                            .situation()
                            .thenCompose(
                                situation ->
                                    inBackground(
                                        () ->
                                            explainer.get().explain(verdict, situation, page))))));
  }

  /**
   * All incidents, or the one with the id. A book that lags would list too few, so it lists none.
   */
  private List<Incident> incidents(String id) {
    if (!desk.isCurrent()) {
      throw ApiException.unavailable("this node's incidents are behind the feed");
    }
    List<Incident> found =
        desk.incidents().stream().filter(one -> id.isEmpty() || one.id().equals(id)).toList();
    if (found.isEmpty() && !id.isEmpty()) {
      throw ApiException.notFound("no incident has the id '" + id + "'");
    }
    return found;
  }

  private static Explainer.Page pageOf(Parameters parameters, boolean allEvents) {
    int offset = parameters.parse("offset", Integer::parseInt, 0);
    int limit = parameters.parse("limit", Integer::parseInt, USUAL_PAGE);
    if (offset < 0 || limit < 1 || limit > LARGEST_PAGE) {
      throw ApiException.badRequest(
          "offset must not be negative, and limit must be from 1 to " + LARGEST_PAGE);
    }
    return new Explainer.Page(offset, limit, allEvents);
  }

  private static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
  }

  private interface Duty {
    void run() throws InterruptedException, ExecutionException;
  }

  /** A duty that fails starts again, since alerts must not stop for good. */
  private static Thread thread(String name, Duty duty) {
    return Thread.ofPlatform()
        .daemon()
        .name(name)
        .unstarted(
            () -> {
              try {
                while (true) {
                  try {
                    duty.run();
                  } catch (ExecutionException | RuntimeException e) {
                    LOG.error("{} failed and start again", name, e);
                    Thread.sleep(Duration.ofSeconds(5));
                  }
                }
              } catch (InterruptedException closing) {
                Thread.currentThread().interrupt();
              }
            });
  }
}
