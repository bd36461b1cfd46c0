package jigsaw.cli.cluster;

import jigsaw.cli.io.OrderOptions;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterFolder;
import jigsaw.client.RefusedException;
import jigsaw.client.folder.Withdrawals;
import jigsaw.files.text.Json;
import tools.jackson.databind.node.ObjectNode;

/** Gives a region that has lost orders the {@link Withdrawals} of this folder again. */
final class EndedTrust {
  private EndedTrust() {}

  static void recallAccess(OrderOptions order) {
    Withdrawals given = order.folder().withdrawals();
    if (!given.equals(Withdrawals.NONE)) {
      send(
          order,
          "access-recall",
          Json.MAPPER.createObjectNode().put("withdrawals", given.encode()));
    }
  }

  /** It comes last, since it ends the old token with which the command may have been given. */
  static void recallTokens(OrderOptions order) {
    ClusterFolder folder = order.folder();
    if (folder.hasRenewedTokens()) {
      Withdrawals given = folder.withdrawals();
      send(
          order,
          "tokens-recall",
          Json.MAPPER
              .createObjectNode()
              .put("admin_sha256", given.adminSha256())
              .put("read", folder.readToken())
              .put("renewed_ms", given.renewedMs()));
    }
  }

  /** A confined admin may not give these orders. */
  private static void send(OrderOptions order, String action, ObjectNode fields) {
    try {
      var _ = order.sendUnlessIdle(action, fields, _ -> {});
    } catch (RefusedException e) {
      System.err.println(
          Output.printable(
              "Repeat any lost 'cluster revoke', 'access remove' or 'key renew-tokens', since this command cannot: "
                  + e.getMessage()));
    }
  }
}
