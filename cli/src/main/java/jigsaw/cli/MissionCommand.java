package jigsaw.cli;

import picocli.CommandLine.Command;

@Command(
    name = "mission",
    description = "Changes the mission of a running cluster.",
    subcommands = {MissionExportCommand.class, MissionApplyCommand.class})
final class MissionCommand {}
