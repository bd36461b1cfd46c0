package jigsaw.cli.mission;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import jigsaw.cli.io.Notes;
import jigsaw.cli.io.Output;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Times;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description = "Reads a mission's files, and gives all errors with their lines.")
final class MissionCheckCommand implements Callable<Integer> {
  @Parameters(paramLabel = "MISSION", description = "The mission file.")
  private Path file = Path.of("");

  @Override
  public Integer call() {
    Mission mission = MissionFiles.read(file, new Notes());
    String ends =
        mission.endsMs() == Mission.NO_END ? "with no end" : "to " + Times.format(mission.endsMs());
    try (Output out = new Output()) {
      out.text(
          "%s is valid: from %s %s; agents: %s"
              .formatted(
                  mission.name(), Times.format(mission.startsMs()), ends, mission.agents().size()));
      for (RuleSpec rule : mission.rules()) {
        out.text("  %s (%s); places: %s".formatted(rule.name(), rule.type(), rule.places().size()));
      }
    }
    return 0;
  }
}
