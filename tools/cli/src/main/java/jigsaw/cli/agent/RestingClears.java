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
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.Homes;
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
    List<String> confinedTo = home.unnarrowed().regionsInScope();
    Map<String, CompletableFuture<List<String>>> others = new LinkedHashMap<>();
    for (ClusterFolder part : folder.whole().parts()) {
      if (!part.region().equals(home.mission().homes().own())) {
        others.put(
            part.region(),
            CompletableFuture.supplyAsync(
                () -> linesOf(ClusterClient.connect(part), home.mission(), confinedTo),
                Thread::startVirtualThread));
      }
    }
    List<String> lines = new ArrayList<>(linesOf(home, home.mission(), confinedTo));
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
    if (!confinedTo.isEmpty()) {
      System.err.println(
          Output.printable(
              "That is of what this name may see, in %s. One that is not confined may get more."
                  .formatted(String.join(" and ", confinedTo))));
    }
    try (Output out = new Output()) {
      lines.forEach(json ? out::data : out::text);
    }
    return away.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "there may be more in " + String.join(", ", away) + "; ask again with 'key clears'");
  }

  /** At the places that the client's region owns. */
  private List<String> linesOf(ClusterClient client, Mission atHome, List<String> confinedTo) {
    boolean confined = !confinedTo.isEmpty();
    Mission told = client.mission();
    String owner = told.homes().own();
    // A confined name is not told of guests, but their home has the places that they can reach.
    Mission mission = confined && new Roster(told).agentNamed(agent) < 0 ? atHome : told;
    Roster roster = new Roster(mission);
    int index = roster.agentNamed(agent);
    Set<MissionItem> own = MissionParts.namesOf(mission, owner);
    // Another region may have given the name to an agent of its own.
    if (index < 0
        || own.isEmpty()
        || !mission
            .homeOfAgent(index)
            .equals(atHome.homeOfAgent(new Roster(atHome).agentNamed(agent)))) {
      return List.of();
    }
    ClusterClient reader = namesAllOf(told.homes(), confinedTo) ? client : client.unnarrowed();
    // A slice awaits nobody at another region's place.
    Mission judged = owner.equals(mission.homes().own()) ? mission : mission.withHomes(Homes.NONE);
    List<DependentClears> logs =
        KeyTheft.logsOf(mission, index).stream()
            .map(log -> new DependentClears(judged, log, sinceMs))
            .toList();
    // What a key signed since then may have lifted doubt of any age.
    long fromMs = mission.startsMs();
    VerdictJson names = new VerdictJson(mission);
    VerdictText text = new VerdictText(mission);
    List<String> clears = new ArrayList<>();
    List<Boolean> unavailableIsOwn = new ArrayList<>();
    boolean whole =
        reader.verdictsByThisVersion(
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
                Verdict run = names.read(confined ? withOnly(roster, record) : record).verdict();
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

  /**
   * Whether the nodes' name, as a region of the roster, gives this reader all their places. A wider
   * question needs regions that may be away.
   */
  private static boolean namesAllOf(Homes homes, List<String> confinedTo) {
    String own = homes.own();
    return homes.isAllOf(own)
        && (confinedTo.isEmpty()
            || (confinedTo.contains(own)
                && homes.ofRegion().entrySet().stream()
                    .allMatch(one -> one.getKey().equals(own) || !one.getValue().equals(own))));
  }

  /** A mark may name agents whose rows are withheld from a confined name. */
  private static JsonNode withOnly(Roster known, JsonNode record) {
    for (String list : List.of("events", "missing")) {
      record
          .withArray(list)
          .removeIf(entry -> known.agentNamed(entry.path("agent").asString()) < 0);
    }
    return record;
  }
}
