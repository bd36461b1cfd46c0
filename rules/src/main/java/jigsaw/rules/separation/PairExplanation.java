package jigsaw.rules.separation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.rule.EventLookup;
import jigsaw.core.rule.Explanation;
import jigsaw.core.rule.Measure;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Settings;
import jigsaw.core.text.DurationText;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;

/** Measures a verdict by the two fixes that lie nearest to each other. */
final class PairExplanation extends Explanation {
  private record Pair(NearPiece one, NearPiece other, double apartM) {}

  PairExplanation(Rule rule) {
    super(rule);
  }

  /** An off counts for as long as its agent stays, however early it is stamped. */
  @Override
  public Proof proofOf(Verdict violation, EventLookup lookup) {
    List<EventRange> ranges = new ArrayList<>();
    for (EventRange range : violation.events()) {
      List<Event> events = new ArrayList<>();
      lookup.read(range, events::add);
      boolean isWhole = events.size() == range.last() - range.first() + 1;
      if (!isWhole || events.stream().anyMatch(event -> bearsOn(violation, event))) {
        ranges.add(range);
      }
    }
    return new Proof(ranges, 0, Mission.NO_END);
  }

  private static boolean bearsOn(Verdict verdict, Event event) {
    return event.timeMs() < verdict.toMs()
        && (event.type() == EventType.OFF
            || event.timeMs() >= verdict.fromMs() - SeparationType.PAIRED_MS);
  }

  /** The event that proves how long an agent was parked may lie outside. */
  @Override
  public boolean tells(int agent, Event event, int place) {
    return true;
  }

  @Override
  public Optional<Measure> ofViolation(Verdict violation, EventLookup lookup) {
    List<NearPiece> fixes = new ArrayList<>();
    for (EventRange range : violation.events()) {
      lookup.read(
          range,
          event -> {
            if (bearsOn(violation, event) && super.tells(range.agent(), event, violation.place())) {
              fixes.add(new NearPiece(range.agent(), event, 0));
            }
          });
    }
    return nearest(fixes, SeparationType.PAIRED_MS).map(pair -> measure(pair, violation, ""));
  }

  @Override
  public Optional<Measure> ofCloseCall(Verdict unknown, EventLookup lookup) {
    long apartMs = Math.max(SeparationType.PAIRED_MS, tolerance.silenceMs());
    return nearest(namedPieces(unknown, apartMs, lookup), apartMs)
        .map(pair -> measure(pair, unknown, doubtAbout(pair, unknown)));
  }

  private String doubtAbout(Pair pair, Verdict unknown) {
    if (spacingOf(unknown).hasVertical() && Double.isNaN(heightsApartM(pair))) {
      return "; one gives no 'amsl'";
    }
    double outsideM = Math.max(pair.one.outsideM(), pair.other.outsideM());
    String outside =
        outsideM > 0
            ? String.format(Locale.ROOT, "; one was %,.1f m outside the place", outsideM)
            : "";
    return tolerance.isNone()
        ? "; one gives no height, and the rule applies only at some"
        : String.format(
            Locale.ROOT,
            "%s; each fix may be %,.1f m off and each clock %s, and they may go %,.1f and %,.1f m/s",
            outside,
            tolerance.fixM(),
            DurationText.of(tolerance.clockMs()),
            speedMps(pair.one),
            speedMps(pair.other));
  }

  private Measure measure(Pair pair, Verdict verdict, String remark) {
    Spacing spacing = spacingOf(verdict);
    boolean withHeights = spacing.hasVertical() && !Double.isNaN(heightsApartM(pair));
    return Measure.of(
        pair.apartM,
        spacing.groundM(),
        "%s and %s were %,.1f m apart%s, and must keep %,.1f m%s%s",
        nameOf(pair.one.agent()),
        nameOf(pair.other.agent()),
        pair.apartM,
        withHeights
            ? String.format(Locale.ROOT, " and %,.1f m in height", heightsApartM(pair))
            : "",
        spacing.groundM(),
        withHeights ? String.format(Locale.ROOT, " or %,.1f m in height", spacing.verticalM()) : "",
        remark);
  }

  /** Of the pairs of different agents whose stamps are at most so far apart. */
  private Optional<Pair> nearest(List<NearPiece> pieces, long mostApartMs) {
    List<NearPiece> fixes = new ArrayList<>(pieces);
    fixes.sort(Comparator.comparingLong(NearPiece::timeMs));
    List<String> between = rule.spec().settings().names(Settings.BETWEEN);
    Pair nearest = null;
    for (int i = 0; i < fixes.size(); i++) {
      NearPiece one = fixes.get(i);
      for (NearPiece other : fixes.subList(i + 1, fixes.size())) {
        if (!isParked(one) && other.timeMs() - one.timeMs() > mostApartMs) {
          break;
        }
        Event first = one.event();
        Event second = other.event();
        double apartM = Geo.distanceM(first.latE7(), first.lonE7(), second.latE7(), second.lonE7());
        if (one.agent() != other.agent()
            && (nearest == null || apartM < nearest.apartM)
            && (between.isEmpty() || PairTest.areBetween(between, rowOf(one), rowOf(other)))) {
          nearest = new Pair(one, other, apartM);
        }
      }
    }
    return Optional.ofNullable(nearest);
  }

  private static boolean isParked(NearPiece fix) {
    return fix.event().type() == EventType.OFF;
  }

  private static double heightsApartM(Pair pair) {
    return Math.abs(pair.one.event().height().amslM() - pair.other.event().height().amslM());
  }

  private AgentSpec rowOf(NearPiece fix) {
    return rule.mission().rosterHistory(fix.agent()).at(fix.timeMs());
  }

  private double speedMps(NearPiece fix) {
    return rowOf(fix).maxSpeedMps();
  }

  private Spacing spacingOf(Verdict verdict) {
    return ((MovementSummary) rule.summary()).spacing(verdict.place());
  }
}
