package jigsaw.cli.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.cli.agent.AgentCommand;
import jigsaw.cli.agent.KeyCommand;
import jigsaw.cli.mission.MissionCommand;
import jigsaw.cli.mission.PermitCommand;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class RepeatCommandTest {
  private static final String T = "2027-01-09T08:00:00Z";

  private final RepeatCommand repeat = new RepeatCommand();

  @Test
  void itStatesRelativeAndDefaultTimesAndKeepsTextAsText() {
    repeat.fix("--from", "2027-01-09T07:59:55Z");
    repeat.fix("--to", "2027-01-09T08:59:55Z");

    assertThat(
            linesFor(
                "version 2 from " + T,
                "permit add job --rule r --place it's;$x --agents a b --from now --to +1h"))
        .singleElement()
        .asString()
        .startsWith("jigsaw permit add ")
        .contains(
            "'--place=it'\\''s;$x'",
            "--agents=a --agents=b",
            "--from=2027-01-09T07:59:55Z --to=2027-01-09T08:59:55Z")
        .endsWith("--as-of=" + T + " -- job");
  }

  @Test
  void aSquadsResumeBecomesOneForEachBase() {
    String changes =
        """
        version 2 from %1$s
        + agent a: resumed from %1$s, within 500 m of -54.0, -1.5
        + agent b: resumed from %1$s, within 500 m of 54.1, 1.0E-4
        + agent c: resumed from %1$s, within 500 m of -54.0, -1.5
        """
            .formatted(T);

    assertThat(linesFor(changes, "agent resume --squad s"))
        .containsExactly(
            "jigsaw agent resume --cluster=c --from=" + T + " --at=-54.0,-1.5 -- a c",
            "jigsaw agent resume --cluster=c --from=" + T + " --at=54.1,1.0E-4 -- b");
  }

  @Test
  void anOptionThatTheOrderAddsComesOnce() {
    repeat.add("--radius", "9m");

    for (String typed : List.of("agent resume a", "agent resume a --radius 9m")) {
      assertThat(linesFor("", typed)).singleElement().asString().containsOnlyOnce("--radius=9m");
    }
  }

  @Test
  void anOrderForSeveralRegionsHasItsTimeToo() {
    assertThat(linesFor("    west: version 2 from " + T, "agent stand-down a"))
        .singleElement()
        .asString()
        .contains("--from=" + T);
  }

  @Test
  void aPlanIsNamedByItsTimeAndAGraceByItsEnd() {
    assertThat(linesFor("- plan 12, from " + T + "\n= its digest was ab", "mission cancel 12"))
        .containsExactly("jigsaw mission cancel --cluster=c --same-as=" + T + " --digest=ab -- 12");
    assertThat(linesFor("~ agent a: the old one works until " + T, "key rotate a"))
        .containsExactly("jigsaw key rotate --cluster=c --until=" + T + " -- a");
  }

  @Test
  void aPlanSaysOnceThatItWasOne() {
    for (String typed : List.of("agent retire a", "agent retire a --planned")) {
      assertThat(linesFor("  west: plan 12, from " + T, typed))
          .singleElement()
          .asString()
          .containsOnlyOnce("--planned");
    }
  }

  @Test
  void aFlagIsKept() {
    assertThat(linesFor("version 2 from " + T, "agent stand-down a --unheard"))
        .containsExactly("jigsaw agent stand-down --cluster=c --unheard --from=" + T + " -- a");
  }

  private List<String> linesFor(String changes, String typed) {
    CommandLine jigsaw =
        new CommandLine(CommandSpec.create().name("jigsaw"))
            .addSubcommand(AgentCommand.class)
            .addSubcommand(KeyCommand.class)
            .addSubcommand(MissionCommand.class)
            .addSubcommand(PermitCommand.class);
    List<CommandLine> commands =
        jigsaw.parseArgs((typed + " --cluster c").split(" ", -1)).asCommandLineList();
    return repeat.linesFor(commands.getLast().getCommandSpec(), changes);
  }
}
