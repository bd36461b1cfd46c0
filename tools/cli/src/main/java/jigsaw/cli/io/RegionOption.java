package jigsaw.cli.io;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** For a command that works on each region's own nodes: the cluster, or one region of it. */
public final class RegionOption {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(names = "--region", paramLabel = "R", description = "Only that region's home.")
  private @Nullable String region;

  public ClusterFolder folder() {
    return region == null ? cluster.folder() : cluster.folder().region(region);
  }

  /**
   * Asks each region side by side. What those that answer say goes to the consumer, in their order.
   * Regions that a confined person may not read are left out, unless that is all of them.
   *
   * @throws UnreachableException after that, if any has not answered
   */
  public void gather(
      Function<ClusterClient, Stream<JsonNode>> ask, Consumer<List<JsonNode>> consumer) {
    List<ClusterFolder> parts = folder().parts();
    List<CompletableFuture<List<JsonNode>>> answers =
        parts.stream()
            .map(
                part ->
                    CompletableFuture.supplyAsync(
                        () -> answerOf(part, ask), Thread::startVirtualThread))
            .toList();
    List<JsonNode> all = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    List<String> closed = new ArrayList<>();
    for (int part = 0; part < parts.size(); part++) {
      try {
        all.addAll(answers.get(part).join());
      } catch (CompletionException e) {
        if (e.getCause() instanceof RefusedException refusal
            && refusal.isOfRights()
            && closed.size() + 1 < parts.size()) {
          closed.add(parts.get(part).region());
          continue;
        }
        if (!(e.getCause() instanceof UnreachableException away)) {
          throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        failures.add(String.valueOf(away.getMessage()));
      }
    }
    if (!closed.isEmpty()) {
      System.err.println(
          Output.printable(
              "This leaves out " + String.join(", ", closed) + ", which this name may not read."));
    }
    if (failures.isEmpty() || !all.isEmpty()) {
      consumer.accept(all);
    }
    if (!failures.isEmpty()) {
      throw new UnreachableException(String.join("\n", failures));
    }
  }

  private static List<JsonNode> answerOf(
      ClusterFolder part, Function<ClusterClient, Stream<JsonNode>> ask) {
    return ask.apply(ClusterClient.connect(part))
        .map(
            item ->
                part.region().isEmpty() ? item : ((ObjectNode) item).put("region", part.region()))
        .toList();
  }
}
