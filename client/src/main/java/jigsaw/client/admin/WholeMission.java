package jigsaw.client.admin;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.NewRegions;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.StatedMission;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import tools.jackson.databind.JsonNode;

/**
 * A cluster's latest mission as files would state it, put together from its regions if it has any.
 */
public final class WholeMission {
  private WholeMission() {}

  /**
   * Of all that the folder stands for. Throws {@link UnreachableException} unless each region
   * confirms its part.
   */
  public static Mission confirmed(ClusterFolder folder) {
    NewRegions.keep(folder);
    List<Mission> all =
        sideBySide(
            folder.parts(),
            part -> {
              ClusterClient client = ClusterClient.connect(part);
              return (folder.region().isEmpty()
                      ? client.requireConfirmed()
                      : client.requireOwnPartConfirmed())
                  .mission();
            });
    MissionParts.namesakesIn(all)
        .ifPresent(
            wayOut -> {
              throw new RefusedException(wayOut);
            });
    return joined(all);
  }

  /**
   * Of the whole cluster. A region that does not answer, or that the folder does not stand for, is
   * as the folder last knew it.
   */
  public static Mission bestKnown(ClusterFolder folder) {
    NewRegions.tryToKeep(folder);
    return joined(
        sideBySide(
            folder.whole().parts(),
            part -> {
              if (part.region().equals(folder.region())) {
                return ClusterClient.connect(part).mission();
              }
              return folder.spansRegions()
                  ? orElse(() -> ClusterClient.connect(part).mission(), part::latestMission)
                  : part.latestMission();
            }));
  }

  /**
   * The document of {@code /v1/node} from the region, of those that answer, whose history began
   * last.
   */
  public static JsonNode latestRestored(ClusterFolder folder) {
    Function<ClusterFolder, JsonNode> ask = part -> ClusterClient.connect(part).document("node");
    return Collections.max(
        sideBySide(
            folder.parts(),
            part ->
                folder.spansRegions()
                    ? orElse(() -> ask.apply(part), Json.MAPPER::createObjectNode)
                    : ask.apply(part)),
        Comparator.comparingLong(node -> node.path("history").asLong(0)));
  }

  private static <T> T orElse(Supplier<T> ask, Supplier<T> ifAway) {
    try {
      return ask.get();
    } catch (UnreachableException _) {
      return ifAway.get();
    }
  }

  private static Mission joined(List<Mission> all) {
    return all.getFirst().homes().isSlice()
        ? MissionParts.join(all)
        : StatedMission.latest(all.getFirst());
  }

  private static <T> List<T> sideBySide(List<ClusterFolder> parts, Function<ClusterFolder, T> ask) {
    List<CompletableFuture<T>> answers =
        parts.stream()
            .map(
                part ->
                    CompletableFuture.supplyAsync(
                        () -> ask.apply(part), Thread::startVirtualThread))
            .toList();
    try {
      return answers.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** What files are compared with. See {@link MissionParts#concernedBy} for one region's. */
  public static Mission toCompareWith(
      ClusterFolder folder, Mission files, Set<MissionItem> edited) {
    return folder.spansRegions()
        ? bestKnown(folder)
        : MissionParts.concernedBy(
            files, edited, ClusterClient.connect(folder).mission(), () -> bestKnown(folder));
  }
}
