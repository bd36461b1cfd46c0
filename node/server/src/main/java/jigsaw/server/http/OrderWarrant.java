package jigsaw.server.http;

import io.javalin.http.HttpStatus;
import jigsaw.mission.control.Administration;
import jigsaw.operator.access.People;
import jigsaw.operator.access.Warrant;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Carries its giver's {@link Warrant} with an order, whose node may not have heard of its end. */
final class OrderWarrant {
  /** No caller can send this field. */
  static final String FIELD = "givers_warrant";

  private OrderWarrant() {}

  static void write(Warrant warrant, ObjectNode body) {
    body.put(FIELD, warrant.text());
  }

  static Warrant in(JsonNode body) {
    return Warrant.parse(body.path(FIELD).asString(""));
  }

  /** The same change, which fails where its giver has lost their rights or oversteps them. */
  static Administration.Change around(String order, JsonNode body, Administration.Change change) {
    return (current, nowMs) -> {
      if (new People(current.settings()).hasEnded(in(body))) {
        throw new ApiException(HttpStatus.UNAUTHORIZED, "this name's access has ended");
      }
      return Confinement.around(order, body, change).applyTo(current, nowMs);
    };
  }
}
