package jigsaw.operator.alert;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import tools.jackson.databind.node.ObjectNode;

/** A fault of the monitor itself, which can end and come back. */
sealed interface MonitorFault {
  List<String> KINDS = List.of("node", "shard", "region", "restore");

  /** What the ids of its alerts begin with. */
  String name();

  ObjectNode content(String id);

  String began(long sinceMs);

  String ended();

  default Alert firing(String id, long sinceMs) {
    ObjectNode content = content(id).put("summary", began(sinceMs));
    return new Alert(content.putNull("resolved"), true, sinceMs, 0);
  }

  default Alert resolved(String id, long sinceMs, long nowMs) {
    ObjectNode content = content(id).put("summary", ended());
    return new Alert(content.put("resolved", Times.format(nowMs)), false, sinceMs, nowMs);
  }

  private static ObjectNode about(String id, String kind, String severity) {
    if (!KINDS.contains(kind)) {
      throw new IllegalArgumentException(kind);
    }
    return Json.MAPPER.createObjectNode().put("id", id).put("kind", kind).put("severity", severity);
  }

  record OfNode(String node) implements MonitorFault {
    @Override
    public String name() {
      return "node-" + node;
    }

    @Override
    public ObjectNode content(String id) {
      return about(id, "node", "warning").put("node", node);
    }

    @Override
    public String began(long sinceMs) {
      return "Node %s has not served since %s".formatted(node, Times.format(sinceMs));
    }

    @Override
    public String ended() {
      return "Node " + node + " serves again, or is revoked";
    }
  }

  /**
   * What a node says that hears no other. It is critical because those may be down. If they are
   * not, they send {@link OfNode} under the same id, and a webhook pages once.
   *
   * @param ownId for Alertmanager, where one id cannot have two severities
   */
  record Alone(String node, boolean ownId) implements MonitorFault {
    @Override
    public String name() {
      return ownId ? "alone-" + node : new OfNode(node).name();
    }

    @Override
    public ObjectNode content(String id) {
      return about(id, "node", "critical").put("node", node);
    }

    @Override
    public String began(long sinceMs) {
      return "Node %s has heard no other node since %s. It is cut off, or else they are down and nothing is judged"
          .formatted(node, Times.format(sinceMs));
    }

    @Override
    public String ended() {
      return new OfNode(node).ended();
    }
  }

  /** It is critical because no breach at its places can page meanwhile. */
  record OfShard(int shard) implements MonitorFault {
    @Override
    public String name() {
      return "shard-" + shard;
    }

    @Override
    public ObjectNode content(String id) {
      return about(id, "shard", "critical").put("shard", shard);
    }

    @Override
    public String began(long sinceMs) {
      return "Shard %d is away or has stopped deciding, so its places are unavailable since %s"
          .formatted(shard, Times.format(sinceMs));
    }

    @Override
    public String ended() {
      return "Shard " + shard + " decides again";
    }
  }

  /** Another region says this, since one whose nodes are all dead can say nothing. */
  record OfRegion(String region) implements MonitorFault {
    @Override
    public String name() {
      return "region-" + URLEncoder.encode(region, StandardCharsets.UTF_8);
    }

    @Override
    public ObjectNode content(String id) {
      ObjectNode content = about(id, "region", "critical").put(Alert.REGION_LABEL, region);
      content.putArray("regions").add(region);
      return content;
    }

    @Override
    public String began(long sinceMs) {
      return "No node of region %s has answered since %s. It is cut off, or else it is down and judges nothing"
          .formatted(region, Times.format(sinceMs));
    }

    @Override
    public String ended() {
      return "Region " + region + " answers again";
    }
  }

  /** It is critical because no breach can page meanwhile. */
  record AfterRestore() implements MonitorFault {
    @Override
    public String name() {
      return "restore";
    }

    @Override
    public ObjectNode content(String id) {
      return about(id, "restore", "critical");
    }

    @Override
    public String began(long sinceMs) {
      return "The cluster was restored or has lost orders, and judges nothing since %s until 'jigsaw cluster resume'"
          .formatted(Times.format(sinceMs));
    }

    @Override
    public String ended() {
      return "The cluster judges again. It has forgotten the alerts that it sent between the backup and the restore";
    }
  }
}
