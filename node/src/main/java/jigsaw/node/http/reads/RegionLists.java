package jigsaw.node.http.reads;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.admin.Administration;
import jigsaw.control.placement.RegionSplit;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.node.http.orders.AdminEndpoints;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Background;
import jigsaw.node.http.request.ConfirmedAnswers;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.JsonFields;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Rights;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.alert.Dispatcher;
import jigsaw.operator.report.WithheldNames;
import jigsaw.regions.merge.RegionPart;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The audit log, the plans and the alert routes, of which each region keeps its own. */
public final class RegionLists {
  private static final String AUDIT = "audit";
  private static final String PLANS = "plans";
  private static final String ROUTES = "routes";
  private static final String WITHHOLD = "withhold";

  private final Gateway gateway;
  private final Dispatcher dispatcher;

  public RegionLists(Gateway gateway, Administration administration, Dispatcher dispatcher) {
    this.gateway = gateway;
    this.dispatcher = dispatcher;
    Map<String, Gateway.Part> lists =
        Map.of(
            AUDIT, (view, parameters) -> auditOf(administration.current(), view, parameters),
            PLANS, (_, _) -> AdminEndpoints.plansOf(administration.current()),
            ROUTES, (view, _) -> routesOf(view));
    lists.forEach(
        (name, own) -> {
          gateway.needNoShard(name);
          gateway.define(
              name,
              (view, parameters) -> {
                if (view.away()) {
                  return Json.MAPPER.createObjectNode();
                }
                new ConfirmedAnswers(administration).require();
                return own.of(view, parameters);
              });
        });
  }

