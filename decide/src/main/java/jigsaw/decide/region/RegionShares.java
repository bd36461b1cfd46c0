package jigsaw.decide.region;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.region.SummedZones;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.settle.PlaceDeciders;

/**
 * What a region exports of the zones that it sums up: its total for each second, and for each
 * window whether its evidence is whole. Agent 0 and squad 0 stand for its delegate. See {@code
 * SummedZone}.
 */
public final class RegionShares {
  /** With no fix, an amount counts by itself. Its number is its agent's and its event's. */
  private static final int EVENT_BITS = 32;

  private final PlaceDeciders places;
  private final FoldSink taken;
  private Mission mission;

  /** Each word about a window has a higher number than those before. A restore goes by the time. */
  private long lastNumber;

  RegionShares(Mission mission, PlaceDeciders places, FoldSink taken) {
    this.mission = mission;
    this.places = places;
    this.taken = taken;
  }

  void follow(Mission next) {
    mission = next;
  }

  public boolean isSummed(int rule, int place) {
    return SummedZones.isSummedHere(mission, rule, place) && places.owns(rule, place);
  }

  /**
   * Call it once these facts are merged, and before any state leaves memory. A sum that lacks what
   * is in the archive is too low, and is given again when that is read back.
   */
  public void noteMerged(List<Fact> facts) {
    Map<Long, RangeSet> times = new TreeMap<>();
    for (Fact fact : mission.homes().summed().isEmpty() ? List.<Fact>of() : facts) {
      if (isSummed(fact.rule(), fact.place())) {
        times
            .computeIfAbsent(HotPlaces.key(fact.rule(), fact.place()), _ -> new RangeSet())
            .add(fact.fromMs(), fact.throughMs());
      }
    }
    times.forEach(
        (place, changed) -> {
          for (int i = 0; i < changed.rangeCount(); i++) {
            sum(
                HotPlaces.ruleOf(place),
                HotPlaces.placeOf(place),
                changed.first(i),
                changed.last(i) + 1);
          }
        });
  }

  /** Exports all that memory has of the place in that span, if it is summed. */
  public void sum(int rule, int place, long fromMs, long toMs) {
    if (isSummed(rule, place)) {
      places.of(rule, place).findings().state().summed(fromMs, toMs).forEach(taken::fact);
    }
  }

  /**
   * Takes a doubt that may concern that summed zone. Any other sort shows in the zone's records.
   */
  void note(Doubt doubt, int place) {
    if (doubt.isOfLatePiece() || doubt.terms() instanceof DoubtTerms.Unplaced) {
      long number = (doubt.agent() + 1L) << EVENT_BITS | doubt.seq();
      Missing.Cause cause = doubt.isOfLatePiece() ? doubt.cause() : Missing.Cause.NO_FIX;
      taken.doubt(
          new Doubt(
              doubt.rule(),
              0,
              number,
              cause,
              doubt.fromMs(),
              doubt.throughMs(),
              null,
              List.of(),
              place,
              doubt.late(),
              doubt.terms()));
    }
  }

  /** Takes a settled record of a summed zone, by this region's own facts. */
  public void noteSettled(Verdict record, long nowMs) {
    boolean marked = record.answer() == Answer.CLEAR && record.evidence() == Evidence.LOST;
    if (record.answer() == Answer.CLEAR && record.contradicted()) {
      return;
    }
    // The owner weighs close calls and amounts with no fix for itself, against all totals.
    boolean lost =
        (marked && record.missing().isEmpty())
            || record.missing().stream()
                .anyMatch(
                    gap ->
                        gap.cause() != Missing.Cause.TOO_CLOSE
                            && (gap.cause() != Missing.Cause.NO_FIX
                                || mission.tolerance().isNone()));
    if (lost || !marked) {
      lastNumber = Math.max(lastNumber + 1, nowMs);
      taken.doubt(
          new Doubt(
              record.rule(),
              0,
              lastNumber,
              Missing.Cause.BLIND,
              record.fromMs(),
              record.toMs() - 1,
              null,
              List.of(),
              record.place(),
              marked,
              lost ? new DoubtTerms.ShareLost() : new DoubtTerms.ShareWhole()));
    }
  }

  void write(ByteWriter out) {
    out.varint(lastNumber);
  }

  void restore(ByteReader in) {
    lastNumber = in.varint();
  }
}
