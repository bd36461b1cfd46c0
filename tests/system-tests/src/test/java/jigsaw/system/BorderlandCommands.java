package jigsaw.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.sample.Borderland;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Times;

/** An operator's commands on a cluster of {@link Borderland}. Spaces divide a command's words. */
record BorderlandCommands(Path folder) {
  /** Writes the mission's files beside the folder. It starts now. */
  Path writeMission() throws IOException {
    Path file = MissionFiles.write(Borderland.mission(), folder.resolveSibling("first"));
    return Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("starts: .*", "starts: " + Times.format(System.currentTimeMillis())));
  }

  /** West and east have nodes, which are not yet started. */
  RunningRegions inTwoRegions() throws IOException {
    return new RunningRegions(folder, MissionFiles.read(writeMission()), List.of("west", "east"));
  }

  /** It must succeed. Returns its output. */
  String read(String command) throws IOException, InterruptedException {
    return Jigsaw.succeed(words(command));
  }

  /** The same for an order. */
  String give(String order) throws IOException, InterruptedException {
    return read(order + " --reason=test");
  }

  /** An order that may fail. */
  Jigsaw.Outcome attempt(String order) throws IOException, InterruptedException {
    return Jigsaw.run(words(order + " --reason=test"));
  }

  private Object[] words(String command) {
    return Stream.concat(Stream.of(command.split(" ")), Stream.of("--cluster=" + folder)).toArray();
  }
}
