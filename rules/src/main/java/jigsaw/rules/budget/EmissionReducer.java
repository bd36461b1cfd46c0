package jigsaw.rules.budget;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.filter.Filter;
import jigsaw.core.geo.Locator;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Track;
import jigsaw.core.spec.Tolerance;
import org.jspecify.annotations.Nullable;

/** Adds up one squad's emissions, and names the events behind its totals when asked. */
final class EmissionReducer implements Reducer {
  /** Event requests that look back further than this, or come this late, are answered from disk. */
  static final long MOST_LOOKBACK_SECONDS = 300;

  private static final long LATENESS_SECONDS = 30;
  private static final long MOST_BACKLOG_SECONDS = 600;

  /** Over an hour of one zone, for a squad with a dark agent. Older totals are counted again. */
  private static final int MOST_TALLIES = 4096;

  /** Above every second. Without a tolerance, it is added to a stored one if near totals follow. */
  private static final long HAS_NEAR = 1L << 48;

  private final Rule rule;
  private final Filter filter;

  /** Whether every piece counts for just the zones whose outlines hold it. */
  private final boolean byOutline;

  private final int squad;
  private final FoldSink sink;
  private final Tallies tallies = new Tallies();
  private final Subtotals subtotals;
  private final @Nullable NearEmissions near;
  private long latestSecond;

  /** The totals of earlier seconds have been dropped, or were never counted here. */
  private long wholeFromSecond;

  EmissionReducer(Rule rule, int squad, FoldSink sink) {
    this.rule = rule;
    this.filter = rule.filter();
    this.squad = squad;
    this.byOutline =
        !rule.narrowing().narrowsAny() && filter.fields().isEmpty() && !rule.spec().isShortfall();
    this.sink = sink;
    this.near =
        IntStream.range(0, rule.places().count()).noneMatch(rule::hasUncertainPieces)
                && rule.mission().tolerance().isNone()
            ? null
            : new NearEmissions(rule, squad, sink);
    this.subtotals = new Subtotals(rule);
  }

  @Override
  public Track newTrack(int agent) {
    return new EmissionTrack(agent);
  }

  private final class EmissionTrack implements Track {
    private final int agent;
    private final double marginM = near == null ? 0 : rule.mission().tolerance().outerFixM();
    private final Locator locator = new Locator(rule.places());

    /** For the first zone that holds the agent, and for the others. */
    private final Tallies.Cursor[] cursors = {tallies.new Cursor(), tallies.new Cursor()};

    EmissionTrack(int agent) {
      this.agent = agent;
    }

    @Override
    public long prefetch() {
      long sum = locator.prefetch() + wholeFromSecond + subtotals.prefetch();
      for (Tallies.Cursor cursor : cursors) {
        sum += cursor.prefetch();
      }
      return sum;
    }

    @Override
    public void fold(DecodedRun run, @Nullable EventView before, @Nullable EventView after) {
      if (run.actionCount() == 0 || !run.first().hasFix()) {
        return;
      }
      int[] zones = locator.holdingAll(run.first(), run, marginM);
      if (zones != null && (zones.length == 0 || byOutline)) {
        for (int i = 0; i < zones.length; i++) {
          countAll(run, zones[i], cursors[Math.min(i, cursors.length - 1)]);
        }
      } else {
        for (int i = 0; i < run.actionCount(); i++) {
          count(agent, run.action(i), _ -> true);
        }
      }
    }

    /** Reports each second's total once. */
    private void countAll(DecodedRun run, int zone, Tallies.Cursor cursor) {
      Tallies.Tally raised = null;
      for (int i = 0; i < run.actionCount(); i++) {
        EventView emit = run.action(i);
        if (filter.takes(emit)) {
          Tallies.Tally tally = cursor.add(zone, agent, emit, filter.amountOf(emit));
          counted(agent, emit, tally);
          if (tally != raised && raised != null) {
            report(agent, raised, run.first().seq(), run.last().seq());
          }
          raised = tally;
        }
      }
      if (raised != null) {
        report(agent, raised, run.first().seq(), run.last().seq());
      }
    }

    @Override
    public void addUncounted(DecodedRun run, RangeSet seconds) {
      for (int i = 0;
          i < run.actionCount() && run.action(i).timeMs() < wholeFromSecond * 1000;
          i++) {
        EventView emit = run.action(i);
        int[] zones = filter.placesOf(agent, emit);
        if (zones.length + filter.placesBeside(agent, emit, zones).length > 0) {
          seconds.add(emit.timeMs() / 1000, emit.timeMs() / 1000);
        }
      }
    }
  }

  private void report(int agent, Tallies.Tally tally, long firstSeq, long lastSeq) {
    subtotals.invalidate(agent, tally.second, firstSeq, lastSeq);
    latestSecond = Math.max(latestSecond, tally.second);
    SquadTotal total =
        new SquadTotal(
            rule.index(),
            tally.zone,
            squad,
            tally.second,
            tally.total,
            tally.large,
            rule.changeNumberFor(tally.zone),
            tally.inset);
    if (tally.large == tally.reportedLarge && tally.total - tally.large < shareOf(tally)) {
      sink.continuation(total);
    } else {
      tally.reportedLarge = tally.large;
      sink.fact(total);
    }
  }

