package jigsaw.cli.cluster;

import java.util.List;
import jigsaw.cli.io.OrderOptions;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.files.text.Json;
import jigsaw.operator.access.People;
import jigsaw.operator.access.Person;
import tools.jackson.databind.JsonNode;

/** Sees to it that a node's revocation ends the named tokens, whichever release carried it out. */
final class NamedTokens {
  private NamedTokens() {}

  /** Returns what is left to do. A node of 0.6.0 can end a token only by removing its name. */
  static String endWith(JsonNode revocation, OrderOptions order) {
    if (revocation
        .path("changes")
        .valueStream()
        .anyMatch(line -> line.asString().endsWith(People.EARLIER_TOKENS))) {
      return "'jigsaw access add' each name of 'jigsaw access list' again.";
    }
    // Until the last admin's token has ended, a thief can add another.
    for (List<JsonNode> left = holders(order); !left.isEmpty(); left = holders(order)) {
      for (JsonNode person : left) {
        System.err.println(Output.printable("Removing " + person));
        var _ =
            order.sendUnlessIdle(
                "access-remove", Json.MAPPER.createObjectNode().set("name", person.path("name")));
      }
    }
    return "'jigsaw access add' each removed name again. Remove any that a cut-off region has added.";
  }

  private static List<JsonNode> holders(OrderOptions order) {
    ClusterFolder folder = order.folder();
    return ClusterClient.connect(folder.withToken(folder.forOrders()))
        .requireConfirmed()
        .document("access")
        .path("people")
        .valueStream()
        .filter(one -> Person.mayBeCalled(one.path("name").asString()) && !one.has("token_ended"))
        .toList();
  }
}
