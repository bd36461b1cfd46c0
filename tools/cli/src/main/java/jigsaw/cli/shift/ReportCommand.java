package jigsaw.cli.shift;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.ReadOptions;
import jigsaw.cli.io.TimeOption;
import jigsaw.client.ClusterClient;
import jigsaw.client.UnreachableException;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.Names;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Times;
import jigsaw.operator.explain.ReportRows;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "report",
    description = "Prints a rule's or a place's verdicts over a period, with no holes in time.")
public final class ReportCommand implements Callable<Integer> {
  @Mixin private ReadOptions cluster = new ReadOptions();

  @Option(names = "--rule", paramLabel = "R", description = "Only this rule, which may be limits.")
  private String rule = "";

  @Option(names = "--place", paramLabel = "P", description = "Only this place; in limits, agent.")
  private String place = "";

  @Option(names = "--from", paramLabel = "T", description = "The start (default: the mission's).")
  private String from = "";

  @Option(
      names = "--to",
      paramLabel = "T",
      description = "The end (default: now, or the mission's if that is past).")
  private String to = "";

  @Option(names = "--json", description = "Print JSON lines in place of CSV.")
  private boolean json;

  @Override
  public Integer call() {
    ClusterClient client = cluster.connect().about(place);
    Mission mission = client.mission();
    long fromMs = TimeOption.parse("--from", from, client, mission.startsMs());
    long toMs = TimeOption.parse("--to", to, client, Math.min(client.nowMs(), mission.endsMs()));
    if (toMs <= fromMs) {
      throw new InputException(
          "--to", 0, "the period must end after it starts, at " + Times.format(fromMs));
    }
    List<ObjectNode> rows = new ArrayList<>();
    boolean whole = ReportRows.of(client, rule, place, fromMs, toMs, rows::add);
    try (Output out = new Output()) {
      if (!json) {
        out.data(ReportRows.csvHeader());
      }
      Names names = Names.withStrangers(mission);
      rows.forEach(row -> out.data(json ? row.toString() : ReportRows.csv(row, names)));
    }
    if (!whole) {
      throw new UnreachableException("a shard cannot be reached, so some verdicts are unavailable");
    }
    return 0;
  }
}
