package jigsaw.node.http.duties;

import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.feed.Feed;
import jigsaw.client.ClusterClient;
import jigsaw.client.Credential;
import jigsaw.client.NodeFolder;
import jigsaw.control.TimedNews;
import jigsaw.control.placement.ShelvedSlices;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.host.Disk;
import jigsaw.net.FileDisk;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Derived;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.KnownRegions;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Tokens;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.Console;
import jigsaw.operator.MapTiles;
import jigsaw.operator.access.Person;
import jigsaw.operator.alert.Dispatcher;
import jigsaw.operator.incident.IncidentAcknowledgements;
import jigsaw.operator.incident.IncidentTracker;
import jigsaw.operator.status.Regions;
import jigsaw.regions.reads.FarCalls;
import jigsaw.regions.reads.SliceShelf;
import jigsaw.shard.answer.Situation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The console's files and the time, and the threads that keep incidents and send alerts. */
public final class OperatorEndpoints implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorEndpoints.class);

  private final Supplier<Configuration> current;
  private final Gateway gateway;
  private final SharedAccess access;
  private final TwinFinder twins;

  private final Supplier<ClusterClient> cluster;

  private final LongSupplier clockMs;
  private final String self;

  private final IncidentTracker tracker;
  private final Dispatcher dispatcher;
  private final List<Thread> threads;

  public OperatorEndpoints(
      NodeFolder node,
      NodeServices services,
      FarCalls far,
      Consumer<Feed.Item> listener,
      Disk disk) {
    this.clockMs = services.clusterTimeMs();
    this.self = node.name();

    this.current = services.administration()::current;
    KnownRegions known =
        new KnownRegions(
            current,
            new SliceShelf(
                far,
                () -> new FileDisk(node.path().resolve(ShelvedSlices.FOLDER)),
                () -> current.get().regionMap().names()));
    Supplier<Names> names = () -> known.slice(known.own()).names();
    cluster =
        new Derived<>(
            current,
            now ->
                new ClusterClient(
                    now.mission(),
                    now.placement(),
                    node.trust().sslContext(),
                    Credential.of(node.tokens(now.settings()).read())));

    Supplier<IncidentAcknowledgements> notes =
        new Derived<>(current, now -> new IncidentAcknowledgements(now.audit()));
    tracker =
        new IncidentTracker(
            services.queries(),
            () -> current.get().mission(),
            names,
            notes,
            () -> TimedNews.fromMs(current.get()),
            clockMs,
            disk);
    dispatcher =
        new Dispatcher(
            node.index(),
            node.trust().clusterId(),
            tracker,
            current,
            cluster,
            known::lookAt,
            clockMs,
            disk);
    gateway = new Gateway(services, far, known, tracker);
    twins = new TwinFinder(gateway, tracker);
    access = new SharedAccess(gateway, services.administration());
    threads =
        List.of(
            thread("people", access::share),
            thread("lent-routes", new SharedRoutes(gateway, services.administration())::share),
            thread(
                "twin-incidents",
                new TwinKeeper(
                        gateway, twins, tracker, dispatcher.twinWaits(), services.administration())
                    ::run),
            thread("other-regions", gateway::run),
            thread("incidents", () -> tracker.follow(listener)),
            thread("node-checks", dispatcher::watchNodes),
            thread(
                "near-limits",
                () ->
                    dispatcher.watchPlaces(
                        this::warningsAtOwnPlaces,
                        () -> known.slice(known.own()).get(Regions.class, Regions::new))),
            thread("alerts", dispatcher::send),
            thread("deliveries", dispatcher::compare));
  }

  /** A reader with no proofs gets no place of another region. */
  private Situation warningsAtOwnPlaces() {
    Viewpoint own =
        gateway.viewpoint(gateway.known().own(), new ReaderScope.Outlook(List.of(), false, false));
    return own.queries().warnings().join().warningsAt(own);
  }

  public TwinFinder twins() {
    return twins;
  }

  public SharedAccess access() {
    return access;
  }

  public Gateway gateway() {
    return gateway;
  }

  public IncidentTracker tracker() {
    return tracker;
  }

  public Supplier<ClusterClient> client() {
    return cluster;
  }

  public void start() {
    threads.forEach(Thread::start);
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  public void console(Context request) throws IOException {
    Console.Asset asset =
        Console.asset(request.pathParamMap().getOrDefault("file", "index.html"))
            .orElseThrow(() -> ApiException.notFound("the console has no such file"));
    request
        .header("Content-Security-Policy", Console.policy(MapTiles.in(current.get())))
        .header("X-Content-Type-Options", "nosniff");
    request
        .header("Cache-Control", "no-cache")
        .contentType(asset.contentType())
        .result(asset.bytes());
  }

  public void time(Context request, Reply reply) throws IOException {
    ReaderScope scope = gateway.scope(new Parameters(request, Gateway.REGION));
    ObjectNode document = Json.MAPPER.createObjectNode().put("now_ms", clockMs.getAsLong());
    tracker.unheardShards().forEach(document.putArray(ClusterClient.UNHEARD_SHARDS)::add);
    ArrayNode nodes =
        document
            .put("version", gateway.known().versionOf(scope))
            .put("node", self)
            .putArray("nodes");
    current.get().placement().nodes().stream()
        .filter(node -> !node.isRevoked())
        .forEach(
            node ->
                nodes.addObject().put("node", node.name()).put("console", node.consoleAddress()));
    Person caller = Tokens.grantsOf(request).as(Person.Role.OPERATOR);
    document
        .putObject("you")
        .put("operator", caller.isAtLeast(Person.Role.OPERATOR))
        .put("named", !caller.isOfTheFolder());
    MapTiles.in(current.get()).ifPresent(tiles -> document.set("tiles", tiles.toJson()));
    if (scope.isRegional()) {
      gateway
          .known()
          .regionMap()
          .names()
          .forEach(document.put("region", gateway.known().own()).putArray("regions")::add);
    }
    reply.document(document);
  }

  public Dispatcher dispatcher() {
    return dispatcher;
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
