package jigsaw.node.http.orders;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jigsaw.consensus.Group;
import jigsaw.files.text.Json;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Tokens;
import jigsaw.wire.Placement;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * This node's Raft members that wait at the start-up gate, and the override. It cannot be an order
 * like the others, as the control group that commits those may be one that waits.
 */
public final class GateEndpoints {
  private final Supplier<List<Group>> groups;
  private final Supplier<Placement> placement;
  private final Supplier<Tokens> tokens;

  public GateEndpoints(
      Supplier<List<Group>> groups, Supplier<Placement> placement, Supplier<Tokens> tokens) {
    this.tokens = tokens;
    this.groups = groups;
    this.placement = placement;
  }

  public void waiting(Context request, Reply reply) throws IOException {
    ObjectNode document = Json.MAPPER.createObjectNode();
    ArrayNode waiting = document.putArray("waiting");
    List<Placement.Node> nodes = placement.get().nodes();
    for (Group group : atTheGate()) {
      ArrayNode awaited =
          waiting.addObject().put("group", group.status().name()).putArray("awaited");
      for (int node : group.status().awaited()) {
        awaited.add(node < nodes.size() ? nodes.get(node).name() : "a newer node");
      }
    }
    reply.document(document);
  }

  public void override(Context request, Reply reply) throws IOException {
    AdminEndpoints.requireNoTerms(request);
    // The body may have come long after the token.
    tokens.get().admit(request);
    ObjectNode document = Json.MAPPER.createObjectNode();
    ArrayNode outcomes = document.putArray("outcomes");
    for (Group group : atTheGate()) {
      CompletableFuture<String> outcome = new CompletableFuture<>();
      group.overrideGate(outcome::complete);
      outcomes.add(Reply.awaitSilently(outcome));
    }
    reply.document(document);
  }

  private List<Group> atTheGate() {
    return groups.get().stream().filter(group -> !group.status().awaited().isEmpty()).toList();
  }
}
