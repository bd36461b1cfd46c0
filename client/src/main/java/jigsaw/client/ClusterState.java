package jigsaw.client;

import java.io.IOException;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRing;
import tools.jackson.databind.JsonNode;

/** A cluster's mission and placement, as one revision of its configuration has them. */
record ClusterState(long revision, Mission mission, Placement placement, KeyRing keys) {
  static long revisionAt(NodeRequests requests, int node) throws IOException {
    String target = NodeRequests.target("configuration", "known", Long.toString(Long.MAX_VALUE));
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
                "configuration", "known", Long.toString(revision), "old_keys", "false"));
    return answer.has("mission")
        ? new ClusterState(
            answer.path("revision").asLong(),
            MissionCodec.decode(answer.path("mission").binaryValue()),
            Placement.read(new ByteReader(answer.path("placement").binaryValue())),
            KeyRing.decode(answer.path("keys").binaryValue()))
        : this;
  }
}
