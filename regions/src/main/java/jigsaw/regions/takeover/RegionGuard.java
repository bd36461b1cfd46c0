package jigsaw.regions.takeover;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.region.RegionMap;
import jigsaw.control.Control;
import jigsaw.control.admin.Administration;
import jigsaw.control.region.RegionCalls;
import jigsaw.evidence.SquadTier;
import jigsaw.host.Disk;
import jigsaw.host.FarPeers;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.regions.image.TrackedHost;
import jigsaw.regions.mirror.MirrorKeeper;
import jigsaw.regions.mirror.MirrorSource;
import jigsaw.regions.mirror.MirrorStatus;
import jigsaw.regions.mirror.TakeOverRoom;
import jigsaw.shard.MissionTier;
import jigsaw.wire.agent.Mirroring;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/** A node's part in surviving the loss of a region, its own or another. Any thread may call it. */
public final class RegionGuard implements Mirroring {
  private final Host disks;
  private final Control control;
  private final MirrorSource source;
  private final MirrorKeeper keeper;
  private final RegionCalls nodes;
  private final RegionCalls regions;
  private final TakeOverPlanner planner;
  private final EpochWatch watch;
  private final RegionMapNews news;
  private final HostWatch hosts;
  private final HandoverDesk desk;
  private final CompletableFuture<?> withdrawn;

  /** A stand-in has none, since it shares its process with its host. */
  private volatile TakeOverRoom.Meter meter = TakeOverRoom.Meter.NONE;

  private volatile ToAgent.@Nullable Partner partner;

  /**
   * The parts of a node that it needs.
   *
   * @param disks the host, for files that are no part of the node's own data
   * @param safeRevocation by a node's name, the order that revokes it unless it is still needed
   * @param upToDate finds out whether the node holds all that was acknowledged before the call
   */
  public record Parts(
      Host disks,
      TrackedHost data,
      Peers peers,
      FarPeers far,
      RegionCalls regions,
      Control control,
      MissionTier shards,
      SquadTier squads,
      Function<String, CompletableFuture<Administration.Change>> safeRevocation,
      Configuration first,
      Supplier<CompletableFuture<Boolean>> upToDate) {}

  /** {@code orders} also takes those that shards and neighbours must hear of. */
  public RegionGuard(Parts parts, Administration orders) {
    disks = parts.disks;
    control = parts.control;
    Loop worker = disks.newWorker("take-overs");
    source =
        new MirrorSource(
            parts.data,
            parts.peers,
            parts.regions.links(),
            control,
            parts.first,
            parts.upToDate,
            () -> meter.latest());
    keeper = new MirrorKeeper(disks, parts.regions.links(), () -> meter.latest());
    nodes =
        NodeCalls.among(
            parts.peers, () -> control.current().placement(), worker, disks.newRandom());

    watch =
        new EpochWatch(
            parts.far,
            worker,
            disks.disk(Control.WITNESS_FOLDER),
            control::current,
            parts.peers.self());
    planner = new TakeOverPlanner(control, parts.regions, nodes, watch, worker);
    news = new RegionMapNews(control, parts.regions, worker);
    hosts = new HostWatch(parts, worker);
    regions = parts.regions;
    desk = new HandoverDesk(parts, orders, nodes, news, worker);
    withdrawn =
        watch
            .superseded()
            .thenComposeAsync(
                _ -> new Handover(parts, () -> watch.successor().orElseThrow(), worker).start(),
                worker);
    follow(control.current());
    control.subscribe(worker, this::follow);
  }

  /** Call it once the node is made. Its own mirror begins after that time. */
  public void start(long mirrorAfterMs) {
    source.start(mirrorAfterMs);
    news.start();
    desk.start();
    watch.start(source::isHeard, news::learn, news::rejoin);
    hosts.start();
  }

  /**
   * Until this is called, the node keeps images but offers none. {@code markAsOwn} gives data to a
   * node.
   */
  public void runStandInsOn(
      StandInHost host, BiConsumer<String, Function<String, Disk>> markAsOwn) {
    StandInNodes standIns =
        new StandInNodes(disks, keeper, nodes, control::current, host, markAsOwn);
    control.subscribe(keeper.worker(), _ -> standIns.follow());
    planner.offer(keeper, host);
    meter = host.meter();
    new SpareOffers(control, regions, host, keeper.worker()).start();
  }

  public MirrorStatus status() {
    return source.status();
  }

  public TakeOverPlanner planner() {
    return planner;
  }

  /** Completes once the node's region has been taken over without it, and its readers should go. */
  public CompletableFuture<?> superseded() {
    return withdrawn;
  }

  @Override
  public long throughMs() {
    return source.status().throughMs();
  }

  @Override
  public Optional<ToAgent.Partner> partner() {
    return Optional.ofNullable(partner);
  }

  @Override
  public Optional<ToAgent.Nodes> nodesOf(String region) {
    return control.current().regionMap().region(region).map(RegionGuard::addressesOf);
  }

  @Override
  public Optional<ToAgent.Nodes> successors() {
    return watch.successor().map(RegionGuard::addressesOf);
  }

  private void follow(Configuration latest) {
    partner = latest.regionMap().partnerOf(latest.region()).orElse(null);
  }

  private static ToAgent.Nodes addressesOf(RegionMap.Region region) {
    return ToAgent.Nodes.of(region.placementVersion(), region.nodes());
  }
}
