package jigsaw.core.rule;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import jigsaw.core.filter.Airspace;
import jigsaw.core.filter.Filter;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.text.DurationText;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * A rule's account of its own verdicts, from the stored events. As it stands it suits any rule
 * about actions, since it asks only the filter. A type extends it to measure its Violations.
 */
public class Explanation {
  /** Each takes a request. With more, no one agent's margin says much. */
  private static final int MOST_AGENTS = 50;

  public final Rule rule;
  public final Tolerance tolerance;

  /** An event that the filter takes, and by how much the log keeps it from counting at a place. */
  public record NearPiece(int agent, Event event, double outsideM) {
    public long timeMs() {
      return event.timeMs();
    }
  }

  public Explanation(Rule rule) {
    this.rule = rule;
    this.tolerance = rule.mission().tolerance();
  }

  /** The events of a Violation that bear on its windows: those in these ranges and times. */
  public record Proof(List<EventRange> events, long fromMs, long toMs) {
    public static Proof wholeOf(Verdict violation) {
      return new Proof(violation.events(), 0, Mission.NO_END);
    }

    public boolean covers(long timeMs) {
      return fromMs <= timeMs && timeMs < toMs;
    }
  }

  /** What is kept of an event that counts at the place. */
  public record Piece(long seq, long timeMs, long amount) {}

  /**
   * A stored record may stand for many windows, and then names the events of them all. This leaves
   * out those that have no part in the given windows. Expired events stay, since they might have.
   */
  public Proof proofOf(Verdict violation, EventLookup lookup) {
    Map<Integer, List<Piece>> pieces = new HashMap<>();
    Map<Integer, RangeSet> kept = new HashMap<>();
    for (EventRange range : violation.events()) {
      List<Piece> own = pieces.computeIfAbsent(range.agent(), _ -> new ArrayList<>());
      RangeSet unread = kept.computeIfAbsent(range.agent(), _ -> new RangeSet());
      unread.add(range.first(), range.last());
      lookup.read(
          range,
          event -> {
            unread.remove(event.seq(), event.seq());
            if (tells(range.agent(), event, violation.place())) {
              own.add(new Piece(event.seq(), event.timeMs(), rule.filter().amountOf(event)));
            }
          });
    }
    Proof whole = inTime(violation, pieces.values().stream().flatMap(List::stream).toList());
    pieces.forEach(
        (agent, own) ->
            own.stream()
                .filter(piece -> whole.covers(piece.timeMs))
                .forEach(piece -> requireNonNull(kept.get(agent)).add(piece.seq, piece.seq)));
    List<EventRange> events = new ArrayList<>();
    for (EventRange range : violation.events()) {
      RangeSet seqs = requireNonNull(kept.get(range.agent())).within(range.first(), range.last());
      if (!seqs.isEmpty()) {
        events.add(new EventRange(range.agent(), seqs.first(0), seqs.max()));
      }
    }
    return new Proof(events, whole.fromMs, whole.toMs);
  }

  /** All of the Violation's events, with the times at which these pieces count for its windows. */
  public Proof inTime(Verdict violation, List<Piece> pieces) {
    return new Proof(violation.events(), violation.fromMs() - rule.lookbackMs(), violation.toMs());
  }

  /** The part of a Violation's ranges that is worth fetching for a person. */
  public List<EventRange> telling(List<EventRange> proof) {
    return proof;
  }

  /** Whether an event of that part is worth showing. */
  public boolean tells(int agent, Event event, int place) {
    return Arrays.stream(rule.filter().placesOf(agent, event)).anyMatch(each -> each == place);
  }

  /** By how much the bound was broken, if the events that are still stored show it. */
  public Optional<Measure> ofViolation(Verdict violation, EventLookup lookup) {
    return Optional.empty();
  }

  /** By how little the log keeps the rule in a window that is too close to call. */
  public Optional<Measure> ofCloseCall(Verdict unknown, EventLookup lookup) {
    List<NearPiece> pieces =
        namedPieces(unknown, rule.lookbackMs(), lookup).stream()
            .filter(piece -> piece.outsideM <= tolerance.outerFixM())
            .toList();
    return byTerms(pieces, unknown.place())
        .or(
            () ->
                pieces.stream()
                    .max(Comparator.comparingDouble(NearPiece::outsideM))
                    .map(
                        furthest ->
                            furthest.outsideM > 0 ? byDistance(furthest, "") : bySpan(pieces)));
  }

