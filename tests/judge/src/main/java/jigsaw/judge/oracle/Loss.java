package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.Lookalike;
import jigsaw.core.log.OnlyAction;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;
import org.jspecify.annotations.Nullable;

/**
 * A span in which an agent's pieces for one rule may have gone unrecorded.
 *
 * @param seq the event that began it
 * @param toMs the end of the span, exclusive, in which a piece could lie; it may be empty
 * @param unsureUntilMs when the agent's position is known again
 * @param anchor the agent's last fix, or null if it has none
 * @param late whether the agent had vouched for some of the span, so that it may only mark a Clear
 * @param concern the action that may be missing, or empty if no {@code recovered} can speak for it
 * @param logged under a tolerance, the event that only lacks its place; otherwise null
 */
public record Loss(
    int agent,
    long seq,
    long fromMs,
    long toMs,
    long unsureUntilMs,
    @Nullable Fix anchor,
    boolean late,
    String concern,
    @Nullable Event logged) {
  Loss(int agent, long seq, long fromMs, long toMs, long unsureUntilMs, @Nullable Fix anchor) {
    this(agent, seq, fromMs, toMs, unsureUntilMs, anchor, false, "", null);
  }

  private Loss lacking(String newConcern, @Nullable Event newLogged) {
    return new Loss(agent, seq, fromMs, toMs, unsureUntilMs, anchor, late, newConcern, newLogged);
  }

  private Loss unplaced(Event event, Mission mission) {
    return lacking("", mission.tolerance().isNone() ? null : event);
  }

  /** One for each action that the blind hides. */
  private List<Loss> byConcern(Event blind, OracleRule rule, AgentSpec spec) {
    Sequences sequence = rule.sequence();
    if (sequence != null) {
      return sequence.hiddenBy(blind, spec).stream().map(word -> lacking(word, null)).toList();
    }
    return switch (rule.type()) {
      case OCCUPANCY -> List.of(this);
      case BUDGET -> List.of(lacking(rule.concern(), null));
      case COLLECTION ->
          rule.spec().kinds().stream()
              .filter(
                  kind ->
                      rule.spec().scope() == RuleSpec.Scope.FLEET
                          || Unicode.contains(spec.kinds(), kind))
              .filter(kind -> names(blind, "collect") || names(blind, "collect:" + kind))
              .map(kind -> lacking("collect:" + kind, null))
              .toList();
    };
  }

  public Loss endingBy(long timeMs) {
    return new Loss(
        agent, seq, fromMs, Math.min(toMs, timeMs), unsureUntilMs, anchor, late, concern, logged);
  }

  /** What is left of it by the word of those who stood its agent down. */
  Stream<Loss> inServingPeriods(Mission mission, OracleRule rule) {
    if (mission.service(agent).standDowns().isEmpty()) {
      return Stream.of(this);
    }
    if (OracleServingPeriod.at(mission, agent, fromMs) == null
        && concern.isEmpty()
        && rule.type() != OracleRule.Type.OCCUPANCY) {
      return Stream.of(
          new Loss(agent, seq, fromMs, toMs, unsureUntilMs, null, true, concern, logged));
    }
    return OracleServingPeriod.allOf(mission, agent).stream()
        .filter(
            servingPeriod ->
                servingPeriod.fromMs() < Math.max(toMs, unsureUntilMs)
                    && fromMs < servingPeriod.toMs())
        .map(
            servingPeriod ->
                new Loss(
                    agent,
                    seq,
                    Math.max(fromMs, servingPeriod.fromMs()),
                    Math.min(toMs, servingPeriod.toMs()),
                    Math.min(unsureUntilMs, servingPeriod.toMs()),
                    servingPeriod.anchor(anchor),
                    late,
                    concern,
                    logged));
  }

  static List<Loss> of(Trace trace, int agent, OracleRule rule) {
    OracleLog log = trace.log(agent);
    List<Loss> losses = new ArrayList<>();
    long startsMs = trace.mission().startsMs();
    AgentSpec spec = trace.mission().agents().get(agent);
    Fix anchor = spec.start();
    int nextFixSeq = 0;
    long fixedMs = -1;
    NavigableMap<Long, Long> offUntilBySeq = new TreeMap<>(Map.of(0L, 0L));
    for (int seq = 1; seq <= log.size(); seq++) {
      if (trace.saysNothingOfPosition(agent, seq)) {
        continue;
      }
      int before = seq - 1;
      while (trace.saysNothingOfPosition(agent, before)) {
        before--;
      }
      Event event = Lookalike.asBlind(log.event(seq));
      if (event.type() == EventType.COLLECT && !Unicode.contains(spec.kinds(), event.label())) {
        // A limit that the log has disproved excuses from no later doubt.
        spec =
            spec.withKinds(Stream.concat(spec.kinds().stream(), Stream.of(event.label())).toList());
      }
      boolean blind = event.type() == EventType.BLIND;
      long servingPeriodEndMs = OracleServingPeriod.endOf(trace.mission(), agent, event.timeMs());
      if (event.hasFix()) {
        Fix fix = Markers.lastFixOf(event).heldOnlyUntil(servingPeriodEndMs);
        anchor = event.timeMs() >= startsMs ? fix : earlyAnchor(fix, spec, trace.mission());
        fixedMs = event.timeMs();
      } else if (anchor != null && fixedMs >= startsMs && log.event(before).hasFix()) {
        anchor = Markers.endedBy(anchor, fixedMs, event.timeMs());
      }
      if (event.type() == EventType.OFF) {
        offUntilBySeq.put(
            (long) seq,
            Math.max(
                Math.min(event.value(), servingPeriodEndMs), offUntilBySeq.lastEntry().getValue()));
      }
      Event held = LateRecord.heldBy(event);
      if (held != null && isLostOrUnplaced(held, rule, spec)) {
        boolean carriedSince =
            fixedMs >= OracleServingPeriod.endOf(trace.mission(), agent, held.timeMs());
        Loss late = ofLate(agent, held, carriedSince ? null : anchor, fixedMs, startsMs);
        losses.addAll(
            held.type() == EventType.BLIND && rule.type() != OracleRule.Type.OCCUPANCY
                ? late.byConcern(held, rule, spec)
                : List.of(late.unplaced(held, trace.mission())));
      }
      Lookalike lookalike = Lookalike.of(event);
      Concerns actions = lookalike == null ? null : lookalike.actions();
      boolean unknownAction =
          actions != null
              && rule.type() != OracleRule.Type.OCCUPANCY
              && hidesActions(Event.blind(0, 0, 0, 0, actions), rule, spec);
      if (event.hasFix() && !blind) {
        if (unknownAction) {
          long t = event.timeMs();
          losses.add(new Loss(agent, seq, t, t + 1, t + 1, anchor));
        }
        continue;
      }
      boolean continuesRun =
          nextFixSeq > seq
              && (!log.event(before).hasFix()
                  || names(Lookalike.asBlind(log.event(before)), "position"));
      while (nextFixSeq <= seq || (nextFixSeq <= log.size() && !log.event(nextFixSeq).hasFix())) {
        nextFixSeq++;
      }
      long t = event.timeMs();
      long nextFixMs = nextFixSeq > log.size() ? Mission.NO_END : log.timeMs(nextFixSeq);
      long unsureUntilMs =
          Math.max(event.hasFix() ? t : t + 1, Math.max(blind ? event.value() : 0, nextFixMs));
      if (rule.type() == OracleRule.Type.OCCUPANCY) {
        if (names(event, "position") && trace.mission().tolerance().isNone()) {
          losses.add(new Loss(agent, seq, t, unsureUntilMs, unsureUntilMs, anchor));
        } else if (names(event, "position")) {
          long endMs = Math.max(t, event.value());
          losses.add(
              new Loss(
                      agent,
                      seq,
                      t,
                      Math.max(endMs, event.hasFix() ? t : t + 1),
                      Math.max(endMs, t + 1),
                      anchor)
                  .unplaced(event, trace.mission()));
          if (endMs < nextFixMs) {
            losses.add(
                new Loss(agent, seq, endMs, nextFixMs, nextFixMs, anchor)
                    .unplaced(event, trace.mission()));
          }
        } else if (!event.hasFix()
            && (!continuesRun
                || t < log.timeMs(seq - 1)
                || (t == nextFixMs && trace.mission().tolerance().isNone()))) {
          long untilMs = Math.max(t + 1, nextFixMs);
          losses.add(
              new Loss(agent, seq, t, untilMs, untilMs, anchor).unplaced(event, trace.mission()));
        }
        continue;
      }
      Event only = trace.mission().tolerance().isNone() ? null : OnlyAction.of(event);
      if (only != null && hidesActions(event, rule, spec) && isUnplacedPiece(only, rule)) {
        // It is one action with no fix, at any time of the blind.
        long untilMs = Math.max(t + 1, event.value());
        losses.add(new Loss(agent, seq, t, untilMs, untilMs, anchor).lacking("", only));
      } else if (hidesActions(event, rule, spec)) {
        losses.addAll(
            new Loss(agent, seq, t, event.value(), Math.max(t + 1, event.value()), anchor)
                .byConcern(event, rule, spec));
      } else if (unknownAction) {
        losses.add(new Loss(agent, seq, t, t + 1, t + 1, anchor));
      }
      if (!event.hasFix() && isUnplacedPiece(event, rule)) {
        losses.add(new Loss(agent, seq, t, t + 1, t + 1, anchor).unplaced(event, trace.mission()));
      }
    }
    return losses.stream()
        .filter(loss -> loss.fromMs >= startsMs || loss.toMs > startsMs)
        .map(loss -> loss.from(startsMs, offUntilBySeq.floorEntry(loss.seq).getValue()))
        .toList();
  }

  private static boolean isLostOrUnplaced(Event held, OracleRule rule, AgentSpec spec) {
    return rule.type() == OracleRule.Type.OCCUPANCY
        ? names(held, "position")
        : hidesActions(held, rule, spec) || (!held.hasFix() && isUnplacedPiece(held, rule));
  }

  /** Going back from a later fix reaches as far as going on from one that is as much earlier. */
  private static Loss ofLate(
      int agent, Event held, @Nullable Fix last, long fixedMs, long startsMs) {
    long t = held.timeMs();
    Fix anchor = last;
    if (held.hasFix()) {
      anchor = new Fix(t, held.latE7(), held.lonE7());
    } else if (last != null && fixedMs > t) {
      anchor = new Fix(t - (fixedMs - t), last.latE7(), last.lonE7());
    } else if (last != null && fixedMs >= startsMs) {
      anchor = Markers.endedBy(last, fixedMs, t);
    }
    long toMs = held.type() == EventType.BLIND ? held.value() : t + 1;
    return new Loss(agent, held.seq(), t, toMs, Math.max(t + 1, toMs), anchor, true, "", null);
  }

  private Loss from(long startsMs, long offUntilMs) {
    return new Loss(
        agent,
        seq,
        Math.max(fromMs, startsMs),
        toMs,
        unsureUntilMs,
        anchor,
        late || fromMs < offUntilMs,
        concern,
        logged);
  }

  /** The roster says where an agent is at the start, unless an earlier fix rules that out. */
  private static @Nullable Fix earlyAnchor(Fix early, AgentSpec agent, Mission mission) {
    Fix start = agent.start();
    if (start == null) {
      return early;
    }
    double apartM =
        Spot.at(early.latE7(), early.lonE7()).metresTo(Spot.at(start.latE7(), start.lonE7()));
    double seconds = (double) Math.max(0, start.timeMs() - early.timeMs()) / 1000;
    return apartM <= agent.maxSpeedMps() * seconds + mission.positionErrorM() ? start : null;
  }

  /** Whether the event is a blind that concerns this. */
  static boolean names(Event event, String concern) {
    return event.type() == EventType.BLIND
        && (event.label().isEmpty()
            || Unicode.contains(List.of(event.label().split(" ", -1)), concern));
  }

  private static boolean hidesActions(Event event, OracleRule rule, AgentSpec agent) {
    Sequences sequence = rule.sequence();
    if (sequence != null) {
      return !sequence.hiddenBy(event, agent).isEmpty();
    }
    return rule.type() == OracleRule.Type.BUDGET
        ? names(event, rule.concern()) || (names(event, "emit") && names(event, "collect"))
        : names(event, "collect")
            || rule.spec().kinds().stream()
                .anyMatch(
                    kind ->
                        (rule.spec().scope() == RuleSpec.Scope.FLEET
                                || Unicode.contains(agent.kinds(), kind))
                            && names(event, "collect:" + kind));
  }

  private static boolean isUnplacedPiece(Event event, OracleRule rule) {
    return rule.type() == OracleRule.Type.BUDGET
        ? rule.mostAmount(event) > 0
        : event.type() == EventType.COLLECT
            && Unicode.contains(rule.spec().kinds(), event.label())
            && rule.placeNamed(event.site()) < 0;
  }
}
