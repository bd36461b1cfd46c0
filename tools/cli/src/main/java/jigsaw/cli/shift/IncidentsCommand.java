package jigsaw.cli.shift;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.PagedList;
import jigsaw.cli.io.ReadOptions;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "incidents", description = "Lists incidents, newest first, or exports one.")
public final class IncidentsCommand implements Callable<Integer> {
  @Mixin private ReadOptions cluster = new ReadOptions();

  @Parameters(paramLabel = "ID", arity = "0..1", description = "Only this one, with its evidence.")
  private String id = "";

  @Option(names = "--json", description = "Print one JSON record a line.")
  private boolean json;

  @Option(names = "--open", description = "Only those that evidence or an operator has yet to end.")
  private boolean open;

  @Option(
      names = "--pending",
      description = "Only the open ones, and the breaches that ended unacknowledged.")
  private boolean pending;

  @Option(
      names = "--kind",
      paramLabel = "KINDS",
      description =
          "Some of breach, limits, contradiction, blocked, lost, too_close and parked, with commas.")
  private String kinds = "";

  @Option(names = "--rule", paramLabel = "R", description = "Only this rule's.")
  private String rule = "";

  @Option(names = "--place", paramLabel = "P", description = "Only this place's or squad's.")
  private String place = "";

  @Option(names = "--agent", paramLabel = "A", description = "Only those that name this agent.")
  private String agent = "";

  @Option(
      names = "--export",
      paramLabel = "geojson",
      description =
          "Print that incident's place, the tracks nearby, and each piece, jam and doubt, for a GIS.")
  private @Nullable String format;

  @Option(
      names = "--from",
      paramLabel = "T",
      description = "Where the export begins. It covers up to ten minutes.")
  private String from = "";

  @Override
  public Integer call() {
    if (format != null || !from.isEmpty()) {
      return export();
    }
    ClusterClient client = cluster.connect();
    List<String> filter =
        List.of(
            "id",
            id,
            "open",
            open ? "true" : "",
            "pending",
            pending ? "true" : "",
            "kind",
            kinds,
            "rule",
            rule,
            "place",
            place,
            "agent",
            agent);
    // New incidents push older ones onto later pages while these are read.
    Map<String, JsonNode> found = new LinkedHashMap<>();
    JsonNode partial =
        PagedList.forEach(
            client,
            "incidents",
            filter,
            page ->
                page.path("incidents")
                    .forEach(one -> found.putIfAbsent(one.path("id").asString(), one)));
    try (Output out = new Output()) {
      for (JsonNode incident : found.values()) {
        if (json) {
          out.data(incident.toString());
        } else {
          out.text(describe(incident));
        }
        if (!id.isEmpty() && !json && incident.has("explain")) {
          JsonNode at = incident.path("explain");
          new ExplanationText(client, false, out)
              .print(
                  at.path("rule").asString(),
                  at.path("place").asString(),
                  at.path("at").asString());
        }
      }
      if (found.isEmpty() && !json && ClusterClient.isWhole(partial)) {
        out.text(open ? "No such incident is open." : "No such incident is on record.");
      }
    }
    ClusterClient.requireWhole(partial, "incidents may be missing or out of date");
    return 0;
  }

  private int export() {
    if (!"geojson".equals(format)
        || id.isEmpty()
        || open
        || pending
        || !(kinds + rule + place + agent).isEmpty()) {
      throw new RefusedException(
          "an export is 'jigsaw incidents ID --export geojson [--from T]', with no filter");
    }
    JsonNode document = cluster.connect().document("reconstruction", "incident", id, "from", from);
    try (Output out = new Output()) {
      out.data(document.toString());
    }
    JsonNode omitted = document.path("omitted");
    omitted.forEach(one -> System.err.println(Output.printable(one.path("text").asString()) + "."));
    if (omitted.findValuesAsString("why").contains("unavailable")) {
      throw new UnreachableException("UNAVAILABLE: a part of the export; try again later");
    }
    return 0;
  }

  static String describe(JsonNode incident) {
    String state =
        incident.path("open").asBoolean()
            ? "OPEN"
            : incident.path("pending").asBoolean(false)
                ? "UNSEEN"
                : incident.hasNonNull("resolved") ? "resolved" : "closed";
    StringBuilder text =
        new StringBuilder(
            "%s  %-8s  %s"
                .formatted(
                    incident.path("latest").asString(),
                    state,
                    Output.printable(incident.path("summary").asString())));
    if (incident.path("kind").asString().equals("lost")) {
      for (JsonNode gap : incident.path("missing")) {
        text.append(
            "%s%s: %s from %s%s"
                .formatted(
                    Output.DETAIL,
                    gap.path("agent").asString(),
                    gap.path("cause").asString().replace('_', ' '),
                    gap.path("since").asString(),
                    gap.has("until")
                        ? "; verdicts are in doubt until " + gap.get("until").asString()
                        : ""));
      }
    }
    for (JsonNode note : incident.path("notes")) {
      text.append(
          "%sacknowledged by %s at %s: %s"
              .formatted(
                  Output.DETAIL,
                  Output.printable(note.path("who").asString()),
                  note.path("at").asString(),
                  Output.printable(note.path("note").asString())));
    }

    return text.toString();
  }
}
