package jigsaw.core.rule.budget;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.geo.Locator;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Inquiry;
import jigsaw.core.report.Testimony;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Folder;
import jigsaw.core.rule.Track;
import org.jspecify.annotations.Nullable;

/** Adds up one squad's emissions, and names the events behind its totals when asked. */
final class EmissionFolder implements Folder {
  /** Inquiries that look back further than this, or come this late, are answered from disk. */
  private static final long MOST_LOOKBACK_SECONDS = 300;

  private static final long LATENESS_SECONDS = 30;
  private static final long MOST_BACKLOG_SECONDS = 600;

  /** Over an hour of one zone, for a squad with a dark agent. Older totals are counted again. */
  private static final int MOST_TALLIES = 4096;

  private final BudgetRule rule;
  private final int squad;
  private final FoldSink sink;
  private final Tallies tallies = new Tallies();
  private final Subtotals subtotals;
  private final List<Tallies.Tally> raised = new ArrayList<>();
  private final @Nullable NearEmissions near;
  private long latestSecond;

  /** The totals of earlier seconds have been dropped, or were never counted here. */
  private long wholeFromSecond;

  EmissionFolder(BudgetRule rule, int squad, FoldSink sink) {
    this.rule = rule;
    this.squad = squad;
    this.sink = sink;
    this.near = rule.mission().tolerance().isNone() ? null : new NearEmissions(rule, squad, sink);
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

    EmissionTrack(int agent) {
      this.agent = agent;
    }

    @Override
    public void fold(DecodedRun run, @Nullable EventView before, @Nullable EventView after) {
      if (run.emitCount() == 0 || !run.first().hasFix()) {
        return;
      }
      int[] zones = locator.holdingAll(run.first(), run, marginM);
      if (zones != null && zones.length == 0) {
        return;
      }
      for (int i = 0; i < run.emitCount(); i++) {
        EventView emit = run.emit(i);
        if (emit.value() > 0) {
          for (int zone : zones != null ? zones : rule.zonesOf(emit)) {
            count(agent, emit, zone);
          }
        }
        if (zones == null) {
          countNear(agent, emit, _ -> true);
        }
      }
      reportRaised();
    }

    @Override
    public void addUncounted(DecodedRun run, RangeSet seconds) {
      for (int i = 0; i < run.emitCount() && run.emit(i).timeMs() < wholeFromSecond * 1000; i++) {
        EventView emit = run.emit(i);
        if (rule.zonesOf(emit).length + rule.zonesBeside(emit).length > 0) {
          seconds.add(emit.timeMs() / 1000, emit.timeMs() / 1000);
        }
      }
    }
  }

  private void reportRaised() {
    for (Tallies.Tally tally : raised) {
      tally.raised = false;
      latestSecond = Math.max(latestSecond, tally.second);
      sink.fact(
          new SquadTotal(rule.index(), tally.zone, squad, tally.second, tally.total, tally.large));
    }
    raised.clear();
  }

  @Override
  public void foldPast(int agent, List<Event> events, IntPredicate added) {
    for (Event event : events) {
      IntPredicate owed =
          zone ->
              added.test(zone)
                  && event.timeMs() / 1000 * 1000 + rule.lookbackMs() > rule.span(zone).fromMs();
      for (int zone : rule.zonesOf(event)) {
        if (owed.test(zone)) {
          count(agent, event, zone);
        }
      }
      countNear(agent, event, owed);
    }
    reportRaised();
  }

  private void countNear(int agent, EventView event, IntPredicate wanted) {
    for (int zone : rule.zonesBeside(event)) {
      if (near != null && wanted.test(zone)) {
        near.count(agent, event, zone);
        latestSecond = Math.max(latestSecond, event.timeMs() / 1000);
      }
    }
  }

  private void count(int agent, EventView emit, int zone) {
    Tallies.Tally tally = tallies.add(zone, agent, emit);
    if (near != null) {
      near.counted(agent, emit, tally);
    }
    subtotals.invalidate(zone, tally.second);
    if (rule.isLarge(emit, zone)) {
      tally.large = Amounts.plus(tally.large, emit.value());
    }
    if (!tally.raised) {
      tally.raised = true;
      raised.add(tally);
    }
  }

  @Override
  public Testimony testify(Inquiry inquiry, FoldedEvents folded) {
    if (tallies.knowsEventsFrom(inquiry.fromMs() / 1000)) {
      return tallies.testify(inquiry, squad, folded);
    }
    return subtotals.testify(inquiry, squad, folded);
  }

  @Override
  public void skippedThrough(long timeMs) {
    tallies.forgetEventsBefore(timeMs / 1000 + 1);
    subtotals.clear();
    wholeFromSecond = Math.max(wholeFromSecond, timeMs / 1000 + 1);
  }

  @Override
  public void forgetBefore(long timeMs) {
    long keptSeconds = Math.min(rule.lookbackSeconds(), MOST_LOOKBACK_SECONDS) + LATENESS_SECONDS;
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
    out.varint(wholeFromSecond);
    if (near != null) {
      near.write(out);
    }
  }

  @Override
  public void restore(ByteReader in, int version) {
    latestSecond = in.varint();
    if (latestSecond < 0 || latestSecond > Event.MAX_TIME_MS / 1000) {
      throw new MalformedException("no event can be dated at second " + latestSecond);
    }
    tallies.restoreTotals(in);
    if (version == 1) {
      tallies.forgetEventsBefore(latestSecond + 1);
    } else {
      tallies.restoreEvents(in);
    }
    wholeFromSecond = version < 3 ? tallies.eventsFromSecond() : in.varint();
    if (near != null) {
      near.restore(in);
    }
  }
}
