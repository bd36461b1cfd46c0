package jigsaw.operator.alert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.ToDo;

/**
 * Tells one route of the incidents that prove no fault: together for each region, once each, and
 * only as often as the {@link PageAllowance} lets it.
 */
final class RiskPages {
  /** A page that is not yet delivered keeps its members, and so its id, for this long. */
  private static final long RETRIED_MS = 60_000;

  /** When a piece of an incident's news ended, or 0. */
  private interface Ends {
    long of(String id, Incident incident, long firedMs);
  }

  private record Offer(RiskPage page, long sinceMs) {}

  private final AlertRoute route;
  private final RouteDeliveries sent;
  private final Map<String, RiskPage> firing = new LinkedHashMap<>();
  private final Map<String, PageAllowance> allowances = new HashMap<>();
  private final Map<String, Offer> offers = new HashMap<>();
  private final Set<String> told = new HashSet<>();

  /** By page, what it named when it was last found due, and when that was. */
  private final Map<String, Map.Entry<Set<Object>, Long>> named = new HashMap<>();

  RiskPages(RouteDeliveries sent) {
    this.route = sent.route();
    this.sent = sent;
  }

  /** Hears that some node has delivered a message with this id, which may be any alert's. */
  void follow(String id) {
    List<String> members = sent.members(id);
    if (members.isEmpty() || !sent.hasFired(id)) {
      return;
    }
    told.addAll(members);
    allowanceOf(sent.region(id)).spend(id, sent.firedMs(id));
    if (sent.isFiring(id)) {
      firing.put(id, new RiskPage(id, sent.region(id), members));
    } else {
      firing.remove(id);
      named.remove(id);
    }
  }

  boolean fires(String id) {
    return firing.containsKey(id);
  }

  boolean hasTold(String news) {
    return told.contains(news);
  }

  /** Whether a receiver may have it already, though it has not said so. */
  boolean offers(String news) {
    return offers.values().stream().anyMatch(offer -> offer.page().members().contains(news));
  }

  /**
   * Adds the ends and updates of the pages that fire, and then the new ones.
   *
   * @param untold by the id of its news, oldest first
   */
  void addDue(Map<String, Incident> untold, AlertInputs news, List<Alert> due) {
    offers.values().removeIf(offer -> !untold.keySet().containsAll(offer.page().members()));
    if (news.incidents().isEmpty() || (firing.isEmpty() && untold.isEmpty())) {
      return;
    }
    Map<String, Incident> known = new HashMap<>();
    news.incidents().stream()
        .filter(one -> !one.kind().isCritical())
        .forEach(one -> known.put(one.id(), one));
    if (told.size() > 2 * known.size() + 10_000) {
      told.removeIf(id -> !known.containsKey(Alert.incidentOf(id)));
    }
    firing.values().forEach(page -> addFired(page, known, news, due));
    untold.keySet().stream()
        .collect(
            Collectors.groupingBy(
                id -> regionOf(Objects.requireNonNull(untold.get(id))),
                TreeMap::new,
                Collectors.toList()))
        .forEach((region, ids) -> addUnfired(region, ids, known, news, due));
  }

  private void addFired(
      RiskPage page, Map<String, Incident> known, AlertInputs news, List<Alert> due) {
    Ends ends = (id, incident, atMs) -> AlertEnds.of(id, incident, atMs, news);
    long nowMs = news.nowMs();
    long firedMs = sent.firedMs(page.id());
    Map<String, Incident> members = membersOf(page.members(), known);
    boolean accounted =
        members.size() == page.members().size()
            || (!page.isOfOne() && AlertEnds.isForgotten(firedMs, news));
    boolean goesOn =
        members.entrySet().stream()
            .anyMatch(one -> ends.of(one.getKey(), one.getValue(), firedMs) == 0);
    if (goesOn
        ? sent.needsRefresh(page.id(), news) || needsUpdate(page, members, news)
        : accounted && sent.mayEnd(page.id(), nowMs)) {
      due.add(alertOf(page, members, news, ends));
    }
  }

  /** A page that has more to name is sent again under its id, which wakes nobody. */
  private boolean needsUpdate(RiskPage page, Map<String, Incident> members, AlertInputs news) {
    long lastMs = sent.lastFiredMs(page.id());
    if (route.hasEnded() || news.nowMs() - lastMs < PageAllowance.INTERVAL_MS) {
      return false;
    }
    Map.Entry<Set<Object>, Long> was = named.get(page.id());
    return was == null
        || was.getValue() > lastMs
        || !was.getKey().containsAll(namesOf(members, news));
  }

  /** Those who are awaited change with every jam, so only a long wait is worth naming. */
  private Set<Object> namesOf(Map<String, Incident> members, AlertInputs news) {
    return members.values().stream()
        .flatMap(incident -> incident.grounds().missing().stream())
        .filter(gap -> news.nowMs() - gap.sinceMs() >= route.unknownAfterMs())
        .map(gap -> List.of(gap.agent(), gap.remedy(news.nowMs())))
        .collect(Collectors.toSet());
  }

  private void addUnfired(
      String region,
      List<String> ids,
      Map<String, Incident> known,
      AlertInputs news,
      List<Alert> due) {
    long nowMs = news.nowMs();
    Offer offer = offers.get(region);
    if (offer == null || nowMs - offer.sinceMs() >= RETRIED_MS) {
      List<Incident> incidents = List.copyOf(membersOf(ids, known).values());
      boolean canAct =
          incidents.stream()
              .flatMap(
                  one -> one.resolvedMs() == 0 ? one.grounds().missing().stream() : Stream.empty())
              .anyMatch(gap -> gap.remedy(nowMs).isPresent());
      if (!allowanceOf(region).allows(canAct, nowMs)) {
        return;
      }
      offer = new Offer(RiskPage.about(region, ids, incidents), nowMs);
      offers.put(region, offer);
    }
    due.add(alertOf(offer.page(), membersOf(offer.page().members(), known), news, (_, _, _) -> 0));
  }

  private Alert alertOf(RiskPage page, Map<String, Incident> members, AlertInputs news, Ends ends) {
    long firedMs = Math.min(news.nowMs(), sent.firedMs(page.id()));
    List<Alert> parts = new ArrayList<>();
    members.forEach(
        (id, incident) -> {
          long endsMs = ends.of(id, incident, firedMs);
          int episode = Alert.episodeOf(id);
          parts.add(
              endsMs == 0
                  ? Alert.firing(incident, episode)
                  : Alert.ended(incident, episode, endsMs));
        });
    named.put(page.id(), Map.entry(namesOf(members, news), news.nowMs()));
    named
        .keySet()
        .removeIf(
            id ->
                !fires(id)
                    && offers.values().stream().noneMatch(one -> one.page().id().equals(id)));
    List<ToDo> toDo = news.toDo().get();
    return page.of(parts, toDo, firedMs, news.nowMs());
  }

  private static Map<String, Incident> membersOf(List<String> ids, Map<String, Incident> known) {
    Map<String, Incident> members = new LinkedHashMap<>();
    ids.forEach(id -> members.computeIfAbsent(id, _ -> known.get(Alert.incidentOf(id))));
    return members;
  }

  /** An incident of several regions is told once, under the first that the route is for. */
  private String regionOf(Incident incident) {
    return Stream.of(incident.firstRegions(), incident.regions(), incident.possibleRegions())
        .flatMap(List::stream)
        .filter(region -> route.regions().isEmpty() || route.regions().contains(region))
        .findFirst()
        .orElse("");
  }

  private PageAllowance allowanceOf(String region) {
    return allowances.computeIfAbsent(region, _ -> new PageAllowance());
  }
}
