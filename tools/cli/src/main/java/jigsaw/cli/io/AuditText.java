package jigsaw.cli.io;

import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** An entry of the audit log, for a person. */
public final class AuditText {
  private AuditText() {}

  public static String changesOf(JsonNode entry) {
    return entry
        .path("changes")
        .valueStream()
        .map(change -> Output.DETAIL + Output.printable(change.asString()))
        .collect(Collectors.joining());
  }

  public static String describe(JsonNode entry) {
    return "%s#%d  %s  %s by %s: %s%s"
        .formatted(
            entry.has("region") ? entry.path("region").asString() + " " : "",
            entry.path("revision").asLong(),
            entry.path("at").asString(),
            entry.path("action").asString(),
            Output.printable(
                entry.path("who").asString()
                    + (entry.has("account")
                        ? " (account " + entry.path("account").asString() + ")"
                        : "")),
            Output.printable(entry.path("reason").asString()),
            changesOf(entry));
  }
}
