package jigsaw.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import jigsaw.api.configuration.FirstPlacement;
import jigsaw.client.folder.GivenRevocation;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.client.folder.Withdrawals;
import jigsaw.control.placement.ShelvedSlices;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.MissionCodec;
import jigsaw.files.text.InputException;
import jigsaw.local.NewFolders;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.ToAgent;
import jigsaw.wire.keys.KeyRing;
import jigsaw.wire.keys.RevokedKeys;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages each file of a cluster's, a node's and a robot's folder in turn. */
class DamagedFolderTest {
  /** Damage to these can only make a check fail: of a signature, a certificate or a token. */
  private static final String CREDENTIALS = ".*\\.(pem|key|keys|token)";

  /** People edit these, or only other programs read them. */
  private static final String NOT_OURS =
      "node\\.properties|jvm\\.options|prometheus-targets\\.json|.*\\.lock";

  private static final RevokedKeys REVOKED =
      new RevokedKeys(Map.of("old", new RevokedKeys.Theft(1_800_000_000_000L, "new")));

  private static final Map<String, Function<SettingsFolder, Object>> READERS =
      Map.ofEntries(
          Map.entry(
              "mission.bin", folder -> ByteBuffer.wrap(MissionCodec.encode(folder.mission()))),
          Map.entry("placement.bin", folder -> FirstPlacement.of(folder.firstConfiguration())),
          Map.entry("atlas.bin", SettingsFolder::regionMap),
          Map.entry("latest-placement.bin", SettingsFolder::latestPlacement),
          Map.entry("latest-atlas.bin", SettingsFolder::latestRegionMap),
          Map.entry("revoked-keys.bin", SettingsFolder::revokedKeys),
          Map.entry(
              "latest-mission.bin",
              folder ->
                  ByteBuffer.wrap(MissionCodec.encode(((ClusterFolder) folder).latestMission()))),
          Map.entry("key-ring.bin", folder -> ((ClusterFolder) folder).enrolledMission().agents()),
          Map.entry("given-revocations.bin", folder -> ((ClusterFolder) folder).givenRevocations()),
          Map.entry("withdrawals.bin", folder -> ((ClusterFolder) folder).withdrawals()),
          Map.entry("partner.bin", folder -> ((ClusterFolder) folder).partner()),
          Map.entry("heard-nodes.bin", folder -> ((ClusterFolder) folder).heardNodes()),
          Map.entry("latest-stamp.txt", folder -> ((ClusterFolder) folder).stamp()),
          Map.entry(
              "admin.sha256",
              folder -> folder.readText(SettingsFolder.ADMIN_DIGEST, String::strip)),
          Map.entry("renewed.tokens", folder -> ((NodeFolder) folder).tokens(Map.of())));

  @TempDir private Path temp;
  private Path cluster = Path.of("");
  private Path node = Path.of("");

  @BeforeEach
  void writeEveryKindOfFile() {
    SequencedMap<String, List<Placement.Node>> nodes = new LinkedHashMap<>();
    for (String region : Borderland.REGIONS) {
      nodes.put(
          region,
          Stream.of(1, 2, 3)
              .map(i -> new Placement.Node(region + i, "s", region + i, 1, 2, 3))
              .toList());
    }
    cluster = temp.resolve("c");
    ClusterFolder west =
        NewFolders.ofCluster(cluster, Borderland.mission(), nodes, 1).region("west");
    node = west.node(0).path();
    for (SettingsFolder folder : List.of(west, west.node(0))) {
      folder.remember(west.placement().withVersion(7));
      folder.remember(west.regionMap().with(west.regionMap().regions().getLast().atVersion(7)));
      folder.remember(REVOKED);
    }
    west.node(0).remember(new OperatorTokens(1_800_000_000_000L, "digest", "token"));
    west.remember(new HistoryStamp(0, 7, 1, 2));
    west.withdraw(
        _ -> new Withdrawals(Set.of("west3"), Map.of("ada", 1L), 2, 3, "digest", List.of()));
    west.keepHeardNodes(ToAgent.Nodes.of(west.placement()).addresses());
    west.keep(new GivenRevocation("w-1", 1, "new", 2));
    west.write(
        "key-ring.bin", new KeyRing(Map.of(0, List.of(KeyRing.Key.unlimited("new")))).encode());
    ClusterFolder.toFill(temp.resolve("robot")).fill(west.mission(), west.placement());
  }

