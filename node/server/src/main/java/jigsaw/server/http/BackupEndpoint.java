package jigsaw.server.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import jigsaw.mission.control.Administration;
import jigsaw.mission.control.Order;
import jigsaw.mission.control.Outcome;
import jigsaw.server.backup.FreezableHost;
import jigsaw.server.backup.FrozenData;

/** Puts a backup of this node on record, and sends it. */
record BackupEndpoint(String node, Administration administration, FreezableHost data) {
  void backup(Context request, Reply reply) throws IOException {
    Order order = AdminEndpoints.plainOrderIn(request, "backup");
    List<String> changes = List.of("a copy of the data of " + node);
    Reply.awaitSilently(administration.commit(order, (now, _) -> new Outcome(now, changes)));
    try (FrozenData frozen = data.freeze()) {
      frozen.writeTo(reply.begin("application/zip"));
    }
  }
}
