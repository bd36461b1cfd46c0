package jigsaw.node.http;

import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.client.ClusterClient;
import jigsaw.client.NodeFolder;
import jigsaw.control.admin.Administration;
import jigsaw.core.spec.Roster;
import jigsaw.net.NodeIdentity;
import jigsaw.net.OwnCertificate;
import jigsaw.node.backup.FreezableHost;
import jigsaw.node.http.duties.OperatorEndpoints;
import jigsaw.node.http.duties.TwinFinder;
import jigsaw.node.http.feed.FeedEndpoints;
import jigsaw.node.http.orders.AccessEndpoints;
import jigsaw.node.http.orders.AdminActions;
import jigsaw.node.http.orders.AdminEndpoints;
import jigsaw.node.http.orders.AlertTestEndpoint;
import jigsaw.node.http.orders.BackupEndpoint;
import jigsaw.node.http.orders.GateEndpoints;
import jigsaw.node.http.orders.JoinEndpoint;
import jigsaw.node.http.orders.MirrorEndpoints;
import jigsaw.node.http.reads.ClearsEndpoint;
import jigsaw.node.http.reads.EvidenceEndpoint;
import jigsaw.node.http.reads.ExplainEndpoint;
import jigsaw.node.http.reads.HomeEvidence;
import jigsaw.node.http.reads.IncidentEndpoints;
import jigsaw.node.http.reads.ReconstructionEndpoint;
import jigsaw.node.http.reads.RegionEndpoints;
import jigsaw.node.http.reads.RegionLists;
import jigsaw.node.http.reads.ReportEndpoint;
import jigsaw.node.http.reads.VerdictEndpoint;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.ConfirmedAnswers;
import jigsaw.node.http.request.Derived;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderLimit;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Rights;
import jigsaw.node.http.request.SignOnSessions;
import jigsaw.node.http.request.SignOuts;
import jigsaw.node.http.request.SingleSignOn;
import jigsaw.node.http.request.Tokens;
import jigsaw.node.http.status.AgentEndpoints;
import jigsaw.node.http.status.DiskForecast;
import jigsaw.node.http.status.GatewayBoard;
import jigsaw.node.http.status.MapEndpoints;
import jigsaw.node.http.status.MissionStatusEndpoint;
import jigsaw.node.http.status.NodeEndpoints;
import jigsaw.node.http.status.Overviews;
import jigsaw.node.http.status.RecentTierStatus;
import jigsaw.node.http.status.WarningsEndpoint;
import jigsaw.regions.reads.FarCalls;
import jigsaw.regions.reads.KnownSlice;
import jigsaw.shard.answer.MissionQueries;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** The operators' API: HTTP over TLS, under /v1, for holders of a token. */
public final class HttpApi implements AutoCloseable {
  /** How long a reader may leave its connection full, or idle, before it is closed. */
  private static final long IDLE_TIMEOUT_MS = 120_000;

  /** A sign-on provider's token lists all of a person's groups. */
  private static final int MAX_HEADER_BYTES = 64 << 10;

  private static final long MAX_BODY_BYTES = 16 << 20;
  public static final int MAX_FEED_READERS = 200;
  private static final int MAX_QUERY_READERS = 100;
  private static final int MAX_MAP_READERS = 32;
  private static final int MAX_RECONSTRUCTIONS = 4;
  private static final Set<String> PROBES = Set.of("/v1/health", "/v1/ready");

  /** These take no operator's token, and check the caller themselves. */
  private static final Set<String> FOR_ROBOTS = Set.of(JoinEndpoint.PATH, GatewayBoard.PATH);

  private final SslContextFactory.Server tls = new SslContextFactory.Server();
  private final VerdictDelays delays = new VerdictDelays();
  private final OwnCertificate ownCertificate;
  private final Javalin javalin;
  private final Thread diskSampler;
  private final OperatorEndpoints operator;
  private final SignOuts signOuts;

