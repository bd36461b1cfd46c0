package jigsaw.regions.takeover;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.region.RegionMap;
import jigsaw.api.region.SplitRecord;
import jigsaw.control.admin.Outcome;
import jigsaw.regions.mirror.MirrorKeeper;
import jigsaw.regions.mirror.Partners;
import jigsaw.schema.image.ImageStamp;
import jigsaw.schema.mirror.TakeOverOffer;
import jigsaw.wire.Placement;

/**
 * Where a lost region's nodes are to run again: each beside the best image of its data. A stand-in
 * whose host answers stays as it is.
 *
 * @param lost the region's entry before the take-over
 * @param imageless its nodes of which no image is at hand
 * @param throughMs the images have all that the region had acknowledged before this time, and maybe
 *     more
 */
record TakeOverPlan(
    RegionMap.Region lost, List<Placement.Node> standIns, List<String> imageless, long throughMs) {
  static final int COPIES = 3;

  /**
   * Plans it.
   *
   * @param offers by node of the partner that has answered
   * @throws RefusedChangeException if those cannot run the region
   */
  static TakeOverPlan of(
      RegionMap.Region known, SequencedMap<Placement.Node, TakeOverOffer> offers) {
    List<ImageStamp> stamps =
        offers.values().stream().flatMap(offer -> offer.getImagesMap().values().stream()).toList();
    // An image may know of a node that was added since the region last told the others.
    RegionMap.Region lost =
        stamps.stream()
            .map(MirrorKeeper::regionOf)
            .reduce(known, (one, other) -> other.isAfter(one) ? other : one);
    List<String> names =
        new ArrayList<>(Partners.inService(lost).map(Placement.Node::name).toList());
    lost.nodes().reversed().stream()
        .filter(Placement.Node::isRevoked)
        .filter(
            node -> lost.nodes().stream().noneMatch(one -> one.standsInFor().equals(node.name())))
        .limit(Math.max(0, COPIES - names.size()))
        .forEach(node -> names.add(node.name()));

    Map<String, Placement.Node> hosts = new HashMap<>();
    List<Long> throughs = new ArrayList<>();
    for (String name : names) {
      offers.entrySet().stream()
          .filter(offer -> offer.getValue().containsImages(name))
          .max(
              Comparator.comparingLong(
                  offer -> offer.getValue().getImagesOrThrow(name).getThroughMs()))
          .ifPresent(
              best -> {
                hosts.put(name, best.getKey());
                throughs.add(best.getValue().getImagesOrThrow(name).getThroughMs());
              });
    }
    if (hosts.isEmpty()) {
      throw new RefusedChangeException(
          "no node of this region that answers has a mirror of region " + lost.name());
    }
    Map<String, Placement.Node> staying = new HashMap<>();
    for (Placement.Node node : Partners.inService(lost).toList()) {
      for (Placement.Node host : offers.keySet()) {
        if (host.name().equals(Placement.Node.certifiedAs(node.name()))) {
          staying.put(node.name(), node);
          hosts.put(node.name(), host);
        }
      }
    }
    List<String> imageless = names.stream().filter(name -> !hosts.containsKey(name)).toList();
    for (String name : imageless) {
      hosts.put(
          name,
          Collections.min(
              offers.keySet(),
              Comparator.comparingInt(host -> Collections.frequency(hosts.values(), host))));
    }
    List<Placement.Node> standIns = new ArrayList<>();
    for (String name : names) {
      Placement.Node host = Objects.requireNonNull(hosts.get(name));
      Placement.Node stays = staying.get(name);
      standIns.add(
          stays != null
              ? stays
              : standIn(name, host, Objects.requireNonNull(offers.get(host)), standIns));
    }
    // Any three nodes include one whose image is at least as good as the third worst.
    Collections.sort(throughs);
    return new TakeOverPlan(
        lost,
        List.copyOf(standIns),
        imageless,
        throughs.get(Math.max(0, COPIES - 1 - (names.size() - throughs.size()))));
  }

  /** Whether every image is from before a split that the region has taken part in. */
  static boolean missesASplit(
      RegionMap regionMap, String region, Collection<TakeOverOffer> offers) {
    long shared =
        regionMap.splitRecordsOf(region).mapToLong(SplitRecord::placementVersion).max().orElse(0);
    return offers.stream()
        .flatMap(offer -> offer.getImagesMap().values().stream())
        .allMatch(stamp -> MirrorKeeper.regionOf(stamp).placementVersion() <= shared);
  }

  /** The region that may have been split off since the latest image, or empty. */
  static String mayHaveLeft(Collection<TakeOverOffer> offers) {
    return offers.stream()
        .flatMap(offer -> offer.getImagesMap().values().stream())
        .max(Comparator.comparingLong(ImageStamp::getRevision))
        .map(ImageStamp::getLeaving)
        .orElse("");
  }

  /** Whether all the nodes of some squad or shard may be among those with no image. */
  boolean mayLackASet() {
    return imageless.size() >= COPIES;
  }

  /**
   * The partner's order. An epoch is a time, so that no restore of the partner gives one out again.
   */
  Outcome applyTo(Configuration current, long nowMs) {
    if (current.regionMap().region(lost.name()).orElseThrow().isAfter(lost)) {
      throw new RefusedChangeException("region " + lost.name() + " has changed meanwhile");
    }
    long epoch = Math.max(nowMs, lost.placementVersion() + 1);
    List<Placement.Node> nodes =
        Stream.concat(
                lost.nodes().stream().map(node -> standIns.contains(node) ? node : node.revoked()),
                standIns.stream().filter(node -> !lost.nodes().contains(node)))
            .toList();
    String partner =
        Partners.fitFor(
            new RegionMap.Region(lost.name(), nodes, epoch, "", epoch, current.region()),
            current.regionMap());
    List<String> changes = new ArrayList<>();
    changes.add(
        Partners.regionMapOf(current).hostsOf(lost).contains(current.region())
            ? "region %s goes on from the stand-ins that are left".formatted(lost.name())
            : "region %s goes on from its mirror, which has all up to %s"
                .formatted(lost.name(), Instant.ofEpochMilli(throughMs)));
    for (Placement.Node node : nodes.subList(lost.nodes().size(), nodes.size())) {
      changes.add(
          "+ node %s at %s, ports %d to %d%s"
              .formatted(
                  node.name(),
                  node.host(),
                  node.agentPort(),
                  node.httpPort(),
                  imageless.contains(node.standsInFor()) ? ", empty" : ""));
    }
    if (standIns.stream().map(node -> Placement.Node.certifiedAs(node.name())).distinct().count()
        < COPIES) {
      changes.add(
          "one machine runs two of its copies, and must not fail until 'jigsaw cluster ready' succeeds");
    }
    changes.add(
        partner.isEmpty()
            ? "no other region can mirror it"
            : "region " + partner + " mirrors it from now on");
    RegionMap.Region next =
        new RegionMap.Region(
            lost.name(), nodes, epoch, partner, epoch, current.region(), 0, lost.splitRecord());
    return new Outcome(current.withRegionMap(current.regionMap().with(next)), changes);
  }

  private static Placement.Node standIn(
      String name, Placement.Node host, TakeOverOffer offer, List<Placement.Node> others) {
    int port =
        offer.getFreePortsList().stream()
            .filter(
                free ->
                    others.stream()
                        .noneMatch(
                            other -> other.host().equals(host.host()) && other.agentPort() == free))
            .findFirst()
            .orElseThrow(
                () ->
                    new RefusedChangeException(
                        host.name() + " has too few free ports there; give another --base-port"));
    return StandInPorts.beside(host, name + "@" + host.name(), port);
  }
}
