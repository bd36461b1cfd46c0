package jigsaw.system;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import jigsaw.files.text.Json;
import tools.jackson.databind.JsonNode;

/** A receiver of alerts on loopback, which answers 500 for a while after its first call. */
final class Webhook implements AutoCloseable {
  final List<JsonNode> refused = new CopyOnWriteArrayList<>();
  final List<JsonNode> accepted = new CopyOnWriteArrayList<>();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private Instant recovers = Instant.MAX;

  Webhook(Duration outage) throws IOException {
    server.createContext(
        "/",
        call -> {
          recovers = refused.isEmpty() ? Instant.now().plus(outage) : recovers;
          boolean down = Instant.now().isBefore(recovers);
          (down ? refused : accepted).add(Json.MAPPER.readTree(call.getRequestBody()));
          call.sendResponseHeaders(down ? 500 : 204, -1);
          call.close();
        });
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/hook";
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
