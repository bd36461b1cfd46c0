package jigsaw.node.http.orders;

import io.javalin.http.HttpStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.proto.RegionMessages;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.StandDownOrders;
import jigsaw.control.region.RegionCalls;
import jigsaw.files.text.Json;
import jigsaw.node.http.request.ApiException;
import jigsaw.regions.orders.PermitEndings;
import jigsaw.regions.orders.ShareRehearsals;
import jigsaw.schema.orders.PermitEnding;
import jigsaw.schema.orders.RoutedAnswer;
import jigsaw.schema.orders.RoutedOrder;
import jigsaw.schema.orders.ShareRehearsal;
import jigsaw.schema.orders.SiteTurnover;
import jigsaw.schema.orders.StoredShare;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One order's calls to the regions that carry it out. If there are several, all first rehearse it,
 * so that one which refuses or is away leaves the others unchanged. Calls block.
 */
final class OrderRound {
  private static final RoutedOrder REHEARSAL = RoutedOrder.newBuilder().setRehearse(true).build();

  private final RegionCalls calls;
  private final ObjectNode body;
  private final boolean dryRun;
  private final RoutedOrder heading;

  OrderRound(RegionCalls calls, String action, ObjectNode body, long tokenGeneration) {
    this.calls = calls;
    this.body = body;
    dryRun = OrderFields.flag(body, "dry_run");
    RoutedOrder.Builder routed =
        RoutedOrder.newBuilder().setAction(action).setTokenGeneration(tokenGeneration);
    if (!dryRun) {
      Order order = AdminEndpoints.orderIn(body, action);
      body.put("id", order.id());
      routed.setTerms(order.terms());
    }
    heading = routed.build();
  }

  /** Gives each region its own fields. */
  ObjectNode inAll(Map<String, ObjectNode> fields) {
    Map<String, RoutedOrder> orders = ordersWith(fields);
    if (orders.size() > 1 && !dryRun) {
      rehearse(orders).forEach(OrderRound::requireDone);
    }
    return carryOut(orders);
  }

  /**
   * The same, while each other region where the giver has something to undo gets that order.
   *
   * @param isEverywhere whether one that is away is known to have some, and so holds up the order
   */
  ObjectNode undoneElsewhere(
      Map<String, ObjectNode> fields, String undo, ObjectNode undoFields, boolean isEverywhere) {
    Map<String, RoutedOrder> orders = ordersWith(fields);
    RoutedOrder undoing = orderWith(undoFields).toBuilder().setAction(undo).build();
    calls.links().regionMap().names().forEach(region -> orders.putIfAbsent(region, undoing));
    List<String> unasked = new ArrayList<>();
    rehearse(orders)
        .forEach(
            (region, answer) -> {
              HttpStatus status = HttpStatus.forStatus(answer.getStatus());
              boolean away = status == HttpStatus.SERVICE_UNAVAILABLE && !isEverywhere;
              if (fields.containsKey(region)
                  || !(away || status == HttpStatus.CONFLICT || status == HttpStatus.FORBIDDEN)) {
                requireDone(region, answer);
                return;
              }
              orders.remove(region);
              if (away) {
                unasked.add(region);
              }
            });
    ObjectNode entry = carryOut(orders, unasked);
    for (String region : unasked) {
      entry
          .withArrayProperty("changes")
          .add(
              region + " does not answer. If it has one of that name, give this order again later");
    }
    return entry;
  }

  /** As {@link #inAll}, but that a region with nothing to change is passed over. */
  ObjectNode whereItIsNews(Map<String, ObjectNode> fields) {
    Map<String, RoutedOrder> orders = ordersWith(fields);
    if (orders.size() > 1) {
      orders.keySet().retainAll(fitting(rehearse(orders), RoutedAnswer::getIdle));
    }
    return carryOut(orders);
  }

  /** Passes over the regions that have no member, or none that needs the change, and no others. */
  ObjectNode whereTheSquadIs(List<String> regions) {
    List<String> homes =
        fitting(
            rehearse(forEach(regions)),
            answer -> answer.getIdle() || answer.getText().startsWith(StandDownOrders.NO_SQUAD));
    return carryOut(forEach(homes));
  }

  /**
   * With {@code onlyOne}, the order names something by a number that each region gives out for
   * itself.
   */
  ObjectNode whereItFits(List<String> regions, boolean onlyOne) {
    List<String> fitting =
        fitting(
            rehearse(forEach(regions)),
            answer -> answer.getStatus() == HttpStatus.CONFLICT.getCode());
    if (onlyOne && fitting.size() > 1) {
      throw new RefusedChangeException(
          "that number is in use in " + String.join(" and ", fitting) + "; give --region");
    }
    return carryOut(forEach(fitting));
  }

