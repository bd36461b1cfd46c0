package jigsaw.swarm.demo;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import jigsaw.client.ClusterClient;
import jigsaw.client.VerdictQuery;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.verdict.VerdictText;
import jigsaw.swarm.play.SwarmOptions;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Picks from the feed what is worth a newcomer's attention. It knows only what the cluster says,
 * and which actions the robots have left out.
 */
final class Narrator {
  private final Mission mission;
  private final ClusterClient client;
  private final VerdictText text;
  private final Consumer<String> out;
  private final Set<List<Integer>> brokenPlaces = new HashSet<>();
  private final List<Verdict> awaitingOwnVerdicts = new ArrayList<>();
  private final Map<Answer, Long> settledWindows = new TreeMap<>();
  private final Queue<String> stops = new ConcurrentLinkedQueue<>();
  private @Nullable Verdict followedUnknown;

  Narrator(Mission mission, ClusterClient client, Consumer<String> out) {
    this.mission = mission;
    this.client = client;
    this.out = out;
    text = new VerdictText(mission);
  }

  void hear(Verdict verdict) {
    if (verdict.settled()) {
      settledWindows.merge(
          verdict.answer(), (verdict.toMs() - verdict.fromMs()) / mission.windowMs(), Long::sum);
    }
    if (followedUnknown != null
        && verdict.answer() != Answer.UNKNOWN
        && covers(verdict, followedUnknown)) {
      tell("The missing evidence has arrived, and that Unknown resolves:", verdict);
      followedUnknown = null;
    }
    if (verdict.answer() == Answer.VIOLATION
        && brokenPlaces.add(List.of(verdict.rule(), verdict.place()))) {
      int agents = agentsOf(verdict).size();
      tell(
          agents > 1 ? agents + " agents have broken a rule between them:" : "A rule is broken:",
          verdict);
      awaitingOwnVerdicts.add(verdict);
    } else if (followedUnknown == null
        && verdict.answer() == Answer.UNKNOWN
        && !verdict.settled()) {
      tell(
          "An agent that could have reached this place is not heard, so there is no all-clear:",
          verdict);
      followedUnknown = verdict;
    }
  }

  /** Takes a line of the swarm's progress, on any thread. */
  void hearSwarm(String line) {
    if (line.startsWith(SwarmOptions.STOPPED)) {
      stops.add(line);
    }
  }

  void showStops() {
    for (String stop = stops.poll(); stop != null; stop = stops.poll()) {
      out.accept("A robot has asked first, and its agent knows what the others have done:");
      out.accept(stop);
      out.accept("");
    }
  }

  /** Shows the own verdicts of each Violation's agents, once all of them have sealed its window. */
  void showOwnVerdicts() {
    awaitingOwnVerdicts.removeIf(
        violation -> violation.toMs() <= System.currentTimeMillis() && showOwnVerdicts(violation));
  }

  void sumUp() {
    out.accept(
        "The mission is over: %d verdicts are Clear, %d are Violations and %d lost their evidence."
            .formatted(
                settledWindows.getOrDefault(Answer.CLEAR, 0L),
                settledWindows.getOrDefault(Answer.VIOLATION, 0L),
                settledWindows.getOrDefault(Answer.UNKNOWN, 0L)));
  }

  private boolean showOwnVerdicts(Verdict violation) {
    List<String> names = agentsOf(violation);
    List<JsonNode> records = new ArrayList<>();
    client.verdicts(
        new VerdictQuery("", "", "", Long.toString(violation.toMs()), "agent"),
        line -> records.add(Json.MAPPER.readTree(line)));
    StringBuilder own = new StringBuilder();
    for (String name : names) {
      Set<String> answers =
          records.stream()
              .filter(record -> record.path("agent").asString("").equals(name))
              .map(record -> record.path("answer").asString())
              .collect(Collectors.toSet());
      if (answers.equals(Set.of("clear"))) {
        own.append("\n    CLEAR      ").append(name).append(" kept all its own limits");
      } else if (answers.contains("violation")) {
        own.append("\n    VIOLATION  ").append(name).append(" broke its own limits");
      } else {
        return false;
      }
    }
    out.accept(
        "One at a time, the agents behind "
            + text.describe(violation).lines().findFirst().orElseThrow()
            + own);
    out.accept("");
    return true;
  }

  private void tell(String headline, Verdict verdict) {
    out.accept(headline);
    out.accept(text.describe(verdict));
    out.accept("");
  }

  private List<String> agentsOf(Verdict verdict) {
    return verdict.events().stream()
        .map(range -> mission.agents().get(range.agent()).name())
        .distinct()
        .toList();
  }

  private static boolean covers(Verdict later, Verdict earlier) {
    return later.rule() == earlier.rule()
        && later.place() == earlier.place()
        && later.fromMs() < earlier.toMs()
        && later.toMs() >= earlier.toMs();
  }
}
