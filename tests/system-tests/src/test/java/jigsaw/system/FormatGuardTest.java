package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.bytes.Release;
import jigsaw.wire.agent.FromAgent;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes of the last release run beside this one's, so whatever this one writes otherwise must wait
 * for a {@link FormatChange}.
 *
 * <p>With {@code -Drelease=VERSION} it records the encoders as that release's, in place of the last
 * one's.
 */
class FormatGuardTest {
  private static final Path RELEASED = Path.of("src/test/formats/released.properties");
  private static final Path EXPLAINED = Path.of("src/test/formats/explained.properties");
  private static final String FORMAT = "format";
  private static final String PROTOCOL = "agent-protocol";
  private static final String RELEASE = "release";

  /** Of every package, so that an encoder stays guarded wherever it moves. */
  private static final EncoderShapes NOW =
      EncoderShapes.of(
          ArchitectureTest.PRODUCT.stream()
              .filter(
                  type ->
                      !type.getPackageName().equals(ByteWriter.class.getPackageName())
                          || !type.getName().contains("Writer"))
              .map(type -> type.reflect()),
          FormatChange.class);

  @BeforeAll
  static void addSchemasAndRecordARelease() throws IOException {
    try (Stream<Path> schemas =
        Files.list(Path.of("../../platform/schema/src/main/proto/jigsaw"))) {
      for (Path schema : schemas.toList()) {
        NOW.addSchema(schema.getFileName().toString(), Files.readString(schema));
      }
    }
    if (System.getProperty(RELEASE) != null) {
      Map<String, Object> all = new TreeMap<>(NOW.digests());
      all.putAll(
          Map.of(
              RELEASE,
              Release.NAME,
              FORMAT,
              Release.current().newestFormat(),
              PROTOCOL,
              FromAgent.VERSION));
      Files.write(RELEASED, all.entrySet().stream().map(Object::toString).toList());
    }
  }

  @Test
  void anEncoderChangesOnlyBehindAFormatChange() throws IOException {
    Properties released = released();
    Set<String> unreleased =
        Arrays.stream(FormatChange.values())
            .filter(change -> change.format() > Integer.parseInt(released.getProperty(FORMAT)))
            .map(Enum::name)
            .collect(Collectors.toSet());

    assertThat(ungated(NOW, released, read(EXPLAINED), unreleased))
        .as("encoders that must ask a new FormatChange, or be listed in %s", EXPLAINED)
        .isEmpty();
  }

  @Test
  void nodesServeTheAgentsOfTheLastRelease() throws IOException {
    assertThat(Integer.parseInt(released().getProperty(PROTOCOL)))
        .isBetween(FromAgent.OLDEST_VERSION, FromAgent.VERSION);
  }

  @Test
  void itSeesWhatEachTierWrites() {
    assertThat(NOW.digests())
        .containsKeys(
            "Decider",
            "SquadFold",
            "MissionCodec",
            "Checkpoint",
            "JournalFrame",
            "HistoryStore",
            "Control",
            "PeerHello",
            "Missing$Cause",
            "shard_log.proto");
  }

  @ParameterizedTest
  @ValueSource(classes = {Longer.class, Swapped.class, Renumbered.class})
  void itNoticesAChange(Class<?> changed) {
    assertThat(ungatedSinceFirst(changed, Set.of("NAMES"))).hasSize(1);
  }

  @Test
  void itPassesOnlyAGateThatTheLastReleaseLacked() {
    assertThat(ungatedSinceFirst(First.class, Set.of())).isEmpty();
    assertThat(ungatedSinceFirst(Gated.class, Set.of("NAMES"))).isEmpty();
    assertThat(ungatedSinceFirst(Gated.class, Set.of())).hasSize(1);
  }

  private static Properties released() throws IOException {
    Properties released = read(RELEASED);
    assertThat(released).as("recorded with -Drelease").containsEntry(RELEASE, Release.NAME);
    return released;
  }

  private static List<String> ungated(
      EncoderShapes shapes, Properties released, Properties explained, Set<String> unreleased) {
    return shapes.digests().entrySet().stream()
        .filter(one -> !one.getValue().equals(released.getProperty(one.getKey())))
        .filter(one -> !explained.getProperty(one.getKey(), "").startsWith(one.getValue() + " "))
        .filter(
            one ->
                Collections.disjoint(
                    shapes.gates().getOrDefault(one.getKey(), Set.of()), unreleased))
        .map(Object::toString)
        .toList();
  }

  /** Takes the class for a later version of {@link First}. */
  private static List<String> ungatedSinceFirst(Class<?> later, Set<String> unreleased) {
    Properties released = new Properties();
    released.setProperty(
        EncoderShapes.nameOf(later),
        EncoderShapes.of(Stream.of(First.class), Changes.class).digests().firstEntry().getValue());
    return ungated(
        EncoderShapes.of(Stream.of(later), Changes.class), released, new Properties(), unreleased);
  }

  private static Properties read(Path file) throws IOException {
    Properties properties = new Properties();
    properties.load(new StringReader(Files.readString(file)));
    return properties;
  }

  enum Changes {
    NAMES;

    boolean isInUse() {
      return false;
    }
  }

  record First(long seq, String name) {
    void write(ByteWriter out) {
      out.u8(1).varint(seq).text(name);
    }
  }

  record Longer(long seq, String name) {
    void write(ByteWriter out) {
      out.u8(1).varint(seq).text(name).text(name);
    }
  }

  record Swapped(long seq, String name) {
    void write(ByteWriter out) {
      out.u8(1).text(name).varint(seq);
    }
  }

  record Renumbered(long seq, String name) {
    void write(ByteWriter out) {
      out.u8(2).varint(seq).text(name);
    }
  }

  record Gated(long seq, String name) {
    void write(ByteWriter out) {
      out.u8(Changes.NAMES.isInUse() ? 2 : 1).varint(seq).text(name);
    }
  }
}
