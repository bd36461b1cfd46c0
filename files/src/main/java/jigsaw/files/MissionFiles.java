package jigsaw.files;

import java.nio.file.Path;
import java.util.function.Consumer;
import jigsaw.core.spec.Mission;

/** A mission as files: the mission file, the roster and the places. */
public final class MissionFiles {
  private MissionFiles() {}

  public static Mission read(Path missionFile) {
    return read(missionFile, note -> {});
  }

  public static Mission read(Path missionFile, Consumer<Problem> notes) {
    throw new UnsupportedOperationException();
  }

  public static Path write(Mission mission, Path folder) {
    throw new UnsupportedOperationException();
  }
}
