package jigsaw.node.http;

import io.javalin.config.JavalinConfig;
import io.javalin.http.Handler;
import io.javalin.http.HttpStatus;
import java.util.function.BooleanSupplier;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.status.Batched;

/** What a supervisor may ask with no token. So the answers say nothing but 200 or 503. */
final class Probes {
  private Probes() {}

  static void route(JavalinConfig config, BooleanSupplier serves, BooleanSupplier isReady) {
    // A restart cures no wait for other nodes, and can prolong it. So this asks nothing of them.
    add(config, "/livez", () -> true);
    add(config, "/healthz", serves);
    // This check calls the other nodes. Strangers who ask often must not multiply that work.
    Batched<Boolean> ready = new Batched<>(isReady::getAsBoolean);
    add(config, "/readyz", () -> serves.getAsBoolean() && Reply.awaitSilently(ready.get()));
  }

  private static void add(JavalinConfig config, String path, BooleanSupplier check) {
    Handler handler =
        request -> request.status(passes(check) ? HttpStatus.OK : HttpStatus.SERVICE_UNAVAILABLE);
    config.routes.get(path, handler);
    config.routes.head(path, handler);
  }

  private static boolean passes(BooleanSupplier check) {
    try {
      return check.getAsBoolean();
    } catch (ApiException cannotTell) {
      return false;
    }
  }
}