  public void audit(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, Gateway.REGION, "after", "limit", WITHHOLD);
    boolean withhold = parameters.flag(WITHHOLD).orElse(false);
    if (parameters.parse("limit", Integer::parseInt, 1) < 1) {
      throw ApiException.badRequest("limit must be 1 or more");
    } else if (parameters.parse("after", Long::parseLong, 0L) != 0
        && gateway.scope(parameters).atHome().regions().size() > 1) {
      throw ApiException.badRequest(
          "each region numbers its own entries, so 'after' needs 'region'");
    }
    ObjectNode told = gather(AUDIT, parameters);
    ObjectNode log =
        withhold
            ? Reply.awaitSilently(Background.inBackground(() -> withoutFarNames(told, parameters)))
            : told;
    Stream<JsonNode> entries = log.path(AUDIT).valueStream();
    boolean ofSeveral =
        log.path(AUDIT).findValuesAsString("region").stream().distinct().count() > 1;
    for (JsonNode entry :
        (ofSeveral
                ? entries.sorted(
                    Comparator.comparingLong(one -> Times.parse(one.path("at").asString())))
                : entries)
            .toList()) {
      reply.line(entry.toString());
    }
    List<String> away =
        log.path(RegionPart.UNAVAILABLE_REGIONS).valueStream().map(JsonNode::asString).toList();
    reply.end(VerdictEndpoint.summary(log.path(AUDIT).size(), away.size(), away));
  }

  /** A region's reader does not know other regions' names, so its report cannot withhold them. */
  private ObjectNode withoutFarNames(ObjectNode log, Parameters parameters) {
    ReaderScope scope = gateway.scope(parameters);
    List<Mission> readable =
        scope.regions().stream()
            .map(region -> gateway.known().slice(region).mission())
            .map(slice -> gateway.missionFor(parameters.caller(), scope.named(), slice))
            .toList();
    WithheldNames far = WithheldNames.beyond(readable, () -> gateway.slicesOfAll(scope.regions()));
    ObjectNode changed = log.deepCopy();
    for (JsonNode entry : changed.path(AUDIT)) {
      ((ObjectNode) entry).put("reason", far.takenOutOf(entry.path("reason").asString()));
    }
    return changed;
  }

  public void plans(Context request, Reply reply) throws IOException {
    reply.document(gather(PLANS, new Parameters(request, Gateway.REGION)));
  }

  public void alerts(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, "after", Gateway.REGION);
    if (parameters.text("after").isEmpty()) {
      reply.document(gather(ROUTES, parameters));
      return;
    }
    // Another node asks what this one has sent, also while the control group is down.
    Rights.requireAllOf(parameters.caller(), gateway.known(), gateway.known().own());
    reply.document(dispatcher.describe(parameters.parse("after", Long::parseLong, Long.MAX_VALUE)));
  }

  /** Confined readers get the routes that page for their regions. */
  private ObjectNode routesOf(Viewpoint view) {
    ObjectNode all = dispatcher.describe(Long.MAX_VALUE);
    if (view.outlook().confined()) {
      all.withArrayProperty(ROUTES)
          .removeIf(
              route ->
                  !route.path("regions").isEmpty()
                      && Collections.disjoint(
                          JsonFields.namesIn(route.path("regions")), view.outlook().named()));
    }
    return all;
  }

  private static ObjectNode auditOf(Configuration current, Viewpoint view, Parameters parameters) {
    // A reader of all regions gets the entries from before a split once.
    long after =
        Math.max(
            parameters.parse("after", Long::parseLong, 0L),
            view.outlook().confined()
                ? lastSplit(current)
                : view.outlook().named().isEmpty() ? RegionSplit.inheritedThrough(current) : 0);
    ObjectNode log = Json.MAPPER.createObjectNode();
    log.putArray(AUDIT)
        .addAll(
            current.audit().stream()
                .filter(entry -> entry.revision() > after)
                .limit(parameters.parse("limit", Integer::parseInt, Integer.MAX_VALUE))
                .map(
                    entry ->
                        view.outlook().confined()
                            ? withoutOthers(entry)
                            : AdminEndpoints.toJson(entry))
                .toList());
    return log;
  }

  /** Earlier entries may be about the other side. */
  private static long lastSplit(Configuration current) {
    return current.audit().stream()
        .filter(entry -> entry.order().action().equals("region-split"))
        .mapToLong(AuditEntry::revision)
        .reduce(RegionSplit.inheritedThrough(current), Math::max);
  }

  /** The cluster's own orders copy other regions' rows, places and people. */
  private static ObjectNode withoutOthers(AuditEntry entry) {
    ObjectNode json = AdminEndpoints.toJson(entry);
    if (entry.order().who().equals("the cluster")) {
      json.putArray("changes");
    }
    return json;
  }

  /** The audit entries of those regions that answer, or none if the caller may not read them. */
  List<JsonNode> auditEntries(Parameters request, Predicate<String> regions) {
    ReaderScope scope = gateway.scope(request).atHome().narrowed(regions);
    try {
      return gather(AUDIT, request, scope).path(AUDIT).valueStream().toList();
    } catch (ApiException e) {
      if (e.status() != HttpStatus.FORBIDDEN.getCode()) {
        throw e;
      }
      return List.of();
    }
  }

  private ObjectNode gather(String list, Parameters parameters) {
    return gather(list, parameters, gateway.scope(parameters).atHome());
  }

  private ObjectNode gather(String list, Parameters parameters, ReaderScope scope) {
    if (!list.equals(ROUTES) || !scope.isRegional()) {
      scope
          .regions()
          .forEach(
              home ->
                  Rights.require(
                      !scope.confined()
                          || Rights.holdAllNowIn(
                              RosterRegion.named(parameters.caller().regions()),
                              gateway.known().slice(home).mission()),
                      parameters.caller(),
                      "read the orders of nodes that also serve other regions"));
    }
    List<RegionPart> parts = Reply.awaitSilently(gateway.ask(scope, list, parameters));
    if (parts.stream().allMatch(RegionPart::away)) {
      throw ApiException.unavailable(
          "the control group of " + parts.getFirst().region() + " does not answer");
    }
    return scope.isRegional()
        ? RegionPart.joinLabelled(parts, list).retain(list, RegionPart.UNAVAILABLE_REGIONS)
        : parts.getFirst().document();
  }
}
