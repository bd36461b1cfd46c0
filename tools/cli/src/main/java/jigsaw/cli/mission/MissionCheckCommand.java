package jigsaw.cli.mission;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import jigsaw.cli.io.Notes;
import jigsaw.cli.io.Output;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Durations;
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
    Mission mission = MissionFiles.read(file, new Notes(), SeenFile.newRulesOf(file));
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
      List<AgentSpec> unbounded =
          mission.agents().stream().filter(agent -> !agent.isBounded()).toList();
      unbounded.stream()
          .max(Comparator.comparingDouble(AgentSpec::maxSpeedMps))
          .ifPresent(
              fastest ->
                  out.text(
                      "Agents with neither a range nor an area: %s. If %s goes dark at the start, it %s."
                          .formatted(unbounded.size(), fastest.name(), spread(mission, fastest))));
    }
    return 0;
  }

  private static String spread(Mission mission, AgentSpec agent) {
    Rulebook rulebook = new Rulebook(mission);
    long lastMs = mission.startsMs();
    for (Rule rule : rulebook.rules()) {
      for (int place = 0; rule.concerns(agent) && place < rule.spec().places().size(); place++) {
        lastMs =
            Math.max(
                lastMs,
                rulebook.reach().earliestMs(agent, agent.start(), rule, place, Event.MAX_TIME_MS));
      }
    }
    return lastMs == Reach.NEVER
        ? "blocks only the places that it stands beside"
        : "blocks every place of the rules that concern it within "
            + Durations.format(
                Math.max(1, Math.ceilDiv(lastMs - mission.startsMs(), 60_000)) * 60_000);
  }
}
