package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import org.junit.jupiter.api.Test;

/**
 * Finds each part of the configuration, kind of setting, folder of data and file of a folder in the
 * source, and demands that state-fates.txt says what each operation does with it.
 */
class StateFatesTest {
  private static final Path ROOT = Path.of("../..");
  private static final List<String> OPERATIONS =
      List.of("restore", "take-over", "hand-back", "add-region", "drain", "revoke");
  private static final String CODE = "code";
  private static final Pattern STORES =
      Pattern.compile(
          "(\\.withSetting|\\.disk|\\.disks\\(\\)\\.apply| with(?=\\(\\s*[A-Z_]+ \\+))\\(\\s*\"?([A-Z]\\w*\\.\\w+|\\w+)");
  private static final Pattern FILE =
      Pattern.compile("String \\w+ =\\s*\"(secrets/[\\w.-]+|[a-z][\\w-]*\\.[a-z]+)\";");

  @Test
  void eachPieceOfStateIsListedOnce() throws IOException {
    Set<String> found = new TreeSet<>();
    Stream.of(Configuration.class.getRecordComponents())
        .forEach(part -> found.add("Configuration." + part.getName()));
    for (Path file :
        sourcesOf(
            "evidence",
            "shard",
            "control",
            "regions",
            "operator",
            "migration",
            "node",
            "api",
            "platform/consensus")) {
      String owner = file.getFileName().toString().replace(".java", ".");
      STORES
          .matcher(Files.readString(file))
          .results()
          .map(use -> use.group(2))
          .forEach(name -> found.add(name.contains(".") ? name : owner + name));
    }
    for (Path file : sourcesOf("client", "tools/local")) {
      FILE.matcher(Files.readString(file)).results().forEach(name -> found.add(name.group(1)));
    }

    assertThat(
            entries().stream().flatMap(entry -> Stream.of(entry.getOrDefault(CODE, "").split(" "))))
        .as("the lines 'code' of state-fates.txt")
        .containsExactlyInAnyOrderElementsOf(found);
  }

  @Test
  void eachHasAFateUnderEveryOperation() throws IOException {
    assertThat(entries())
        .allSatisfy(
            entry ->
                assertThat(entry.keySet()).containsAll(OPERATIONS).hasSize(OPERATIONS.size() + 1));
  }

  /** Each begins with its name for a person. One line may be for several operations. */
  private static List<Map<String, String>> entries() throws IOException {
    List<Map<String, String>> entries = new ArrayList<>();
    for (String block :
        Files.readString(Path.of("src/test/resources/state-fates.txt")).split("\n\n", -1)) {
      Map<String, String> entry = new HashMap<>();
      for (String line : block.lines().skip(1).toList()) {
        String[] parts = line.strip().split(": ", 2);
        Stream.of(parts[0].split(", ", -1))
            .forEach(key -> assertThat(entry.put(key, parts[1])).as(line).isNull());
      }
      entries.add(entry);
    }
    return entries;
  }

  private static List<Path> sourcesOf(String... folders) throws IOException {
    List<Path> sources = new ArrayList<>();
    for (String folder : folders) {
      try (Stream<Path> files = Files.walk(ROOT.resolve(folder))) {
        files
            .filter(file -> file.toString().matches(".*/src/main/.*\\.java"))
            .forEach(sources::add);
      }
    }
    return sources;
  }
}