  @Test
  void noDamageIsBelievedAndANodeMendsItsOwn() throws IOException {
    Set<String> seen = new HashSet<>();
    for (Path file : files()) {
      String name = file.getFileName().toString();
      Function<SettingsFolder, Object> reader = READERS.get(name.replaceFirst("\\.copy$", ""));
      if (reader == null) {
        // A slice has the checksum of its compression.
        assertThat(
                name.matches(CREDENTIALS + "|" + NOT_OURS)
                    || file.toString().contains("/" + ShelvedSlices.FOLDER + "/"))
            .as("%s must be sealed and get a reader here, or be known to need no seal", file)
            .isTrue();
      } else if (file.startsWith(node) || !file.toString().matches(".*/(nodes|east|far)/.*")) {
        seen.add(name);
        damage(file, reader);
      }
    }
    assertThat(seen).containsAll(READERS.keySet());
  }

  @ParameterizedTest
  @ValueSource(strings = {"atlas.bin", "regions/west/mission.bin", "regions/west/placement.bin"})
  void norACutWhereAnOptionalPartBegins(String name) throws IOException {
    Path file = cluster.resolve(name);
    Function<SettingsFolder, Object> reader =
        Objects.requireNonNull(READERS.get(file.getFileName().toString()));
    Object right = reader.apply(folderOf(file));
    byte[] whole = Files.readAllBytes(file);

    for (int length = 0; length < whole.length; length++) {
      assertRightOrRefused(file, Arrays.copyOf(whole, length), reader, right);
    }
  }

  @Test
  void norInAnyBitOfThePartnersAddresses() throws IOException {
    byte[] whole = Files.readAllBytes(partnerFile());
    for (int bit = 0; bit < 8 * whole.length; bit++) {
      byte[] flipped = whole.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      Files.write(partnerFile(), flipped);

      assertThatThrownBy(() -> west().partner(), "bit %d", bit)
          .isInstanceOf(InputException.class)
          .hasMessageContaining(partnerFile().toString());
    }
  }

  @Test
  void eachReleaseReadsTheOthersPartnerFile() throws IOException {
    ToAgent.Partner partner = west().regionMap().partnerOf("west").orElseThrow();
    assertThat(west().partner()).contains(partner);

    ToAgent.Partner asOfOld = (ToAgent.Partner) ToAgent.decode(Files.readAllBytes(partnerFile()));
    assertThat(asOfOld.region()).isEqualTo(partner.region());
    assertThat(asOfOld.addresses()).containsAll(partner.addresses());
    assertThat(asOfOld.addresses())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("node")
        .isSubsetOf(partner.addresses());

    Files.write(partnerFile(), partner.encode());
    assertThat(west().partner()).contains(partner);
  }

  private ClusterFolder west() {
    return ClusterFolder.open(cluster).region("west");
  }

  private Path partnerFile() {
    return cluster.resolve("regions/west").resolve(ClusterFolder.PARTNER);
  }

  private void damage(Path file, Function<SettingsFolder, Object> reader) throws IOException {
    Object right = reader.apply(folderOf(file));
    byte[] whole = Files.readAllBytes(file);
    for (int at = whole.length - 1; at >= 0; at -= 1 + (whole.length - at) / 16) {
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) (1 << (at % 8));
      byte[] cut = Arrays.copyOf(whole, at);
      byte[] zeroed = Arrays.copyOf(cut, whole.length);
      for (byte[] damaged : List.of(flipped, zeroed, cut)) {
        assertRightOrRefused(file, damaged, reader, right);
      }
    }
    Files.write(file, whole);
  }

  private void assertRightOrRefused(
      Path file, byte[] damaged, Function<SettingsFolder, Object> reader, Object right)
      throws IOException {
    Files.write(file, damaged);
    try {
      assertThat(reader.apply(folderOf(file)))
          .as("%s of %d bytes", file, damaged.length)
          .isEqualTo(right);
    } catch (InputException refusal) {
      assertThat(refusal).hasMessageContaining(file.toString());
      assertThat(file.startsWith(node)).as("%s is refused", file).isFalse();
    }
  }

  private SettingsFolder folderOf(Path file) {
    if (file.startsWith(node)) {
      return NodeFolder.open(node);
    }
    ClusterFolder folder =
        ClusterFolder.open(file.startsWith(cluster) ? cluster : temp.resolve("robot"));
    return file.startsWith(cluster.resolve("regions")) ? folder.region("west") : folder;
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> walk = Files.walk(temp)) {
      return walk.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
