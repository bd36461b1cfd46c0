package jigsaw.node.http.orders;

import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.Invitations;
import jigsaw.control.orders.KeyChanges;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.report.Coverage;
import jigsaw.core.spec.Mission;
import jigsaw.node.http.request.JsonFields;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Reply;
import jigsaw.shard.Thefts;
import tools.jackson.databind.JsonNode;

/** Reads the orders that replace agents' keys and operators' tokens. */
final class SecretActions {
  private static final long MAX_GRACE_S = Duration.ofDays(365).toSeconds();
  private static final long DEFAULT_GRACE_S = Duration.ofDays(1).toSeconds();

  private SecretActions() {}

  static void addTo(Map<String, AdminEndpoints.Action> actions, NodeServices services) {
    actions.put(
        "key-rotate", AdminActions.of(body -> rotate(body, services), "keys", "grace_s", "until"));
    actions.put(
        "key-revoke", AdminActions.of(body -> revoke(body, services), "agent", "key", "stolen"));
    // The CA's key is on no node, so this only puts a renewal on record.
    actions.put("certificate-renew", AdminActions.of(SecretActions::noteCertificate, "name"));
    actions.put("join-token", JoinEndpoint.invite());
    actions.put("tokens-renew", AdminActions.of(SecretActions::renew, "admin_sha256", "read"));
  }

  private static Administration.Change rotate(JsonNode body, NodeServices services) {
    Map<String, String> keys = new TreeMap<>();
    body.path("keys").propertyNames().forEach(name -> keys.put(name, key(body.path("keys"), name)));
    long graceS =
        body.has("grace_s") ? OrderFields.whole(body, "grace_s", 0, MAX_GRACE_S) : DEFAULT_GRACE_S;
    if (keys.isEmpty()) {
      throw new IllegalArgumentException("'keys' must give a public key for each agent's name");
    }
    if (!body.has("until")) {
      return KeyChanges.rotate(keys, graceS * 1000);
    }
    long untilMs = OrderFields.timeMs(body, "until");
    long leftMs = untilMs - services.clock().nowMs();
    if (leftMs > MAX_GRACE_S * 1000) {
      throw new IllegalArgumentException("'until' must be within a year");
    }
    return KeyChanges.rotateUntil(
        keys, untilMs, leftMs > 0 ? _ -> false : logsSealedAfter(untilMs, services)::contains);
  }

  private static Set<Integer> logsSealedAfter(long timeMs, NodeServices services) {
    return Reply.awaitSilently(services.queries().situation()).agents().stream()
        .filter(heard -> heard.markedEndMs() > timeMs)
        .map(Coverage::agent)
        .collect(Collectors.toSet());
  }

  private static Administration.Change noteCertificate(JsonNode body) {
    List<String> changes = List.of("~ the certificate of " + JsonFields.text(body, "name"));
    return (current, _) -> new Outcome(current, changes);
  }

  private static Administration.Change revoke(JsonNode body, NodeServices services) {
    String agent = JsonFields.text(body, "agent");
    String key = key(body, "key");
    long stolenMs = OrderFields.timeMs(body, "stolen");
    Mission mission = services.administration().current().mission();
    KeyTheft dated =
        Reply.awaitSilently(Thefts.dated(mission, services.queries(), agent, stolenMs));
    return KeyChanges.revoke(agent, key, stolenMs, dated);
  }

  static Administration.Change renew(JsonNode body) {
    String admin = JsonFields.text(body, "admin_sha256");
    String read = JsonFields.text(body, "read");
    if (!admin.matches("[0-9a-f]{64}") || !read.matches("[\\w-]{32,}(\\.[0-9]+)*")) {
      throw new IllegalArgumentException(
          "'admin_sha256' must be 64 hex digits, and 'read' at least 32 URL-safe characters");
    } else if (admin.equals(OperatorTokens.sha256(read))) {
      throw new IllegalArgumentException("the two tokens must differ");
    }
    return (current, nowMs) -> {
      // The time keeps generations rising even after the whole cluster is restored from a backup.
      String earlier = current.settings().get(OperatorTokens.SETTING);
      long generation =
          Math.max(nowMs, earlier == null ? 1 : OperatorTokens.parse(earlier).generation() + 1);
      return new Outcome(
          Invitations.endAll(current, nowMs)
              .withSetting(
                  OperatorTokens.SETTING, new OperatorTokens(generation, admin, read).text()),
          List.of("~ the admin token and the read-only token"));
    };
  }

  /** In the one spelling that the roster uses, so that a used key is recognised. */
  static String key(JsonNode object, String field) {
    return Base64.getEncoder()
        .encodeToString(Base64.getDecoder().decode(MissionActions.key(object, field)));
  }
}
