package jigsaw.rules.collection;

import java.util.List;
import java.util.function.IntPredicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.filter.Filter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Near;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Track;
import org.agrona.collections.Long2LongHashMap;

/** Reports one squad's sightings. A repeat can wait while an earlier one still counts. */
final class SightingReducer implements Reducer {
  private final KindSummary summary;
  private final Rule rule;
  private final FoldSink sink;

  /** By site and kind, the last sighting that did not wait. Forgetting it only costs a report. */
  private final Long2LongHashMap reportedMs = new Long2LongHashMap(KindSummary.NEVER_SEEN);

  private final LatestSightings latest;
  private final LatestSightings latestNear;

  SightingReducer(KindSummary summary, FoldSink sink) {
    this.summary = summary;
    this.rule = summary.rule();
    this.sink = sink;
    this.latest = new LatestSightings(summary);
    this.latestNear = new LatestSightings(summary);
  }

  @Override
  public Track newTrack(int agent) {
    return (run, _, _) -> {
      for (int i = 0; i < run.actionCount(); i++) {
        fold(agent, run.action(i), _ -> true);
      }
    };
  }

  @Override
  public void foldPast(int agent, List<Event> events, IntPredicate added) {
    events.forEach(event -> fold(agent, event, added));
  }

  @Override
  public void changedFrom(long fromMs) {
    latest.reportFor(fromMs, sink::fact);
    latestNear.reportFor(fromMs, fact -> sink.fact(new Near(fact)));
  }

  @Override
  public void write(ByteWriter out) {
    latest.write(out);
    latestNear.write(out);
  }

  @Override
  public void restore(ByteReader in) {
    latest.restore(in);
    latestNear.restore(in);
  }

  private void fold(int agent, EventView event, IntPredicate added) {
    Filter filter = rule.filter();
    if (!filter.takes(event)) {
      return;
    }
    int kind = summary.kindOf(event);
    Sighting seen = new Sighting(event.timeMs(), agent, event.seq());
    int[] sites = filter.placesOf(agent, event);
    for (int site : filter.placesBeside(agent, event, sites)) {
      if (added.test(site)) {
        latestNear.add(site, kind, seen);
        sink.fact(new Near(Sightings.of(summary, site, kind, seen, rule.mission().changeNumber())));
      }
    }
    for (int site : sites) {
      if (added.test(site)) {
        report(site, kind, seen);
      }
    }
  }

  private boolean isRepeat(int site, int kind, long timeMs) {
    long earlierMs = reportedMs.get(summary.key(site, kind));
    return earlierMs != KindSummary.NEVER_SEEN
        && earlierMs <= timeMs
        && summary.lastAffectedMs(earlierMs) > timeMs + FoldSink.LONGEST_DEFERRAL_MS;
  }

  private void report(int site, int kind, Sighting seen) {
    long timeMs = seen.timeMs();
    latest.add(site, kind, seen);
    Fact fact = Sightings.of(summary, site, kind, seen, rule.mission().changeNumber());
    if (isRepeat(site, kind, timeMs)) {
      sink.continuation(fact);
    } else {
      reportedMs.put(summary.key(site, kind), timeMs);
      sink.fact(fact);
    }
  }
}
