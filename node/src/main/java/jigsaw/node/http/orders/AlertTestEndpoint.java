package jigsaw.node.http.orders;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import jigsaw.control.admin.Administration;
import jigsaw.core.rule.Setting;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Background;
import jigsaw.node.http.request.ConfirmedAnswers;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Rights;
import jigsaw.node.http.request.Tokens;
import jigsaw.operator.access.Person;
import jigsaw.operator.alert.Dispatcher;
import jigsaw.operator.alert.route.AlertRoute;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends a test alert to one of this region's routes, and says how the receiver took it. That is no
 * order, since it changes nothing in the cluster.
 */
public record AlertTestEndpoint(Administration administration, Dispatcher dispatcher, String node) {
  public static final String PATH = "/v1/alerts/test";

  public void test(Context request, Reply reply) throws IOException {
    JsonNode body =
        AdminEndpoints.termsOf(request, List.of("name", "severity", "id", "who", "reason"));
    String name = body.path("name").asString("");
    String severity = body.path("severity").asString("warning");
    if (!Setting.SEVERITY.words().contains(severity)) {
      throw ApiException.badRequest(
          Spelling.unknown("severity", severity, Setting.SEVERITY.words()));
    }
    Person caller = Tokens.callerOf(request);
    new ConfirmedAnswers(administration).require();
    List<AlertRoute> routes =
        AlertRoute.in(administration.current()).stream()
            .filter(route -> !caller.isConfined() || isOnlyFor(caller.regions(), route))
            .toList();
    List<String> names = routes.stream().map(AlertRoute::name).toList();
    Rights.require(!caller.isConfined() || names.contains(name), caller, "test " + name);
    if (!names.contains(name)) {
      throw ApiException.notFound(Spelling.unknown("route", name, names));
    }
    AlertRoute route = routes.get(names.indexOf(name));
    String failure = reply.awaitDocument(Background.inBackground(() -> send(route, severity)));
    ObjectNode document = Json.MAPPER.createObjectNode().put("name", name).put("node", node);
    reply.document(document.put("delivered", failure.isEmpty()).put("failure", failure));
  }

  private String send(AlertRoute route, String severity) {
    try {
      return dispatcher.test(route, severity);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw ApiException.unavailable("the node is stopping");
    }
  }

  private static boolean isOnlyFor(List<String> regions, AlertRoute route) {
    return !route.regions().isEmpty()
        && route.regions().stream().allMatch(region -> Unicode.contains(regions, region));
  }
}
