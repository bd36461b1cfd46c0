package jigsaw.cli.agent;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.client.VerdictQuery;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.change.MissionItem;
import jigsaw.core.region.MissionParts;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.files.verdict.VerdictText;
import jigsaw.operator.proof.DependentClears;
import tools.jackson.databind.JsonNode;

/**
 * Lists the Clears that rest on an agent's key, at its home and in each region where it is a guest.
 */
record RestingClears(String agent, long sinceMs, boolean json) {
  /**
   * Prints those of the regions that answer.
   *
   * @param home a client of the agent's home
   * @return what a person must know if any other region has not answered
   */
  Optional<String> print(ClusterFolder folder, ClusterClient home) {
    if (new Roster(home.mission()).agentNamed(agent) < 0) {
      throw new InputException(agent, 0, "the roster has no agent of that name");
    }
    Map<String, CompletableFuture<List<String>>> others = new LinkedHashMap<>();
    for (ClusterFolder part : folder.whole().parts()) {
      if (!part.region().equals(home.mission().homes().own())) {
        others.put(
            part.region(),
            CompletableFuture.supplyAsync(
                () -> linesOf(ClusterClient.connect(part)), Thread::startVirtualThread));
      }
    }
    List<String> lines = new ArrayList<>(linesOf(home));
    List<String> away = new ArrayList<>();
    others.forEach(
        (region, answer) -> {
          try {
            lines.addAll(answer.join());
          } catch (CompletionException e) {
            if (!(e.getCause() instanceof UnreachableException
                || e.getCause() instanceof RefusedException)) {
              throw e;
            }
            away.add(region);
          }
        });
    System.err.printf("%,d runs of Clear windows rest on the key of %s.%n", lines.size(), agent);
    try (Output out = new Output()) {
      lines.forEach(json ? out::data : out::text);
    }
    return away.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "there may be more in " + String.join(", ", away) + "; ask again with 'key clears'");
  }

  /** At the places that the client's region owns. */
  private List<String> linesOf(ClusterClient client) {
    Mission mission = client.mission();
    int index = new Roster(mission).agentNamed(agent);
    if (index < 0) {
      return List.of();
    }
    List<DependentClears> logs =
        KeyTheft.logsOf(mission, index).stream()
            .map(log -> new DependentClears(mission, log, sinceMs))
            .toList();
    // What a key signed since then may have lifted doubt of any age.
    long fromMs = mission.startsMs();
    Set<MissionItem> own = MissionParts.namesOf(mission, mission.homes().own());
    VerdictJson names = new VerdictJson(mission);
    VerdictText text = new VerdictText(mission);
    List<String> clears = new ArrayList<>();
    List<Boolean> unavailableIsOwn = new ArrayList<>();
    boolean whole =
        client.verdictsByThisVersion(
            new VerdictQuery("", "", Long.toString(fromMs), "", ""),
            line -> {
              JsonNode record = Json.MAPPER.readTree(line);
              boolean isOwn =
                  own.contains(
                      MissionItem.ofPlace(
                          record.path("rule").asString(""), record.path("place").asString("")));
              String answer = record.path("answer").asString("");
              if (answer.equals(VerdictQuery.UNAVAILABLE)) {
                unavailableIsOwn.add(isOwn);
              } else if (isOwn && answer.equals(Json.word(Answer.CLEAR))) {
                Verdict run = names.read(line).verdict();
                logs.stream()
                    .flatMap(log -> log.of(run).stream())
                    .findFirst()
                    .ifPresent(
                        clear ->
                            clears.add(json ? names.write(clear, null) : text.describe(clear)));
              }
            });
    if (!whole && (!mission.homes().isSlice() || unavailableIsOwn.contains(true))) {
      throw new UnreachableException("a shard cannot be reached; ask again with 'key clears'");
    }
    return clears;
  }
}
