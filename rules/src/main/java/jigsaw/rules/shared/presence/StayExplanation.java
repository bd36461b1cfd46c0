package jigsaw.rules.shared.presence;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Bound;
import jigsaw.core.rule.EventLookup;
import jigsaw.core.rule.Explanation;
import jigsaw.core.rule.Measure;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;
import jigsaw.core.text.DurationText;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;

/** Measures a crowd, or a near one, by the agent that kept closest to the cell's edge. */
public final class StayExplanation extends Explanation {
  /** Each search for the fix that an agent came to rest on looks this much further back. */
  private static final int SEARCH_GROWTH = 8;

  private static final long LONGEST_READ_MS = 600_000;

  public StayExplanation(Rule rule) {
    super(rule);
  }

  /** A stay lasts beyond its last named event, so only one that begins too late can be left out. */
  @Override
  public Proof proofOf(Verdict violation, EventLookup lookup) {
    List<EventRange> stays = new ArrayList<>(violation.events());
    for (EventRange stay : violation.events()) {
      lookup.read(
          new EventRange(stay.agent(), stay.first(), stay.first()),
          first -> {
            if (first.timeMs() >= violation.toMs()) {
              stays.remove(stay);
            }
          });
    }
    return new Proof(stays, 0, Mission.NO_END);
  }

  /** A stay is told by the event that begins it and the one that proves it lasted. */
  @Override
  public List<EventRange> telling(List<EventRange> stays) {
    return EventRange.joined(
        stays.stream()
            .flatMap(
                stay ->
                    Stream.of(stay.first(), stay.last())
                        .map(seq -> new EventRange(stay.agent(), seq, seq)))
            .toList());
  }

  /** The second of those may lie outside. */
  @Override
  public boolean tells(int agent, Event event, int cell) {
    return true;
  }

  @Override
  public Optional<Measure> ofViolation(Verdict violation, EventLookup lookup) {
    if (rule.withinMs() > 0) {
      // It was a matter of time, which the stays' first and last events tell.
      return Optional.empty();
    }
    Map<Integer, Double> deepestM = new TreeMap<>();
    violation.events().stream()
        .collect(Collectors.groupingBy(EventRange::agent))
        .forEach(
            (agent, stays) -> {
              DoubleSummaryStatistics depthsM = depthsM(agent, stays, violation, lookup);
              if (depthsM.getCount() > 0) {
                deepestM.put(agent, depthsM.getMax());
              }
            });
    Bound bound = rule.bound(violation.place());
    return deepestM.entrySet().stream()
        .min(Map.Entry.comparingByValue())
        .filter(_ -> bound.isBrokenBy(deepestM.size()))
        .map(
            nearest ->
                Measure.of(
                    deepestM.size(),
                    (double) bound.most(),
                    "its events put %d %s inside, and %d may be at once; %s went %,.1f m inside the edge%s",
                    deepestM.size(),
                    deepestM.size() == 1 ? "agent" : "agents",
                    bound.most(),
                    nameOf(nearest.getKey()),
                    nearest.getValue(),
                    deepestM.size() == 1 ? "" : ", the least deep of them"));
  }

  /** How far inside the edge the agent's fixes lay during the Violation. */
  private DoubleSummaryStatistics depthsM(
      int agent, List<EventRange> stays, Verdict violation, EventLookup lookup) {
    int cell = violation.place();
    DoubleSummaryStatistics depthsM = new DoubleSummaryStatistics();
    Consumer<Event> take =
        fix -> {
          if (fix.timeMs() < violation.toMs() && super.tells(agent, fix, cell)) {
            depthsM.accept(rule.places().shape(cell).edgeDistanceM(fix.latE7(), fix.lonE7()));
          }
        };
    // A Violation is published at its first proof, and names none of the events that followed.
    lookup.read(
        new EventRange(agent, 1, Long.MAX_VALUE),
        violation.fromMs(),
        violation.toMs(),
        fix -> {
          if (fix.timeMs() >= violation.fromMs()) {
            take.accept(fix);
          }
        });
    for (EventRange stay : stays) {
      if (depthsM.getCount() == 0) {
        // It may have stood there since before the window.
        lastBefore(stay, violation.fromMs(), lookup).ifPresent(take);
      }
      if (depthsM.getCount() == 0) {
        // The fix may be in a late record, which is stamped after the window.
        lookup.read(new EventRange(agent, stay.first(), stay.first()), take);
      }
    }
    return depthsM;
  }

