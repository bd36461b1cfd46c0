package jigsaw.core.rule.collection;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Near;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Track;
import org.agrona.collections.Long2LongHashMap;

/** Reports one squad's sightings. A repeat can wait while an earlier one still counts. */
final class SightingReducer implements Reducer {
  private final CollectionRule rule;
  private final FoldSink sink;

  /** By site and kind, the last sighting that did not wait. Forgetting it only costs a report. */
  private final Long2LongHashMap reportedMs = new Long2LongHashMap(CollectionRule.NEVER_SEEN);

  private final LatestSightings latest;
  private final LatestSightings latestNear;

  SightingReducer(CollectionRule rule, FoldSink sink) {
    this.rule = rule;
    this.sink = sink;
    this.latest = new LatestSightings(rule);
    this.latestNear = new LatestSightings(rule);
  }

  @Override
  public Track newTrack(int agent) {
    return (run, _, _) -> {
      for (int i = 0; i < run.actionCount(); i++) {
        if (run.action(i).type() == EventType.COLLECT) {
          fold(agent, run.action(i), _ -> true);
        }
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
  public void restore(ByteReader in, int version) {
    if (version > 4) {
      latest.restore(in);
      latestNear.restore(in);
    }
  }

  private void fold(int agent, EventView event, IntPredicate added) {
    int kind = rule.kindOf(event);
    if (kind < 0) {
      return;
    }
    Sighting seen = new Sighting(event.timeMs(), agent, event.seq());
    int[] sites = rule.placeNamedBy(event);
    if (!rule.isOnlyFor(sites)) {
      double rangeM = rule.mission().rosterHistory(agent).at(event.timeMs()).sensorRangeM();
      sites = rule.sitesOf(event, rangeM);
      if (!rule.mission().tolerance().isNone()) {
        int[] near = rule.sitesOf(event, rangeM + rule.mission().tolerance().outerFixM());
        reportNear(near, sites, kind, seen, added);
      }
    }
    for (int site : sites) {
      if (added.test(site)) {
        report(site, kind, seen);
      }
    }
  }

  /** Reports the sites that are in range only if the fix is off. */
  private void reportNear(int[] near, int[] sites, int kind, Sighting seen, IntPredicate added) {
    int[] shown = sites.clone();
    Arrays.sort(shown);
    for (int site : near) {
      if (added.test(site) && Arrays.binarySearch(shown, site) < 0) {
        latestNear.add(site, kind, seen);
        sink.fact(new Near(Sightings.of(rule, site, kind, seen, rule.mission().changeNumber())));
      }
    }
  }

  private boolean isRepeat(int site, int kind, long timeMs) {
    long earlierMs = reportedMs.get(rule.key(site, kind));
    return earlierMs != CollectionRule.NEVER_SEEN
        && earlierMs <= timeMs
        && rule.lastAffectedMs(earlierMs) > timeMs + FoldSink.LONGEST_DEFERRAL_MS;
  }

  private void report(int site, int kind, Sighting seen) {
    long timeMs = seen.timeMs();
    latest.add(site, kind, seen);
    Fact fact = Sightings.of(rule, site, kind, seen, rule.mission().changeNumber());
    if (isRepeat(site, kind, timeMs)) {
      sink.continuation(fact);
    } else {
      reportedMs.put(rule.key(site, kind), timeMs);
      sink.fact(fact);
    }
  }
}