  private long shareOf(Tallies.Tally tally) {
    if (tally.share < 0) {
      tally.share =
          SquadLeeway.appliesTo(rule, tally.zone)
              ? SquadLeeway.shareOf(tally.second, (from, to) -> tallies.sum(tally.zone, from, to))
              : 0;
    }
    return tally.share;
  }

  @Override
  public void foldPast(int agent, List<Event> events, IntPredicate added) {
    for (Event event : events) {
      IntPredicate owed =
          zone ->
              added.test(zone)
                  && event.timeMs() / 1000 * 1000 + rule.lookbackMs() > rule.span(zone).fromMs();
      count(agent, event, owed);
    }
  }

  private void count(int agent, EventView event, IntPredicate wanted) {
    int[] zones = filter.placesOf(agent, event);
    for (int zone : zones) {
      if (wanted.test(zone)) {
        Tallies.Tally tally = tallies.add(zone, agent, event, filter.amountOf(event));
        counted(agent, event, tally);
        report(agent, tally, event.seq(), event.seq());
      }
    }
    for (int zone : filter.placesBeside(agent, event, zones)) {
      if (near != null && wanted.test(zone)) {
        near.count(agent, event, zone);
        latestSecond = Math.max(latestSecond, event.timeMs() / 1000);
      }
    }
  }

  private void counted(int agent, EventView emit, Tallies.Tally tally) {
    boolean large = TotalSummary.isLarge(rule, emit, tally.zone);
    if (large) {
      tally.large = Amounts.plus(tally.large, filter.amountOf(emit));
      Tolerance tolerance = rule.mission().tolerance();
      if (Inset.mattersUnder(tolerance)) {
        tally.inset = tally.inset.plus(filter.amountOf(emit), emit.timeMs(), tolerance.clockMs());
      }
    }
    if (near != null
        && (large || tally.total == filter.amountOf(emit))
        && rule.hasUncertainPieces(tally.zone)) {
      near.counted(agent, emit, tally);
    }
  }

  @Override
  public EventResponse respondTo(EventRequest eventRequest, FoldedEvents folded) {
    return isInMemory(eventRequest, folded)
        ? tallies.respondTo(eventRequest, squad, folded)
        : subtotals.respondTo(eventRequest, squad, folded);
  }

  @Override
  public Reading prepare(EventRequest eventRequest, FoldedEvents folded) {
    return isInMemory(eventRequest, folded)
        ? Reading.DONE
        : subtotals.prepare(eventRequest, folded);
  }

  private boolean isInMemory(EventRequest eventRequest, FoldedEvents folded) {
    return !subtotals.isAheadOf(folded) && tallies.knowsEventsFrom(eventRequest.fromMs() / 1000);
  }

  /** A shorter lookback is among the first events that a new fold takes. */
  @Override
  public void inherit(Reducer dropped, FoldedEvents ofDropped, FoldedEvents own) {
    if (rule.withinMs() / 1000 > MOST_LOOKBACK_SECONDS) {
      subtotals.inherit(((EmissionReducer) dropped).subtotals, ofDropped, own);
    }
  }

  @Override
  public Reading readAhead(FoldedEvents folded) {
    return subtotals.readAhead(latestSecond, folded);
  }

  @Override
  public void skippedThrough(long timeMs) {
    tallies.forgetEventsBefore(timeMs / 1000 + 1);
    subtotals.clear();
    wholeFromSecond = Math.max(wholeFromSecond, timeMs / 1000 + 1);
  }

  @Override
  public void forgetBefore(long timeMs) {
    subtotals.tidy(latestSecond);
    long keptSeconds = Math.min(rule.withinMs() / 1000, MOST_LOOKBACK_SECONDS) + LATENESS_SECONDS;
    // A backlog may still break any window that is not sealed, and reading it back stalls the
    // stripe.
    long openSecond = Math.clamp(timeMs / 1000, latestSecond - MOST_BACKLOG_SECONDS, latestSecond);
    tallies.forgetEventsBefore(openSecond - keptSeconds);
    long overSecond = Math.max(timeMs / 1000, tallies.startOfLatest(MOST_TALLIES));
    if (near != null) {
      overSecond = Math.max(overSecond, near.startOfLatest(MOST_TALLIES));
    }
    wholeFromSecond = Math.max(wholeFromSecond, Math.min(overSecond, tallies.eventsFromSecond()));
    tallies.forgetBefore(wholeFromSecond);
    if (near != null) {
      near.forgetBefore(wholeFromSecond);
    }
  }

  @Override
  public void write(ByteWriter out) {
    tallies.write(out.varint(latestSecond));
    out.varint(
        wholeFromSecond | (near != null && rule.mission().tolerance().isNone() ? HAS_NEAR : 0));
    if (near != null) {
      near.write(out);
    }
    subtotals.write(out);
  }

  @Override
  public void restore(ByteReader in) {
    latestSecond = in.varint();
    if (latestSecond < 0 || latestSecond > Event.MAX_TIME_MS / 1000) {
      throw new MalformedException("no event can be dated at second " + latestSecond);
    }
    tallies.restore(in);
    long flagged = in.varint();
    wholeFromSecond = flagged & ~HAS_NEAR;
    if (near != null && (flagged != wholeFromSecond || !rule.mission().tolerance().isNone())) {
      near.restore(in);
    }
    subtotals.restore(in);
  }
}
