package jigsaw.operator.report;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDown;
import jigsaw.operator.report.PlaceTimeline.Version;

/**
 * Something that an order changed, as the mission's history shows it. So a report lists it even if
 * the audit log is not at hand.
 *
 * @param fromMs from when it applied
 * @param what in words that name no place, permit or agent
 * @param home the region whose audit log has the order
 * @param action of the order that most likely made it
 * @param isLine picks the line in which the audit log tells of it
 */
record MissionChange(
    long fromMs, String what, String home, String action, Predicate<String> isLine) {
  private static final String APPLY = "mission-apply";

  /** The changes of a place's terms, outline and permits in that period. */
  static List<MissionChange> at(PlaceTimeline timeline, long fromMs, long toMs) {
    return timeline.versions().stream()
        .map(version -> version.place().span())
        .flatMapToLong(span -> LongStream.of(span.fromMs(), span.toMs()))
        .filter(edgeMs -> edgeMs > 0 && fromMs <= edgeMs && edgeMs < toMs)
        .distinct()
        .mapToObj(edgeMs -> atEdge(timeline, edgeMs, toMs))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<MissionChange> atEdge(PlaceTimeline timeline, long edgeMs, long toMs) {
    Optional<Version> before = timeline.versionAt(edgeMs - 1);
    Optional<Version> after = timeline.versionAt(edgeMs);
    if (before.isEmpty()) {
      return after.map(version -> of(version, edgeMs, "put the rule in force"));
    } else if (after.isEmpty()) {
      return before.map(version -> of(version, edgeMs, "took the rule out of force"));
    }
    Version was = before.get();
    Version is = after.get();
    List<String> changed = new ArrayList<>();
    if (!is.hasTermsOf(was)) {
      changed.add("terms");
    }
    if (!is.hasOutlineOf(was)) {
      changed.add("outline");
    }
    if (!is.permitsDuring(edgeMs, toMs).equals(was.permitsDuring(edgeMs, toMs))) {
      changed.add("permits");
    }
    return changed.isEmpty()
        ? Optional.empty()
        : Optional.of(of(is, edgeMs, "changed the " + String.join(" and ", changed)));
  }

  private static MissionChange of(Version version, long edgeMs, String what) {
    Pattern line =
        Pattern.compile(
            "^[+~-] (place %s of|rule) %s($|[:,]| \\()"
                .formatted(
                    Pattern.quote(version.place().name()), Pattern.quote(version.rule().name())));
    String home = version.mission().homeOfPlace(version.ruleIndex(), version.placeIndex());
    return new MissionChange(edgeMs, what, home, APPLY, line.asPredicate());
  }

  /** The orders about an agent in that period, with a stand-down that lasts into it. */
  static List<MissionChange> about(Mission mission, int agent, long fromMs, long toMs) {
    ServicePeriod service = mission.service(agent);
    AgentOrders orders =
        new AgentOrders(mission.agents().get(agent).name(), mission.homeOfAgent(agent));
    List<MissionChange> changes = new ArrayList<>();
    List<MissionChange> lasting = new ArrayList<>();
    for (StandDown one : service.standDowns().all()) {
      // One from time 0 is the roster's own 'stored', and no order.
      if (one.fromMs() > 0 && one.fromMs() < toMs && fromMs < one.untilMs()) {
        lasting.add(orders.dated(one.fromMs(), "stood down", "agent-stand-down"));
      }
      changes.add(orders.dated(one.untilMs(), "resumed", "agent-resume"));
    }
    changes.add(
        service.lost()
            ? orders.undated(service.leavesMs(), "declared lost", "agent-lose", "- agent %s: lost")
            : orders.undated(service.leavesMs(), "retired", APPLY, "- agent %s: retired"));
    for (ServicePeriod.Row row : service.earlierRows()) {
      changes.add(orders.undated(row.untilMs(), "changed the roster for", APPLY, "~ agent %s:"));
    }
    changes.removeIf(change -> change.fromMs < fromMs || change.fromMs >= toMs);
    changes.addAll(lasting);
    return mission.isDelegate(agent) ? List.of() : changes;
  }

  private record AgentOrders(String name, String home) {
    MissionChange dated(long atMs, String what, String action) {
      String told = " agent %s: %s from %s".formatted(name, what, Instant.ofEpochMilli(atMs));
      return new MissionChange(atMs, what, home, action, line -> line.startsWith(told, 1));
    }

    MissionChange undated(long atMs, String what, String action, String start) {
      String told = start.replace("%s", name);
      return new MissionChange(atMs, what, home, action, line -> line.startsWith(told));
    }
  }
}
