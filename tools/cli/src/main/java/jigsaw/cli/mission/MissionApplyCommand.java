package jigsaw.cli.mission;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import jigsaw.cli.io.OrderOptions;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.admin.WholeMission;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.MissionPatch;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.mission.ItemDigests;
import jigsaw.files.mission.KeptPlaces;
import jigsaw.files.mission.MissionBundle;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "apply",
    description = "Makes the rules, places and roster those of the files, from a stated window.")
final class MissionApplyCommand implements Callable<Integer> {
  @Mixin private OrderOptions order = new OrderOptions();

  @Parameters(paramLabel = "MISSION", description = "The mission file, as it should be from then.")
  private Path file = Path.of("");

  @Option(
      names = "--from",
      paramLabel = "T",
      description = "Rounded up to a window's edge. By default, the first that is safely ahead.")
  private @Nullable String from;

  @Option(names = "--retire", description = "Retire the agents that the roster leaves out.")
  private boolean retire;

  @Option(
      names = "--overwrite",
      description = "Apply all that the files say, even where that undoes others' later changes.")
  private boolean overwrite;

  @Option(
      names = "--same-as",
      paramLabel = "DIGEST",
      description = "Refuses files that differ from those of the order that printed this.")
  private String sameAs = "";

  @Override
  public Integer call() {
    ClusterFolder folder = order.folder();
    // Only the cluster knows which rules are new, so it refuses those that cannot match.
    Mission stated = MissionFiles.read(file, System.err::println, _ -> false);
    String digest = MissionItems.of(stated).digest();
    if (!sameAs.isEmpty() && !sameAs.equals(digest)) {
      throw new InputException(
          file.toString(),
          0,
          "the files have been edited since the order that this repeats. Undo those edits for now, or leave out --same-as");
    }
    order.repeatWith("--same-as", digest);
    boolean regional = !folder.regions().isEmpty();
    ObjectNode fields = Json.MAPPER.createObjectNode();

    fields.put("retire", retire).put("overwrite", overwrite);
    if (from != null) {
      fields.put("from", order.time("--from", from));
    }
    String cluster = MissionExportCommand.nameOf(folder);
    Optional<SeenFile> seen =
        overwrite ? Optional.empty() : SeenFile.beside(file, cluster, stated.version());
    JsonNode node = WholeMission.latestRestored(folder);
    long history = node.path("history").asLong(0);
    JsonNode since = node.path("restore_doubt_since");
    long sinceMs = since.isMissingNode() ? Long.MAX_VALUE : Times.parse(since.asString());
    PlanFates fates = PlanFates.of(seen.map(SeenFile::plans).orElse(List.of()), folder);
    Predicate<SeenFile.Applied> mayBeLost =
        one ->
            (one.history() != history && one.atMs() > sinceMs)
                || !Collections.disjoint(one.plans(), fates.cancelled());
    Optional<Map<MissionItem, List<String>>> edited =
        seen.map(known -> known.editedBy(stated, mayBeLost));
    // What the folder last knew of a region that is away may lack just what is to be overwritten.
    Mission current =
        overwrite && folder.spansRegions()
            ? WholeMission.confirmed(folder)
            : regional
                ? WholeMission.toCompareWith(
                    folder, stated, edited.map(Map::keySet).orElse(Set.of()))
                : ClusterClient.connect(folder).mission();
    noteMovedStarts(stated, current);
    List<MissionPatch> pages =
        MissionPatch.between(
            StatedMission.latest(current),
            stated,
            edited.map(Map::keySet).orElse(Set.of()),
            OrderOptions.MOST_ITEMS);
    if (pages.size() > 1) {
      System.err.printf(
          "This takes %d orders. If one fails, run the command again.%n", pages.size());
    }
    List<ObjectNode> entries = new ArrayList<>();
    for (MissionPatch page : pages) {
      Set<MissionItem> own = Set.copyOf(page.items());
      edited
          .map(LinkedHashMap::new)
          .ifPresent(
              digests -> {
                digests
                    .keySet()
                    .removeIf(
                        item ->
                            pages.size() > 1
                                && !own.contains(item)
                                && !own.contains(MissionItem.ofRule(item.rule())));
                fields.set("seen", ItemDigests.write(digests));
              });
      entries.add(send(page, current, fields));
    }
    if (!order.dryRun()) {
      seen.orElseGet(() -> SeenFile.of(StatedMission.latest(current)))
          .after(
              stated,
              mayBeLost,
              history,
              Times.parse(entries.getLast().path("at").asString()),
              entries.stream().flatMap(entry -> PlanFates.madeBy(entry).stream()).toList())
          .withoutPlans(fates.carriedOut())
          .writeBeside(file, cluster, stated.version());
      (regional ? entries : List.of(entries.getLast())).forEach(folder::catchUp);
      UnreachedPlans.requireNone(entries);
    }
    return 0;
  }

  /** With a range, a row's position is its base, which can change. */
  private static void noteMovedStarts(Mission stated, Mission current) {
    Roster roster = new Roster(current);
    List<MissionItem> moved = new ArrayList<>();
    for (AgentSpec row : stated.agents()) {
      int agent = roster.agentNamed(row.name());
      Fix is = row.start();
      if (agent >= 0 && is != null && row.rangeLimit() == null) {
        Fix was = current.agents().get(agent).start();
        if (was == null || was.latE7() != is.latE7() || was.lonE7() != is.lonE7()) {
          moved.add(MissionItem.ofAgent(row.name()));
        }
      }
    }
    if (!moved.isEmpty()) {
      System.err.printf(
          "'lat' and 'lon' are ignored for %s, as no change moves where an agent began.%n",
          MissionItem.listed(moved));
    }
  }

  private ObjectNode send(MissionPatch page, Mission current, ObjectNode fields) {
    fields.set("only", ItemDigests.writeNames(page.items()));
    if (current.homes().equals(Homes.NONE)) {
      KeptPlaces places = KeptPlaces.of(current, page.values());
      fields.set("files", MissionBundle.write(places.rest()));
      fields.set("kept", places.kept());
    } else {
      fields.set("files", MissionBundle.write(page.values()));
    }
    Roster roster = new Roster(current);
    List<String> keyless =
        page.values().agents().stream()
            .filter(agent -> agent.key().isEmpty() && roster.agentNamed(agent.name()) < 0)
            .map(AgentSpec::name)
            .toList();
    order.keysFor(keyless, false).forEach(fields.putObject("keys")::put);
    return order.send("mission-apply", fields);
  }
}
