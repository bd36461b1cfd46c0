package jigsaw.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class HelpGroupsTest {
  @Test
  void everyCommandIsListedOnceUnderThoseWhoUseIt() {
    CommandLine jigsaw = Main.commandLine("");
    String help = jigsaw.getUsageMessage(CommandLine.Help.Ansi.OFF);

    assertThat(jigsaw.getSubcommands().keySet())
        .hasSizeGreaterThan(30)
        .allSatisfy(name -> assertThat(help).containsOnlyOnce("\n  " + name + "  "));
    assertThat(help)
        .containsSubsequence(
            "write rules:",
            "\n  init ",
            "operators",
            "\n  status ",
            "administrators:",
            "\n  doctor ");
  }
}
