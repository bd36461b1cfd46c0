package jigsaw.node.http.orders;

import java.util.List;
import java.util.Map;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.client.folder.Withdrawals;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.KeyChanges;
import jigsaw.node.http.request.JsonFields;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Reply;
import jigsaw.regions.takeover.LostWithdrawals;
import jigsaw.wire.keys.RevokedKeys;
import tools.jackson.databind.JsonNode;

/** Reads the orders that follow a restore. */
final class RestoreActions {
  private RestoreActions() {}

  static void addTo(Map<String, AdminEndpoints.Action> actions, NodeServices services) {
    actions.put(
        "restore-resume", AdminActions.of(_ -> Reply.awaitSilently(services.resumption().get())));
    actions.put(
        "access-recall",
        AdminActions.of(
            body ->
                LostWithdrawals.recall(
                    Withdrawals.decode(body.required("withdrawals").binaryValue())),
            "withdrawals"));
    actions.put(
        "tokens-recall",
        AdminActions.of(RestoreActions::recallTokens, "admin_sha256", "read", "renewed_ms"));
    actions.put(
        "keys-recall",
        AdminActions.of(
            body -> KeyChanges.revokeAgain(RevokedKeys.decode(body.required("keys").binaryValue())),
            "keys"));
  }

  /** It changes nothing if those tokens are in force, or later ones. */
  private static Administration.Change recallTokens(JsonNode body) {
    Administration.Change renewal = SecretActions.renew(body);
    OperatorTokens lost =
        new OperatorTokens(
            OrderFields.whole(body, "renewed_ms", 1, Long.MAX_VALUE),
            JsonFields.text(body, "admin_sha256"),
            JsonFields.text(body, "read"));
    return (current, nowMs) ->
        lost.supersede(current.settings())
            ? renewal.applyTo(current, Math.min(nowMs, lost.generation()))
            : new Outcome(current, List.of());
  }
}
