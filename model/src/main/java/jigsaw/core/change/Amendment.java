package jigsaw.core.change;

import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.Span;
import jigsaw.core.text.Unicode;
import org.jspecify.annotations.Nullable;

/**
 * A mission's next version. Each way to make one throws {@link IllegalArgumentException}, with the
 * cause, if it cannot be made. Times are rounded up to a window's edge.
 *
 * @param changes one line for each difference, for a person
 */
public record Amendment(Mission mission, List<String> changes) {
  /** Makes the rules, places and roster those that the files state, from the given time. */
  public static Amendment apply(Mission current, Mission stated, long fromMs) {
    return apply(current, stated, fromMs, fromMs);
  }

  /** The same, but new agents serve only from {@code joinMs}, if that is later. */
  public static Amendment apply(Mission current, Mission stated, long fromMs, long joinMs) {
    MissionDraft draft = draft(current, stated, fromMs, joinMs);
    if (draft.isUnchanged()) {
      throw new IllegalArgumentException("version " + current.version() + " already says all that");
    }
    return draft.finish(current.edgeFrom(fromMs));
  }

  /** The same as {@link #apply}, but empty where that would change nothing. */
  public static Optional<Amendment> ifAny(Mission current, Mission stated, long fromMs) {
    MissionDraft draft = draft(current, stated, fromMs, fromMs);
    return draft.isUnchanged()
        ? Optional.empty()
        : Optional.of(draft.finish(current.edgeFrom(fromMs)));
  }

  /** Refuses files that state another mission, or what no change can change. */
  public static void requireSameTerms(Mission current, Mission stated) {
    requireSame("name", Unicode.composed(current.name()), Unicode.composed(stated.name()));
    requireSame("starts", current.startsMs(), stated.startsMs());

    requireSame("window", current.windowMs(), stated.windowMs());
    requireSame("position_error", current.positionErrorM(), stated.positionErrorM());
    if (!current.tolerance().isStatedBy(stated.tolerance())) {
      throw new IllegalArgumentException(
          "'tolerance' cannot change while the mission runs: its Clears rest on it");
    }
  }

  private static MissionDraft draft(Mission current, Mission stated, long fromMs, long joinMs) {
    requireSameTerms(current, stated);
    long edgeMs = changeEdge(current, fromMs);
    MissionDraft draft = new MissionDraft(current);
    if (stated.endsMs() < edgeMs) {
      throw new IllegalArgumentException(
          "'ends' lies before " + Instant.ofEpochMilli(edgeMs) + ", from when the change applies");
    }
    draft.endAt(stated.endsMs());
    new RuleChanges(draft, edgeMs)
        .apply(stated.rules(), current.homes().withRegionsOf(stated.agents()));
    draft.turn(stated.homes().farSites(), edgeMs);
    new RosterChanges(draft, edgeMs, Math.max(edgeMs, current.edgeFrom(joinMs))).apply(stated);
    return draft;
  }

  /**
   * States from when an agent can have done nothing more.
   *
   * @param lost whether to stop waiting for what it has not delivered
   */
  public static Amendment end(Mission current, String name, long fromMs, boolean lost) {
    MissionDraft draft = new MissionDraft(current);
    int agent = agentNamed(current, name);
    // A retired log may still be awaited after the name has gone to a new one.
    ServicePeriod service = draft.service(agent);
    if (lost && fromMs <= service.joinsMs() && service.earlierLog() != ServicePeriod.FIRST_LOG) {
      agent = service.earlierLog();
    }
    end(draft, agent, current.edgeFrom(fromMs), lost);
    draft.endEarlierLogs(agent, current.edgeFrom(fromMs));
    return draft.finish(Mission.NO_END);
  }

  /** Ends these places, and begins each again as it is, after all the others of its rule. */
  public static Amendment renew(Mission current, List<BitSet> placesByRule, long fromMs) {
    long edgeMs = changeEdge(current, fromMs);
    MissionDraft draft = new MissionDraft(current);
    for (int rule = 0; rule < placesByRule.size(); rule++) {
      List<PlaceSpec> places = new ArrayList<>(draft.rules.get(rule).places());
      for (int index : placesByRule.get(rule).stream().toArray()) {
        PlaceSpec place = places.get(index);
        Span span = place.span();
        if (!span.open() || span.fromMs() > edgeMs) {
          throw new IllegalArgumentException(place.name() + " is not in force from then on");
        }
        places.set(index, place.during(new Span(span.changeNumber(), span.fromMs(), edgeMs)));
        places.add(place.during(new Span(current.changeNumber() + 1, edgeMs, Mission.NO_END)));
      }
      draft.rules.set(rule, draft.rules.get(rule).withPlaces(List.copyOf(places)));
    }
    return draft.finish(edgeMs);
  }

  /** Retires these logs. */
  public static Amendment retire(Mission current, List<Integer> logs, long fromMs) {
    MissionDraft draft = new MissionDraft(current);
    logs.forEach(log -> end(draft, log, current.edgeFrom(fromMs), false));
    return draft.finish(Mission.NO_END);
  }

  /** The same as the next, where the new log begins with the change. */
  public static Amendment enrolAgain(
      Mission current, String name, String key, @Nullable Fix start, long fromMs) {
    return enrolAgain(current, name, key, start, fromMs, fromMs);
  }

