package jigsaw.node.http.orders;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.proto.RegionMessages;
import jigsaw.api.region.RegionMap;
import jigsaw.control.region.RegionAwayException;
import jigsaw.control.region.RegionCalls;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionPatch;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.Spelling;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.JsonFields;
import jigsaw.node.http.request.KnownRegions;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.regions.orders.MissionDivision;
import jigsaw.regions.orders.MissionSurvey;
import jigsaw.schema.orders.PermitEnding;
import jigsaw.schema.orders.StoredShare;
import jigsaw.schema.orders.SurveyAnswer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Takes an order at any node of a regional cluster, and passes it on to the homes of what it names.
 * One that names nothing is for the region that it is addressed to, or else for all or for this
 * one.
 */
final class OrderRouter {
  private static final String REGION = "region";

  /** With no region, these go to every one. */
  private static final Set<String> FOR_ALL =
      Set.of("retention-set", "tiles-set", "finalize", "rebalance", "alerts-add");

  /** With no region, these go to each that does not refuse them. */
  private static final Set<String> WHERE_THEY_FIT =
      Set.of("access-confirm", "alerts-remove", "restore-resume", "mission-cancel");

  /** These pass over agents that need no change, and so over a region that has only such. */
  private static final Set<String> WHERE_THEY_ARE_NEWS = Set.of("agent-stand-down", "agent-resume");

  private final LocalOrders local;
  private final RegionCalls calls;
  private final OrderDesk desk;
  private final KnownRegions known;

  OrderRouter(LocalOrders local, RegionCalls calls, KnownRegions known) {
    this.known = known;
    this.local = local;
    this.calls = calls;
    desk = new OrderDesk(local, calls);
  }

  void offer(String name, AdminEndpoints.Action action) {
    desk.offer(name, action);
  }

  /** A cluster with no regions of its own takes an order for any region of its roster. */
  static void requireKnownRegion(JsonNode body, Mission mission) {
    if (body.has(REGION)) {
      String region = JsonFields.text(body, REGION);
      if (!Unicode.contains(MissionSplit.regionsOf(mission), region)) {
        throw ApiException.notFound(
            Spelling.unknown(REGION, region, MissionSplit.regionsOf(mission)));
      }
    }
  }

  CompletableFuture<ObjectNode> route(String name, ObjectNode body, long tokenGeneration) {
    OrderRound round = new OrderRound(calls, name, body, tokenGeneration);
    Optional<String> addressed =
        body.has(REGION) ? Optional.of(homeOf(JsonFields.text(body, REGION))) : Optional.empty();
    Optional<MissionDivision.Request> files =
        name.equals("mission-apply")
                && !body.has(MissionActions.ENDS_PERMIT)
                && !body.has(MissionActions.ADDS_PERMIT)
            ? Optional.of(MissionActions.toDivide(body))
            : Optional.empty();
    return CompletableFuture.supplyAsync(
        () ->
            files.isPresent()
                ? apply(round, body, files.get(), addressed)
                : passOn(round, name, body, addressed),
        Thread::startVirtualThread);
  }

  private ObjectNode passOn(
      OrderRound round, String name, ObjectNode body, Optional<String> addressed) {
    String fallback = addressed.orElse(calls.links().own());
    List<String> all = calls.links().regionMap().names();
    if (body.has("agent")
        || body.has("agents")
        || name.equals("key-rotate")
        || name.equals("gateway-reenrol")) {
      Map<String, ObjectNode> parts = byAgents(body, addressed);
      return WHERE_THEY_ARE_NEWS.contains(name) ? round.whereItIsNews(parts) : round.inAll(parts);
    } else if (body.has(MissionActions.ENDS_PERMIT)) {
      return round.withShares(sharesOfPermitEnd(addressed, all), body, local.clockMs());
    } else if (body.has("squad")) {
      return addressed.isPresent()
          ? round.whereTheSquadIs(List.of(fallback))
          : toSquad(round, JsonFields.text(body, "squad"), all);
    } else if (name.startsWith("node-") || name.equals("certificate-renew")) {
      return round.inAll(
          Map.of(regionOfNode(body.path("name").asString("")).orElse(fallback), body));
    } else if (name.equals("region-add")) {
      return round.inAll(Map.of(homeOf(body.path("name").asString("")), body));
    } else if (name.equals("alerts-add") && !body.path("regions").isEmpty()) {
      return addRoute(round, body);

    } else if (FOR_ALL.contains(name) && addressed.isEmpty()) {
      return round.inAll(all.stream().collect(Collectors.toMap(region -> region, _ -> body)));
    } else if (WHERE_THEY_FIT.contains(name) && addressed.isEmpty()) {
      return round.whereItFits(all, name.equals("mission-cancel"));
    }
    return round.inAll(Map.of(fallback, body));
  }

