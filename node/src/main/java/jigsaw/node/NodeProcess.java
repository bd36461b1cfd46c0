package jigsaw.node;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.region.RegionMap;
import jigsaw.client.NodeFolder;
import jigsaw.client.admin.NodeLock;
import jigsaw.control.Control;
import jigsaw.control.placement.NodeChanges;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.files.text.InputException;
import jigsaw.host.Disk;
import jigsaw.host.Forwarding;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.net.NettyHost;
import jigsaw.net.link.AgentListener;
import jigsaw.net.link.TlsPeers;
import jigsaw.node.backup.FreezableHost;
import jigsaw.node.http.HttpApi;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.roles.ForeignDataException;
import jigsaw.node.roles.Node;
import jigsaw.node.roles.PlacedGroups;
import jigsaw.regions.mirror.Partners;
import jigsaw.regions.reads.AwayRegions;
import jigsaw.regions.reads.FarCalls;
import jigsaw.regions.takeover.RegionGuard;
import jigsaw.wire.Placement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Node} on a real machine, with its locks, sockets and HTTP API. It has no orderly
 * shutdown: every stop is a crash, so recovery is the one path and is always exercised.
 */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final long WATCH_MICROS = 200_000;

  /**
   * A revoked node is heard for this long, so that an honest one can hand over its lead and stop.
   */
  private static final long FAREWELL_MICROS = 500_000;

  /**
   * The other side of a split calls until it hears that this one runs. A refusal would only make it
   * call again.
   */
  private static final long PARTING_MICROS = 30_000_000;

  private final NodeFolder folder;
  private final Placement.Node self;
  private final IdentityWatch identity;
  private final NettyHost host;
  private final TlsPeers peers;
  private final Node node;
  private final FreezableHost data;
  private final CompletableFuture<InputException> ending = new CompletableFuture<>();

  private NodeProcess(NodeFolder folder, NettyHost host, Host forRoles) {
    this.folder = folder;
    this.host = host;
    List<Placement.Node> nodes = folder.latestPlacement().nodes();
    self = nodes.get(folder.index());
    if (self.isRevoked()) {
      throw revocation();
    }
    data = new FreezableHost(forRoles, folder.data());
    identity = new IdentityWatch(folder);
    Map<String, InetSocketAddress> detours = folder.peerDetours();
    peers =
        new TlsPeers(
            host,
            identity,
            folder.index(),
            nodes,
            peer -> detours.getOrDefault(peer.name(), TlsPeers.directAddress(peer)));
    peers.remember(PlacedGroups.of(folder.latestPlacement()));
    node =
        new Node(
            withWitnessOutside(data, forRoles),
            peers,
            peers.far(),
            identity.get().trust().clusterId(),
            folder.firstConfiguration(),
            folder.controlSettings(),
            StoreSettings.DEFAULT,
            known -> folder.tokens(known.settings()).adminSha256());
  }

  /**
   * Runs the node until its thread is interrupted or it hears that it may not serve, and closes the
   * host.
   *
   * @param wrap gives the host that the node's roles see
   * @param onServing is told once, and given a count of the events stored since the start
   */
  public static void run(
      NodeFolder folder, NettyHost host, UnaryOperator<Host> wrap, Consumer<LongSupplier> onServing)
      throws IOException, InterruptedException {
    run(folder, host, wrap, onServing, _ -> {});
  }

  /** The same for a stand-in. {@code hosts} is the configuration of the node that runs it. */
  static void runStandIn(NodeFolder folder, NettyHost host, Supplier<Configuration> hosts)
      throws IOException, InterruptedException {
    run(
        folder,
        host,
        UnaryOperator.identity(),
        _ -> {},
        process -> process.shunRevokedHosts(host.newWorker("hosts"), hosts));
  }

  private static void run(
      NodeFolder folder,
      NettyHost host,
      UnaryOperator<Host> wrap,
      Consumer<LongSupplier> onServing,
      Consumer<NodeProcess> prepare)
      throws IOException, InterruptedException {
    try (NodeLock _ = NodeLock.acquire(folder);
        NodeLock _ = NodeLock.acquireData(folder);
        host) {
      LOG.info("Node {} starts as process {}", folder.name(), ProcessHandle.current().pid());
      folder
          .sealAndMend()
          .forEach(
              name -> LOG.warn("{} was damaged or had no checksum, and is written anew", name));
      keepPrivate(folder.data());
      Thread.ofPlatform().daemon().name("native-signatures").start(NativeSignatures::load);
      NodeProcess process = new NodeProcess(folder, host, wrap.apply(host));
      prepare.accept(process);
      process.serve(onServing);
    } catch (ForeignDataException e) {
      Path foreign = e.ofWitness() ? folder.path().resolve(Control.WITNESS_FOLDER) : folder.data();
      throw new InputException(foreign.toString(), 0, String.valueOf(e.getMessage()));
    } catch (BindException e) {
      throw InputException.of(folder.path().toString(), e);
    }
  }

  /**
   * The configuration, its log and the mirrors hold the read-only token and the routes' secrets.
   */
  private static void keepPrivate(Path data) {
    try {
      Files.setPosixFilePermissions(
          Files.createDirectories(data), PosixFilePermissions.fromString("rwx------"));
    } catch (IOException e) {
      // A mounted volume may belong to another user.
      LOG.warn("Cannot close {} to other users, though it holds secrets: {}", data, e.toString());
    }
  }

  private Host withWitnessOutside(Host inData, Host plain) {
    String witnesses = folder.path().resolve(Control.WITNESS_FOLDER).toAbsolutePath().toString();
    return new Forwarding.ToHost(inData) {
      @Override
      public Disk disk(String name) {
        return name.equals(Control.WITNESS_FOLDER) ? plain.disk(witnesses) : super.disk(name);
      }
    };
  }

  private void serve(Consumer<LongSupplier> onServing) throws BindException, InterruptedException {
    Loop watcher = host.newWorker("node");
    node.inherited().holdSplitUnless(() -> false);
    node.control().subscribe(watcher, latest -> followNodes(watcher, latest.placement().nodes()));
    FolderKeeper keeper = new FolderKeeper(folder, node, watcher);
    node.control().subscribe(watcher, keeper::follow);
    node.control().subscribe(watcher, _ -> endIfRevoked(watcher));
    var _ =
        node.control()
            .misfit()
            .thenAccept(
                cause -> ending.complete(new InputException(folder.path().toString(), 0, cause)));
    new OriginCheck(
            peers, watcher, folder.firstConfiguration(), () -> node.control().current().placement())
        .start(cause -> ending.complete(new InputException(folder.path().toString(), 0, cause)));
    peers.learnFromCallers(this::mayHaveJoined);
    peers.open(new InetSocketAddress(folder.bindHost(), self.peerPort()));
    AgentListener.open(
        host,
        identity,
        new InetSocketAddress(folder.bindHost(), self.agentPort()),
        () -> NodeChanges.formerAgentPorts(node.control().current(), self.host()),
        () -> node.squads().ready() && !keeper.takesRevokedKey(),
        node.squads()::loopFor,
        node.squads()::accept);
    try (HttpApi api = openHttpApi();
        StandInThreads standIns =
            new StandInThreads(
                folder, node.control(), host.clock()::machineMs, host.newWorker("stand-ins"))) {
      node.runStandInsOn(standIns);
      node.inherited().holdSplitUnless(api::couldPage);
      node.onceRegional(guard -> closeWhenSuperseded(guard, watcher, api));
      watcher.execute(() -> identity.watch(watcher, api::renew));
      Runnable served = () -> onServing.accept(() -> node.squads().eventsStored().join());
      watcher.execute(() -> logProgress(watcher, List.of(""), served));
      throw ending.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Readers then go to the nodes that serve the region now, and only those page. */
  private static void closeWhenSuperseded(RegionGuard guard, Loop watcher, HttpApi api) {
    var _ = guard.superseded().thenRun(() -> watcher.execute(api::close));
  }

  /**
   * Once the control group has confirmed its configuration, a node hears of newcomers from that.
   */
  private boolean mayHaveJoined(String name) {
    Configuration known = node.control().current();
    return !node.control().confirmed()
        && known.regionMap().regions().stream()
            .flatMap(region -> region.nodes().stream())
            .noneMatch(other -> other.name().equals(name));
  }

  private void followNodes(Loop watcher, List<Placement.Node> nodes) {
    peers.include(nodes);
    peers.stopCallingDeparted(nodes);
    List<Placement.Node> butDeparted =
        nodes.stream().map(one -> one.hasDeparted() ? self : one).toList();
    watcher.schedule(FAREWELL_MICROS, () -> peers.shutOutRevoked(butDeparted));
    watcher.schedule(PARTING_MICROS, () -> peers.shutOutRevoked(nodes));
  }

  /** A region cannot itself revoke the stand-ins of a stolen machine, if they are its majority. */
  private void shunRevokedHosts(Loop loop, Supplier<Configuration> hosts) {
    RegionMap known = Partners.regionMapOf(hosts.get());
    List<Placement.Node> nodes = node.control().current().placement().nodes();
    peers.include(nodes);
    peers.shutOutRevoked(
        nodes.stream()
            .map(one -> known.runsOnRevokedHost(one.name()) ? one.revoked() : self)
            .toList());
    loop.schedule(WATCH_MICROS, () -> shunRevokedHosts(loop, hosts));
  }

  private void endIfRevoked(Loop watcher) {
    if (folder.latestPlacement().nodes().get(folder.index()).isRevoked()) {
      watcher.schedule(FAREWELL_MICROS, () -> ending.complete(revocation()));
    }
  }

  private InputException revocation() {
    return new InputException(
        folder.path().toString(), 0, "this node is revoked; wipe its folder, and add a new node");
  }

  private HttpApi openHttpApi() {
    return new HttpApi(
        folder,
        new NodeServices(
            node.missionTier().queries(),
            node.squads()::status,
            node.squads()::evidence,
            node.squads()::eventsOutside,
            node.squads()::markers,
            node.awaitedLogs()::stateOf,
            node.squads()::base,
            node.retention()::neededFromMs,
            node.squads()::expiredThroughMs,
            node::awaited,
            node::groups,
            node::groupStatuses,
            node::checkCopies,
            node.squads()::rewriteJournals,
            () ->
                node.squads()
                    .readThrough()
                    .thenCombine(node.missionTier().readThrough(), Boolean::logicalAnd),
            node.revocations()::ask,
            node.upgrades()::finalization,
            node.upgrades()::resumption,
            node.administration(),
            node::guard,
            node::disk,
            host.clock()),
        new AwayRegions(FarCalls.over(node.regionCalls(), host.newWorker("far-readers"))),
        data);
  }

  /** Logs what the node awaits whenever that changes, until it serves. */
  private void logProgress(Loop watcher, List<String> logged, Runnable served) {
    List<String> awaited = node.awaited();
    if (awaited.isEmpty()) {
      LOG.info(
          "Node {} serves agents on port {} and operators on port {}",
          self.name(),
          self.agentPort(),
          self.httpPort());
      served.run();
      return;
    }
    if (!awaited.equals(logged)) {
      LOG.info("Not serving yet: {}", String.join("; ", awaited));
    }
    watcher.schedule(WATCH_MICROS, () -> logProgress(watcher, awaited, served));
  }
}
