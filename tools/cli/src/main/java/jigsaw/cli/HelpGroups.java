package jigsaw.cli;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Help;
import picocli.CommandLine.Model.UsageMessageSpec;

/** Lists the commands by who uses them. Their packages are divided in the same way. */
final class HelpGroups {
  private record Group(String heading, Set<String> packages) {}

  private static final List<Group> GROUPS =
      List.of(
          new Group("For those who write rules", Set.of("jigsaw.cli.mission")),
          new Group("For operators and auditors", Set.of("jigsaw.cli.shift")),
          new Group("For those who connect robots", Set.of("jigsaw.cli.agent")),
          new Group("For administrators", Set.of("jigsaw.cli.cluster", "jigsaw.cli.doctor")),
          new Group("For trials and benchmarks", Set.of("jigsaw.cli.load")),
          new Group("For everybody", Set.of("jigsaw.cli", "picocli")));

  private HelpGroups() {}

  static void addTo(CommandLine root) {
    Map<String, CommandLine.IHelpSectionRenderer> sections = root.getHelpSectionMap();
    sections.put(
        UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING,
        _ -> "%nIf you are new, try 'jigsaw demo', and then 'jigsaw init'.%n".formatted());
    sections.put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, HelpGroups::list);
  }

  private static String list(Help help) {
    StringBuilder text = new StringBuilder();
    for (Group group : GROUPS) {
      Map<String, Help> members = new LinkedHashMap<>(help.subcommands());
      members.values().removeIf(command -> !group.packages().contains(packageOf(command)));
      if (!members.isEmpty()) {
        text.append("%n%s:%n".formatted(group.heading())).append(help.commandList(members));
      }
    }
    return text.toString();
  }

  private static String packageOf(Help command) {
    return command.commandSpec().userObject().getClass().getPackageName();
  }
}
