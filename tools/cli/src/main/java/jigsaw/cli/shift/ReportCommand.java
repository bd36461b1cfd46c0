package jigsaw.cli.shift;

import java.nio.file.Path;
import java.security.PublicKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
import jigsaw.operator.explain.LatestWindow;
import jigsaw.operator.proof.ReportSignatures;
import jigsaw.operator.report.ReportRows;
import jigsaw.operator.report.TimeTotals;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "report",
    description = "Prints the verdicts, terms and orders of a period, with no holes in time.")
public final class ReportCommand implements Callable<Integer> {
  @Mixin private ReadOptions cluster = new ReadOptions();

  @Option(names = "--rule", paramLabel = "R", description = "Only this rule, which may be limits.")
  private String rule = "";

  @Option(
      names = "--place",
      paramLabel = "P",
      description = "Only this place; in limits, agent. May be repeated.")
  private List<String> places = new ArrayList<>();

  @Option(names = "--from", paramLabel = "T", description = "The start (default: the mission's).")
  private String from = "";

  @Option(
      names = "--to",
      paramLabel = "T",
      description = "The end (default: now, or the mission's if that is past).")
  private String to = "";

  @Option(names = "--json", description = "Print JSON lines in place of CSV.")
  private boolean json;

  @Option(
      names = "--signed",
      description = "Write a web page that the nodes sign, for 'verify'. It names no agent.")
  private boolean signed;

  @Option(names = "--out", paramLabel = "FILE", description = "That page (default: report.html).")
  private @Nullable Path page;

  @Override
  public Integer call() {
    if (signed ? json : page != null) {
      throw new InputException("--signed", 0, "it goes with --out, and not with --json");
    }
    ClusterClient client = cluster.connect().about(places.size() == 1 ? places.getFirst() : "");
    Mission mission = client.mission();
    long fromMs = TimeOption.parse("--from", from, client, mission.startsMs());
    long nowMs = client.nowMs();
    // The latest windows change too quickly for two nodes to read them alike.
    long latestMs = signed ? LatestWindow.of(mission, nowMs).toMs() : nowMs;
    long toMs = TimeOption.parse("--to", to, client, Math.min(latestMs, mission.endsMs()));
    toMs = signed ? Math.min(toMs, latestMs) : toMs;
    if (toMs <= fromMs) {
      throw new InputException(
          "--to", 0, "the period must end after it starts, at " + Times.format(fromMs));
    }
    if (signed) {
      return writeSigned(client, fromMs, toMs);
    }
    ReportRows report = new ReportRows(client, fromMs, toMs, nowMs);
    boolean whole = true;
    for (String place : places.isEmpty() ? List.of("") : places) {
      whole &= report.read(rule, place);
    }
    List<ObjectNode> rows = report.rows();
    List<String> columns = ReportRows.columnsOf(rows);
    try (Output out = new Output()) {
      if (!json) {
        out.data(String.join(",", columns));
      }
      Names names = Names.withStrangers(mission);
      rows.forEach(row -> out.data(json ? row.toString() : ReportRows.csv(row, columns, names)));
    }
    System.err.println("Totals, added up over rules and places:");
    for (TimeTotals.Total total : ReportRows.totalsOf(rows).all()) {
      String share = total.share().isEmpty() ? "" : " (" + total.share() + ")";
      System.err.println("  " + total.answer() + ": " + total.time() + share);
    }
    if (!whole) {
      throw new UnreachableException("a shard cannot be reached, so some verdicts are unavailable");
    }
    return 0;
  }

  private int writeSigned(ClusterClient client, long fromMs, long toMs) {
    Path file = Objects.requireNonNullElse(page, Path.of("report.html"));
    PublicKey authority = cluster.folder().trust().certificate().getPublicKey();
    new SignedReport(client, authority, file)
        .write(
            "rule",
            rule,
            "place",
            String.join("\n", places),
            "from",
            Long.toString(fromMs),
            "to",
            Long.toString(toMs));
    System.err.printf(
        "Wrote %s, up to %s. Its reader checks it with:%n  jigsaw verify FILE --key %s%n",
        file, Times.format(toMs), ReportSignatures.keyOf(authority));
    return 0;
  }
}
