package jigsaw.cli.cluster;

import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.RepeatCommand;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import tools.jackson.databind.JsonNode;

/** Finds the names that wait for {@code access confirm}. Each region suspends them for itself. */
final class SuspendedAccess {
  private SuspendedAccess() {}

  /** The read token would be shown no operator and no admin. */
  static ClusterFolder withWidestToken(ClusterFolder folder) {
    return Files.isReadable(folder.path().resolve("secrets/admin.token"))
        ? folder.withToken(folder.forOrders())
        : folder;
  }

  /** By name, the regions that have suspended it. One that does not answer is named in a note. */
  static Map<String, List<String>> regionsByName(ClusterFolder folder) {
    Map<String, List<String>> regions = new HashMap<>();
    for (ClusterFolder part : folder.parts()) {
      for (String name : namesIn(part)) {
        regions.computeIfAbsent(name, _ -> new ArrayList<>()).add(part.region());
      }
    }
    return regions;
  }

  /** Tells the operator who is still shut out of that region, and how to let them in. */
  static void tell(ClusterFolder region) {
    List<String> names = namesIn(withWidestToken(region));
    if (!names.isEmpty()) {
      System.err.println(
          "These names stay suspended, since a lost order may have removed them. Leave out any that"
              + " should be gone, and run:");
      System.err.println(
          Output.printable(
              "  jigsaw access confirm %s%s --cluster %s --reason TEXT"
                  .formatted(
                      names.stream().map(RepeatCommand::quoted).collect(Collectors.joining(" ")),
                      region.region().isEmpty()
                          ? ""
                          : " --region " + RepeatCommand.quoted(region.region()),
                      RepeatCommand.quoted(region.path().toString()))));
    }
  }

  private static List<String> namesIn(ClusterFolder region) {
    JsonNode people;
    try {
      people = ClusterClient.connect(region).document("access").path("people");
    } catch (UnreachableException | RefusedException e) {
      System.err.println(
          Output.printable(
              "note: %s does not say which names it has suspended: %s"
                  .formatted(
                      region.region().isEmpty() ? "the cluster" : region.region(),
                      e.getMessage())));
      return List.of();
    }
    return people
        .valueStream()
        .filter(person -> person.has("suspended"))
        .map(person -> person.path("name").asString())
        .toList();
  }
}