  /**
   * Gives an agent a new, empty log and a new key. Whatever its old log lacks is lost.
   *
   * @param start where it is at that time, or null if it could be anywhere
   * @param joinMs when the new log begins, if that is later than the change
   */
  public static Amendment enrolAgain(
      Mission current, String name, String key, @Nullable Fix start, long fromMs, long joinMs) {
    return enrolAgain(current, Map.of(name, key), start, fromMs, joinMs);
  }

  /** The same for several agents in one change, each with its key. */
  public static Amendment enrolAgain(
      Mission current, Map<String, String> keys, @Nullable Fix start, long fromMs, long joinMs) {
    Set<String> used = new HashSet<>();
    current.agents().forEach(agent -> used.add(agent.key()));
    long changeMs = changeEdge(current, fromMs);
    long edgeMs = changeEdge(current, Math.max(fromMs, joinMs));
    MissionDraft draft = new MissionDraft(current);
    Set<Integer> ended = new HashSet<>();
    for (Map.Entry<String, String> key : new TreeMap<>(keys).entrySet()) {
      int earlier = agentNamed(current, key.getKey());
      if (!used.add(key.getValue())) {
        throw new IllegalArgumentException("that key has been used; a new log needs a new one");
      }
      if (!ended.add(earlier)) {
        throw new IllegalArgumentException(key.getKey() + " is named twice");
      }
      beginLog(draft, earlier, key.getValue(), start, edgeMs);
      draft.note(
          "+ agent " + key.getKey() + ", with a new log and key" + laterThan(changeMs, edgeMs));
    }
    return draft.finish(changeMs);
  }

  private static void beginLog(
      MissionDraft draft, int earlier, String key, @Nullable Fix start, long edgeMs) {
    Mission current = draft.current;
    ServicePeriod service = draft.service(earlier);
    if (!service.lost() || service.leavesMs() > edgeMs) {
      end(draft, earlier, Math.min(edgeMs, service.leavesMs()), true);
    }
    AgentSpec row =
        start == null ? current.rosterHistory(earlier).at(edgeMs) : current.agents().get(earlier);
    if (start != null && row.rangeLimit() != null) {
      row =
          row.withRangeLimit(
              new RangeLimit(start.latE7(), start.lonE7(), row.rangeLimit().rangeM()));
    }
    draft.join(
        row.withKey(key).withStart(start).withArea(draft.asNowDrawn(row.area())), edgeMs, earlier);
  }

  private static void end(MissionDraft draft, int agent, long edgeMs, boolean lost) {
    ServicePeriod service = draft.service(agent);
    String name = draft.agents.get(agent).name();
    boolean repeated = edgeMs == service.leavesMs() && lost == service.lost();
    if (edgeMs > service.leavesMs() || (service.lost() && !lost) || repeated) {
      throw new IllegalArgumentException(
          "%s is already %s from %s, and verdicts may rest on that"
              .formatted(name, word(service.lost()), Instant.ofEpochMilli(service.leavesMs())));
    }
    long leavesMs = Math.max(edgeMs, draft.current.joinsMs(agent));
    draft.setService(agent, service.leaving(leavesMs, lost));
    draft.note(
        "- agent %s: %s from %s".formatted(name, word(lost), Instant.ofEpochMilli(leavesMs)));
  }

  private static String word(boolean lost) {
    return lost ? "lost" : "retired";
  }

  private static int agentNamed(Mission mission, String name) {
    int agent = new Roster(mission).agentNamed(name);
    if (agent < 0) {
      throw new IllegalArgumentException("the roster has no agent named " + name);
    }
    return agent;
  }

  static long changeEdge(Mission mission, long fromMs) {
    long edgeMs = mission.edgeFrom(fromMs);
    long latestMs = edgeMs < mission.latestOrderedFromMs() ? latestEditMs(mission) : edgeMs;
    if (edgeMs < latestMs) {
      throw new IllegalArgumentException(
          "an earlier change applies from %s, and no later one can apply before it; give that time as --from"
              .formatted(Instant.ofEpochMilli(latestMs)));
    }
    if (edgeMs >= mission.endsMs()) {
      throw new IllegalArgumentException(
          "the mission has ended by " + Instant.ofEpochMilli(edgeMs));
    }
    return edgeMs;
  }

  /**
   * From when the region's own places and rows were last changed. Stand-downs, resumes and new logs
   * can be given for later, so they hold up no other change.
   */
  private static long latestEditMs(Mission mission) {
    LongStream places =
        mission.rules().stream()
            .flatMap(rule -> rule.places().stream())
            .filter(place -> !mission.homes().isForeign(place))
            .map(PlaceSpec::span)
            .mapToLong(span -> span.open() ? span.fromMs() : span.toMs());
    LongStream rows =
        IntStream.range(0, mission.agents().size())
            .filter(agent -> !mission.isGuest(agent))
            .mapToLong(agent -> mission.rosterHistory(agent).amendedMs());
    return Math.min(mission.latestOrderedFromMs(), LongStream.concat(places, rows).max().orElse(0));
  }

  static String laterThan(long changeMs, long joinMs) {
    return joinMs > changeMs ? ", from " + Instant.ofEpochMilli(joinMs) : "";
  }

  private static void requireSame(String field, Object current, Object stated) {
    if (!current.equals(stated)) {
      throw new IllegalArgumentException(
          "'" + field + "' cannot change while the mission runs: every agent's log depends on it");
    }
  }
}
