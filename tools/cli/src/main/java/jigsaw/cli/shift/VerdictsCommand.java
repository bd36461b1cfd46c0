package jigsaw.cli.shift;

import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.ReadOptions;
import jigsaw.cli.io.TimeOption;
import jigsaw.client.ClusterClient;
import jigsaw.client.UnreachableException;
import jigsaw.client.VerdictQuery;
import jigsaw.files.mission.Names;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.verdict.VerdictText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "verdicts",
    description = "Prints the present verdict of every window that has begun, Unknown ones too.")
public final class VerdictsCommand implements Callable<Integer> {
  @Mixin private ReadOptions cluster = new ReadOptions();

  @Option(names = "--json", description = "Print one JSON record a line.")
  private boolean json;

  @Option(names = "--rule", paramLabel = "R", description = "Only this rule, which may be limits.")
  private String rule = "";

  @Option(names = "--place", paramLabel = "P", description = "Only this place; in limits, agent.")
  private String place = "";

  @Option(
      names = "--from",
      paramLabel = "T",
      description = "Only windows that end after this time: " + TimeOption.FORMS)
  private String from = "";

  @Option(names = "--to", paramLabel = "T", description = "Only windows that begin before this.")
  private String to = "";

  @Option(
      names = "--rollup",
      paramLabel = "LEVEL",
      arity = "0..1",
      fallbackValue = "rule",
      description =
          "Combine places, by rule (the default), mission, squad, region (with --rule limits) or agent.")
  private String rollup = "";

  private long printed;

  @Override
  public Integer call() {
    if (rollup.equals("region") && !rule.equals(Names.LIMITS)) {
      throw new InputException(
          "--rollup region",
          0,
          "it covers only the agents' own limits, so it needs --rule limits. For a region's places, use 'jigsaw status --region R'");
    }
    ClusterClient client = cluster.connect();
    VerdictText text = json ? null : new VerdictText(client.about(place).mission());
    boolean everyShard;
    try (Output out = new Output()) {
      everyShard =
          client.verdicts(
              new VerdictQuery(rule, place, from, to, rollup),
              line -> {
                printed++;
                if (text == null) {
                  out.data(line);
                } else {
                  out.text(describe(Json.MAPPER.readTree(line), text));
                }
              });
      if (printed == 0 && !json) {
        out.text(
            rule.equals(Names.LIMITS) && rollup.isEmpty()
                ? "No breach of limits is on record."
                : "No record: none of these windows has begun.");
      }
    }
    if (!everyShard) {
      throw new UnreachableException(
          "a shard cannot be reached or has stopped deciding, so some verdicts are unavailable");
    }
    return 0;
  }

  private static String describe(JsonNode record, VerdictText text) {
    String group =
        record
            .path("squad")
            .asString(record.path("region").asString(record.path("agent").asString("")));
    String description =
        record.path("answer").asString().equals(VerdictQuery.UNAVAILABLE) && !record.has("awaits")
            ? describeUnavailable(record)
            : text.describe(record);
    return group.isEmpty() ? description : group + ": " + ofAgents(record, description);
  }

  /** Such a roll-up covers only limits, so it must not read as all-clear. */
  static String ofAgents(JsonNode record, String description) {
    String limits =
        record.path("answer").asString().equals("clear")
                && record.path("evidence").asString().equals("complete")
                && !record.path("contradicted").asBoolean(false)
            ? "kept its own limits, %s to %s"
                .formatted(record.path("from").asString(), record.path("to").asString())
            : description;
    int more = record.path("part_in_total").asInt() - record.path("part_in").size();
    return record
        .path("part_in")
        .valueStream()
        .map(
            at ->
                "%shas a part in the VIOLATION of %s at %s"
                    .formatted(
                        Output.DETAIL, at.path("rule").asString(), at.path("place").asString()))
        .collect(
            Collectors.joining(
                "", limits, more > 0 ? Output.DETAIL + "and " + more + " more" : ""));
  }

  private static String describeUnavailable(JsonNode record) {
    return "UNAVAILABLE  %s%s, %s to %s: its shard is away or has stopped deciding"
        .formatted(
            record.path(record.hasNonNull("rule") ? "rule" : "mission").asString(),
            record.hasNonNull("place") ? " at " + record.get("place").asString() : "",
            record.path("from").asString(),
            record.path("to").asString());
  }
}
