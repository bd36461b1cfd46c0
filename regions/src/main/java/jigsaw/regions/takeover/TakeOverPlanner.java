package jigsaw.regions.takeover;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.proto.RegionMessages;
import jigsaw.api.region.RegionMap;
import jigsaw.control.Control;
import jigsaw.control.admin.Administration;
import jigsaw.control.region.RegionCalls;
import jigsaw.host.Loop;
import jigsaw.regions.mirror.MirrorKeeper;
import jigsaw.regions.mirror.Partners;
import jigsaw.schema.image.ImageStamp;
import jigsaw.schema.mirror.TakeOverOffer;
import jigsaw.schema.mirror.TakeOverQuestion;
import jigsaw.wire.Placement;

/** Finds out whether this region may take another over, and how. Any thread may call it. */
public final class TakeOverPlanner {
  private static final String PRESENCE = "presence";
  private static final String QUORUM = "quorum";
  private static final String REACHES = "reaches";
  private static final String OFFER = "take-over-offer";
  private static final long PATIENCE_MS = 3000;
  private static final long QUORUM_PATIENCE_MS = 2000;

  private final Control control;
  private final RegionCalls regions;
  private final RegionCalls nodes;
  private final EpochWatch watch;

  TakeOverPlanner(
      Control control, RegionCalls regions, RegionCalls nodes, EpochWatch watch, Loop loop) {
    this.watch = watch;
    this.control = control;
    this.regions = regions;
    this.nodes = nodes;
    byte[] own = nodes.links().own().getBytes(StandardCharsets.UTF_8);
    regions.serve(PRESENCE, loop, (_, _) -> CompletableFuture.completedFuture(own));
    regions.serve(QUORUM, loop, (_, _) -> control.confirm(QUORUM_PATIENCE_MS).thenApply(_ -> own));
    regions.serve(
        REACHES, loop, (_, region) -> answererOf(new String(region, StandardCharsets.UTF_8)));
  }

  /** Has this node offer what it keeps. */
  void offer(MirrorKeeper keeper, StandInHost host) {
    nodes.serve(
        OFFER,
        keeper.worker(),
        (_, request) -> {
          TakeOverQuestion question = RegionMessages.parse(TakeOverQuestion.parser(), request);
          return CompletableFuture.completedFuture(
              TakeOverOffer.newBuilder()
                  .putAllImages(keeper.imagesOf(question.getRegion()))
                  .putAllImages(standInsOf(question.getRegion(), keeper))
                  .addAllFreePorts(
                      question.getPortsList().stream().filter(host::hasFreePorts).toList())
                  .build()
                  .toByteArray());
        });
  }

  /** By the name of each of that region's stand-ins on this node, the image that it began with. */
  private Map<String, ImageStamp> standInsOf(String region, MirrorKeeper keeper) {
    Map<String, ImageStamp> stamps = new TreeMap<>();
    control.current().regionMap().region(region).stream()
        .flatMap(Partners::inService)
        .filter(node -> Placement.Node.certifiedAs(node.name()).equals(nodes.links().own()))
        .filter(node -> keeper.nodes().contains(node.standsInFor()))
        .forEach(
            node ->
                keeper
                    .image(node.standsInFor())
                    .stamp()
                    .ifPresent(stamp -> stamps.put(node.name(), stamp)));
    return stamps;
  }

  /**
   * Gives the order's change, which is a refusal if the region answers or cannot be run here. A
   * region that runs here already answers only if its stand-ins have a quorum.
   *
   * @param basePort the first port that stand-ins may take, or 0 for the next on each machine
   * @param acceptLoss go on even if some squad or shard may have no image, or a split may have been
   *     missed
   */
  public CompletableFuture<Administration.Change> plan(
      String region, int basePort, boolean acceptLoss) {
    Configuration known = control.current();
    RegionMap.Region lost = known.regionMap().region(region).orElse(null);
    if (lost == null || region.equals(known.region())) {
      return CompletableFuture.completedFuture(
          refusal(
              lost == null
                  ? "the cluster has no region named " + region
                  : stillAnswers(region, nodes.links().own())));
    }
    boolean again = Partners.regionMapOf(known).hostsOf(lost).contains(known.region());
    return (again ? whoHasAQuorum(region) : whoAnswers(region))
        .thenCombine(
            offers(known, region, basePort),
            (answerer, offers) ->
                answerer.isEmpty()
                    ? change(lost, offers, again, acceptLoss)
                    : refusal(stillAnswers(region, answerer)))
        .thenCombine(
            hasLostNodesToASplit(lost),
            (change, split) -> split ? refusal(missesSplit(region)) : change);
  }

