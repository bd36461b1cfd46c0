package jigsaw.client;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.scope.WithheldMission;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRing;
import tools.jackson.databind.JsonNode;

/**
 * A cluster's mission and placement, as one revision of its configuration has them.
 *
 * @param confirmed whether that revision was the latest when a node was asked
 * @param stamp the latest that its holder has been given, which every node that is asked is shown
 */
record ClusterState(
    long revision,
    Mission mission,
    Placement placement,
    KeyRing keys,
    boolean confirmed,
    HistoryStamp stamp) {
  /** A person's folder has no mission, so any revision is later. */
  static ClusterState firstIn(ClusterFolder folder) {
    Mission mission = folder.mission();
    return new ClusterState(
        WithheldMission.is(mission) ? 0 : 1,
        mission,
        folder.latestPlacement(),
        KeyRing.NONE,
        false,
        folder.stamp());
  }

  static long revisionAt(NodeRequests requests, int node) throws IOException {
    String target =
        NodeRequests.target(
            "configuration", "known", Long.toString(Long.MAX_VALUE), "unconfirmed", "true");
    return requests.get(node, target).path("revision").asLong();
  }

  /** Returns true once the node has answered. */
  boolean showStampTo(NodeRequests requests, int node) throws IOException {
    return headAt(requests, node, stamp).has("revision");
  }

  /** Whether the node confirms that the folder has the present placement. It reads no mission. */
  static boolean isPlacedAsIn(ClusterFolder folder, NodeRequests requests, int node)
      throws IOException {
    JsonNode head = headAt(requests, node, folder.stamp());
    return head.path("confirmed").asBoolean(false)
        && head.path("placement_version").asLong(-1) == folder.latestPlacement().version();
  }

  private static JsonNode headAt(NodeRequests requests, int node, HistoryStamp shown)
      throws IOException {
    String all = Long.toString(Long.MAX_VALUE);
    String text = shown.equals(HistoryStamp.NONE) ? "" : shown.text();
    return requests.get(
        node,
        NodeRequests.target("configuration", "known", all, "stamp", text, "unconfirmed", "true"));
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
                "stamp",
                stamp.equals(HistoryStamp.NONE) ? "" : stamp.text(),
                "old_keys",
                "false",
                "unconfirmed",
                "true"));
    boolean isLatest = answer.path("confirmed").asBoolean(false);
    HistoryStamp later = stamp.orLater(HistoryStamp.parse(answer.path("stamp").asString()));
    if (!answer.has("mission")) {
      return new ClusterState(revision, mission, placement, keys, isLatest, later);
    }
    Placement told = Placement.read(new ByteReader(answer.path("placement").binaryValue()));
    return new ClusterState(
        answer.path("revision").asLong(),
        MissionCodec.decode(answer.path("mission").binaryValue()),
        // The folder may know of a revocation that this node has missed.
        isLatest || told.version() > placement.version()
            ? told
            : revision == 0 ? told.knowing(placement.nodes()) : placement,
        KeyRing.decode(answer.path("keys").binaryValue()),
        isLatest,
        later);
  }

  /**
   * This if it is confirmed. Otherwise the first that is, or the latest that any node knows. Each
   * node takes a while to find that it cannot confirm, so all are asked side by side.
   */
  ClusterState orBest(NodeRequests requests) {
    ClusterState best = this;
    for (int asked = 0; asked < best.placement.nodes().size() && !best.confirmed; ) {
      int first = asked;
      asked = best.placement.nodes().size();
      best = best.bestFrom(requests.to(best.placement.nodes()), first);
    }
    return best;
  }

  private ClusterState bestFrom(NodeRequests requests, int firstNode) {
    BlockingQueue<ClusterState> answers = new LinkedBlockingQueue<>();
    List<Thread> askers =
        IntStream.range(firstNode, placement.nodes().size())
            .mapToObj(node -> Thread.startVirtualThread(() -> answers.add(orSame(requests, node))))
            .toList();
    ClusterState best = this;
    try {
      for (int left = askers.size(); left > 0 && !best.confirmed; left--) {
        ClusterState answer = answers.take();
        best = answer.confirmed || answer.revision > best.revision ? answer : best;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return best;
  }

  /** One node has answered, which is all that a command needs while others are down. */
  private ClusterState orSame(NodeRequests requests, int node) {
    try {
      return orLater(requests, node);
    } catch (IOException | RuntimeException _) {
      return this;
    }
  }
}