  /**
   * Gives each region its share of a change of the mission. A share that only names an ending is
   * there to learn which permits that region has, and the order does not wait for its region.
   */
  ObjectNode withShares(Map<String, StoredShare> shares, ObjectNode fields, LongSupplier clockMs) {
    RoutedOrder common = orderWith(fields);
    Map<String, RoutedOrder> orders = new HashMap<>();
    shares.forEach(
        (region, share) -> orders.put(region, common.toBuilder().setShare(share).build()));
    SequencedMap<String, RoutedAnswer> rehearsed = send(orders, REHEARSAL);
    Map<String, ShareRehearsal> heard = new HashMap<>();
    rehearsed.forEach(
        (region, answer) -> {
          if (answer.hasRehearsal()) {
            heard.put(region, answer.getRehearsal());
          }
        });
    orders.values().removeIf(order -> order.getShare().hasEnding());
    rehearsed.keySet().retainAll(orders.keySet());
    keepToParties(rehearsed, orders);
    List<ShareRehearsal> rehearsals =
        rehearsed.values().stream().map(RoutedAnswer::getRehearsal).toList();
    orders.keySet().retainAll(fitting(rehearsed, RoutedAnswer::getIdle));
    SiteTurnover turnover = ShareRehearsals.together(rehearsals);
    PermitEndings permits = new PermitEndings(heard);
    // First, since an order that is given again can no longer see what it has ended.
    List<String> inPlans =
        permits.ended().stream()
            .flatMap(ending -> endInPlans(ending, permits.regionsThatRevive(ending), fields))
            .toList();
    StoredShare.Builder ofAll = StoredShare.newBuilder().addAllKeptPermits(permits.kept());
    if (orders.size() > 1) {
      ofAll.setAsOfMs(clockMs.getAsLong() + MissionChanges.REGIONS_LEAD_MS).setTurnover(turnover);
    }
    orders.replaceAll((_, order) -> order.toBuilder().mergeShare(ofAll.build()).build());
    ObjectNode entry = carryOut(orders);
    inPlans.forEach(entry.withArrayProperty("changes")::add);
    List<String> away =
        calls.links().regionMap().names().stream().filter(one -> !heard.containsKey(one)).toList();
    if (!away.isEmpty() && !permits.ended().isEmpty()) {
      away.forEach(entry.putArray("unreached_regions")::add);
      permits.ended().stream()
          .map(PermitEnding::getPermit)
          .distinct()
          .forEach(entry.putArray("ended_permits")::add);
    }
    return entry;
  }

  /**
   * Takes the permit out of those regions' later plans, by an order of its own. A plan that is not
   * the giver's to change stays as it is.
   *
   * @return what that has changed
   */
  private Stream<String> endInPlans(PermitEnding ending, List<String> regions, ObjectNode fields) {
    ObjectNode own = fields.deepCopy().without("seen");
    own.put(MissionActions.ENDS_PERMIT, ending.getPermit());
    if (!dryRun) {
      own.put(
          "id",
          "%s.%s.%d".formatted(own.path("id").asString(), ending.getPermit(), ending.getAtMs()));
    }
    RoutedOrder order =
        orderWith(own).toBuilder().setShare(StoredShare.newBuilder().setEnding(ending)).build();
    SequencedMap<String, RoutedAnswer> answers =
        send(
            regions.stream().collect(Collectors.toMap(region -> region, _ -> order)),
            RoutedOrder.getDefaultInstance());
    answers
        .values()
        .removeIf(
            answer -> answer.getIdle() || answer.getStatus() == HttpStatus.FORBIDDEN.getCode());
    answers.forEach(OrderRound::requireDone);
    return answers.entrySet().stream()
        .flatMap(
            one ->
                Json.MAPPER
                    .readTree(one.getValue().getText())
                    .path("changes")
                    .valueStream()
                    .map(line -> one.getKey() + ": " + line.asString()));
  }

  /**
   * The regions in which a rehearsal succeeds. There must be one, and the others' refusals be
   * harmless.
   */
  private static List<String> fitting(
      SequencedMap<String, RoutedAnswer> answers, Predicate<RoutedAnswer> harmless) {
    if (answers.values().stream().allMatch(harmless)) {
      throw new RefusedChangeException(
          Collections.max(
                  answers.values(), Comparator.comparingInt(answer -> answer.getText().length()))
              .getText());
    }
    answers.values().removeIf(harmless);
    answers.forEach(OrderRound::requireDone);
    return List.copyOf(answers.keySet());
  }

  private Map<String, RoutedOrder> forEach(List<String> regions) {
    RoutedOrder order = orderWith(body);
    return regions.stream().collect(Collectors.toMap(region -> region, _ -> order));
  }