  /**
   * A piece lies within the place's outline, and something else keeps the log from showing that it
   * counts.
   */
  public final Optional<Measure> byTerms(List<NearPiece> pieces, int place) {
    Airspace airspace = rule.narrowing().airspace(place);
    return pieces.stream()
        .filter(
            piece ->
                piece.outsideM == 0
                    && Arrays.stream(rule.filter().placesOf(piece.agent, piece.event))
                        .noneMatch(each -> each == place))
        .filter(
            piece ->
                Arrays.stream(rule.filter().placesBeside(piece.agent, piece.event, Places.NONE))
                    .anyMatch(each -> each == place))
        .min(
            Comparator.comparingDouble(
                piece -> airspace == null ? 0 : airspace.outsideM(piece.event.height())))
        .map(piece -> byTerms(piece, place, airspace));
  }

  private Measure byTerms(NearPiece piece, int place, @Nullable Airspace airspace) {
    String agent = nameOf(piece.agent);
    double offM = airspace == null ? 0 : airspace.outsideM(piece.event.height());
    if (offM > 0) {
      return Measure.of(
          offM,
          tolerance.heightM(),
          "%s was %,.1f m above or below the layer; a height may be %,.1f m off",
          agent,
          offM,
          tolerance.heightM());
    }
    return rule.narrowing().counts(piece.agent, place, piece.timeMs(), piece.timeMs(), 0)
        ? Measure.of(
            0,
            0,
            "event %d of %s lacks a height or a field that the rule asks about, or only nearly matches the rule's 'of' or 'where'",
            piece.event.seq(),
            agent)
        : Measure.of(
            0,
            (double) tolerance.clockMs() / 1000,
            "%s acted just inside a permit or outside the hours; its clock may be %s off",
            agent,
            DurationText.of(tolerance.clockMs()));
  }

  /** The pieces among the events that are named as too close, from so long before the window. */
  public final List<NearPiece> namedPieces(Verdict unknown, long earlierMs, EventLookup lookup) {
    List<Missing> named =
        unknown.missing().stream()
            .filter(gap -> gap.cause() == Missing.Cause.TOO_CLOSE && gap.last() != Missing.OPEN)
            .toList();
    List<NearPiece> pieces = new ArrayList<>();
    for (Missing gap : named.size() <= MOST_AGENTS ? named : List.<Missing>of()) {
      List<Event> events = new ArrayList<>();
      lookup.read(
          new EventRange(gap.agent(), gap.first(), gap.last()),
          Math.max(0, unknown.fromMs() - earlierMs),
          unknown.toMs(),
          events::add);
      if (events.isEmpty()) {
        // It has been off since before the window, or its record is late.
        lookup.read(new EventRange(gap.agent(), gap.first(), gap.first()), events::add);
      }
      for (Event event : events) {
        double outsideM = rule.filter().outsideM(gap.agent(), event, unknown.place());
        if (outsideM < Filter.NO_PIECE) {
          pieces.add(new NearPiece(gap.agent(), event, outsideM));
        }
      }
    }
    return pieces;
  }

  /** The piece would count if its fix were off. The remark ends the text. */
  public final Measure byDistance(NearPiece piece, String remark) {
    return Measure.of(
        piece.outsideM,
        tolerance.fixM(),
        "%s %s; a fix may be %,.1f m off%s",
        nameOf(piece.agent),
        rule.filter().describeMiss(String.format(Locale.ROOT, "%,.1f m", piece.outsideM)),
        tolerance.fixM(),
        remark);
  }

  public final String nameOf(int agent) {
    return rule.mission().agents().get(agent).name();
  }

  /** All count for the place, and would share a lookback if their clocks were off. */
  private Measure bySpan(List<NearPiece> pieces) {
    LongSummaryStatistics times = pieces.stream().mapToLong(NearPiece::timeMs).summaryStatistics();
    double spanS = (double) (times.getMax() - times.getMin()) / 1000;
    return Measure.of(
        spanS,
        (double) rule.withinMs() / 1000,
        "the named events span %,.3f s, the rule looks back %s, and each clock may be %s off",
        spanS,
        DurationText.of(rule.withinMs()),
        DurationText.of(tolerance.clockMs()));
  }
}
