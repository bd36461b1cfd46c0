package jigsaw.client;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.configuration.Lineage;
import jigsaw.client.folder.NodeHeap;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.core.bytes.Release;
import jigsaw.files.text.InputException;
import jigsaw.net.Authority;
import jigsaw.net.NodeIdentity;
import jigsaw.net.OwnCertificate;
import jigsaw.net.Pem;
import jigsaw.wire.GroupSettings;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * One node's folder: all that it needs to run. Its name, keys and settings lie outside {@code
 * data/}, so it starts again after that is emptied.
 */
public final class NodeFolder extends SettingsFolder {
  private static final String SETTINGS = "node.properties";
  private static final String JVM_OPTIONS = "jvm.options";
  private static final String CERTIFICATE = "node.pem";
  private static final String KEY = "secrets/node.key";
  private static final String RENEWED_IDENTITY = "secrets/renewed.pem";
  private static final String RENEWED_TOKENS = "secrets/renewed.tokens";
  private static final String FORMAT = "1";

  /** Release 0.6.0 refuses such a folder. It would not see the format in the first placement. */
  private static final String FORMAT_OF_LATER_CLUSTERS = "2";

  private static final String DEFAULT_JVM_OPTIONS =
      """
      # Options for this node's JVM. Buffers and code take up to 768 MiB beside the heap.
      -Xms{start}m
      -Xmx{most}m
      -XX:MaxDirectMemorySize=384m
      -XX:+UseZGC
      # Collect early and by the clock. Left alone, each window's markers set off a late collection.
      -XX:SoftMaxHeapSize={usual}m
      -XX:ZCollectionIntervalMinor=4.3
      # Signature checks give way to the threads that carry evidence. The compiler hardly does,
      # or a node that is behind would stay in slow code.
      -XX:ThreadPriorityPolicy=1
      -XX:JavaPriority1_To_OSPriority=8
      -XX:JavaPriority9_To_OSPriority=1
      -XX:-PrintWarnings
      # Compile rare branches too. Otherwise a window's end or a failover discards the hot code.
      -XX:PerMethodTrapLimit=0
      -XX:PerBytecodeTrapLimit=0
      # Inline and unroll less. In a node's first minute the compiler costs more than they gain.
      -XX:FreqInlineSize=70
      -XX:InlineSmallCode=600
      -XX:MaxInlineLevel=6
      -XX:LoopOptsCount=5
      -XX:LoopMaxUnroll=2
      -XX:+UseCompactObjectHeaders
      # Even where the heap cannot have them, compiled code does.
      -XX:+UseTransparentHugePages
      -Xlog:pagesize=off:stderr
      -XX:+ExitOnOutOfMemoryError
      # Counters in a mapped file would let a busy disk stretch a pause.
      -XX:+PerfDisableSharedMem
      --enable-native-access=ALL-UNNAMED
      -Dio.netty.leakDetection.level=disabled
      """;

  /** A stand-in has the settings, certificate and tokens of the node whose process runs it. */
  private record StandIn(String name, NodeFolder host) {}

  private final @Nullable StandIn standIn;

  private NodeFolder(Path path) {
    this(path, null);
  }

  private NodeFolder(Path path, @Nullable StandIn standIn) {
    super(path);
    this.standIn = standIn;
  }

  /** Writes the folder of a lost node's stand-in, which this node's process is to run. */
  public NodeFolder standIn(Path at, String name, Lineage lineage) {
    NodeFolder folder = new NodeFolder(at, new StandIn(name, this));
    folder.write(AUTHORITY, trust().pem());
    folder.writeFirst(lineage.first());
    folder.remember(lineage.latest().placement());
    return folder;
  }

  public static NodeFolder open(Path path) {
    if (!Files.exists(path.resolve(SETTINGS))) {
      throw new InputException(
          path.toString(), 0, "not a node's folder; give one such as DIR/nodes/n1");
    }
    NodeFolder folder = new NodeFolder(path);
    if (!Set.of(FORMAT, FORMAT_OF_LATER_CLUSTERS).contains(folder.setting("format"))) {
      throw folder.badSetting("'format' must be " + FORMAT + " or " + FORMAT_OF_LATER_CLUSTERS);
    }
    return folder;
  }