  private Map<String, RoutedOrder> ordersWith(Map<String, ObjectNode> fields) {
    Map<String, RoutedOrder> orders = new HashMap<>();
    fields.forEach((region, own) -> orders.put(region, orderWith(own)));
    return orders;
  }

  private RoutedOrder orderWith(ObjectNode fields) {
    return heading.toBuilder().setFields(fields.toString()).build();
  }

  private SequencedMap<String, RoutedAnswer> rehearse(Map<String, RoutedOrder> orders) {
    SequencedMap<String, RoutedAnswer> answers = send(orders, REHEARSAL);
    keepToParties(answers, orders);
    return answers;
  }

  /** If the order has been given before, this drops from both the regions that it passed over. */
  private static void keepToParties(
      Map<String, RoutedAnswer> answers, Map<String, RoutedOrder> orders) {
    List<String> parties =
        answers.values().stream().flatMap(answer -> answer.getPartiesList().stream()).toList();
    if (!parties.isEmpty()) {
      answers
          .entrySet()
          .removeIf(
              one -> one.getValue().getPartiesCount() == 0 && !parties.contains(one.getKey()));
      orders.keySet().retainAll(answers.keySet());
    }
  }

  private ObjectNode carryOut(Map<String, RoutedOrder> orders) {
    return carryOut(orders, List.of());
  }

  /** The regions that are {@code away} may carry it out when it is given again. */
  private ObjectNode carryOut(Map<String, RoutedOrder> orders, List<String> away) {
    RoutedOrder.Builder common = RoutedOrder.newBuilder();
    common.addAllParties(new TreeSet<>(orders.keySet())).addAllParties(away);
    return merged(send(orders, common.build()));
  }

  /** Asks side by side, and gives the answers in the region map's order. */
  private SequencedMap<String, RoutedAnswer> send(
      Map<String, RoutedOrder> orders, RoutedOrder common) {
    Map<String, CompletableFuture<RoutedAnswer>> asked = new LinkedHashMap<>();
    for (String region : calls.links().regionMap().names()) {
      RoutedOrder order = orders.get(region);
      if (order != null) {
        asked.put(
            region,
            calls
                .call(
                    region,
                    OrderDesk.ORDER,
                    order.toBuilder().mergeFrom(common).build().toByteArray(),
                    OrderDesk.PATIENCE_MS)
                .thenApply(bytes -> RegionMessages.parse(RoutedAnswer.parser(), bytes))
                .exceptionally(failure -> answerOf(ApiException.of(failure))));
      }
    }
    SequencedMap<String, RoutedAnswer> answers = new LinkedHashMap<>();
    asked.forEach((region, answer) -> answers.put(region, answer.join()));
    return answers;
  }

  private static RoutedAnswer answerOf(ApiException failure) {
    return RoutedAnswer.newBuilder()
        .setStatus(failure.status())
        .setText(String.valueOf(failure.getMessage()))
        .build();
  }

  /** The first region's entry with the changes of all, and each one's own under {@code regions}. */
  private ObjectNode merged(SequencedMap<String, RoutedAnswer> answers) {
    ArrayNode entries = Json.MAPPER.createArrayNode();
    answers.forEach(
        (region, answer) -> {
          if (isDone(answer)) {
            entries.add(
                ((ObjectNode) Json.MAPPER.readTree(answer.getText())).put("region", region));
          }
        });
    if (!dryRun && !entries.isEmpty() && entries.size() < answers.size()) {
      throw ApiException.unavailable(
          "it has been carried out only in %s, so give it again (%s)"
              .formatted(
                  String.join(", ", entries.findValuesAsString("region")),
                  answers.values().stream()
                      .filter(answer -> !isDone(answer))
                      .map(RoutedAnswer::getText)
                      .collect(Collectors.joining("; "))));
    }
    answers.forEach(OrderRound::requireDone);
    ObjectNode whole = (ObjectNode) entries.get(0).deepCopy();
    if (entries.size() > 1) {
      ArrayNode changes = whole.putArray("changes");
      entries.forEach(
          entry ->
              entry
                  .path("changes")
                  .forEach(
                      line ->
                          changes.add(entry.path("region").asString() + ": " + line.asString())));
    }
    return whole.without("stamp").set("regions", entries);
  }

  private static boolean isDone(RoutedAnswer answer) {
    return answer.getStatus() == HttpStatus.OK.getCode();
  }

  private static void requireDone(String region, RoutedAnswer answer) {
    if (!isDone(answer)) {
      boolean namesRegion = answer.getText().startsWith("region ");
      throw new ApiException(
          HttpStatus.forStatus(answer.getStatus()),
          (namesRegion ? "" : "in " + region + ", ") + answer.getText());
    }
  }
}
