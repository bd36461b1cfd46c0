package jigsaw.node;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.client.NodeFolder;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.control.admin.Administration;
import jigsaw.control.orders.KeyChanges;
import jigsaw.control.placement.NodeChanges;
import jigsaw.host.Loop;
import jigsaw.node.roles.Node;
import jigsaw.node.roles.SharedTokens;
import jigsaw.regions.takeover.LostWithdrawals;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.RevokedKeys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the nodes, the tokens and the revoked keys in the node's folder, where they outlive its
 * data, and orders them again if a restore has made the cluster forget them.
 */
final class FolderKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(FolderKeeper.class);
  private static final long RETRY_MICROS = 5_000_000;

  private final NodeFolder folder;
  private final Node node;
  private final Loop loop;
  private volatile boolean takesRevokedKey = true;
  private boolean ordering;

  FolderKeeper(NodeFolder folder, Node node, Loop loop) {
    this.folder = folder;
    this.node = node;
    this.loop = loop;
    node.control().whenConfirmed(loop, this::remind);
    node.onceRegional(_ -> new SharedTokens(node, loop).start());
  }

  /** Whether the node's configuration would let in a revoked key. Any thread may ask. */
  boolean takesRevokedKey() {
    return takesRevokedKey;
  }

  /** On the loop. */
  void follow(Configuration latest) {
    folder.remember(latest.placement());
    folder.remember(latest.regionMap());
    folder.tokens(latest.settings());
    folder.remember(RevokedKeys.in(latest.mission(), latest.keys()));
    takesRevokedKey = !folder.revokedKeys().unknownTo(latest.mission(), latest.keys()).isEmpty();
    remind();
  }

  private void remind() {
    if (ordering || !node.control().confirmed()) {
      return;
    }
    Configuration known = node.control().current();
    RevokedKeys revoked = folder.revokedKeys();
    OperatorTokens tokens = folder.tokens(Map.of());
    List<Placement.Node> nodes = folder.latestPlacement().nodes();
    if (!revoked.unknownTo(known.mission(), known.keys()).isEmpty()) {
      order("key-revoke", known, KeyChanges.revokeAgain(revoked));
    } else if (tokens.supersede(known.settings())) {
      order("tokens-renew", known, LostWithdrawals.renewal(tokens));
    } else if (!known.placement().knowing(nodes).equals(known.placement())) {
      order("nodes-recall", known, NodeChanges.recall(nodes));
    }
  }

  private void order(String action, Configuration known, Administration.Change change) {
    String id = "%s by %s at %s".formatted(action, folder.name(), known.revision());
    Order order =
        new Order(id, "the cluster", action, "the folder of " + folder.name() + " has it");
    ordering = true;
    CompletableFuture<?> _ =
        node.administration()
            .commit(order, change)
            .whenCompleteAsync(
                (_, failure) -> {
                  boolean stuck =
                      failure != null && node.control().current().revision() == known.revision();
                  if (stuck) {
                    LOG.warn("Cannot give the lost order {} again: {}", action, failure.toString());
                  }
                  loop.schedule(stuck ? RETRY_MICROS : 0, this::goOn);
                },
                loop);
  }

  private void goOn() {
    ordering = false;
    remind();
  }
}