  /** Binds the node's HTTP port and starts to serve. */
  public HttpApi(NodeFolder node, NodeServices services, FarCalls far, FreezableHost data) {
    ownCertificate = node.ownCertificate();
    operator =
        new OperatorEndpoints(node, services, far, delays, services.disks().apply("operator"));
    BooleanSupplier knowsRemovals = operator.access()::knowsRemovals;
    SignOnSessions sessions = new SignOnSessions(node.path(), services.clusterTimeMs());
    SingleSignOn signOn =
        new SingleSignOn(
            node, services.administration()::current, sessions, services.clusterTimeMs());
    signOuts = new SignOuts(node.index(), operator.client(), operator.gateway(), sessions);
    Supplier<Tokens> tokens =
        new Derived<>(
            services.administration()::current,
            now -> new Tokens(node.tokens(now.settings()), now, signOn, knowsRemovals));
    BackupEndpoint backup = new BackupEndpoint(node.name(), services, data, tokens);
    DiskForecast disk = DiskForecast.of(node.data());
    javalin =
        Javalin.create(
            config -> {
              config.startup.showJavalinBanner = false;
              config.startup.showOldJavalinVersionWarning = false;
              config.startup.startupWatcherEnabled = false;
              config.concurrency.useVirtualThreads = true;
              config.http.maxRequestSize = MAX_BODY_BYTES;
              config.http.compressionStrategy = CompressionStrategy.NONE;
              config.jetty.addConnector((server, http) -> connector(server, http, node));

              config.routes.before(
                  "/v1/*",
                  request -> {
                    if (!FOR_ROBOTS.contains(request.path())) {
                      tokens.get().admit(request);
                    }
                  });
              config.routes.before("/v1/*", signOuts::admit);
              config.routes.post(
                  ClusterClient.SIGN_OUT,
                  request -> {
                    signOn.forget(request);
                    tokens.get().admitReader(request);
                    Reply.serve(request, signOuts::signOut);
                  });
              signOn.route(config);
              route(config, node, services, tokens, disk);
              config.routes.post("/v1/backup", request -> Reply.serve(request, backup::backup));
              config.routes.exception(HttpResponseException.class, HttpApi::fail);
              config.routes.exception(Exception.class, HttpApi::fail);
            });
    javalin.start();
    operator.start();
    diskSampler = Thread.ofVirtual().name("disk-forecast").start(disk::keepSampling);
  }

  /** Whether its incidents have caught up with the feed. */
  public boolean couldPage() {
    return operator.tracker().isCaughtUp();
  }

  /** New connections get this certificate. Open ones carry on. */
  public void renew(NodeIdentity identity) {
    try {
      tls.reload(factory -> factory.setSslContext(identity.sslContext(ownCertificate)));
    } catch (Exception e) {
      throw new IllegalStateException("cannot use the renewed certificate", e);
    }
  }

  @Override
  public void close() {
    diskSampler.interrupt();
    operator.close();
    javalin.stop();
  }

