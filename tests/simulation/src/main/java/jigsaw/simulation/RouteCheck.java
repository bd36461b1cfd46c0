package jigsaw.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.judge.Run;
import jigsaw.operator.alert.PageRehearsal;
import tools.jackson.databind.JsonNode;

/**
 * Holds what all regions would send to one route against the verdicts in their feeds. What is owed
 * is worked out from the records alone, and not from incidents.
 */
final class RouteCheck {
  private static final long ROUND_MS = 1000;
  private static final String BREACH = "breach";
  private static final String CONTRADICTION = "contradiction";

  private record Sender(
      Mission slice, Names names, Deque<PagingCheck.Heard> unread, PageRehearsal pager) {}

  private record Matter(String kind, String rule, String place) {}

  /** Its alert may end with its place, even with no Clear. */
  private record Owed(Matter matter, Verdict record, long placeEndsMs) {}

  private final Stage stage;
  private final List<String> route;
  private final List<Sender> senders = new ArrayList<>();
  private final List<Owed> owed = new ArrayList<>();
  private final Map<Matter, Long> shownToMs = new HashMap<>();
  private final Map<Matter, Long> clearedToMs = new HashMap<>();

  /** Of each matter that has ever been paged, the senders and ids that fire. */
  private final Map<Matter, Set<List<String>>> firing = new HashMap<>();

  private RouteCheck(Stage stage, List<SimRegion> regions, List<String> route) {
    this.stage = stage;
    this.route = route;
    for (SimRegion region : regions) {
      Configuration last = region.nodes().configuration();
      senders.add(
          new Sender(
              last.mission(),
              new Names(last.mission()),
              new ArrayDeque<>(region.reader().heard()),
              new PageRehearsal(last, route)));
    }
  }

  /** Judges a route for each region, and one for all. */
  static void judgeAll(Stage stage, List<SimRegion> regions) {
    new RouteCheck(stage, regions, List.of()).judge();
    regions.forEach(one -> new RouteCheck(stage, regions, List.of(one.name())).judge());
  }

  private void judge() {
    long endMs = stage.world().wallMs() + Run.PROMISED_WAIT_MS;
    for (long nowMs = stage.mission().startsMs(); nowMs < endMs; nowMs += ROUND_MS) {
      round(nowMs);
    }
    long endsMs = senders.stream().mapToLong(one -> one.slice.endsMs()).max().orElseThrow();
    firing.forEach(
        (matter, ids) -> {
          if (matter.kind.equals(BREACH) && !shownToMs.containsKey(matter)) {
            broken("has a breach that no record shows", matter);
          } else if (!ids.isEmpty()
              && clearedToMs.getOrDefault(matter, 0L) >= endsMs
              && !lastsToTheEnd(matter, endsMs)) {
            broken("never hears of the end", matter);
          }
        });
  }

  /**
   * An out-of-bounds agent's own region can prove a last window broken whose Clear the owner then
   * marks.
   */
  private boolean lastsToTheEnd(Matter breach, long endsMs) {
    return Stream.of(breach, new Matter(CONTRADICTION, breach.rule, breach.place))
        .allMatch(matter -> shownToMs.getOrDefault(matter, 0L) >= endsMs);
  }

  private void round(long nowMs) {
    for (Sender sender : senders) {
      while (!sender.unread.isEmpty() && sender.unread.getFirst().atMs() <= nowMs) {
        PagingCheck.Heard heard = sender.unread.removeFirst();
        sender.pager.accept(heard.shard(), heard.item().verdict(), heard.item().decidedMs());
        expect(sender, heard.item().verdict());
      }
    }
    for (Sender sender : senders) {
      senders.stream()
          .filter(other -> !other.pager.equals(sender.pager))
          .forEach(other -> sender.pager.followOwner(other.pager, nowMs));
      sender.pager.send(nowMs, (alert, fires) -> receive(sender, alert, fires));
    }
    for (Owed one : owed) {
      Set<List<String>> ids = firing.get(one.matter);
      if (ids == null) {
        broken("is not told", one);
      } else if (ids.isEmpty()
          && nowMs < one.placeEndsMs
          && clearedToMs.getOrDefault(one.matter, 0L) < one.record.toMs()) {
        broken("has no alert that fires", one);
      }
    }
  }

  private void expect(Sender sender, Verdict record) {
    Mission slice = sender.slice;
    boolean ofLimits = record.rule() == Verdict.LIMITS;
    Matter matter =
        new Matter(
            ofLimits ? "limits" : record.contradicted() ? CONTRADICTION : BREACH,
            sender.names.rule(record.rule()),
            sender.names.place(record.rule(), record.place()));
    if (record.isAllClear()) {
      clearedToMs.merge(matter, record.toMs(), Math::max);
    } else if (record.answer() == Answer.VIOLATION || record.contradicted()) {
      shownToMs.merge(matter, record.toMs(), Math::max);
      String home =
          ofLimits
              ? slice.homeOfAgent(record.place())
              : slice.homeOfPlace(record.rule(), record.place());
      Stream<String> named = record.events().stream().map(one -> slice.homeOfAgent(one.agent()));
      if (route.isEmpty()
          || record.contradicted()
          || Stream.concat(Stream.of(home), named).anyMatch(route::contains)) {
        owed.add(new Owed(matter, record, endOfPlaceMs(matter, record.toMs())));
      }
    }
  }

  /** When no region has a place of that name any more. Only a breach ends with its place. */
  private long endOfPlaceMs(Matter matter, long fromMs) {
    if (!matter.kind.equals(BREACH)) {
      return Mission.NO_END;
    }
    RangeSet inForce = new RangeSet();
    for (Sender sender : senders) {
      sender.slice.rules().stream()
          .filter(rule -> rule.name().equals(matter.rule))
          .flatMap(rule -> rule.places().stream())
          .filter(
              place -> place.name().equals(matter.place) && !sender.slice.homes().isForeign(place))
          .forEach(place -> inForce.add(place.span().fromMs(), place.span().toMs() - 1));
    }
    return inForce.nextAbsent(fromMs);
  }

  private void receive(Sender sender, JsonNode alert, boolean fires) {
    Matter matter =
        new Matter(
            alert.path("kind").asString(),
            alert.path("rule").asString(""),
            alert.path("place").asString(""));
    List<String> id = List.of(sender.slice.homes().own(), alert.path("id").asString());
    if (fires) {
      firing.computeIfAbsent(matter, _ -> new HashSet<>()).add(id);
    } else if (firing.getOrDefault(matter, new HashSet<>()).remove(id)) {
      stage.invariantChecker().note("an alert ends", matter);
    } else {
      broken("gets the end of an alert that does not fire", alert);
    }
  }

  private void broken(String what, Object about) {
    stage
        .invariantChecker()
        .broken(Invariant.ALERTS_FOLLOW_VERDICTS, "the route for %s %s: %s", route, what, about);
  }
}
