package jigsaw.node.roles;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.region.RegionMap;
import jigsaw.api.region.SplitRecord;
import jigsaw.control.admin.Administration;
import jigsaw.control.region.RegionCalls;
import jigsaw.host.Host;
import jigsaw.regions.orders.Neighbours;
import jigsaw.regions.takeover.RegionGuard;
import jigsaw.wire.Histories;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.Mirroring;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * What a node does only among regions. It begins when the node first has one, which may be while it
 * runs. Until then orders go straight to its own control group. Any thread may call it.
 */
final class RegionalRoles implements Administration, Mirroring {
  /** A first mirror reads all the data, which must not compete with a new region's start. */
  private static final long SETTLING_MS = 5000;

  private final Host host;
  private final boolean wasPlain;
  private final Administration local;
  private final RegionGuard.Parts parts;
  private final CompletableFuture<RegionGuard> guard = new CompletableFuture<>();
  private final CompletableFuture<RegionCalls> calls = new CompletableFuture<>();
  private volatile @Nullable Neighbours neighbours;
  private volatile Mirroring mirroring = Mirroring.NONE;
  private String name = "";

  RegionalRoles(Host host, Administration local, RegionGuard.Parts parts) {
    this.host = host;
    this.local = local;
    this.parts = parts;
    wasPlain = !local.current().regionMap().isRegional();
  }

  /** Call it whenever the node's region may have another name. */
  synchronized void follow() {
    String latest = current().region();
    if (latest.equals(name)) {
      return;
    }
    name = latest;
    parts.regions().links().followName();
    if (neighbours == null) {
      Neighbours others =
          new Neighbours(
              parts.control(),
              local,
              parts.regions(),
              host.newWorker("neighbours"),
              host.newRandom());
      parts.shards().post().onWant(others::want);

      neighbours = others;
      calls.complete(others.calls());
      RegionGuard begun = new RegionGuard(parts, this);
      begun.start(wasPlain ? SETTLING_MS : 0);
      mirroring = begun;
      guard.complete(begun);
    }
  }

  @Override
  public void whenRegional(Consumer<RegionCalls> task) {
    var _ = calls.thenAccept(task);
  }

  Optional<Neighbours> neighbours() {
    return Optional.ofNullable(neighbours);
  }

  CompletableFuture<RegionGuard> guard() {
    return guard;
  }

  @Override
  public Configuration current() {
    return local.current();
  }

  @Override
  public CompletableFuture<Long> confirm(long patienceMs) {
    return local.confirm(patienceMs);
  }

  @Override
  public Histories histories() {
    return local.histories();
  }

  /** An order that the first split overtakes begins again, since it may now concern a neighbour. */
  @Override
  public CompletableFuture<Void> reachRegionsConcerned(Configuration current, Configuration next) {
    Neighbours others = neighbours;
    return others == null ? CompletableFuture.allOf() : others.reachRegionsConcerned(current, next);
  }

  @Override
  public CompletableFuture<AuditEntry> commit(Order order, Change change) {
    Neighbours others = neighbours;
    if (others != null) {
      return others.commit(order, change);
    }
    AtomicBoolean overtaken = new AtomicBoolean();
    Change alone =
        (current, nowMs) -> {
          if (current.regionMap().isRegional()) {
            overtaken.set(true);
            throw new RefusedChangeException("the cluster has got regions meanwhile");
          }
          return change.applyTo(current, nowMs);
        };
    return local
        .commit(order, alone)
        .exceptionallyCompose(
            failure ->
                overtaken.get()
                    ? guard.thenCompose(_ -> commit(order, change))
                    : CompletableFuture.failedFuture(failure));
  }

  @Override
  public long throughMs() {
    return mirroring.throughMs();
  }

  @Override
  public Optional<ToAgent.Partner> partner() {
    return mirroring.partner();
  }

  /** With no name, it gives those of all regions, for a relay. Their numbers then mean nothing. */
  @Override
  public Optional<ToAgent.Nodes> nodesOf(String region) {
    if (!region.isEmpty()) {
      return mirroring.nodesOf(region);
    }
    Configuration known = current();
    Stream<Placement.Node> others =
        known.regionMap().regions().stream()
            .filter(other -> !other.name().equals(known.region()))
            .flatMap(other -> other.nodes().stream());
    return Optional.of(
        ToAgent.Nodes.of(0, Stream.concat(known.placement().nodes().stream(), others).toList()));
  }

  @Override
  public Optional<ToAgent.Nodes> successors() {
    return mirroring.successors();
  }

  /** Any of those nodes knows the squad's replicas, and its word outranks this one. */
  @Override
  public Optional<ToAgent.Moved> wayTo(String region) {
    RegionMap regionMap = current().regionMap();
    return regionMap
        .splitRecordsOf(region)
        .map(SplitRecord::placementVersion)
        .max(Long::compare)
        .map(
            version ->
                new ToAgent.Moved(
                    version,
                    ToAgent.Nodes.of(version, regionMap.region(region).orElseThrow().nodes())
                        .addresses()
                        .stream()
                        .limit(3)
                        .toList()));
  }
}