  /** An end for one region may be the permit's last, so the others say whether they have it. */
  private static Map<String, StoredShare> sharesOfPermitEnd(
      Optional<String> addressed, List<String> all) {
    Map<String, StoredShare> shares = new HashMap<>();
    addressed
        .map(List::of)
        .orElse(all)
        .forEach(region -> shares.put(region, StoredShare.getDefaultInstance()));
    if (FormatChange.PERMIT_TIMELINES.isInUse()) {
      StoredShare idle =
          StoredShare.newBuilder().setEnding(PermitEnding.getDefaultInstance()).build();
      all.forEach(region -> shares.putIfAbsent(region, idle));
    }
    return shares;
  }

  /** It replaces its namesake also in the homes that it is not for. */
  private ObjectNode addRoute(OrderRound round, ObjectNode body) {
    String name = body.path("name").asString("");
    boolean wasForAll =
        AlertRoute.in(local.administration().current()).stream()
            .anyMatch(route -> route.name().equals(name) && route.regions().isEmpty());
    return round.undoneElsewhere(
        split(body, "regions", this::homeOf),
        "alerts-remove",
        body.deepCopy()
            .without(AlertRoute.FIELDS)
            .put("name", name)
            .put(AlertRoute.GOES_ON_AT, body.path("url").asString("")),
        wasForAll);
  }

  private ObjectNode apply(
      OrderRound round,
      ObjectNode body,
      MissionDivision.Request request,
      Optional<String> addressed) {
    Configuration current = local.administration().current();
    SequencedMap<String, SurveyAnswer> answers = survey(request.patch());
    MissionActions.refuseUnmatchable(request, answers.values());
    SequencedMap<String, StoredShare> shares =
        new MissionDivision(current, addressed.orElse(""), request, answers).shares();
    return round.withShares(
        shares, body.deepCopy().without(List.of("files", "only", "keys")), local.clockMs());
  }

  /**
   * An agent keeps its home when it changes squads, so any region may have a member. One that is
   * away is needed if it was last known to have one, or if no other has.
   */
  private ObjectNode toSquad(OrderRound round, String squad, List<String> all) {
    List<String> unasked =
        known.lookAt(all).stream().filter(region -> !hasMember(region, squad)).toList();
    if (unasked.isEmpty() || all.stream().noneMatch(region -> hasMember(region, squad))) {
      return round.whereTheSquadIs(all);
    }
    ObjectNode entry =
        round.whereTheSquadIs(all.stream().filter(region -> !unasked.contains(region)).toList());
    entry
        .withArrayProperty("changes")
        .add(
            "= %s: away, and had none of %s when last heard"
                .formatted(String.join(", ", unasked), squad));
    return entry;
  }

  private boolean hasMember(String region, String squad) {
    return Stream.of(region, known.own())
        .map(one -> known.slice(one).mission())
        .anyMatch(
            slice ->
                IntStream.range(0, slice.agents().size())
                    .anyMatch(
                        agent ->
                            Unicode.same(slice.agents().get(agent).squad(), squad)
                                && !slice.service(agent).leaves()
                                && slice.homeOfAgent(agent).equals(region)));
  }

