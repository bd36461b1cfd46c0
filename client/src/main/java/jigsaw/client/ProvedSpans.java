package jigsaw.client;

import java.util.List;
import java.util.Optional;
import jigsaw.wire.RegionCursors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The field of a packed feed's heartbeat by which a node gives its reader the argument of {@code
 * ShownProofs.narrowSpansTo}.
 */
public final class ProvedSpans {
  private static final String FIELD = "proved";

  private ProvedSpans() {}

  public static void addTo(ObjectNode heartbeat, List<RegionCursors.Proof> proofs) {
    ArrayNode rows = heartbeat.putArray(FIELD);
    proofs.forEach(
        one -> rows.addArray().add(one.rule()).add(one.place()).add(one.fromMs()).add(one.toMs()));
  }

  static Optional<List<RegionCursors.Proof>> in(JsonNode heartbeat) {
    return heartbeat
        .optional(FIELD)
        .map(rows -> rows.valueStream().map(ProvedSpans::proofOf).toList());
  }

  private static RegionCursors.Proof proofOf(JsonNode row) {
    return new RegionCursors.Proof(
        row.get(0).asString(), row.get(1).asString(), row.get(2).asLong(), row.get(3).asLong());
  }
}
