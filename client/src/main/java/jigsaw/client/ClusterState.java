package jigsaw.client;

import java.io.IOException;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRing;
import tools.jackson.databind.JsonNode;

/**
 * A cluster's mission and placement, as one revision of its configuration has them.
 *
 * @param confirmed whether that revision was the latest when a node was asked
 */
record ClusterState(
    long revision, Mission mission, Placement placement, KeyRing keys, boolean confirmed) {
  static long revisionAt(NodeRequests requests, int node) throws IOException {
    String target =
        NodeRequests.target(
            "configuration", "known", Long.toString(Long.MAX_VALUE), "unconfirmed", "true");
    return requests.get(node, target).path("revision").asLong();
  }

  /** Every key that any agent has had, from a node that knows at least this revision. */
  KeyRing allKeysAt(NodeRequests requests, int node) throws IOException {
    JsonNode answer =
        requests.get(
            node, NodeRequests.target("configuration", "known", Long.toString(revision - 1)));
    if (!answer.has("keys")) {
      throw new IOException("it has not heard of revision " + revision);
    }
    return KeyRing.decode(answer.path("keys").binaryValue());
  }

  /** What the node knows if that is later than this, and otherwise this. */
  ClusterState orLater(NodeRequests requests, int node) throws IOException {
    JsonNode answer =
        requests.get(
            node,
            NodeRequests.target(
                "configuration",
                "known",
                Long.toString(revision),
                "old_keys",
                "false",
                "unconfirmed",
                "true"));
    boolean isLatest = answer.path("confirmed").asBoolean(false);
    if (!answer.has("mission")) {
      return new ClusterState(revision, mission, placement, keys, isLatest);
    }
    Placement told = Placement.read(new ByteReader(answer.path("placement").binaryValue()));
    return new ClusterState(
        answer.path("revision").asLong(),
        MissionCodec.decode(answer.path("mission").binaryValue()),
        // The folder may know of a revocation that this node has missed.
        isLatest || told.version() > placement.version() ? told : placement,
        KeyRing.decode(answer.path("keys").binaryValue()),
        isLatest);
  }

  /** This if it is confirmed. Otherwise the first that is, or the latest that any node knows. */
  ClusterState orBest(NodeRequests requests) {
    ClusterState best = this;
    for (int node = 0; node < best.placement.nodes().size() && !best.confirmed; node++) {
      try {
        best = best.orLater(requests.to(best.placement.nodes()), node);
      } catch (IOException | RefusedException _) {
        // One node has answered, which is all that a command needs while others are down.
      }
    }
    return best;
  }
}
