package jigsaw.server.http;

import java.util.Map;
import jigsaw.mission.control.KeyChanges;
import jigsaw.mission.control.Restores;
import jigsaw.wire.keys.RevokedKeys;

/** Reads the orders that follow a restore. */
final class RestoreActions {
  private RestoreActions() {}

  static void addTo(Map<String, AdminEndpoints.Action> actions) {
    actions.put("restore-resume", AdminActions.of(_ -> Restores.resume()));
    actions.put(
        "keys-recall",
        AdminActions.of(
            body -> KeyChanges.revokeAgain(RevokedKeys.decode(body.required("keys").binaryValue())),
            "keys"));
  }
}
