package jigsaw.decide.settle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.ServingTimes;
import jigsaw.core.rule.NearMisses;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.UnplacedPiece;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Missing;
import jigsaw.decide.gaps.Gap;
import jigsaw.decide.gaps.LostSpans;

/**
 * What one place's gaps, and the promises of its parked agents, do to a run of its windows.
 *
 * @param hidden the windows for which pieces may be missing from a log
 * @param unplaced those that break the rule if the pieces with no fix count here
 * @param close the same windows, with all the pieces that would take part
 * @param pieces those with no fix
 * @param parked the windows that the log breaks if parked agents have kept their promises
 * @param closeIfParked the near misses among the windows on which a promise bears
 * @param unmet for a shortfall, the windows in which what is certain does not keep the rule
 */
record GapEffect(
    LostSpans hidden,
    LostSpans unplaced,
    LostSpans close,
    List<UnplacedPiece> pieces,
    LostSpans parked,
    LostSpans closeIfParked,
    RangeSet unmet) {
  static final GapEffect NOTHING = blank();

  private static GapEffect blank() {
    return new GapEffect(
        new LostSpans(),
        new LostSpans(),
        new LostSpans(),
        new ArrayList<>(),
        new LostSpans(),
        new LostSpans(),
        new RangeSet());
  }

  /**
   * Weighs the windows {@code [from, to)}.
   *
   * @param judged those of them that are unbroken, and whose facts the state has at hand
   */
  static GapEffect of(
      Collection<List<Gap>> gaps,
      Rule rule,
      NearMisses state,
      long from,
      long to,
      RangeSet judged) {
    GapEffect result = blank();
    RangeSet promised = state.promisedWindows(from, to).sharedWith(judged);
    if (rule.spec().isShortfall()) {
      result.unmet.addAll(promised);
    }
    for (int i = 0; i < promised.rangeCount(); i++) {
      state.brokenIfParked(promised.first(i), promised.last(i) + 1, result.parked::add);
    }
    promised.removeAll(result.parked.windows());
    for (int i = 0; i < promised.rangeCount(); i++) {
      state.tooClose(promised.first(i), promised.last(i) + 1, result.closeIfParked::add);
    }
    List<Gap> weighed = new ArrayList<>();
    for (List<Gap> own : gaps) {
      for (Gap gap : own) {
        if (gap.end(rule) > from && gap.firstWindow() < to) {
          result.add(gap, rule, from, to, weighed);
        }
      }
    }
    for (int i = 0; i < judged.rangeCount() && !weighed.isEmpty(); i++) {
      state.tooClose(judged.first(i), judged.last(i) + 1, result.pieces, result.close::add);
    }
    RangeSet breakable = result.close.windows();
    for (int i = 0; i < weighed.size() && !breakable.isEmpty(); i++) {
      Gap gap = weighed.get(i);
      RangeSet windows = gap.windowsOf(inService(gap, rule), rule);
      name(
          gap,
          windows.sharedWith(breakable),
          last -> result.lapsesMs(last, windows, rule),
          result.unplaced);
    }
    return result;
  }

  /**
   * When a gap with these windows stops making that one too close. It may be long after the run.
   */
  private long lapsesMs(long window, RangeSet windows, Rule rule) {
    long closeUntilMs =
        close.at(window).stream()
            .mapToLong(Missing::untilMs)
            .reduce(rule.mission().endOf(window), Math::max);
    return Math.min(closeUntilMs, rule.mission().startOf(windows.nextAbsent(window)));
  }

  private void add(Gap gap, Rule rule, long from, long to, List<Gap> weighed) {
    RangeSet times = inService(gap, rule);
    RangeSet windows = gap.windowsOf(times, rule);
    if (!windows.intersects(from, to - 1)) {
      return;
    }
    if (gap.isWeighed(rule)) {
      DoubtTerms.Unplaced weight = gap.weight();
      weighed.add(gap);
      // An amount counts once, however many stretches it may lie in.
      RangeSet spans = weight.amount() > 0 ? RangeSet.of(times.first(0), times.max()) : times;
      for (int i = 0; i < spans.rangeCount(); i++) {
        pieces.add(
            new UnplacedPiece(
                gap.agent(), gap.firstSeq(), gap.lastSeq(), spans.first(i), spans.last(i), weight));
      }
    } else {
      name(gap, windows, rule.mission()::endOf, hidden);
    }
  }

  private static RangeSet inService(Gap gap, Rule rule) {
    ServicePeriod service = rule.mission().service(gap.agent());
    long leavesMs = service.leavesMs();
    RangeSet serving =
        Doubts.yieldsToOrders(rule, gap.cause())
            ? ServingTimes.among(gap.remaining(), service.standDowns())
            : gap.remaining();
    // Of a joined gap, only the beginning of its first doubt is known.
    return Doubts.endsWithService(rule, gap.cause(), gap.sinceMs(), leavesMs)
            && gap.firstSeq() == gap.lastSeq()
        ? serving.within(0, leavesMs - 1)
        : serving;
  }

  /** {@code endsMs} says, for the last window of a run, when the doubt ends. */
  private static void name(Gap gap, RangeSet windows, LongUnaryOperator endsMs, LostSpans out) {
    for (int i = 0; i < windows.rangeCount(); i++) {
      long untilMs = Math.min(endsMs.applyAsLong(windows.last(i)), Event.MAX_TIME_MS);
      out.addInAgentsOrder(
          windows.first(i),
          windows.last(i) + 1,
          new Missing(
              gap.agent(), gap.firstSeq(), gap.lastSeq(), gap.sinceMs(), gap.cause(), untilMs));
    }
  }

  /** A window that the log breaks lacks nothing for want of a fix, or of a parked agent's word. */
  List<Missing> at(long window, boolean broken) {
    List<Missing> named = hidden.at(window);
    if (!broken) {
      named = joined(named, unplaced.at(window));
      named = joined(named, parked.at(window));
      named = joined(named, closeIfParked.at(window));
    }
    return named;
  }

  private static List<Missing> joined(List<Missing> some, List<Missing> more) {
    return more.isEmpty() ? some : Stream.concat(some.stream(), more.stream()).toList();
  }

  long nextChange(long window) {
    return Math.min(
        Math.min(hidden.nextChange(window), unplaced.nextChange(window)),
        Math.min(parked.nextChange(window), closeIfParked.nextChange(window)));
  }
}
