package jigsaw.regions.takeover;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Lineage;
import jigsaw.api.region.RegionMap;
import jigsaw.control.placement.Succession;
import jigsaw.control.region.RegionCalls;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.regions.mirror.MirrorKeeper;
import jigsaw.regions.mirror.Partners;
import jigsaw.wire.Placement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the stand-ins that the region map has on this node. All of a region's must start from one
 * configuration, so the first works it out from all the images, and the others take that. A spare
 * that joins later starts empty. The keeper's worker owns it.
 */
final class StandInNodes {
  private static final Logger LOG = LoggerFactory.getLogger(StandInNodes.class);
  private static final String LINEAGE = "stand-in-lineage";
  private static final long PATIENCE_MS = 30_000;
  private static final long RETRY_MICROS = 200_000;

  private final Host disks;
  private final MirrorKeeper keeper;
  private final RegionCalls nodes;
  private final Supplier<Configuration> current;
  private final StandInHost host;
  private final BiConsumer<String, Function<String, Disk>> markAsOwn;

  /** By stand-in, the epoch in which it runs or is being prepared. */
  private final Map<String, Long> begun = new TreeMap<>();

  StandInNodes(
      Host disks,
      MirrorKeeper keeper,
      RegionCalls nodes,
      Supplier<Configuration> current,
      StandInHost host,
      BiConsumer<String, Function<String, Disk>> markAsOwn) {
    this.disks = disks;
    this.keeper = keeper;
    this.nodes = nodes;
    this.current = current;
    this.host = host;
    this.markAsOwn = markAsOwn;
    nodes.serve(
        LINEAGE,
        keeper.worker(),
        (_, name) ->
            CompletableFuture.completedFuture(tell(new String(name, StandardCharsets.UTF_8))));
  }

  /** Call it whenever the region map may have changed. */
  void follow() {
    for (RegionMap.Region region : current.get().regionMap().regions()) {
      for (Placement.Node node : region.nodes().stream().filter(this::runsHere).toList()) {
        if (!node.isRevoked() && !isBegun(node, region)) {
          begun.put(node.name(), region.epoch());
          host.stop(MirrorKeeper.folderOf(node.standsInFor()));
          prepare(region, node);
        } else if (node.isRevoked()
            && keeper.nodes().contains(node.standsInFor())
            && isHandedBack(node, region)) {
          LOG.info("The work of {} has moved to other nodes, and its data is deleted", node.name());
          host.remove(MirrorKeeper.folderOf(node.standsInFor()));
          keeper.forget(node.standsInFor());
        }
      }
    }
  }

  private boolean isBegun(Placement.Node node, RegionMap.Region region) {
    return begun.getOrDefault(node.name(), 0L) == region.epoch();
  }

  /** Otherwise it was itself taken over, and may have shown what its mirror lacks. */
  private static boolean isHandedBack(Placement.Node standIn, RegionMap.Region region) {
    return region.nodes().stream().noneMatch(node -> node.standsInFor().equals(standIn.name()));
  }

  private boolean runsHere(Placement.Node node) {
    return node.isStandIn() && Placement.Node.certifiedAs(node.name()).equals(nodes.links().own());
  }

  /**
   * It fails until this node knows of the take-over, and so takes no more of the region's stream,
   * and runs no stand-in of an earlier epoch.
   */
  private byte[] tell(String question) {
    for (RegionMap.Region region : current.get().regionMap().regions()) {
      for (Placement.Node node : Partners.inService(region).toList()) {
        if (runsHere(node)
            && isBegun(node, region)
            && (question.equals(node.name()) || question.equals(questionFor(node, region)))) {
          return dataOf(node).lineage(region).map(Lineage::encode).orElse(new byte[0]);
        }
      }
    }
    throw new IllegalStateException("it has not heard of that stand-in");
  }

  /** A stand-in keeps its name when a take-over is given again. */
  private static String questionFor(Placement.Node standIn, RegionMap.Region region) {
    return standIn.name() + " " + region.epoch();
  }

  private void prepare(RegionMap.Region region, Placement.Node node) {
    Optional<Lineage> own =
        dataOf(node).lineage(region).filter(lineage -> StandInData.isSettled(lineage, region));
    if (own.isPresent()) {
      start(region, node, own.get());
      return;
    }
    List<Placement.Node> standIns =
        Partners.inService(region).filter(Placement.Node::isStandIn).toList();
    List<CompletableFuture<byte[]>> answers =
        standIns.stream()
            .map(
                other ->
                    nodes.call(
                        Placement.Node.certifiedAs(other.name()),
                        LINEAGE,
                        questionFor(other, region).getBytes(StandardCharsets.UTF_8),
                        PATIENCE_MS))
            .toList();
    Runnable settle =
        () -> {
          if (isBegun(node, region)) {
            settled(region, answers, node.equals(standIns.getFirst()))
                .ifPresentOrElse(
                    lineage -> start(region, node, lineage), () -> retry(region, node));
          }
        };
    var _ =
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> keeper.worker().execute(settle));
  }

  private Optional<Lineage> settled(
      RegionMap.Region region, List<CompletableFuture<byte[]>> answers, boolean isFirst) {
    List<Lineage> told =
        answers.stream()
            .filter(answer -> !answer.isCompletedExceptionally())
            .map(CompletableFuture::resultNow)
            .filter(bytes -> bytes.length > 0)
            .map(Lineage::decode)
            .toList();
    boolean maySettle =
        isFirst && answers.stream().noneMatch(CompletableFuture::isCompletedExceptionally);
    return told.stream()
        .filter(lineage -> maySettle || StandInData.isSettled(lineage, region))
        .max(Comparator.comparingLong(lineage -> lineage.latest().revision()))
        .map(
            best ->
                StandInData.isSettled(best, region)
                    ? best
                    : new Lineage(
                        best.first(),
                        Succession.begin(best.latest(), region, Partners.own(current.get()))));
  }

  private void retry(RegionMap.Region region, Placement.Node node) {
    keeper
        .worker()
        .schedule(
            RETRY_MICROS,
            () -> {
              begun.remove(node.name(), region.epoch());
              follow();
            });
  }

  private void start(RegionMap.Region region, Placement.Node node, Lineage lineage) {
    dataOf(node)
        .fit(node.name(), region, lineage, folders -> markAsOwn.accept(node.name(), folders));
    Configuration latest = lineage.latest();
    Placement known = latest.placement().knowing(region.nodes());
    host.run(
        node.name(),
        MirrorKeeper.folderOf(node.standsInFor()),
        new Lineage(lineage.first(), latest.withPlacement(known)));
  }

  private StandInData dataOf(Placement.Node node) {
    return new StandInData(
        keeper.image(node.standsInFor()), disks.disk(MirrorKeeper.folderOf(node.standsInFor())));
  }
}