  private void route(
      JavalinConfig config,
      NodeFolder node,
      NodeServices services,
      Supplier<Tokens> tokens,
      DiskForecast disk) {
    MissionQueries queries = services.queries();
    Administration administration = services.administration();
    Supplier<Configuration> current = administration::current;
    Gateway gateway = operator.gateway();
    Supplier<KnownSlice> slice = () -> gateway.known().slice(gateway.known().own());
    VerdictEndpoint verdicts = new VerdictEndpoint(gateway);
    FeedEndpoints feed =
        new FeedEndpoints(gateway, verdicts, queries, operator.tracker(), services.clusterTimeMs());
    ReaderLimit feedReaders = new ReaderLimit(MAX_FEED_READERS, "the feed");
    ReaderLimit queryReaders = new ReaderLimit(MAX_QUERY_READERS, "verdicts and evidence");
    Supplier<Roster> roster = () -> slice.get().get(Roster.class, Roster::new);
    GatewayBoard gateways = new GatewayBoard(current, roster, services.clusterTimeMs());
    config.routes.post(GatewayBoard.PATH, request -> Reply.serve(request, gateways::take));
    RecentTierStatus recent = new RecentTierStatus(services.squads());
    Supplier<NodeEndpoints> self =
        new Derived<>(
            current,
            now ->
                new NodeEndpoints(
                    node.name(), now.mission(), roster.get(), services, recent, disk, gateways));
    AdminEndpoints admin =
        new AdminEndpoints(administration, services.clusterTimeMs(), tokens, gateway);
    Overviews overviews = new Overviews(services, operator.tracker());
    TwinFinder twins = operator.twins();
    MissionStatusEndpoint status =
        new MissionStatusEndpoint(gateway, overviews, twins, operator.client(), current);
    ApiDescription description = new ApiDescription();
    ConfirmedAnswers confirmed = new ConfirmedAnswers(administration);
    BiConsumer<String, Supplier<Reply.Endpoint>> get =
        (path, endpoint) -> {
          description.list(path);
          Handler reading =
              request -> {
                if (Rights.OF_NODES.contains(path.substring("/v1/".length()))) {
                  Rights.requireAllOf(
                      Tokens.callerOf(request), gateway.known(), gateway.known().own());
                }
                AtomicReference<Tokens> admittedBy = new AtomicReference<>();
                int regions = current.get().regionMap().regions().size();
                Runnable admit =
                    () -> {
                      if (current.get().regionMap().regions().size() != regions) {
                        throw ApiException.unavailable("a region has just been added; ask again");
                      }
                      signOuts.admit(request);
                      Tokens now = tokens.get();
                      if (!now.equals(admittedBy.getAndSet(now)) || now.hasLapsed(request)) {
                        now.admit(request);
                      }
                    };
                Reply.serve(request, admit, confirmed.withConfirmedRefusals(endpoint));
              };
          config.routes.get(path, reading);
          // Left alone, Javalin answers HEAD with 200 and runs no handler.
          config.routes.head(path, PROBES.contains(path) ? reading : HttpApi::refuseHead);
        };
    BiConsumer<String, Supplier<Reply.Endpoint>> getPlain =
        (path, endpoint) -> get.accept(path, () -> Parameters.none(endpoint.get()));
    getPlain.accept("/v1/health", () -> self.get()::health);
    MonitoringEndpoints monitoring =
        new MonitoringEndpoints(
            node.index(), services, disk, operator.tracker(), status, delays, gateways);
    get.accept("/v1/ready", () -> monitoring::ready);
    Probes.route(config, () -> services.awaited().get().isEmpty(), monitoring::isReady);
    getPlain.accept("/v1/metrics", () -> monitoring::node);
    get.accept("/v1/metrics/mission", () -> monitoring::mission);
    get.accept("/v1/node", () -> self.get()::node);
    get.accept("/v1/cursor", () -> feed::cursor);
    get.accept("/v1/feed", () -> feedReaders.around(feed::feed));
    get.accept("/v1/verdicts", () -> queryReaders.around(verdicts::verdicts));
    RegionLists lists = new RegionLists(gateway, administration, operator.dispatcher());
    ReportEndpoint report =
        new ReportEndpoint(gateway, verdicts, lists, services.clusterTimeMs(), node::identity);
    get.accept("/v1/report", () -> queryReaders.around(report::report));
    HomeEvidence evidence =
        new HomeEvidence(
            gateway,
            () ->
                new EvidenceEndpoint(
                    current.get().mission(),
                    gateway.selections(slice.get()),
                    services,
                    node::identity,
                    operator.client(),
                    node.index()));
    get.accept("/v1/evidence", () -> queryReaders.around(evidence::evidence));
    get.accept("/v1/log", () -> queryReaders.around(evidence::signedLog));
    ClearsEndpoint clears = new ClearsEndpoint(gateway, services.clusterTimeMs(), node::identity);
    gateway.define(ClearsEndpoint.ROUTE, clears::part);
    get.accept("/v1/clears", () -> queryReaders.around(clears::clears));
    get.accept("/v1/status", () -> status::status);
    get.accept("/v1/overview", () -> status::overview);
    AgentEndpoints agents = new AgentEndpoints(services, gateway, operator.client(), overviews);
    get.accept("/v1/agents", () -> agents::agents);
    get.accept("/v1/agent", () -> agents::agent);
    get.accept("/v1/contacts", () -> agents::contacts);
    get.accept("/v1/configuration", () -> admin::configuration);
    GateEndpoints gate =
        new GateEndpoints(services.groups(), () -> current.get().placement(), tokens);
    getPlain.accept("/v1/gate", () -> gate::waiting);
    config.routes.post("/v1/gate/override", request -> Reply.serve(request, gate::override));
    get.accept("/v1/plans", () -> lists::plans);
    get.accept("/v1/audit", () -> lists::audit);
    MapEndpoints ground = new MapEndpoints(gateway, confirmed, services.clusterTimeMs());
    ReaderLimit mapReaders = new ReaderLimit(MAX_MAP_READERS, "the map and the permits");
    get.accept("/v1/map", () -> mapReaders.around(ground::map));
    get.accept("/v1/permits", () -> mapReaders.around(ground::permits));
    get.accept("/v1/situation", () -> ground::situation);
    WarningsEndpoint near = new WarningsEndpoint(gateway, queries);
    get.accept("/v1/warnings", () -> near::warnings);
    get.accept("/v1/cluster", () -> status::cluster);
    get.accept("/v1/attention", () -> status::attention);
    get.accept("/v1/time", () -> operator::time);
    RegionEndpoints regions = new RegionEndpoints(gateway, confirmed);
    get.accept("/v1/regions", () -> regions::regions);
    get.accept("/v1/slice", () -> regions::slice);
    getPlain.accept("/v1/atlas", () -> (_, reply) -> MirrorEndpoints.regionMap(services, reply));
    IncidentEndpoints incidents =
        new IncidentEndpoints(
            operator.tracker(),
            operator.dispatcher(),
            queries,
            gateway,
            twins,
            confirmed,
            services.clusterTimeMs());
    get.accept("/v1/incidents", () -> incidents::incidents);
    get.accept("/v1/alerts", () -> lists::alerts);
    AlertTestEndpoint tests =
        new AlertTestEndpoint(administration, operator.dispatcher(), node.name());
    config.routes.post(AlertTestEndpoint.PATH, request -> Reply.serve(request, tests::test));
    ExplainEndpoint explain =
        new ExplainEndpoint(gateway, operator.client(), services.clusterTimeMs());
    get.accept("/v1/explain", () -> explain::explain);
    ReconstructionEndpoint past =
        new ReconstructionEndpoint(gateway, incidents, services, operator.client(), node.index());
    ReaderLimit pastReaders = new ReaderLimit(MAX_RECONSTRUCTIONS, "reconstructions");
    get.accept("/v1/reconstruction", () -> pastReaders.around(past::reconstruction));
    JoinEndpoint join = new JoinEndpoint(services, operator.client(), operator.gateway());
    config.routes.post(JoinEndpoint.PATH, request -> Reply.serve(request, join::join));
    config.routes.before("/", SignOuts::markBrowser);
    config.routes.get("/", operator::console);
    config.routes.get("/console/{file}", operator::console);
    Map<String, AdminEndpoints.Action> actions = AdminActions.all(services);
    AccessEndpoints access = new AccessEndpoints(gateway, operator.access());
    getPlain.accept("/v1/access", () -> access::list);
    access.addTo(actions);
    actions.put("acknowledge", incidents.acknowledge());
    actions.forEach(description::addOrder);
    getPlain.accept("/v1/openapi", () -> description::serve);
    actions.forEach(
        (name, action) -> {
          Reply.Endpoint serving = admin.serving(name, action);
          config.routes.post(
              "/v1/admin/" + name,
              request ->
                  Reply.serve(request, () -> {}, confirmed.withConfirmedRefusals(() -> serving)));
        });
  }

