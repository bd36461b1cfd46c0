package jigsaw.node.http.orders;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import jigsaw.api.configuration.Order;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.files.text.Json;
import jigsaw.node.http.request.ConfirmedAnswers;
import tools.jackson.databind.node.ObjectNode;

/** Carries out orders in this node's own region, and describes them as the API does. */
record LocalOrders(Administration administration, LongSupplier clockMs) {
  /** What the change would do. It blocks until the configuration is confirmed. */
  ObjectNode rehearse(Administration.Change change) {
    new ConfirmedAnswers(administration).require();
    Outcome outcome = change.applyTo(administration.current(), clockMs.getAsLong());
    ObjectNode document = Json.MAPPER.createObjectNode().put("dry_run", true);
    outcome.changes().forEach(document.putArray("changes")::add);
    return document;
  }

  CompletableFuture<ObjectNode> commit(Order order, Administration.Change change) {
    Administration.Change abridged =
        (current, nowMs) -> {
          Outcome outcome = change.applyTo(current, nowMs);
          return new Outcome(outcome.next(), Outcome.abridged(outcome.changes()));
        };
    return administration.commit(order, abridged).thenApply(AdminEndpoints::toJson);
  }

  ObjectNode stamped(ObjectNode entry) {
    return entry.put("stamp", administration.histories().stamp().text());
  }
}
