package jigsaw.cli.load;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.shares.Shares;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "shares",
    description =
        "Plays hours of a workload with no cluster, and counts how its verdicts end, and its pages.",
    footer =
        """

        The columns give, for each rule and hour, the percentage of verdicts that:
          decided          end as 'clear' or 'violation'.
          marked           end as a Clear that was contradicted or put in question.
          unknown          end as Unknown. 'awaited', 'blind', 'no_fix' and
                           'too_close' give the causes; a verdict may have several.
          prompt           were decided 2 s after their window's end.
          cut_off          then awaited an agent whose link was down.
          sample           end decided in one work area of median size.
          ideal            an ideal monitor could decide there. It holds every event,
                           so a whole fleet's shift would not fit.

        A second table counts the pages to one webhook, by kind. 'worst_region' is the
        most that one region gets about mere risks. Pages are worked out once a minute,
        so a breach that returns twice in that time pages once.
        """)
public final class SharesCommand implements Callable<Integer> {
  /** Any start would do. A fixed one makes a seed's figures repeat. */
  private static final long START_MS = Times.parse("2027-01-05T06:00:00Z");

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private WorkloadOptions size = new WorkloadOptions();

  @Option(names = "--preset", paramLabel = "NAME", description = "As for generate. Default: shift.")
  private String preset = "shift";

  @Option(names = "--json", description = "One object for each row.")
  private boolean json;

  @Override
  public Integer call() {
    Workload workload;
    try {
      workload = size.workload(preset, START_MS);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    PrintWriter err = spec.commandLine().getErr();
    Scenario scenario = new Scenario(workload);
    PageTally pages = new PageTally(scenario);
    Shares shares =
        Shares.of(
            scenario,
            pages::accept,
            nowMs -> {
              pages.advanceTo(nowMs);
              if (nowMs - START_MS > Shares.HOUR_MS
                  && (nowMs - START_MS) % Shares.HOUR_MS < scenario.mission().windowMs()) {
                err.println("Played hour " + (nowMs - START_MS) / Shares.HOUR_MS + ".");
              }
            });
    print("Percent of each rule's verdicts, as they ended", shares.hours());
    print("Pages to one webhook, by kind", pages.hours());
    for (RuleSpec rule : scenario.mission().rules()) {
      ObjectNode worst = shares.worstHour(rule.name());
      err.println(
          "%s: %s%% decided in its worst hour, %s."
              .formatted(rule.name(), worst.get("decided"), worst.get("hour")));
    }
    err.println("The sample is one work area of " + shares.sampleAgents() + " agents.");
    shares.faults().forEach(err::println);
    err.println(
        "True breaches that ended as Clear, and limits wrongly said to be broken: "
            + shares.faults().size()
            + ".");
    return shares.faults().isEmpty() ? 0 : 1;
  }

  private void print(String title, List<ObjectNode> rows) {
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      rows.forEach(row -> out.println(Json.MAPPER.writeValueAsString(row)));
    } else {
      out.println(title);
      out.println(line(List.copyOf(rows.getFirst().propertyNames())));
      rows.forEach(
          row -> out.println(line(row.valueStream().map(cell -> cell.asString()).toList())));
      out.println();
    }
    out.flush();
  }

  private static String line(List<String> cells) {
    return cells.stream()
        .map(cell -> String.format(Locale.ROOT, "%13s", cell))
        .collect(Collectors.joining(" "));
  }
}
