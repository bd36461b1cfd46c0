package jigsaw.client;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.region.RegionMap;
import jigsaw.api.region.SplitRecord;
import jigsaw.client.folder.GivenRevocation;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.client.folder.PartnerFile;
import jigsaw.client.folder.PrometheusTargets;
import jigsaw.client.folder.WholePlacement;
import jigsaw.client.folder.Withdrawals;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.scope.WithheldMission;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import jigsaw.net.Authority;
import jigsaw.net.FileDisk;
import jigsaw.net.Pem;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.ToAgent;
import jigsaw.wire.keys.KeyRing;
import jigsaw.wire.keys.RevokedKeys;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The folder that describes a cluster. It holds no path, so a copy works on any machine, and each
 * file is read only when needed, so a copy may leave out the secrets that its user must not have.
 *
 * <p>A regional cluster has one folder too. As it is opened, it gives the whole mission and all the
 * nodes. {@link #region} gives the same folder as that of one region alone.
 */
public final class ClusterFolder extends SettingsFolder {
  public static final String AUTHORITY_KEY = "secrets/ca.key";
  private static final String BROWSER_AUTHORITY = "browser-ca.pem";
  private static final String STAMP = "latest-stamp.txt";
  static final String PARTNER = "partner.bin";
  private static final String HEARD_NODES = "heard-nodes.bin";
  private static final String KEY_RING = "key-ring.bin";
  public static final String LATEST_MISSION = "latest-mission.bin";
  private static final String WITHDRAWALS = "withdrawals.bin";
  private static final String GIVEN_REVOCATIONS = "given-revocations.bin";

  /** Each region has its own of these. All share the rest. */
  private static final Set<String> OF_EACH_REGION =
      Set.of(
          MISSION,
          PLACEMENT,
          LATEST_PLACEMENT,
          LATEST_MISSION,
          KEY_RING,
          PARTNER,
          STAMP,
          REVOKED_KEYS,
          GIVEN_REVOCATIONS);

  private final String region;

  /** If there is one, it is sent in place of both of the folder's own. */
  private final @Nullable Credential token;

  public ClusterFolder(Path path) {
    this(path, "", null);
  }

  public ClusterFolder(Path path, String region, @Nullable Credential token) {
    super(path);
    this.token = token;
    this.region = region;
  }

  /** The regions that have nodes of their own; none if the cluster homes everything together. */
  public List<String> regions() {
    return latestRegionMap().names();
  }

  /** The region that this stands for, or empty for the whole cluster. */
  public String region() {
    return region;
  }

  /** The folder of a roster region's home. On a cluster with no regions, that is this one. */
  public ClusterFolder region(String name) {
    List<String> regions = regions();
    if (regions.isEmpty()) {
      return this;
    }
    int index = Unicode.indexOf(regions, name);
    if (index >= 0) {
      return new ClusterFolder(path(), regions.get(index), token);
    }
    return regions.stream()
        .map(this::region)
        .filter(one -> one.region.equals(one.latestMission().homes().ofRegion().get(name)))
        .findFirst()
        .orElseThrow(
            () -> new InputException("--region", 0, Spelling.unknown("region", name, regions)));
  }

  /** The folder of each region that this stands for, or else this alone. */
  public List<ClusterFolder> parts() {
    return spansRegions() ? regions().stream().map(this::region).toList() : List.of(this);
  }

  /** Whether this is the whole of a regional cluster. */
  public boolean spansRegions() {
    return region.isEmpty() && (has(REGION_MAP) || has(LATEST_REGION_MAP));
  }

  /** The same folder, for all regions. */
  public ClusterFolder whole() {
    return new ClusterFolder(path(), "", token);
  }

  @Override
  public Path fileOf(String name) {
    return region.isEmpty() || !OF_EACH_REGION.contains(name)
        ? super.fileOf(name)
        : path().resolve("regions").resolve(fileName(region).replace(".", "%2E")).resolve(name);
  }

  @Override
  public Placement latestPlacement() {
    return spansRegions()
        ? WholePlacement.of(
            mission(),
            parts().stream()
                .map(part -> new Configuration(part.mission(), part.latestPlacement()))
                .toList(),
            regionMap())
        : super.latestPlacement();
  }

  /** The nodes of {@link #latestPlacement}, found without reading any mission. */
  public List<Placement.Node> latestNodes() {
    return spansRegions()
        ? WholePlacement.nodes(parts().stream().map(ClusterFolder::latestPlacement), regionMap())
        : latestPlacement().nodes();
  }

  /**
   * The whole of a regional cluster takes any region's placement. Only {@link #split} takes one
   * from beyond a split.
   */
  @Override
  public void remember(Placement later) {
    if (spansRegions()) {
      HomeFinder.ofNode(
              this,
              later.nodes().stream()
                  .filter(node -> !node.hasDeparted())
                  .findFirst()
                  .orElseThrow()
                  .name())
          .remember(later);
    } else if (!isBeyondASplit(later, latestPlacement())) {
      super.remember(later);
    }
  }

  private static boolean isBeyondASplit(Placement later, Placement held) {
    return later.nodes().stream()
            .anyMatch(node -> node.hasDeparted() && !held.nodes().contains(node))
        || IntStream.range(0, Math.min(later.squadReplicas().size(), held.squadReplicas().size()))
            .anyMatch(
                squad ->
                    later.squadReplicas().get(squad).isEmpty()
                        && !held.squadReplicas().get(squad).isEmpty());
  }

  /**
   * Gives each region that is new in the region map its files. The region map comes last, so it can
   * be done again.
   */
  void split(RegionMap told, Map<String, ClusterClient> sides) {
    inTurn(
        () -> {
          for (RegionMap.Region entry : told.regions()) {
            SplitRecord splitRecord = entry.splitRecord();
            if (splitRecord != null && !regions().contains(entry.name())) {
              ClusterFolder from = new ClusterFolder(path(), splitRecord.taken().from(), token);
              ClusterFolder part = new ClusterFolder(path(), entry.name(), token);
              OF_EACH_REGION.stream()
                  .filter(from::has)
                  .forEach(file -> part.write(file, from.<byte[]>read(file, bytes -> bytes)));
            }
          }
          sides.forEach((name, side) -> new ClusterFolder(path(), name, token).keepSide(side));
          keepPartners(latestRegionMap().knowing(told));
          write(LATEST_REGION_MAP, latestRegionMap().knowing(told).encode());
          write(PrometheusTargets.FILE, PrometheusTargets.of(whole().latestNodes()));
        });
    sides.keySet().forEach(name -> new ClusterFolder(path(), name, token).updateNodeFolders());
  }

  /** Whom this region's robots ask if its nodes are gone. */
  public Optional<ToAgent.Partner> partner() {
    return has(PARTNER) ? Optional.of(read(PARTNER, PartnerFile::decode)) : Optional.empty();
  }

  /** The nodes of which a relay on this folder has heard, from any region. */
  public List<ToAgent.Address> heardNodes() {
    return has(HEARD_NODES) && read(HEARD_NODES, ToAgent::decode) instanceof ToAgent.Nodes kept
        ? kept.addresses()
        : List.of();
  }

  public void keepHeardNodes(List<ToAgent.Address> nodes) {
    inTurn(() -> write(HEARD_NODES, new ToAgent.Nodes(0, nodes).encode()));
  }

  /** A robot gets only its own region's files, and so no region map. */
  public void keepPartners(RegionMap regionMap) {
    for (String name : regionMap.names()) {
      regionMap
          .partnerOf(name)
          .map(PartnerFile::encode)
          .ifPresent(file -> new ClusterFolder(path(), name, token).write(PARTNER, file));
    }
  }

  private void keepSide(ClusterClient side) {
    super.keep(side.placement());
    if (!WithheldMission.is(side.mission())) {
      keepMission(side);
    }
  }

  public static boolean exists(Path path) {
    return Files.exists(path.resolve(PLACEMENT));
  }

  public static ClusterFolder open(Path path) {
    if (!exists(path)) {
      throw new InputException(
          path.toString(), 0, "not a cluster folder; 'jigsaw cluster up' makes one");
    }
    return new ClusterFolder(path);
  }

  /** A folder that a robot is about to fill by joining. It may not exist yet. */
  public static ClusterFolder toFill(Path path) {
    var _ = new FileDisk(path);
    return new ClusterFolder(path);
  }

  /** Keeps the mission and the placement that a robot was given when it joined. */
  void fill(Mission mission, Placement placement) {
    write(LATEST_MISSION, MissionCodec.encode(mission));
    if (exists(path())) {
      super.remember(placement);
      return;
    }
    ByteWriter encoded = new ByteWriter();
    placement.write(encoded);
    write(MISSION, MissionCodec.encode(mission));
    write(PLACEMENT, encoded.toBytes());
  }

  /** Each agent's private key, by index, for {@code SigningKey.fromBase64}. */
  public List<String> agentSecrets() {
    return agentSecrets(enrolledMission().agents());
  }

  /** The private keys that go with these agents' public ones. */
  public List<String> agentSecrets(List<AgentSpec> agents) {
    return agentKeys().secretsOf(agents);
  }

  public AgentKeyFiles agentKeys() {
    return new AgentKeyFiles(this);
  }

  /** Oldest first. */
  public List<GivenRevocation> givenRevocations() {
    return has(GIVEN_REVOCATIONS) ? read(GIVEN_REVOCATIONS, GivenRevocation::decodeAll) : List.of();
  }

  /** Those of the orders that were given from this folder. */
  public Withdrawals withdrawals() {
    return has(WITHDRAWALS) ? read(WITHDRAWALS, Withdrawals::decode) : Withdrawals.NONE;
  }

  /** {@code order} adds what it has ended. */
  public void withdraw(UnaryOperator<Withdrawals> order) {
    if (!order.apply(Withdrawals.NONE).equals(Withdrawals.NONE) && Files.isWritable(path())) {
      inTurn(() -> write(WITHDRAWALS, order.apply(withdrawals()).encode()));
    }
  }

  /** Whether its files still have the tokens that its own latest renewal made. */
  public boolean hasRenewedTokens() {
    return Files.isReadable(fileOf(ADMIN_TOKEN))
        && Files.isReadable(fileOf(READ_TOKEN))
        && OperatorTokens.sha256(adminToken()).equals(withdrawals().adminSha256());
  }

  public void keep(GivenRevocation given) {
    inTurn(
        () -> {
          List<GivenRevocation> all = new ArrayList<>(givenRevocations());
          all.add(given);
          write(GIVEN_REVOCATIONS, GivenRevocation.encodeAll(all));
        });
  }

  /** Whether this is the cluster's mission, but for the keys that the cluster made. */
  public boolean runs(Mission stated) {
    List<AgentSpec> keyed = mission().agents();
    List<AgentSpec> agents = new ArrayList<>(stated.agents());
    for (int agent = 0; agent < Math.min(agents.size(), keyed.size()); agent++) {
      if (agents.get(agent).key().isEmpty()) {
        agents.set(agent, agents.get(agent).withKey(keyed.get(agent).key()));
      }
    }
    return Arrays.equals(
            MissionCodec.encodeJudgedTerms(
                stated.withAgents(agents).withTolerance(mission().tolerance())),
            MissionCodec.encodeJudgedTerms(mission()))
        && mission().tolerance().isStatedBy(stated.tolerance());
  }

  /** The first mission, with the newest keys that this folder has heard of. */
  public Mission enrolledMission() {
    return has(KEY_RING) ? read(KEY_RING, KeyRing::decode).withNewestKeys(mission()) : mission();
  }

  /** The latest mission that this folder has heard of, with the newest keys. */
  public Mission latestMission() {
    return has(LATEST_MISSION) ? read(LATEST_MISSION, MissionCodec::decode) : enrolledMission();
  }

  /**
   * Keeps what the cluster says now, for whoever starts from a copy of this folder out of range.
   */
  public void catchUp(long revision) {
    ClusterClient client = ClusterClient.connect(this, revision);
    if (NewRegions.areIn(client.mission(), this)) {
      NewRegions.tryToKeep(this);
      return;
    }
    remember(client.placement());
    remember(client.stamp());
    if (WithheldMission.is(client.mission())) {
      return;
    }
    if (!client.mission().history().revocations().isEmpty()) {
      remember(RevokedKeys.in(client.mission(), client.allKeys()));
    }
    if (client.mission().changeNumber() > 0
        || !client.keys().changed().isEmpty()
        || has(KEY_RING)) {
      // A command that ran beside this one may have kept a later mission, or later keys.
      inTurn(() -> keepMission(client.refreshed()));
    }
    updateNodeFolders();
  }

  /** The same for each region that has carried out the order of that answer. */
  public void catchUp(JsonNode answer) {
    forEachRegionIn(answer, (part, entry) -> part.catchUp(entry.path("revision").asLong()));
  }

  public void forEachRegionIn(JsonNode answer, BiConsumer<ClusterFolder, ObjectNode> task) {
    if (answer.has("regions")) {
      answer
          .path("regions")
          .forEach(
              entry -> task.accept(region(entry.path("region").asString()), (ObjectNode) entry));
    } else {
      task.accept(this, (ObjectNode) answer);
    }
  }

  /** How far this folder has seen the cluster's orders come. */
  HistoryStamp stamp() {
    return has(STAMP) ? readText(STAMP, HistoryStamp::parse) : HistoryStamp.NONE;
  }

  /** An order that keeps nothing else here may be given from a folder that is read-only. */
  public void remember(HistoryStamp told) {
    if (told.isAfter(stamp()) && Files.isWritable(path())) {
      inTurn(() -> write(STAMP, stamp().orLater(told).text() + "\n"));
    }
  }

  private void keepMission(ClusterClient client) {
    Mission enrolled = client.keys().withNewestKeys(client.mission());
    agentKeys().keepInForce(enrolled);
    write(KEY_RING, client.keys().encode());
    write(LATEST_MISSION, MissionCodec.encode(enrolled));
  }

  /** A node that is deployed again from here must find its peers, and know what is revoked. */
  private void updateNodeFolders() {
    Placement latest = latestPlacement();
    for (NodeFolder folder : foldersOf(latest.nodes())) {
      folder.remember(latest);
      folder.remember(revokedKeys());
    }
  }

  private List<NodeFolder> foldersOf(List<Placement.Node> nodes) {
    return nodes.stream()
        .filter(node -> !node.isRevoked() && Files.isWritable(pathOf(node).resolve(PLACEMENT)))
        .map(node -> NodeFolder.open(pathOf(node)))
        .toList();
  }

  @Override
  void keep(Placement latest) {
    super.keep(latest);
    write(PrometheusTargets.FILE, PrometheusTargets.of(whole().latestNodes()));
  }

  /**
   * A new token that names the revoked ones among these nodes, and among those of other regions.
   */
  public String newToken(List<Placement.Node> nodes) {
    if (regions().isEmpty()) {
      return OperatorTokens.newToken(nodes);
    }
    List<Placement.Node> all = forOrders().withRevocations(whole().latestNodes());
    return OperatorTokens.newTokenByNames(Stream.concat(nodes.stream(), all.stream()));
  }

  /** The same folder for a person with a token of their own. It need not hold any other. */
  public ClusterFolder withToken(Credential own) {
    return new ClusterFolder(path(), region, own);
  }

  public Credential forReading() {
    return token != null ? token : Credential.of(readToken());
  }

  public Credential forOrders() {
    return token != null ? token : Credential.of(adminToken());
  }

  /** What the folder's file holds, whatever is sent in its place. */
  public String adminToken() {
    return readText(ADMIN_TOKEN, String::strip);
  }

  public boolean sendsItsAdminToken() {
    return token == null || token.is(adminToken());
  }

  /**
   * Call it before an order that hands the cluster's tokens on, or replaces them. A person's folder
   * has their own in both files, and the cluster's two always differ.
   */
  public void requireClustersTokens() {
    if (adminToken().equals(readToken())) {
      throw new InputException(
          path().toString(),
          0,
          "this is one person's folder. Give that order in the cluster's own, which has its tokens");
    }
  }

  public void useAdminToken(String token) {
    write(ADMIN_TOKEN, token + "\n");
  }

  /** Those that {@link #replaceTokens} has left, or is ordering now. */
  public List<String> unconfirmedAdminTokens() {
    return new FileDisk(path().resolve("secrets"))
        .list().stream()
            .filter(_ -> token == null)
            .map(name -> "secrets/" + name)
            .filter(file -> file.startsWith(ADMIN_TOKEN + ".") && file.endsWith(".new"))
            .map(file -> readText(file, String::strip))
            .toList();
  }

  /** Should the order's fate be unknown, the new tokens are left in files that end in .new. */
  public ObjectNode replaceTokens(String admin, String read, Supplier<ObjectNode> order) {
    if (has(ADMIN_TOKEN) && has(READ_TOKEN)) {
      requireClustersTokens();
    }
    // One that is left from an earlier try may be the only copy of a token that is in force.
    String suffix = "." + System.currentTimeMillis() + ".new";
    Map<String, String> tokens = Map.of(ADMIN_TOKEN, admin, READ_TOKEN, read);
    tokens.forEach((file, token) -> write(file + suffix, token + "\n"));
    ObjectNode answer = order.get();
    tokens.forEach((file, token) -> write(file, token + "\n"));
    tokens.keySet().forEach(file -> new FileDisk(path()).delete(file + suffix));
    // Or a node that is deployed again from here would bring the old ones back.
    OperatorTokens renewed =
        new OperatorTokens(
            Times.parse(answer.path("at").asString()), OperatorTokens.sha256(admin), read);
    foldersOf(OperatorTokens.withRevocations(admin, latestPlacement().nodes()))
        .forEach(node -> node.remember(renewed));
    return answer;
  }

  public Authority authority() {
    return new Authority(trust(), readText(AUTHORITY_KEY, Pem::privateKey));
  }

  /** Writes the certificate that browsers may trust, for the placement's hosts. */
  public Path writeBrowserAuthority(Authority authority, Placement placement) {
    List<String> hosts =
        placement.nodes().stream()
            .filter(node -> !node.isRevoked())
            .map(Placement.Node::host)
            .toList();
    write(BROWSER_AUTHORITY, authority.confinedTo(hosts).pem());
    return path().resolve(BROWSER_AUTHORITY);
  }

  /** Where {@code agent run} keeps an agent's log. */
  public Path defaultSpool(String agent) {
    return path().resolve("robots").resolve(fileName(agent));
  }

  /** A file's name has at most 255 bytes. */
  private static String fileName(String name) {
    String encoded = URLEncoder.encode(name, StandardCharsets.UTF_8);
    return encoded.length() <= 255 ? encoded : OperatorTokens.sha256(name);
  }

  public NodeFolder node(int node) {
    return NodeFolder.open(pathOf(latestPlacement().nodes().get(node)));
  }

  /** False if the node's folder was removed, or moved to its own machine. */
  public boolean holdsNode(int node) {
    return Files.isDirectory(pathOf(latestPlacement().nodes().get(node)));
  }

  public Path pathOf(Placement.Node node) {
    return path().resolve("nodes").resolve(node.name());
  }
}