  private Map<String, ObjectNode> byAgents(ObjectNode body, Optional<String> addressed) {
    String field = body.has("agent") ? "agent" : body.has("agents") ? "agents" : "keys";
    Mission slice = local.administration().current().mission();
    Roster roster = new Roster(slice);
    Map<MissionItem, String> homes = new HashMap<>();
    List<MissionItem> unknown = new ArrayList<>();
    for (String agent : JsonFields.namesIn(body.path(field))) {
      List<String> owners = known.ownersOfAgent(agent);
      if (owners.size() > 1) {
        MissionItem item = MissionItem.ofAgent(agent);
        homes.put(
            item,
            addressed
                .filter(owners::contains)
                .orElseThrow(
                    () ->
                        new RefusedChangeException(MissionParts.wayOutOfNamesakes(item, owners))));
      } else if (roster.agentNamed(agent) >= 0) {
        homes.put(MissionItem.ofAgent(agent), slice.homeOfAgent(roster.agentNamed(agent)));
      } else {
        unknown.add(MissionItem.ofAgent(agent));
      }
    }
    if (!unknown.isEmpty()) {
      Map<String, SurveyAnswer> answers =
          survey(new MissionPatch(unknown, MissionParts.named(slice, Set.of())));
      answers
          .values()
          .forEach(
              answer ->
                  answer
                      .getHomesMap()
                      .forEach((index, home) -> homes.put(unknown.get(index), home)));
      unknown.removeAll(homes.keySet());
      for (String region : calls.links().regionMap().names()) {
        if (!unknown.isEmpty() && !answers.containsKey(region)) {
          throw new RegionAwayException(region, "no other knows of " + MissionItem.listed(unknown));
        }
      }
    }
    String fallback = addressed.orElse(calls.links().own());
    return split(body, field, agent -> homes.getOrDefault(MissionItem.ofAgent(agent), fallback));
  }

  /** For each home, the body with only its own names in the field. What is malformed goes whole. */
  private static Map<String, ObjectNode> split(
      ObjectNode body, String field, UnaryOperator<String> homeOf) {
    JsonNode all = body.path(field);
    Map<String, List<String>> byHome =
        JsonFields.namesIn(all).stream().collect(Collectors.groupingBy(homeOf));
    if (byHome.size() <= 1) {
      return Map.of(byHome.keySet().stream().findAny().orElseGet(() -> homeOf.apply("")), body);
    }
    Map<String, ObjectNode> parts = new HashMap<>();
    byHome.forEach(
        (home, names) -> {
          ObjectNode part = body.objectNode().setAll(body);
          if (all.isArray()) {
            names.forEach(part.putArray(field)::add);
          } else {
            ObjectNode own = part.putObject(field);
            names.forEach(name -> own.set(name, all.path(name)));
          }
          parts.put(home, part);
        });
    return parts;
  }

  /** The answers of the regions that give one, in the region map's order. */
  private SequencedMap<String, SurveyAnswer> survey(MissionPatch patch) {
    byte[] question = MissionSurvey.write(patch).toByteArray();
    Map<String, CompletableFuture<byte[]>> asked = new LinkedHashMap<>();
    calls
        .links()
        .regionMap()
        .names()
        .forEach(
            region ->
                asked.put(
                    region, calls.call(region, OrderDesk.SURVEY, question, OrderDesk.PATIENCE_MS)));
    SequencedMap<String, SurveyAnswer> answers = new LinkedHashMap<>();
    asked.forEach(
        (region, answer) -> {
          try {
            answers.put(region, RegionMessages.parse(SurveyAnswer.parser(), answer.join()));
          } catch (CompletionException e) {
            if (!(e.getCause() instanceof RegionAwayException)) {
              throw e;
            }
          }
        });
    return answers;
  }

  private Optional<String> regionOfNode(String name) {
    return calls.links().regionMap().regions().stream()
        .filter(region -> region.nodes().stream().anyMatch(node -> node.name().equals(name)))
        .map(RegionMap.Region::name)
        .findFirst();
  }

  private String homeOf(String region) {
    Map<String, String> homes = local.administration().current().mission().homes().ofRegion();
    return homes.entrySet().stream()
        .filter(home -> Unicode.same(home.getKey(), region))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElseThrow(() -> ApiException.notFound(Spelling.unknown(REGION, region, homes.keySet())));
  }
}
