package jigsaw.node.http.orders;

import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.Plan;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.client.reading.Polling;
import jigsaw.control.admin.Administration;
import jigsaw.control.placement.Restores;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.ConfirmedAnswers;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.JsonFields;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Rights;
import jigsaw.node.http.request.Tokens;
import jigsaw.wire.Histories;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.keys.KeyRing;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The configuration, the audit log, and the one path by which orders change them. */
public final class AdminEndpoints {
  private static final Duration DOUBT_PATIENCE = Duration.ofSeconds(2);
  private static final int TERMS_DIGEST_CHARS = 32;
  public static final List<String> COMMON_FIELDS =
      List.of("id", "who", "reason", "dry_run", "now", "region");
  private static final long MAX_CLOCK_GAP_MS = 5000;

  /**
   * These count from the cluster's time unless they name a time, and Clears may come to rest on it.
   */
  private static final Set<String> TIMED =
      Set.of(
          "mission-apply",
          "agent-retire",
          "agent-reenrol",
          "gateway-reenrol",
          "agent-stand-down",
          "agent-resume",
          "key-rotate");

  private final Administration administration;
  private final ConfirmedAnswers confirmed;
  private final LongSupplier clockMs;
  private final Supplier<Tokens> tokens;
  private final LocalOrders local;
  private final Gateway gateway;

  /** Done once the cluster has regions. */
  private final CompletableFuture<OrderRouter> router = new CompletableFuture<>();

  /** One kind of order: {@code POST /v1/admin/<name>}. */
  public interface Action {
    /** The fields of the body that it reads; any other is refused. */
    List<String> fields();

    /**
     * The change that the body asks for.
     *
     * @throws IllegalArgumentException if the body makes no sense
     */
    Administration.Change read(JsonNode body);

    /** Looks up what the body names, and may give it the region that keeps that. It may block. */
    default void address(ObjectNode body, Context request) {}

    /** Runs in a region that has committed it, and may add to the answer. It may block. */
    default void followUp(ObjectNode entry) {}
  }

  public AdminEndpoints(
      Administration administration,
      LongSupplier clockMs,
      Supplier<Tokens> tokens,
      Gateway gateway) {
    this.gateway = gateway;
    this.tokens = tokens;
    this.clockMs = clockMs;
    this.administration = administration;
    confirmed = new ConfirmedAnswers(administration);
    local = new LocalOrders(administration, clockMs);
    administration.whenRegional(
        calls -> router.complete(new OrderRouter(local, calls, gateway.known())));
  }

  public void configuration(Context request, Reply reply) throws IOException {
    Parameters parameters =
        new Parameters(request, "known", "old_keys", "stamp", ConfirmedAnswers.UNCONFIRMED);
    long known = parameters.parse("known", Long::parseLong, 0L);
    boolean oldKeys = parameters.flag("old_keys").orElse(true);
    boolean isConfirmed = confirmed.check(parameters);
    HistoryStamp shown = parameters.parse("stamp", HistoryStamp::parse, HistoryStamp.NONE);
    Histories histories = administration.histories();
    // A confirmed node that lacks it has lost orders. The caller's next answers must say so.
    if (!histories.accountsFor(shown)
        && isConfirmed
        && !Polling.until(DOUBT_PATIENCE, () -> histories.accountsFor(shown))) {
      throw ApiException.unavailable("it lacks orders that this folder knows of");
    }
    Configuration current = administration.current();
    ObjectNode document = Json.MAPPER.createObjectNode().put("revision", current.revision());
    document.put("mission_version", current.mission().version()).put("confirmed", isConfirmed);
    document.put("history", Restores.history(current)).put("stamp", histories.stamp().text());
    document.put("placement_version", current.placement().version());
    if (current.revision() > known) {
      ByteWriter placement = new ByteWriter();
      current.placement().write(placement);
      Mission mission =
          gateway.missionFor(parameters.caller(), parameters.caller().regions(), current.mission());
      KeyRing keys = Gateway.keysFor(mission, current.mission(), current.keys());
      document.put("mission", MissionCodec.encode(mission));
      document.put("placement", placement.toBytes());
      document.put("keys", (oldKeys ? keys : keys.newestOnly()).encode());
    }
    reply.document(document);
  }

  /** Each plan is shown as the audit entry that made it, with its number and time. */
  public static ObjectNode plansOf(Configuration current) {
    ObjectNode document = Json.MAPPER.createObjectNode();
    ArrayNode plans = document.putArray("plans");
    for (Plan plan : current.plans()) {
      ObjectNode json = plans.addObject().put("plan", plan.id());
      json.put("from", Times.format(plan.fromMs())).put("digest", plan.digest(current.mission()));
      current.entryAt(plan.id()).ifPresent(entry -> json.setAll(toJson(entry)));
    }
    return document;
  }