  public static NodeFolder create(
      Path path,
      Placement.Node node,
      Authority authority,
      long placementVersion,
      NodeHeap heap,
      int firstFormat) {
    NodeFolder folder = new NodeFolder(path);
    NodeIdentity identity = authority.issue(node.name(), node.host(), placementVersion);
    boolean local = node.host().startsWith("127.") || node.host().equals("localhost");
    folder.write(
        SETTINGS,
        """
      # Never change this. A release that refuses it is too old for the cluster.
      format=%s
      name=%s
      # The address to listen on.
      bind=%s
      # Raft's heartbeat, alike on all nodes. Keep it above half the longest round trip.
      # heartbeat_ms=30
      # How long a node stays silent before a spare takes its place.
      # replace_after_s=60
      # To reach a peer at another address than the placement's: dial.n2=HOST:PORT
      """
            .formatted(
                firstFormat == Release.BASE_FORMAT ? FORMAT : FORMAT_OF_LATER_CLUSTERS,
                node.name(),
                local ? node.host() : "0.0.0.0"));
    folder.write(
        JVM_OPTIONS,
        DEFAULT_JVM_OPTIONS
            .replace("{start}", Integer.toString(heap.ownMib() * 2 / 5))
            .replace("{usual}", Long.toString(NodeHeap.usualOf(heap.ownMib())))
            .replace("{most}", Integer.toString(heap.mostMib())));
    folder.write(CERTIFICATE, identity.certificatePem());
    folder.write(KEY, identity.keyPem());
    return folder;
  }

  public String name() {
    return standIn == null ? setting("name") : standIn.name;
  }

  /** This node's index in the placement. */
  public int index() {
    int index = latestPlacement().indexOf(name());
    if (index < 0) {
      throw badSetting("the cluster has no node named " + name());
    }
    return index;
  }

  public String bindHost() {
    return setting("bind");
  }

  public ControlSettings controlSettings() {
    ControlSettings defaults = ControlSettings.DEFAULT;
    int replaceAfterS = positive("replace_after_s", (int) (defaults.replaceAfterMs() / 1000));
    int heartbeatMs = positive("heartbeat_ms", defaults.group().heartbeatMs());
    return new ControlSettings(
        replaceAfterS * 1000L,
        new GroupSettings(heartbeatMs, defaults.group().entriesPerSnapshot()));
  }

  /** The peers, by name, that this node reaches through a relay or a fault proxy. */
  public Map<String, InetSocketAddress> peerDetours() {
    Map<String, InetSocketAddress> detours = new HashMap<>();
    Properties settings = settings();
    for (String key : settings.stringPropertyNames()) {
      if (key.startsWith("dial.")) {
        try {
          URI address = URI.create("tcp://" + setting(key));
          detours.put(
              key.substring("dial.".length()),
              new InetSocketAddress(address.getHost(), address.getPort()));
        } catch (IllegalArgumentException e) {
          throw badSetting("'" + key + "' must be HOST:PORT");
        }
      }
    }
    return detours;
  }

  /** The tokens in force. Renewed ones are kept outside data/, so that they outlive it. */
  public synchronized OperatorTokens tokens(Map<String, String> clusterSettings) {
    if (standIn != null) {
      return standIn.host.tokens(clusterSettings);
    }
    digestAdminToken();
    OperatorTokens held =
        Files.exists(path().resolve(RENEWED_TOKENS))
            ? readText(RENEWED_TOKENS, OperatorTokens::parse)
            : new OperatorTokens(0, adminDigest(), readToken());
    OperatorTokens stated =
        OperatorTokens.parse(clusterSettings.getOrDefault(OperatorTokens.SETTING, held.text()));
    if (stated.generation() <= held.generation()) {
      return held;
    }
    remember(stated);
    return stated;
  }

  /** Keeps the tokens, unless it has later ones. */
  void remember(OperatorTokens tokens) {
    inTurn(
        () -> {
          if (!Files.exists(path().resolve(RENEWED_TOKENS))
              || readText(RENEWED_TOKENS, OperatorTokens::parse).generation()
                  < tokens.generation()) {
            write(RENEWED_TOKENS, tokens.text());
          }
        });
  }

