package jigsaw.node.http.orders;

import io.javalin.http.HttpStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.proto.RegionMessages;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.NothingToChangeException;
import jigsaw.control.admin.Outcome;
import jigsaw.control.region.RegionCalls;
import jigsaw.core.bytes.MalformedException;
import jigsaw.files.text.Json;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.ConfirmedAnswers;
import jigsaw.node.http.request.Reply;
import jigsaw.regions.orders.MissionSurvey;
import jigsaw.regions.orders.ShareRehearsals;
import jigsaw.schema.orders.RoutedAnswer;
import jigsaw.schema.orders.RoutedOrder;
import jigsaw.schema.orders.StoredPatch;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Carries out the orders that nodes of any region pass on to this one, and answers their surveys.
 */
final class OrderDesk {
  static final String ORDER = "order";
  static final String SURVEY = "order-survey";
  static final long PATIENCE_MS = 40_000;

  private final LocalOrders local;
  private final Map<String, AdminEndpoints.Action> actions = new ConcurrentHashMap<>();

  OrderDesk(LocalOrders local, RegionCalls calls) {
    this.local = local;
    calls.serve(
        ORDER,
        Thread::startVirtualThread,
        (_, request) ->
            CompletableFuture.completedFuture(
                answer(RegionMessages.parse(RoutedOrder.parser(), request)).toByteArray()));
    calls.serve(
        SURVEY,
        Thread::startVirtualThread,
        (_, request) ->
            CompletableFuture.completedFuture(
                MissionSurvey.answer(latest(), RegionMessages.parse(StoredPatch.parser(), request))
                    .toByteArray()));
  }

  void offer(String name, AdminEndpoints.Action action) {
    actions.put(name, action);
  }

  /** If this throws, the caller tries another node. */
  private Configuration latest() {
    new ConfirmedAnswers(local.administration()).require();
    return local.administration().current();
  }

  private RoutedAnswer answer(RoutedOrder routed) {
    Configuration latest = latest();
    AdminEndpoints.Action action =
        Objects.requireNonNull(actions.get(routed.getAction()), "it takes no such order");
    RoutedAnswer.Builder answer = RoutedAnswer.newBuilder();
    try {
      return answer
          .setStatus(HttpStatus.OK.getCode())
          .setText(carryOut(routed, action, latest, answer).toString())
          .build();
    } catch (IllegalArgumentException | MalformedException | JacksonException e) {
      return answer
          .setStatus(HttpStatus.BAD_REQUEST.getCode())
          .setText(String.valueOf(e.getMessage()))
          .build();
    } catch (ApiException | RefusedChangeException e) {
      return answer
          .setStatus(ApiException.of(e).status())
          .setText(String.valueOf(e.getMessage()))
          .setIdle(e instanceof NothingToChangeException)
          .build();
    }
  }

  private ObjectNode carryOut(
      RoutedOrder routed,
      AdminEndpoints.Action action,
      Configuration latest,
      RoutedAnswer.Builder answer) {
    JsonNode body = Json.STRICT.readTree(routed.getFields());
    Administration.Change asked =
        routed.hasShare() ? MissionActions.apply(body, routed.getShare()) : action.read(body);
    Administration.Change change =
        (current, nowMs) -> {
          if (OperatorTokens.generationIn(current.settings()) > routed.getTokenGeneration()) {
            throw new ApiException(HttpStatus.UNAUTHORIZED, "the token has been renewed");
          }
          return OrderWarrant.around(routed.getAction(), body, asked).applyTo(current, nowMs);
        };
    boolean tellsEffect = routed.getRehearse() && routed.hasShare();
    if (tellsEffect) {
      answer.setRehearsal(ShareRehearsals.of(latest, latest));
    }
    Administration.Change rehearsed =
        (current, nowMs) -> {
          Outcome outcome = change.applyTo(current, nowMs);
          if (tellsEffect) {
            answer.setRehearsal(ShareRehearsals.of(current, outcome.next()));
          }
          return outcome;
        };
    if (OrderFields.flag(body, "dry_run")) {
      return local.rehearse(rehearsed);
    }
    Order told = AdminEndpoints.orderIn(body, routed.getAction());
    Order order =
        new Order(
            told.id(),
            told.who(),
            told.action(),
            told.reason(),
            routed.getTerms(),
            told.account(),
            List.copyOf(routed.getPartiesList()));
    Optional<AuditEntry> done = latest.entryOf(order);
    done.ifPresent(entry -> answer.addAllParties(entry.order().parties()));
    return routed.getRehearse() && done.isEmpty()
        ? local.rehearse(
            (current, nowMs) -> {
              Outcome outcome = rehearsed.applyTo(current, nowMs);
              Reply.awaitSilently(
                  local
                      .administration()
                      .reachRegionsConcerned(current, outcome.next())
                      .thenApply(_ -> true),
                  PATIENCE_MS);
              return outcome;
            })
        : commit(order, change, action);
  }

  private ObjectNode commit(
      Order order, Administration.Change change, AdminEndpoints.Action action) {
    ObjectNode entry = Reply.awaitSilently(local.commit(order, change), PATIENCE_MS);
    action.followUp(entry);
    return local.stamped(entry);
  }
}