  /** A stay can hold hours of fixes, so the search begins near its answer. */
  private Optional<Event> lastBefore(EventRange stay, long timeMs, EventLookup lookup) {
    Event[] last = {null};
    long toMs = timeMs;
    for (long backMs = rule.mission().windowMs();
        last[0] == null && toMs > 0;
        backMs *= SEARCH_GROWTH) {
      long fromMs = Math.max(0, timeMs - backMs);
      lookup.read(stay, fromMs, toMs, event -> last[0] = event);
      toMs = fromMs;
    }
    return Optional.ofNullable(last[0]);
  }

  @Override
  public Optional<Measure> ofCloseCall(Verdict unknown, EventLookup lookup) {
    Collection<List<NearPiece>> byAgent =
        namedPieces(
                unknown, tolerance.silenceMs() + Math.min(rule.withinMs(), LONGEST_READ_MS), lookup)
            .stream()
            .collect(Collectors.groupingBy(NearPiece::agent))
            .values();
    if (byAgent.isEmpty()) {
      return Optional.empty();
    }
    Comparator<NearPiece> nearestFirst = Comparator.comparingDouble(NearPiece::outsideM);
    return byAgent.stream()
        .flatMap(fixes -> fixes.stream().min(nearestFirst).stream())
        .filter(nearest -> nearest.outsideM() > 0)
        .min(nearestFirst)
        .map(this::byApproach)
        .or(
            () ->
                byTerms(
                    byAgent.stream()
                        .filter(
                            fixes ->
                                fixes.stream()
                                    .noneMatch(
                                        fix ->
                                            super.tells(fix.agent(), fix.event(), unknown.place())))
                        .flatMap(List::stream)
                        .toList(),
                    unknown.place()))
        .or(() -> Optional.of(rule.withinMs() == 0 ? byTimeApart(byAgent) : byLength()));
  }

  private Measure byLength() {
    return Measure.of(
        0,
        (double) tolerance.clockMs() / 1000,
        "their stays fall short, and could have been long enough; each clock may be %s off, and each fix %,.1f m",
        DurationText.of(tolerance.clockMs()),
        tolerance.fixM());
  }

  private Measure byApproach(NearPiece fix) {
    double speedMps = rule.mission().rosterHistory(fix.agent()).at(fix.timeMs()).maxSpeedMps();
    return byDistance(
        fix, String.format(Locale.ROOT, ", and between two it may go %,.1f m/s", speedMps));
  }

  private Measure byTimeApart(Collection<List<NearPiece>> byAgent) {
    long lastEntryMs = 0;
    long firstExitMs = Long.MAX_VALUE;
    for (List<NearPiece> fixes : byAgent) {
      LongSummaryStatistics inside =
          fixes.stream()
              .filter(fix -> fix.outsideM() == 0)
              .mapToLong(NearPiece::timeMs)
              .summaryStatistics();
      lastEntryMs = Math.max(lastEntryMs, inside.getMin());
      firstExitMs = Math.min(firstExitMs, inside.getMax());
    }
    long apartMs = Math.max(0, lastEntryMs - firstExitMs);
    return Measure.of(
        (double) apartMs / 1000,
        (double) tolerance.clockMs() / 500,
        "all were inside, one until %s before another; each clock may be %s off, and each fix %,.1f m",
        DurationText.of(apartMs),
        DurationText.of(tolerance.clockMs()),
        tolerance.fixM());
  }
}
