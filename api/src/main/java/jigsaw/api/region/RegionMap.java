package jigsaw.api.region;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import jigsaw.api.proto.RegionMessages;
import jigsaw.core.scope.Territory;
import jigsaw.schema.atlas.StoredAddress;
import jigsaw.schema.atlas.StoredAtlas;
import jigsaw.schema.atlas.StoredPost;
import jigsaw.schema.atlas.StoredRegion;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * The regions of a cluster, as one of them knows them. Each region's configuration has a copy, so
 * no start waits for another region.
 *
 * @param regions in the order in which the cluster was given them
 */
public record RegionMap(List<Region> regions, Territory territory) {
  /** That of a cluster which homes everything on the same nodes. */
  public static final RegionMap NONE = new RegionMap(List.of(), Territory.NONE);

  /**
   * A region that has nodes of its own.
   *
   * @param nodes those of its placement at {@code placementVersion}, so an index means the same
   * @param partner the region that mirrors it, or empty
   * @param epoch 0 until it is first taken over
   * @param host the region whose processes run it, as it last said: itself, unless it has been
   *     taken over. A split may give that name to other nodes, so decisions ask {@link #hostsOf}
   * @param shownUntilMs the latest time until which an earlier epoch is known to have run, or 0
   * @param splitRecord null if the cluster was made with it
   */
  public record Region(
      String name,
      List<Placement.Node> nodes,
      long placementVersion,
      String partner,
      long epoch,
      String host,
      long shownUntilMs,
      @Nullable SplitRecord splitRecord) {
    public Region(
        String name,
        List<Placement.Node> nodes,
        long placementVersion,
        String partner,
        long epoch,
        String host) {
      this(name, nodes, placementVersion, partner, epoch, host, 0, null);
    }

    public Region placedBy(Placement placement) {
      return new Region(
          name,
          placement.nodes(),
          placement.version(),
          partner,
          epoch,
          host,
          shownUntilMs,
          splitRecord);
    }

    public Region atVersion(long version) {
      return new Region(name, nodes, version, partner, epoch, host, shownUntilMs, splitRecord);
    }

    public Region shownUntil(long untilMs) {
      return new Region(
          name,
          nodes,
          placementVersion,
          partner,
          epoch,
          host,
          Math.max(shownUntilMs, untilMs),
          splitRecord);
    }

    public boolean isAfter(Region other) {
      return epoch != other.epoch ? epoch > other.epoch : placementVersion > other.placementVersion;
    }
  }

  /** A shard's name for readers of several regions, such as {@code north/0}. */
  public static String shardName(String region, int shard) {
    return region + "/" + shard;
  }

  public boolean isRegional() {
    return !regions.isEmpty();
  }

  public List<String> names() {
    return regions.stream().map(Region::name).toList();
  }

  public Optional<Region> region(String name) {
    return regions.stream().filter(region -> region.name.equals(name)).findFirst();
  }

  /** The regions whose nodes run that region's stand-ins; none if it runs on its own nodes. */
  public List<String> hostsOf(Region hosted) {
    return hosted.nodes.stream()
        .filter(node -> node.isStandIn() && !node.isRevoked())
        .map(node -> Placement.Node.certifiedAs(node.name()))
        .flatMap(
            process ->
                regions.stream()
                    .filter(
                        one -> one.nodes.stream().anyMatch(node -> node.name().equals(process))))
        .map(Region::name)
        .filter(name -> !name.equals(hosted.name))
        .distinct()
        .toList();
  }

  public List<String> splitOffFrom(String name) {
    return regions.stream()
        .filter(
            region -> region.splitRecord != null && region.splitRecord.taken().from().equals(name))
        .map(Region::name)
        .toList();
  }

  /**
   * Whom the region's agents ask if its nodes are gone. With no partner, any other region will hear
   * where.
   */
  public Optional<Region> knowerOf(String name) {
    return Stream.concat(
            region(name).flatMap(own -> region(own.partner)).stream(), regions.stream())
        .filter(other -> !other.name.equals(name))
        .findFirst();
  }

  /** The same, as agents are told it. */
  public Optional<ToAgent.Partner> partnerOf(String name) {
    return knowerOf(name).map(other -> ToAgent.Partner.of(name, other.nodes));
  }

