package jigsaw.cli.mission;

import picocli.CommandLine.Command;

@Command(
    name = "mission",
    description = "Checks and tests a mission, or changes that of a running cluster.",
    subcommands = {
      MissionCheckCommand.class,
      MissionTestCommand.class,
      MissionBacktestCommand.class,
      MissionExportCommand.class,
      MissionApplyCommand.class,
      MissionPlansCommand.class,
      MissionCancelCommand.class,
      MissionFingerprintCommand.class
    })
public final class MissionCommand {}
