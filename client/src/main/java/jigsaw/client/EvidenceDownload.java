package jigsaw.client;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import jigsaw.client.reading.PrefetchedAnswer;
import jigsaw.core.scope.WithheldMission;
import jigsaw.core.spec.Mission;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.Json;
import jigsaw.files.trace.ExpiredLine;
import tools.jackson.databind.JsonNode;

/** Fetches agents' logs for a {@link ClusterClient}, from another replica if one fails. */
record EvidenceDownload(
    ClusterClient client, NodeRequests requests, Failover failover, boolean spansRegions) {
  /** The JDK keeps this many idle connections to a node; more would mean new handshakes. */
  private static final int AGENTS_AHEAD = 5;

  boolean events(
      int agent, long fromSeq, long toSeq, ClusterClient.Period period, Consumer<String> lines) {
    return events(agent, "", fromSeq, toSeq, period, lines);
  }

  private boolean events(
      int agent,
      String region,
      long fromSeq,
      long toSeq,
      ClusterClient.Period period,
      Consumer<String> lines) {
    String name = client.mission().agents().get(agent).name();
    String[] lastLine = {"{\"seq\":" + (fromSeq - 1) + "}"};
    return failover.ask(
        client.replicasOf(agent),
        node -> {
          JsonNode last = Json.MAPPER.readTree(lastLine[0]);
          long next =
              (ExpiredLine.matches(last) ? ExpiredLine.last(last) : last.path("seq").asLong()) + 1;
          return isStreamedWhole(
              node,
              requests.scoped(
                  "evidence",
                  "agent",
                  name,
                  "region",
                  region,
                  "log",
                  Integer.toString(client.mission().logNumber(agent)),
                  "relay",
                  relayOf(agent),
                  "from_seq",
                  Long.toString(next),
                  "to_seq",
                  Long.toString(toSeq),
                  "from",
                  period.fromMs() == 0 ? "" : Long.toString(period.fromMs()),
                  "to",
                  period.toMs() == Mission.NO_END ? "" : Long.toString(period.toMs())),
              line -> {
                lines.accept(line);
                lastLine[0] = line;
              });
        });
  }

  private boolean isStreamedWhole(int node, String target, Consumer<String> lines)
      throws IOException {
    try {
      requests.stream(node, target, lines);
      return true;
    } catch (IOException e) {
      if (String.valueOf(e.getMessage()).contains(ClusterClient.LOG_AWAITED_SIGN)) {
        return false;
      }
      throw e;
    }
  }

  SortedSet<String> eventsOfAll(
      List<String> scope, ClusterClient.Period period, Consumer<String> lines) {
    SortedSet<String> awaited = new ConcurrentSkipListSet<>();
    Deque<PrefetchedAnswer> fetching = new ArrayDeque<>();
    try {
      for (int next = 0; next < client.mission().agents().size() || !fetching.isEmpty(); ) {
        if (next < client.mission().agents().size() && fetching.size() < AGENTS_AHEAD) {
          int agent = next++;
          if (isIn(scope, agent)) {
            fetching.add(
                new PrefetchedAnswer(
                    own -> {
                      if (!atItsHome(
                          client.mission(),
                          agent,
                          region -> events(agent, region, 1, Long.MAX_VALUE, period, own))) {
                        awaited.add(client.mission().agents().get(agent).name());
                      }
                    }));
          }
        } else {
          fetching.getFirst().drain(lines);
          fetching.removeFirst();
        }
      }
    } finally {
      fetching.forEach(PrefetchedAnswer::close);
    }
    return awaited;
  }

  List<String> signedLog(
      Mission terms, int agent, long afterWindow, long window, int number, boolean unsealed) {
    return atItsHome(
        terms,
        agent,
        region -> signedLog(terms, agent, region, afterWindow, window, number, unsealed));
  }

  /**
   * Names the agent's home only if its name is refused as that of two. A confined reader may not
   * name a home that also serves others.
   */
  private static <T> T atItsHome(Mission mission, int agent, Function<String, T> inRegion) {
    try {
      return inRegion.apply("");
    } catch (RefusedException e) {
      if (!e.isConflict()) {
        throw e;
      }
      return inRegion.apply(mission.homeOfAgent(agent));
    }
  }

  private List<String> signedLog(
      Mission terms,
      int agent,
      String region,
      long afterWindow,
      long window,
      int number,
      boolean unsealed) {
    String target =
        NodeRequests.target(
            "log",
            "agent",
            terms.agents().get(agent).name(),
            "region",
            region,
            "log",
            Integer.toString(terms.logNumber(agent)),
            "after",
            afterWindow < 0 ? "" : Long.toString(afterWindow),
            "window",
            Long.toString(window),
            "number",
            Integer.toString(number),
            "unsealed",
            unsealed ? "true" : "",
            "relay",
            relayOf(agent));
    return failover.ask(
        spansRegions ? List.of() : client.replicasOf(agent),
        node -> {
          List<String> lines = new ArrayList<>();
          requests.stream(node, target, lines::add);
          return lines;
        });
  }

  /** A client that knows the replicas chooses among them itself. */
  private String relayOf(int agent) {
    return Boolean.toString(
        spansRegions
            || WithheldMission.isExcerpt(client.mission())
            || client.mission().isGuest(agent));
  }

  private boolean isIn(List<String> scope, int agent) {
    return scope.isEmpty()
        || Unicode.contains(scope, client.mission().agents().get(agent).region())
        || Unicode.contains(scope, client.mission().homeOfAgent(agent));
  }
}