  /**
   * Whether the node of that name is a stand-in whose host is revoked. A host that a take-over has
   * only left behind may still run it.
   */
  public boolean runsOnRevokedHost(String node) {
    String host = Placement.Node.certifiedAs(node);
    return !host.equals(node)
        && regions.stream()
            .map(Region::nodes)
            .anyMatch(
                nodes ->
                    nodes.stream().anyMatch(one -> one.isRevoked() && one.name().equals(host))
                        && nodes.stream().noneMatch(one -> one.standsInFor().equals(host)));
  }

  /** The splits in which the region was either side. */
  public Stream<SplitRecord> splitRecordsOf(String name) {
    return regions.stream()
        .flatMap(
            region ->
                Stream.ofNullable(region.splitRecord)
                    .filter(
                        split -> region.name.equals(name) || split.taken().from().equals(name)));
  }

  /** With this in place of the region of its name. */
  public RegionMap with(Region changed) {
    return new RegionMap(
        regions.stream().map(held -> held.name.equals(changed.name) ? changed : held).toList(),
        territory);
  }

  /**
   * With whatever the other knows of later epochs and nodes, and of regions that were split off.
   */
  public RegionMap knowing(RegionMap other) {
    List<Region> all = new ArrayList<>(regions);
    all.replaceAll(held -> other.region(held.name).filter(told -> told.isAfter(held)).orElse(held));
    Territory divided = territory;
    for (Region told : other.regions) {
      if (told.splitRecord != null && region(told.name).isEmpty()) {
        all.add(told);
        divided = told.splitRecord.taken().applyTo(divided, told.name);
      }
    }
    return new RegionMap(List.copyOf(all), divided);
  }

  public byte[] encode() {
    StoredAtlas.Builder stored = StoredAtlas.newBuilder();
    for (Region region : regions) {
      StoredRegion.Builder one =
          StoredRegion.newBuilder()
              .setName(region.name)
              .setPlacementVersion(region.placementVersion)
              .setPartner(region.partner)
              .setEpoch(region.epoch)
              .setHost(region.host)
              .setShownUntilMs(region.shownUntilMs);
      for (Placement.Node node : region.nodes) {
        one.addNodes(addressOf(node));
      }
      for (Territory.Post post : territory.posts().getOrDefault(region.name, List.of())) {
        one.addPosts(StoredPost.newBuilder().setLatE7(post.latE7()).setLonE7(post.lonE7()));
      }
      if (region.splitRecord != null) {
        one.setSecession(region.splitRecord.stored());
      }
      stored.addRegions(one);
    }
    return stored.build().toByteArray();
  }

  public static RegionMap decode(byte[] bytes) {
    List<Region> regions = new ArrayList<>();
    Map<String, List<Territory.Post>> posts = new HashMap<>();
    for (StoredRegion one : RegionMessages.parse(StoredAtlas.parser(), bytes).getRegionsList()) {
      List<Placement.Node> nodes = one.getNodesList().stream().map(RegionMap::nodeOf).toList();
      regions.add(
          new Region(
              one.getName(),
              nodes,
              one.getPlacementVersion(),
              one.getPartner(),
              one.getEpoch(),
              one.getHost(),
              one.getShownUntilMs(),
              one.hasSecession() ? SplitRecord.of(one.getSecession()) : null));
      posts.put(
          one.getName(),
          one.getPostsList().stream()
              .map(at -> new Territory.Post(at.getLatE7(), at.getLonE7()))
              .toList());
    }
    return new RegionMap(List.copyOf(regions), new Territory(posts));
  }

  public static StoredAddress addressOf(Placement.Node node) {
    return StoredAddress.newBuilder()
        .setName(node.name())
        .setSite(node.site())
        .setHost(node.host())
        .setAgentPort(node.agentPort())
        .setPeerPort(node.peerPort())
        .setHttpPort(node.httpPort())
        .build();
  }

  public static Placement.Node nodeOf(StoredAddress node) {
    return new Placement.Node(
        node.getName(),
        node.getSite(),
        node.getHost(),
        node.getAgentPort(),
        node.getPeerPort(),
        node.getHttpPort());
  }
}
