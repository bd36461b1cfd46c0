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

  /** What the node knows if that is later than this, and otherwise this. */
  ClusterState orLater(NodeRequests requests, int node) throws IOException {
    JsonNode answer =
        requests.get(node, NodeRequests.target("configuration", "known", Long.toString(revision)));
    return answer.has("mission")
        ? new ClusterState(
            answer.path("revision").asLong(),
            MissionCodec.decode(answer.path("mission").binaryValue()),
            Placement.read(new ByteReader(answer.path("placement").binaryValue())),
            KeyRing.decode(answer.path("keys").binaryValue()))
        : this;
  }
}
