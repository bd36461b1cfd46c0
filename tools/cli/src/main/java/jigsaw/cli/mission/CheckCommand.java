package jigsaw.cli.mission;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import jigsaw.check.TraceCheck;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.ProgressLine;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.FileProblem;
import jigsaw.files.trace.TraceReader;
import jigsaw.files.verdict.VerdictJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "check",
    description = "Judges a recorded trace in one process, without a cluster.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:all is Clear",
      "1:a Violation",
      "2:bad input",
      "3:no Violation, but something is Unknown"
    })
public final class CheckCommand implements Callable<Integer> {
  private static final int VIOLATION = 1;
  private static final int UNKNOWN = 3;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Parameters(index = "0", paramLabel = "MISSION", description = "The mission file.")
  private Path missionFile = Path.of("");

  @Parameters(
      index = "1",
      paramLabel = "TRACE",
      description =
          "All that the agents recorded: JSON Lines in time order, plain or gzipped; - for standard input.")
  private Path traceFile = Path.of("");

  @Option(
      names = "--json",
      description = "Prints every verdict record, Clear ones too, as JSON Lines.")
  private boolean json;

  @Override
  public Integer call() {
    PrintWriter err = spec.commandLine().getErr();
    Consumer<FileProblem> notes = note -> err.println(Output.printable("note: " + note));
    Mission mission = MissionFiles.read(missionFile, notes, SeenFile.newRulesOf(missionFile));
    List<Verdict> verdicts;
    try (TraceReader trace =
        traceFile.toString().equals("-")
            ? TraceReader.open(System.in, "standard input", mission, notes)
            : TraceReader.open(traceFile, mission, notes)) {
      verdicts = TraceCheck.verdicts(mission, trace, new ProgressLine(err));
    }
    return print(mission, verdicts, json);
  }

  /** Returns the exit code. */
  static int print(Mission mission, List<Verdict> verdicts, boolean json) {
    try (Output out = new Output()) {
      if (json) {
        VerdictJson records = new VerdictJson(mission);
        verdicts.forEach(verdict -> out.data(records.write(verdict, null)));
      } else {
        new CheckReport(mission, verdicts).print(out::text);
      }
    } catch (Output.ClosedException _) {
      // The exit code is still the answer when a reader such as head has had enough.
    }
    return switch (CheckReport.rollUp(verdicts)) {
      case VIOLATION -> VIOLATION;
      case UNKNOWN -> UNKNOWN;
      case CLEAR -> 0;
    };
  }
}
