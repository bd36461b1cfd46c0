package jigsaw.cli.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.PagedList;
import jigsaw.cli.io.ReadOptions;
import jigsaw.cli.shift.StatusText;
import jigsaw.client.ClusterClient;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The commands that show agents. */
final class AgentViews {
  private static final int MAX_LISTED = 10;

  private AgentViews() {}

  @Command(
      name = "show",
      description = "Prints an agent's last contact, position, seal and clock, and what it blocks.")
  static final class Show implements Callable<Integer> {
    @Mixin private ReadOptions cluster = new ReadOptions();

    @Parameters(paramLabel = "AGENT")
    private String name = "";

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    @Override
    public Integer call() {
      ClusterClient client = cluster.connect();
      ObjectNode agent = client.document("agent", "name", name);
      try (Output out = new Output()) {
        if (json) {
          out.data(agent.toString());
        } else {
          out.text(String.join(Output.DETAIL, lines(agent)));
        }
      }
      ClusterClient.requireWhole(agent, "not all is known of this agent");
      return 0;
    }

    private static List<String> lines(JsonNode agent) {
      long nowMs = agent.path("now_ms").asLong();
      List<String> lines = new ArrayList<>();
      lines.add(
          "%s, of squad %s in %s: %s"
              .formatted(
                  agent.path("agent").asString(),
                  agent.path("squad").asString(),
                  agent.path("region").asString(),
                  state(agent)));
      if (agent.has("gateway")) {
        lines.add(
            "signed by       the gateway "
                + agent.path("gateway").asString()
                + ", whose contact and clock follow");
      }
      lines.add("last contact    " + contact(agent, nowMs));
      if (agent.has("stood_down_ms")) {
        lines.add(
            "stood down from  "
                + when(agent.path("stood_down_ms"), nowMs)
                + (agent.hasNonNull("resumes_ms")
                    ? " until " + when(agent.path("resumes_ms"), nowMs)
                    : ""));
      }
      lines.add("sealed through  " + when(agent.path("sealed_ms"), nowMs));
      lines.add(
          "last sealed fix "
              + (agent.has("lat")
                  ? String.format(
                      Locale.ROOT,
                      "%.7f, %.7f at %s",
                      agent.path("lat").asDouble(),
                      agent.path("lon").asDouble(),
                      when(agent.path("fix_ms"), nowMs))
                  : agent.hasNonNull("sealed_ms") ? "none, so it could be anywhere" : "not known"));
      lines.add(
          "clock           "
              + (agent.hasNonNull("clock_offset_ms")
                  ? "%+d ms from the cluster's".formatted(agent.path("clock_offset_ms").asLong())
                  : "not known"));
      agent
          .path("problems")
          .forEach(one -> lines.add("problem         " + StatusText.problem(one)));
      agent
          .path("missing")
          .valueStream()
          .limit(MAX_LISTED)
          .forEach(one -> lines.add("missing         " + VerdictText.describeMissing(one)));
      int total = agent.path("blocks_total").asInt();
      lines.add(
          "places blocked  "
              + (agent.path("places_at_least").asBoolean()
                  ? "at least " + total
                  : total == 0 ? "none" : total));
      agent.path("blocks").valueStream().limit(MAX_LISTED).forEach(one -> lines.add(block(one)));
      if (total > MAX_LISTED) {
        lines.add("  and " + (total - MAX_LISTED) + " more");
      }
      return lines;
    }

    private static String block(JsonNode block) {
      return "  %s at %s (%s)"
          .formatted(
              block.path("rule").asString(),
              block.path("place").asString(),
              block.path("cause").asString().replace('_', ' '));
    }
  }

  @Command(
      name = "list",
      description = "Calls the roll, with those never heard and the late first.")
  static final class Roll implements Callable<Integer> {
    @Mixin private ReadOptions cluster = new ReadOptions();

    @Option(
        names = "--state",
        paramLabel = "STATES",
        description =
            "Some of unavailable, never_heard, late, lost, off, stood_down, retired and on_time, with commas.")
    private String states = "";

    @Option(names = "--squad", paramLabel = "S", description = "Only this squad.")
    private String squad = "";

    @Option(names = "--json", description = "Print one JSON record a line.")
    private boolean json;

    @Override
    public Integer call() {
      ClusterClient client = cluster.connect();
      List<ObjectNode> pages = new ArrayList<>();
      JsonNode partial =
          PagedList.forEach(client, "agents", List.of("state", states, "squad", squad), pages::add);
      try (Output out = new Output()) {
        if (!json) {
          out.text(StatusText.counts(pages.getFirst().path("states")));
        }
        for (ObjectNode page : pages) {
          for (JsonNode agent : page.path("agents")) {
            out.data(
                json
                    ? agent.toString()
                    : Output.printable(row(agent, page.path("now_ms").asLong())));
          }
        }
      }
      ClusterClient.requireWhole(partial, "the state of some agents is not known");
      return 0;
    }

    private static String row(JsonNode agent, long nowMs) {
      return "%-11s  %-12s  %-12s  last contact %s"
          .formatted(
              state(agent),
              agent.path("agent").asString(),
              agent.path("squad").asString(),
              contact(agent, nowMs));
    }
  }

  private static String state(JsonNode agent) {
    return agent.path("state").asString().replace('_', ' ').toUpperCase(Locale.ROOT);
  }

  private static String contact(JsonNode agent, long nowMs) {
    if (agent.hasNonNull("last_contact_ms")) {
      return when(agent.path("last_contact_ms"), nowMs)
          + (agent.path("connected").asBoolean() ? ", connected" : "");
    }
    return agent.path("state").asString().equals("never_heard")
        ? "never"
        : "not since its nodes started";
  }

  private static String when(JsonNode timeMs, long nowMs) {
    if (timeMs.isNull()) {
      return "not known";
    }
    long agoS = (nowMs - timeMs.asLong()) / 1000;
    return Times.format(timeMs.asLong())
        + (agoS < 0 ? "" : String.format(Locale.ROOT, " (%,d s ago)", agoS));
  }
}