  private static void refuseHead(Context request) {
    request.status(HttpStatus.METHOD_NOT_ALLOWED).header("Allow", "GET");
  }

  private static void fail(Exception thrown, Context request) {
    ApiException failure = ApiException.of(thrown);
    request.status(failure.status()).contentType("application/json");
    request.result((failure.toLine() + "\n").getBytes(StandardCharsets.UTF_8));
  }

  private ServerConnector connector(Server server, HttpConfiguration http, NodeFolder node) {
    tls.setSslContext(node.identity().sslContext(ownCertificate));
    tls.setIncludeProtocols("TLSv1.3");
    http.setRequestHeaderSize(MAX_HEADER_BYTES);
    // A node has one certificate, and it is for the client to check the name in it.
    http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    ServerConnector connector =
        new ServerConnector(
            server,
            1,
            1,
            new SslConnectionFactory(tls, "http/1.1"),
            new HttpConnectionFactory(http));
    connector.setHost(node.bindHost());
    connector.setPort(node.latestPlacement().nodes().get(node.index()).httpPort());
    connector.setAcceptedTcpNoDelay(true);
    connector.setIdleTimeout(IDLE_TIMEOUT_MS);
    connector.addEventListener(new OperatorAdmission());
    connector.addBean(new IdleConnections(connector));
    return connector;
  }
}