  public Reply.Endpoint serving(String name, Action action) {
    var _ = router.thenAccept(regions -> regions.offer(name, action));
    return (request, reply) -> {
      try {
        JsonNode body =
            bodyOf(
                request, Stream.concat(action.fields().stream(), COMMON_FIELDS.stream()).toList());
        if (TIMED.contains(name) && !body.has("from") && body.has("now")) {
          requireSameClock(Times.parse(JsonFields.text(body, "now")));
        }
        Rights.admitOrder(Tokens.callerOf(request), name, (ObjectNode) body, gateway.known());
        OrderWarrant.write(request, (ObjectNode) body);
        List<ObjectNode> parts = OrderParts.of(name, (ObjectNode) body);
        parts.forEach(part -> action.address(part, request));
        // All are read first, so that a mistake in one changes nothing.
        List<Supplier<CompletableFuture<ObjectNode>>> steps =
            parts.stream().map(part -> prepared(name, action, part, request)).toList();
        List<ObjectNode> outcomes = new ArrayList<>();
        for (Supplier<CompletableFuture<ObjectNode>> step : steps) {
          outcomes.add(reply.awaitOutcome(step.get()));
        }
        reply.document(OrderParts.joined(outcomes));
      } catch (RefusedChangeException e) {
        throw ApiException.of(e);
      } catch (IllegalArgumentException | MalformedException | JacksonException e) {
        throw ApiException.badRequest(String.valueOf(e.getMessage()));
      }
    };
  }

  private Supplier<CompletableFuture<ObjectNode>> prepared(
      String name, Action action, ObjectNode body, Context request) {
    if (router.isDone()) {
      return () -> router.join().route(name, body, tokens.get().generation());
    }
    OrderRouter.requireKnownRegion(body, administration.current().mission());
    Administration.Change change =
        tokens.get().guard(request, OrderWarrant.around(name, body, action.read(body)));
    return OrderFields.flag(body, "dry_run")
        ? () -> CompletableFuture.completedFuture(local.rehearse(change))
        : () -> local.commit(orderIn(body, name), change).thenApply(local::stamped);
  }

  private void requireSameClock(long sendersMs) {
    long gapMs = clockMs.getAsLong() - sendersMs;
    if (Math.abs(gapMs) > MAX_CLOCK_GAP_MS) {
      throw ApiException.unavailable(
          "its clock is %d s %s yours; set the wrong one right"
              .formatted(Math.abs(gapMs) / 1000, gapMs > 0 ? "ahead of" : "behind"));
    }
  }

  /** Reads an order that is no {@link Action}, with its one flag. */
  static <T> T readOrder(
      Context request, String action, String flag, BiFunction<Order, Boolean, T> reader) {
    try {
      JsonNode body = bodyOf(request, List.of("id", "who", "reason", flag));
      Rights.sign(Tokens.callerOf(request), (ObjectNode) body);
      OrderWarrant.write(request, (ObjectNode) body);
      return reader.apply(orderIn(body, action), OrderFields.flag(body, flag));
    } catch (IllegalArgumentException | JacksonException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
  }

  /** Refuses anything that a request asks beyond who gives it and why, which it may leave out. */
  static void requireNoTerms(Context request) {
    JsonNode _ = termsOf(request, List.of("id", "who", "reason"));
  }

  /** The body of a request that is no order. It may be empty, and may have only those fields. */
  static JsonNode termsOf(Context request, List<String> known) {
    Parameters _ = new Parameters(request);
    try {
      return request.body().isBlank() ? Json.MAPPER.createObjectNode() : bodyOf(request, known);
    } catch (IllegalArgumentException | JacksonException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
  }

  private static JsonNode bodyOf(Context request, List<String> known) {
    String region =
        new Parameters(request, known.contains("region") ? new String[] {"region"} : new String[0])
            .text("region");
    if (!(Json.STRICT.readTree(request.bodyAsBytes()) instanceof ObjectNode body)) {
      throw new IllegalArgumentException("the body must be one JSON object");
    }
    if (!region.isEmpty()) {
      body.put("region", region);
    }

    for (String field : body.propertyNames()) {
      if (!known.contains(field)) {
        throw new IllegalArgumentException("'" + field + "' is not one of the fields " + known);
      }
    }
    return body;
  }

  static Order orderIn(JsonNode body, String action) {
    String id = body.has("id") ? JsonFields.text(body, "id") : UUID.randomUUID().toString();
    return new Order(
        id,
        JsonFields.text(body, "who"),
        action,
        JsonFields.text(body, "reason"),
        termsOf(body),
        body.path(OrderWarrant.ACCOUNT).asString(""),
        List.of());
  }

  /** It ignores the order of fields, and {@code now}, which a sender renews at each try. */
  private static String termsOf(JsonNode body) {
    ObjectNode terms = ((ObjectNode) body).objectNode().setAll((ObjectNode) body);
    String text =
        Json.MAPPER
            .writer()
            .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
            .writeValueAsString(
                terms
                    .without(COMMON_FIELDS)
                    .without(List.of(OrderWarrant.FIELD, OrderWarrant.ACCOUNT, Rights.FIELD)));
    return OperatorTokens.sha256(text).substring(0, TERMS_DIGEST_CHARS);
  }

  public static ObjectNode toJson(AuditEntry entry) {
    ObjectNode json = Json.MAPPER.createObjectNode().put("revision", entry.revision());
    json.put("at", Times.format(entry.atMs())).put("who", entry.order().who());
    if (!entry.order().account().isEmpty()) {
      json.put("account", entry.order().account());
    }
    json.put("action", entry.order().action()).put("reason", entry.order().reason());
    entry.changes().forEach(json.putArray("changes")::add);
    return json;
  }
}
