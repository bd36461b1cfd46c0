package jigsaw.cli.shift;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import jigsaw.files.text.Times;
import tools.jackson.databind.JsonNode;

/** A gateway's row of the status, for a person. */
final class GatewayText {
  private GatewayText() {}

  static String of(JsonNode gateway) {
    String region = gateway.path("region").asString("");
    List<String> notes = new ArrayList<>();
    notes.add(
        switch (gateway.path("state").asString()) {
          case "up" -> "it hears its broker";
          case "no_broker" ->
              "IT DOES NOT HEAR ITS BROKER: " + gateway.path("broker_problem").asString();
          default ->
              gateway.hasNonNull("reported_ms")
                  ? "SILENT since " + Times.format(gateway.path("reported_ms").asLong())
                  : "SILENT since the nodes started";
        });
    notes.add(
        gateway.path("robots").asInt() + " robots" + (region.isEmpty() ? "" : " in " + region));
    if (gateway.has("robots_heard")) {
      notes.add(gateway.path("robots_heard").asInt() + " heard in the last minute");
    }
    if (gateway.path("robots_off_time").asInt(0) > 0) {
      notes.add(gateway.path("robots_off_time").asInt() + " with stamps that are late or ahead");
    }
    if (gateway.path("refused_messages").asLong(0) > 0) {
      notes.add(gateway.path("refused_messages").asLong() + " messages refused; its log says why");
    }
    if (gateway.path("unserved_messages").asLong(0) > 0) {
      String names =
          gateway
              .path("unserved")
              .valueStream()
              .map(JsonNode::asString)
              .collect(Collectors.joining(", "));
      notes.add(
          gateway.path("unserved_messages").asLong()
              + " messages for robots that it does not serve"
              + (names.isEmpty() ? "" : ": " + names));
    }
    return gateway.path("gateway").asString() + ": " + String.join("; ", notes);
  }
}
