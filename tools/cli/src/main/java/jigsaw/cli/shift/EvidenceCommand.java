package jigsaw.cli.shift;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.ReadOptions;
import jigsaw.cli.io.TimeOption;
import jigsaw.client.ClusterClient;
import jigsaw.client.UnreachableException;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.Names;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.trace.ExpiredLine;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "evidence", description = "Prints the durable events, by agent and number.")
public final class EvidenceCommand implements Callable<Integer> {
  private static final List<String> COLUMNS = List.of("agent", "seq", "t", "type", "lat", "lon");

  @Mixin private ReadOptions cluster = new ReadOptions();

  @Option(names = "--json", description = "Print trace lines, each with its seq.")
  private boolean json;

  @Option(names = "--agent", paramLabel = "A", description = "Only this agent's events.")
  private @Nullable String agent;

  @Option(
      names = "--log",
      paramLabel = "N",
      description =
          "Of an agent that was enrolled again: which log, from 1. By default the latest.")
  private int log;

  @Option(
      names = "--from",
      paramLabel = "T",
      description = "Only from this time: " + TimeOption.FORMS)
  private String from = "";

  @Option(names = "--to", paramLabel = "T", description = "Only before this time.")
  private String to = "";

  @Override
  public Integer call() {
    ClusterClient client = cluster.connect().about(Objects.requireNonNullElse(agent, ""));
    ClusterClient.Period period =
        new ClusterClient.Period(
            TimeOption.parse("--from", from, client, 0),
            TimeOption.parse("--to", to, client, Mission.NO_END));
    SortedSet<String> awaited = new TreeSet<>();
    try (Output out = new Output()) {
      Consumer<String> print = json ? out::data : line -> out.text(describe(line));
      if (agent == null) {
        awaited.addAll(client.evidence(period, print));
      } else if (!client.evidence(
          indexOf(agent, client.mission()), 1, Long.MAX_VALUE, period, print)) {
        awaited.add(agent);
      }
    }
    if (!awaited.isEmpty()) {
      throw new UnreachableException(
          "UNAVAILABLE: %s%s may have had more events: %s"
              .formatted(
                  awaited.getFirst(),
                  awaited.size() == 1 ? "" : ", like " + (awaited.size() - 1) + " other agents,",
                  ClusterClient.LOG_AWAITED));
    }
    return 0;
  }

  private int indexOf(String agent, Mission mission) {
    try {
      Names names = new Names(mission);
      return log == 0 ? names.agentNamed(agent) : names.logNamed(agent, log);
    } catch (IllegalArgumentException e) {
      throw new InputException("--agent", 0, String.valueOf(e.getMessage()));
    }
  }

  static String describe(String traceLine) {
    ObjectNode event = (ObjectNode) Json.MAPPER.readTree(traceLine);
    if (ExpiredLine.matches(event)) {
      return "%s #%d to #%d have expired"
          .formatted(
              event.path("agent").asString(), ExpiredLine.first(event), ExpiredLine.last(event));
    }
    String text =
        String.format(
            Locale.ROOT,
            "%s #%-7d %-24s  %-8s  %s",
            event.path("agent").asString(),
            event.path("seq").asLong(),
            Times.format(event.path("t").asLong()),
            Output.printable(event.path("type").asString()),
            event.has("lat")
                ? String.format(
                    Locale.ROOT,
                    "%.7f, %.7f",
                    event.path("lat").asDouble(),
                    event.path("lon").asDouble())
                : "no fix");
    return event
        .remove(COLUMNS)
        .propertyStream()
        .map(field -> Output.printable("  " + field.getKey() + "=" + field.getValue()))
        .collect(Collectors.joining("", text, ""));
  }
}
