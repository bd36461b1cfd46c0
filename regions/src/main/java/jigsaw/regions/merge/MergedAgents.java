package jigsaw.regions.merge;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import jigsaw.files.text.Json;
import jigsaw.operator.status.AgentStates;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The roll call and one agent's page, from the regions' parts. */
public final class MergedAgents {
  private MergedAgents() {}

  /** Each part has its own agents of the page, those that need attention first. */
  public static ObjectNode page(List<RegionPart> parts, int offset, int limit) {
    ObjectNode whole = RegionPart.joinPage(parts, offset, limit);
    List<JsonNode> rows =
        whole
            .path("agents")
            .valueStream()
            .sorted(
                Comparator.comparing(
                    row ->
                        Json.constant(
                            AgentStates.State.values(), row.path("state").asString(), "state")))
            .toList();
    whole.putArray("agents").addAll(rows);
    whole.set(
        "states",
        RegionPart.summed(parts.stream().map(part -> part.within("states").document()), "")
            .getFirst());
    return whole;
  }

  /** Empty if no part is from the agent's home. */
  public static Optional<ObjectNode> one(List<RegionPart> parts, int mostBlocks) {
    ObjectNode whole = RegionPart.join(parts);
    List<JsonNode> blocks = whole.path("blocks").valueStream().limit(mostBlocks).toList();
    whole.putArray("blocks").addAll(blocks);
    // Its home knows best what is missing, unless it has all and only a neighbour waits.
    parts.stream()
        .sorted(Comparator.comparing(part -> !part.document().has("agent")))
        .map(part -> part.document().path("missing"))
        .filter(missing -> !missing.isEmpty())
        .findFirst()
        .ifPresent(missing -> whole.set("missing", missing));
    whole
        .put("blocks_total", sum(parts, "blocks_total"))
        .put(
            "places_at_least",
            parts.stream().anyMatch(part -> part.document().path("places_at_least").asBoolean()));
    return Optional.of(whole).filter(page -> page.has("agent"));
  }

  private static long sum(List<RegionPart> parts, String field) {
    return parts.stream().mapToLong(part -> part.document().path(field).asLong()).sum();
  }
}
