package jigsaw.cli.mission;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import jigsaw.check.Scenarios;
import jigsaw.cli.io.Notes;
import jigsaw.cli.io.Output;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.MissionFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "test",
    description = "Runs text scenarios on the real engine. Exits 1 if an expectation is not met.")
final class MissionTestCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "MISSION", description = "The mission file.")
  private Path missionFile = Path.of("");

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "SCENARIOS",
      description = "Files of events, jams and expected answers.")
  private List<Path> files = new ArrayList<>();

  @Override
  public Integer call() {
    Mission mission = MissionFiles.read(missionFile, new Notes(), SeenFile.newRulesOf(missionFile));
    List<Scenarios.Outcome> outcomes =
        files.stream().map(file -> Scenarios.run(mission, file)).toList();
    int unmet = outcomes.stream().mapToInt(outcome -> outcome.unmet().size()).sum();
    try (Output out = new Output()) {
      outcomes.forEach(outcome -> outcome.unmet().forEach(miss -> out.text(miss.toString())));
      out.text(
          outcomes.stream().mapToInt(Scenarios.Outcome::met).sum() + " met, " + unmet + " not met");
    }
    return unmet == 0 ? 0 : 1;
  }
}
