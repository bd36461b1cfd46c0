package jigsaw.files.mission;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.YamlSection;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A mission's files as one JSON object, from each file's name to its text, as the API takes them.
 */
public final class MissionBundle {
  private static final String MISSION_FILE = "mission.yaml";

  private MissionBundle() {}

  public static ObjectNode write(Mission mission) {
    ObjectNode files = Json.MAPPER.createObjectNode();
    return inScratchFolder(
        folder -> {
          MissionFiles.write(mission, folder);
          for (Path file : list(folder)) {
            files.put(String.valueOf(file.getFileName()), Files.readString(file));
          }
          return files;
        });
  }

  /**
   * Reads a mission that refers to no file outside the bundle. It may restate stored rules, so the
   * caller checks the new ones with {@link UnmatchableRules}.
   *
   * @throws InputException with every problem in any of the files
   */
  public static Mission read(JsonNode files) {
    if (!files.has(MISSION_FILE)) {
      throw new InputException("files", 0, "must hold " + MISSION_FILE + " and what that names");
    }
    return inScratchFolder(
        folder -> {
          for (Map.Entry<String, JsonNode> file : files.properties()) {
            if (!YamlSection.isPlainName(file.getKey()) || !file.getValue().isString()) {
              throw new InputException(file.getKey(), 0, "needs a plain file name, and text");
            }
            Files.writeString(folder.resolve(file.getKey()), file.getValue().asString());
          }
          return new MissionReader(folder.resolve(MISSION_FILE), _ -> {}, _ -> false)
              .confined()
              .read();
        });
  }

  private interface Work<T> {
    T in(Path folder) throws IOException;
  }

  private static <T> T inScratchFolder(Work<T> work) {
    try {
      Path folder = Files.createTempDirectory("jigsaw-mission");
      try {
        return work.in(folder);
      } finally {
        for (Path file : list(folder)) {
          Files.delete(file);
        }
        Files.delete(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }
}
