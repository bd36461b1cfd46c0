package jigsaw.core.rule.collection;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventType;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Near;
import jigsaw.core.rule.Folder;
import org.jspecify.annotations.Nullable;

/** Reports one squad's sightings. A repeat can wait while an earlier one still counts. */
final class SightingFolder implements Folder {
  private final CollectionRule rule;
  private final FoldSink sink;

  /** By site and kind, the last sighting that did not wait. Forgetting it only costs a report. */
  private final Map<Long, Long> reportedMs = new HashMap<>();

  SightingFolder(CollectionRule rule, FoldSink sink) {
    this.rule = rule;
    this.sink = sink;
  }

  @Override
  public void fold(EventBatch batch, @Nullable Event before, @Nullable Event after) {
    foldPast(batch.agent(), batch.events(), _ -> true);
  }

  @Override
  public void foldPast(int agent, List<Event> events, IntPredicate added) {
    for (Event event : events) {
      if (event.type() == EventType.COLLECT) {
        double rangeM = rule.mission().career(agent).at(event.timeMs()).sensorRangeM();
        int[] sites = rule.sitesOf(event, rangeM);
        if (!rule.mission().tolerance().isNone()) {
          reportNear(agent, event, rangeM, sites, added);
        }
        for (int site : sites) {
          if (added.test(site)) {
            report(site, rule.kindOf(event), new Sighting(event.timeMs(), agent, event.seq()));
          }
        }
      }
    }
  }

  /** Reports the sites that are in range only if the fix is off. */
  private void reportNear(
      int agent, Event collect, double rangeM, int[] sites, IntPredicate added) {
    for (int site : rule.sitesOf(collect, rangeM + rule.mission().tolerance().outerFixM())) {
      if (added.test(site) && Arrays.stream(sites).noneMatch(shown -> shown == site)) {
        sink.fact(
            new Near(
                fact(
                    site,
                    rule.kindOf(collect),
                    new Sighting(collect.timeMs(), agent, collect.seq()))));
      }
    }
  }

  private Fact fact(int site, int kind, Sighting seen) {
    return new Sightings(rule.index(), site, kind, rule.periodOf(seen.timeMs()), seen, seen);
  }

  @Override
  public boolean isNews(EventBatch batch, @Nullable Event before) {
    for (Event event : batch.events()) {
      for (int site : rule.sitesOf(event, rule.mission().agents().get(batch.agent()))) {
        if (!isRepeat(site, rule.kindOf(event), event.timeMs())) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isRepeat(int site, int kind, long timeMs) {
    Long earlierMs = reportedMs.get(key(site, kind));
    return earlierMs != null
        && earlierMs <= timeMs
        && rule.lastAffectedMs(earlierMs) > timeMs + FoldSink.LONGEST_DEFERRAL_MS;
  }

  private long key(int site, int kind) {
    return (long) site * rule.spec().kinds().size() + kind;
  }

  private void report(int site, int kind, Sighting seen) {
    long timeMs = seen.timeMs();
    Fact fact = fact(site, kind, seen);
    if (isRepeat(site, kind, timeMs)) {
      sink.continuation(fact);
    } else {
      reportedMs.put(key(site, kind), timeMs);
      sink.fact(fact);
    }
  }
}
