package jigsaw.node.http.orders;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import jigsaw.control.admin.Administration;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Tokens;
import jigsaw.operator.access.People;
import jigsaw.operator.access.Warrant;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Carries its giver's {@link Warrant} with an order, whose node may not have heard of its end. */
final class OrderWarrant {
  /** No caller can send this field. */
  static final String FIELD = "givers_warrant";

  /** Nor this, which has what the sign-on provider knows the giver by. */
  static final String ACCOUNT = "givers_account";

  private OrderWarrant() {}

  static void write(Context request, ObjectNode body) {
    body.put(FIELD, Tokens.grantsOf(request).warrant().text());
    Tokens.accountOf(request).ifPresent(account -> body.put(ACCOUNT, account));
  }

  static Warrant in(JsonNode body) {
    return Warrant.parse(body.path(FIELD).asString(""));
  }

  /** The same change, which fails where its giver has lost their rights or oversteps them. */
  static Administration.Change around(String order, JsonNode body, Administration.Change change) {
    return (current, nowMs) -> {
      People people = new People(current.settings());
      if (people.hasEnded(in(body))) {
        throw new ApiException(HttpStatus.UNAUTHORIZED, "this name's access has ended");
      } else if (people.suspends(in(body))) {
        throw new ApiException(HttpStatus.UNAUTHORIZED, Tokens.SUSPENDED);
      }
      return Confinement.around(order, body, change).applyTo(current, nowMs);
    };
  }
}