  /** A folder from before 0.4.0 has the token itself, until this replaces it. */
  private void digestAdminToken() {
    Path token = path().resolve(ADMIN_TOKEN);
    if (Files.exists(token) && !Files.exists(path().resolve(ADMIN_DIGEST))) {
      try {
        write(ADMIN_DIGEST, adminDigest() + "\n");
        Files.delete(token);
      } catch (IOException | UncheckedIOException _) {
        // A node whose secrets are read-only must still start. Renewal makes its token worthless.
      }
    }
  }

  private String adminDigest() {
    return Files.exists(path().resolve(ADMIN_DIGEST))
        ? readText(ADMIN_DIGEST, String::strip)
        : OperatorTokens.sha256(readText(ADMIN_TOKEN, String::strip));
  }

  /** Writes a new key and certificate, in one file so that a running node never sees half. */
  public void renewIdentity(Authority authority, Placement latest) {
    Placement.Node node = latest.nodes().get(index());
    if (node.isRevoked()) {
      throw new InputException(name(), 0, "a revoked node gets no new certificate");
    }
    NodeIdentity renewed = authority.issue(name(), node.host(), latest.version());
    write(RENEWED_IDENTITY, renewed.certificatePem() + "\n" + renewed.keyPem());
  }

  private NodeIdentity parseRenewed(String text) {
    String[] parts = text.split("\n\n", 2);
    return new NodeIdentity(
            trust(), Pem.certificate(parts[0]), Pem.privateKey(parts[parts.length - 1]))
        .checkedFor(name());
  }

  public NodeIdentity identity() {
    if (standIn != null) {
      return standIn.host.identity();
    }
    if (Files.exists(path().resolve(RENEWED_IDENTITY))) {
      return readText(RENEWED_IDENTITY, this::parseRenewed);
    }
    return new NodeIdentity(
        trust(), readText(CERTIFICATE, Pem::certificate), readText(KEY, Pem::privateKey));
  }

  public OwnCertificate ownCertificate() {
    return standIn != null
        ? standIn.host.ownCertificate()
        : new OwnCertificate(
            latestPlacement().nodes().get(index()).host(),
            path().resolve("console.pem"),
            path().resolve("console.key"));
  }

  public Path data() {
    return path().resolve("data");
  }

  public Path log() {
    return path().resolve("log");
  }

  public Path settingsFile() {
    return path().resolve(SETTINGS);
  }

  public Path jvmOptions() {
    return path().resolve(JVM_OPTIONS);
  }

  /** The options that a new node gets and these do not mention, apart from the heap's sizes. */
  public static List<String> usualJvmOptionsBeyond(List<String> options) {
    List<String> given = options.stream().map(NodeFolder::nameOfJvmOption).toList();
    return DEFAULT_JVM_OPTIONS
        .lines()
        .filter(line -> line.startsWith("-") && !line.contains("{"))
        .filter(option -> !given.contains(nameOfJvmOption(option)))
        .toList();
  }

  private static String nameOfJvmOption(String option) {
    return option.replaceFirst("^-XX:[+-]?", "").replaceFirst("=.*", "");
  }

  /** Where the JVM lists the classes that it loads. scripts/class-archive.sh names it too. */
  public Path classList() {
    return path().resolve("classes.list");
  }

  /** What the node makes from that list. scripts/class-archive.sh names it too. */
  public Path classArchive() {
    return path().resolve("classes.jsa");
  }

  private String setting(String key) {
    String value = settings().getProperty(key, "").strip();
    if (value.isEmpty()) {
      throw badSetting("'" + key + "' is missing");
    }
    return value;
  }

  private int positive(String key, int absent) {
    String value = settings().getProperty(key, Integer.toString(absent)).strip();
    if (!value.matches("[1-9][0-9]{0,8}")) {
      throw badSetting("'" + key + "' must be a whole number from 1 up, not '" + value + "'");
    }
    return Integer.parseInt(value);
  }

  private Properties settings() {
    if (standIn != null) {
      return standIn.host.settings();
    }
    Properties settings = new Properties();
    try {
      settings.load(readText(SETTINGS, StringReader::new));
    } catch (IOException | IllegalArgumentException e) {
      throw badSetting(e.toString());
    }
    return settings;
  }

  private InputException badSetting(String cause) {
    return new InputException(path().resolve(SETTINGS).toString(), 0, cause);
  }
}
