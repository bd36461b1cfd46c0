package jigsaw.node.http.orders;

import io.javalin.http.Context;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Reply;
import jigsaw.operator.alert.route.AlertRoute;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Every order that the API takes, by its name under {@code /v1/admin/}. */
public final class AdminActions {
  private AdminActions() {}

  public static Map<String, AdminEndpoints.Action> all(NodeServices services) {
    Map<String, AdminEndpoints.Action> actions = new LinkedHashMap<>();
    // These only go on record.
    for (String name : List.of("note", "restart", "gate-override")) {
      actions.put(name, of(_ -> (current, _) -> new Outcome(current, List.of())));
    }
    actions.put("alerts-add", of(AlertRoute::adding, AlertRoute.FIELDS.toArray(String[]::new)));
    actions.put("alerts-remove", of(AlertRoute::removing, "name"));
    actions.put(
        "finalize",
        of(
            body ->
                Reply.awaitSilently(
                    services.finalization().apply(OrderFields.flag(body, "dry_run")))));
    MissionActions.addTo(actions);
    MirrorEndpoints.addTo(actions, services);
    NodeActions.addTo(actions, services);
    RestoreActions.addTo(actions, services);
    RetentionActions.addTo(actions);
    SecretActions.addTo(actions, services);
    StandDownActions.addTo(actions, services);
    TileActions.addTo(actions);
    return actions;
  }

  /** The same action, with this as its {@link AdminEndpoints.Action#address}. */
  public static AdminEndpoints.Action addressed(
      AdminEndpoints.Action action, BiConsumer<ObjectNode, Context> address) {
    return new Steps(action.fields(), address, action::read, action::followUp);
  }

  /** The same action, with this as its {@link AdminEndpoints.Action#followUp}. */
  static AdminEndpoints.Action followedBy(
      AdminEndpoints.Action action, Consumer<ObjectNode> followUp) {
    return new Steps(action.fields(), action::address, action::read, followUp);
  }

  private record Steps(
      List<String> fields,
      BiConsumer<ObjectNode, Context> addresser,
      Function<JsonNode, Administration.Change> reader,
      Consumer<ObjectNode> follower)
      implements AdminEndpoints.Action {
    @Override
    public void address(ObjectNode body, Context request) {
      addresser.accept(body, request);
    }

    @Override
    public Administration.Change read(JsonNode body) {
      return reader.apply(body);
    }

    @Override
    public void followUp(ObjectNode entry) {
      follower.accept(entry);
    }
  }

  public static AdminEndpoints.Action of(
      Function<JsonNode, Administration.Change> reader, String... fields) {
    return new Steps(List.of(fields), (_, _) -> {}, reader, _ -> {});
  }
}
