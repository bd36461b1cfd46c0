package jigsaw.node.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.node.http.orders.AdminEndpoints;
import jigsaw.node.http.request.Reply;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The OpenAPI description. It is read only when asked for, as that would slow a start. */
final class ApiDescription {
  private final List<String> paths = new ArrayList<>();
  private final Map<String, AdminEndpoints.Action> orders = new LinkedHashMap<>();

  /**
   * A route that the file lacks is listed with no content, which fails the test of the description.
   */
  void list(String path) {
    paths.add(path);
  }

  void addOrder(String name, AdminEndpoints.Action action) {
    orders.put(name, action);
  }

  private static void describe(ObjectNode document, String name, AdminEndpoints.Action action) {
    ObjectNode post =
        document.withObjectProperty("paths").putObject("/v1/admin/" + name).putObject("post");
    post.put(
        "summary",
        "The order "
            + name
            + ". It needs the admin token, and who and reason unless it is a dry run");
    ObjectNode body =
        post.putObject("requestBody")
            .putObject("content")
            .putObject("application/json")
            .putObject("schema");
    ObjectNode fields =
        body.put("type", "object").put("additionalProperties", false).putObject("properties");
    Stream.concat(action.fields().stream(), AdminEndpoints.COMMON_FIELDS.stream())
        .forEach(fields::putObject);
    ObjectNode responses = post.putObject("responses");
    responses.putObject("200").put("description", "The audit entry or, for a dry run, the changes");
    responses.putObject("default").put("$ref", "#/components/responses/Error");
  }

  void serve(Context request, Reply reply) throws IOException {
    ObjectNode document =
        (ObjectNode)
            new YAMLMapper().readTree(ApiDescription.class.getResourceAsStream("/openapi.yaml"));
    paths.forEach(document.withObjectProperty("paths")::withObjectProperty);
    orders.forEach((name, action) -> describe(document, name, action));
    reply.document(document);
  }
}
