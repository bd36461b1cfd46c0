package jigsaw.client.admin;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.Credential;
import jigsaw.client.Failover;
import jigsaw.client.NodeRequests;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.Placement;
import tools.jackson.databind.node.ObjectNode;

/** Gives a cluster orders, with the admin token. Any thread may call it. Calls block. */
public final class AdminClient {
  private final ClusterFolder folder;
  private final NodeRequests requests;
  private final Failover failover;

  public AdminClient(ClusterFolder folder) {
    this(folder, "");
  }

  /** One that puts nothing to the named node, whose word that an order counts is worth nothing. */
  public AdminClient(ClusterFolder folder, String shunned) {
    this.folder = folder;
    // Any node of a regional cluster passes an order on.
    List<Placement.Node> nodes =
        folder.spansRegions() ? folder.latestNodes() : ClusterClient.nodesOf(folder);
    requests =
        new NodeRequests(
            nodes.stream()
                .map(node -> node.name().equals(shunned) ? node.revoked() : node)
                .toList(),
            folder.trust().sslContext(),
            folder.forOrders());
    failover = new Failover(requests);
  }

  /**
   * Commits an order. It counts once, however many nodes it has to be put to.
   *
   * @return its audit entry
   * @throws RefusedException if nothing was changed
   * @throws UnreachableException if that is not known; the audit log will tell
   */
  public ObjectNode commit(String action, ObjectNode fields, String who, String reason) {
    ObjectNode body = fields.deepCopy().put("id", UUID.randomUUID().toString());
    ObjectNode entry = post(action, body.put("who", who).put("reason", reason));
    folder.forEachRegionIn(
        entry,
        (part, own) -> {
          part.remember(HistoryStamp.parse(own.path("stamp").asString()));
          own.remove("stamp");
          folder.withdraw(
              kept -> kept.after(action, fields, Times.parse(own.path("at").asString())));
        });
    return entry;
  }

  /** What the order would change. */
  public ObjectNode dryRun(String action, ObjectNode fields) {
    return post(action, fields.deepCopy().put("dry_run", true));
  }

  /** Copies a running node's data into a new folder, and puts that on record. */
  public void backUp(int node, Path backup, String who, String reason, boolean acceptLoss) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("who", who).put("reason", reason);
    body.put("accept_loss", acceptLoss);
    try (InputStream archive = requests.postForBytes(node, NodeRequests.target("backup"), body)) {
      NodeBackup.unpack(new BufferedInputStream(archive, 1 << 16), backup);
    } catch (IOException e) {
      throw new UnreachableException(
          backup + " is no finished backup. " + requests.describe(node, e));
    }
  }

  private ObjectNode post(String action, ObjectNode body) {
    String target = NodeRequests.target("admin/" + action);
    return failover.ask(
        List.of(),
        node -> post(node, target, body.put("now", Long.toString(System.currentTimeMillis()))));
  }

  /** An order that replaces the admin token may have committed without its answer arriving. */
  private ObjectNode post(int node, String target, ObjectNode body) throws IOException {
    try {
      return requests.post(node, target, body);
    } catch (RefusedException refused) {
      for (String token :
          refused.isOfToken() ? folder.unconfirmedAdminTokens() : List.<String>of()) {
        if (isTaken(node, token)) {
          folder.useAdminToken(token);
          return requests.with(Credential.of(token)).post(node, target, body);
        }
      }
      throw refused;
    }
  }

  private boolean isTaken(int node, String token) throws IOException {
    try {
      requests.with(Credential.of(token)).get(node, NodeRequests.target("time"));
      return true;
    } catch (RefusedException _) {
      return false;
    }
  }
}
