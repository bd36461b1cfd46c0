package jigsaw.cli.mission;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import jigsaw.cli.io.OrderOptions;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "cancel", description = "Withdraws a change whose time has not come.")
final class MissionCancelCommand implements Callable<Integer> {
  @Mixin private OrderOptions order = new OrderOptions();

  @Parameters(paramLabel = "PLAN", description = "Its number, as 'mission plans' gives it.")
  private long plan;

  @Option(
      names = "--same-as",
      paramLabel = "T",
      description =
          "For a repeat after a restore: the plan's time, since its number may have changed.")
  private @Nullable String sameAs;

  @Option(names = "--digest", hidden = true)
  private @Nullable String digest;

  @Override
  public Integer call() {
    long number = sameAs == null ? plan : numberAt(order.time("--same-as", sameAs));
    order.sendAndKeep("mission-cancel", Json.MAPPER.createObjectNode().put("plan", number));
    return 0;
  }

  private static Stream<JsonNode> plansOf(ClusterFolder region) {
    return ClusterClient.connect(region).document("plans").path("plans").valueStream();
  }

  private long numberAt(String time) {
    List<Long> numbers =
        order.folder().parts().stream()
            .flatMap(MissionCancelCommand::plansOf)
            .filter(one -> one.path("from").asString().equals(time))
            .filter(one -> digest == null || one.path("digest").asString("").equals(digest))
            .map(one -> one.path("plan").asLong())
            .toList();
    if (numbers.isEmpty()) {
      throw new InputException(
          "--same-as",
          0,
          "that plan for %s is not found. If you skipped it, skip this too. If not, cancel it by its number in 'jigsaw mission plans'"
              .formatted(time));
    }
    if (numbers.size() != 1 && !numbers.contains(plan)) {
      throw new InputException(
          "--same-as",
          0,
          "%d plans are for %s. Take the number from 'jigsaw mission plans', and leave this option out"
              .formatted(numbers.size(), time));
    }
    return numbers.contains(plan) ? plan : numbers.getFirst();
  }
}
