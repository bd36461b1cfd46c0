package jigsaw.regions.takeover;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.region.RegionMap;
import jigsaw.consensus.Group;
import jigsaw.control.Control;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.RegionSplit;
import jigsaw.control.placement.Succession;
import jigsaw.control.region.RegionCalls;
import jigsaw.core.scope.Territory;
import jigsaw.host.Loop;
import jigsaw.regions.mirror.Partners;
import jigsaw.wire.Placement;

/**
 * Brings each region's nodes, partner and epoch into every other's region map. The control group's
 * leader exchanges region maps with each region until that one has heard its present one. One
 * worker owns it.
 */
final class RegionMapNews {
  private static final String SERVICE = "atlas";
  private static final long TICK_MICROS = 500_000;
  private static final long PATIENCE_MS = 5000;

  /** So often it forgets what one region has heard, since that one may have been restored. */
  private static final int TICKS_TO_FORGET = 600;

  private final Control control;
  private final RegionCalls regions;
  private final Loop worker;
  private final Map<String, List<RegionMap.Region>> heard = new HashMap<>();
  private final Set<List<Object>> calling = new HashSet<>();
  private int ticks;

  RegionMapNews(Control control, RegionCalls regions, Loop worker) {
    this.control = control;
    this.regions = regions;
    this.worker = worker;
  }

  void start() {
    regions.serve(SERVICE, worker, (_, told) -> learn(told).thenApply(_ -> encode(known())));
    worker.execute(this::tick);
    control.subscribe(worker, _ -> tell());
  }

  /** Completes once every other region has this node's region map, or has had its time. */
  CompletableFuture<?> spread(long patienceMs) {
    return CompletableFuture.allOf(
        regions.links().others().stream()
            .map(
                other ->
                    regions
                        .call(other, SERVICE, encode(known()), patienceMs)
                        .handle((_, _) -> true))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void tick() {
    worker.schedule(TICK_MICROS, this::tick);
    List<String> others = regions.links().others();
    if (++ticks % TICKS_TO_FORGET == 0 && !others.isEmpty()) {
      heard.remove(others.get(ticks / TICKS_TO_FORGET % others.size()));
    }
    tell();
  }

  private void tell() {
    List<RegionMap.Region> known = known();
    boolean hasNews = known.stream().anyMatch(region -> region.placementVersion() > 1);
    if (!hasNews || control.member().filter(Group::leading).isEmpty()) {
      return;
    }
    for (String other : regions.links().others()) {
      // Later news does not wait for a call to nodes that it may say are gone.
      List<Object> call = List.of(other, gist(known));
      if (!gist(known).equals(heard.get(other)) && calling.add(call)) {
        var _ =
            regions
                .call(other, SERVICE, encode(known), PATIENCE_MS)
                .thenCompose(this::learn)
                .whenComplete(
                    (_, failure) ->
                        worker.execute(
                            () -> {
                              calling.remove(call);
                              if (failure == null) {
                                heard.put(other, gist(known));
                              }
                            }));
      }
    }
  }

  /** Commits what that encoded region map knows of other regions, and this one does not. */
  CompletableFuture<?> learn(byte[] message) {
    RegionMap told = RegionMap.decode(message);
    if (newsIn(told, control.current()).isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return control.commit(
        new Order(
            "atlas %d %d".formatted(control.current().revision(), Arrays.hashCode(message)),
            "the cluster",
            "region-news",
            "another region has changed"),
        (current, _) -> {
          List<RegionMap.Region> news = newsIn(told, current);
          if (news.isEmpty()) {
            throw new RefusedChangeException("it knows that");
          }
          return new Outcome(
              RegionSplit.knowing(
                  current, current.regionMap().knowing(new RegionMap(news, Territory.NONE))),
              news.stream().map(RegionMapNews::describe).toList());
        });
  }

  /** Takes up this region's own epoch from another's region map, since a restore has lost it. */
  void rejoin(RegionMap.Region told) {
    var _ =
        control.commit(
            new Order(
                "epoch %d at %d".formatted(told.epoch(), control.current().revision()),
                "the cluster",
                "region-news",
                "its backup is from before a take-over"),
            (current, _) -> {
              if (Partners.own(current).epoch() >= told.epoch()) {
                throw new RefusedChangeException("it knows that");
              }
              Configuration next = current.withRegionMap(current.regionMap().with(told));
              return new Outcome(
                  Succession.mayHaveShownUntil(next, told.shownUntilMs()), List.of(describe(told)));
            });
  }

  /** Only the region itself writes its own entry, and every move of a squad raises the version. */
  private static List<RegionMap.Region> newsIn(RegionMap told, Configuration current) {
    return told.regions().stream()
        .filter(region -> !region.name().equals(current.region()))
        .filter(
            region ->
                current
                    .regionMap()
                    .region(region.name())
                    .map(
                        held ->
                            region.isAfter(held)
                                && !gist(List.of(held)).equals(gist(List.of(region))))
                    .orElse(region.splitRecord() != null))
        .toList();
  }

  private static List<RegionMap.Region> gist(List<RegionMap.Region> entries) {
    return entries.stream().map(one -> one.atVersion(0)).toList();
  }

  private List<RegionMap.Region> known() {
    return Partners.regionMapOf(control.current()).regions();
  }

  private static byte[] encode(List<RegionMap.Region> entries) {
    return new RegionMap(entries, Territory.NONE).encode();
  }

  private static String describe(RegionMap.Region region) {
    return "region %s is on %s, and %s"
        .formatted(
            region.name(),
            Partners.inService(region).map(Placement.Node::name).collect(Collectors.joining(", ")),
            region.partner().isEmpty() ? "has no mirror" : "is mirrored by " + region.partner());
  }
}
