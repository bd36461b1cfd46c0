package jigsaw.files.mission;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Predicate;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;

/** A mission as files: the mission file, the roster and the places. */
public final class MissionFiles {
  private MissionFiles() {}

  /**
   * Reads a mission, and tells {@code notes} of all that was repaired or ignored.
   *
   * @throws InputException with every problem in any of the files
   */
  public static Mission read(Path missionFile, Consumer<FileProblem> notes) {
    return read(missionFile, notes, _ -> true);
  }

  /**
   * The same for files that may restate a running mission. A rule that {@linkplain UnmatchableRules
   * cannot match} is refused only if it is new or changed, and otherwise gets a note.
   */
  public static Mission read(
      Path missionFile, Consumer<FileProblem> notes, Predicate<RuleSpec> isNew) {
    return new MissionReader(missionFile, notes, isNew).read();
  }

  /** The same without the notes, for files that their user has already been told about. */
  public static Mission read(Path missionFile) {
    return read(missionFile, _ -> {}, _ -> false);
  }

  /**
   * Writes the mission into the folder, replacing files of the same names; returns mission.yaml.
   */
  public static Path write(Mission mission, Path folder) {
    try {
      return new MissionWriter(mission, folder).write();
    } catch (IOException e) {
      throw InputException.of(folder.toString(), e);
    }
  }
}