  /** A region that was split off is heard by no other until its parent has told of it. */
  private CompletableFuture<Boolean> hasLostNodesToASplit(RegionMap.Region lost) {
    return Partners.inService(lost)
        .skip(TakeOverPlan.COPIES)
        .map(node -> watch.hasDeparted(node, lost))
        .reduce(
            CompletableFuture.completedFuture(false),
            (some, more) -> some.thenCombine(more, Boolean::logicalOr));
  }

  private static String missesSplit(String region) {
    return "the mirror of region %s is from before 'cluster add-region' split it, so places would get two owners. Start its nodes, or restore every region from a backup"
        .formatted(region);
  }

  private static Administration.Change change(
      RegionMap.Region lost,
      SequencedMap<Placement.Node, TakeOverOffer> offers,
      boolean again,
      boolean acceptLoss) {
    return (latest, nowMs) -> {
      TakeOverPlan plan = TakeOverPlan.of(lost, offers);
      String leaving = TakeOverPlan.mayHaveLeft(offers.values());
      if (!again && TakeOverPlan.missesASplit(latest.regionMap(), lost.name(), offers.values())) {
        throw new RefusedChangeException(missesSplit(lost.name()));
      } else if (!again && !leaving.isEmpty() && !acceptLoss) {
        throw new RefusedChangeException(
            "region %s was being split off from %s. Its new nodes do not answer, and if they run, places would get two owners. Mend the link to them. Or stop them for good, and give --accept-loss"
                .formatted(leaving, lost.name()));
      } else if (again && plan.imageless().isEmpty()) {
        throw new RefusedChangeException(
            "region %s has been taken over, and its stand-ins are starting".formatted(lost.name()));
      } else if (again && !acceptLoss) {
        throw new RefusedChangeException(
            "region %s has been taken over, and waits for %s. Start that machine. If it is gone for good, --accept-loss gives up whatever only it has"
                .formatted(lost.name(), String.join(", ", plan.imageless())));
      } else if (plan.mayLackASet() && !acceptLoss) {
        throw new RefusedChangeException(
            "the mirror lacks %s, and so perhaps whole squads or shards. Start this region's other nodes, or give --accept-loss"
                .formatted(String.join(", ", plan.imageless())));
      }
      return plan.applyTo(latest, nowMs);
    };
  }

  /** The name of a node of the region that answers this region or any other; or empty. */
  private CompletableFuture<String> whoAnswers(String region) {
    return regions.links().others().stream()
        .map(
            other ->
                other.equals(region)
                    ? answererOf(region)
                    : regions
                        .call(other, REACHES, region.getBytes(StandardCharsets.UTF_8), PATIENCE_MS)
                        .exceptionally(_ -> new byte[0]))
        .reduce(
            (some, more) -> some.thenCombine(more, (one, other) -> one.length > 0 ? one : other))
        .orElseThrow()
        .thenApply(name -> new String(name, StandardCharsets.UTF_8));
  }

  private CompletableFuture<String> whoHasAQuorum(String region) {
    return regions
        .call(region, QUORUM, new byte[0], PATIENCE_MS)
        .thenApply(name -> new String(name, StandardCharsets.UTF_8))
        .exceptionally(_ -> "");
  }

  private CompletableFuture<byte[]> answererOf(String region) {
    return regions.call(region, PRESENCE, new byte[0], PATIENCE_MS).exceptionally(_ -> new byte[0]);
  }

  private CompletableFuture<SequencedMap<Placement.Node, TakeOverOffer>> offers(
      Configuration known, String region, int basePort) {
    CompletableFuture<SequencedMap<Placement.Node, TakeOverOffer>> all =
        CompletableFuture.completedFuture(new LinkedHashMap<>());
    for (Placement.Node node : Partners.inService(Partners.own(known)).toList()) {
      TakeOverQuestion.Builder question = TakeOverQuestion.newBuilder().setRegion(region);
      StandInPorts.on(node.host(), known, basePort).forEach(question::addPorts);
      CompletableFuture<Optional<byte[]>> answer =
          nodes
              .call(node.name(), OFFER, question.build().toByteArray(), PATIENCE_MS)
              .thenApply(Optional::of)
              .exceptionally(_ -> Optional.empty());
      all =
          all.thenCombine(
              answer,
              (offers, offer) -> {
                offer.ifPresent(
                    bytes -> offers.put(node, RegionMessages.parse(TakeOverOffer.parser(), bytes)));
                return offers;
              });
    }
    return all;
  }

  private static String stillAnswers(String region, String node) {
    return "region %s still answers, through %s. Stop all its nodes first, if they are really to be given up"
        .formatted(region, node);
  }

  private static Administration.Change refusal(String cause) {
    return (_, _) -> {
      throw new RefusedChangeException(cause);
    };
  }
}
