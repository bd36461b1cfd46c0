package jigsaw.rules.collection;

import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.report.Column;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.SortedLongMap;

/**
 * One squad's latest sighting of each kind at each site. Outboxes and shards drop a sighting that
 * lies between two others, and a change can take back the later of those. Of all that were dropped,
 * only the latest before the change can then matter.
 */
final class LatestSightings {
  private final KindSummary summary;
  private final Rule rule;

  /** By {@link CollectionRule#key}. */
  private final SortedLongMap<Sighting> latest = new SortedLongMap<>();

  private long latestMs;

  LatestSightings(KindSummary summary) {
    this.summary = summary;
    this.rule = summary.rule();
  }

  void add(int site, int kind, Sighting seen) {
    add(summary.key(site, kind), seen);
  }

  private void add(long key, Sighting seen) {
    Sighting held = latest.get(key);
    if (held == null || held.timeMs() < seen.timeMs()) {
      latest.put(key, seen);
      latestMs = Math.max(latestMs, seen.timeMs());
    }
  }

  /** Gives those that can count at or after that time, which all of them precede. */
  void reportFor(long fromMs, Consumer<Fact> out) {
    int kinds = summary.kinds().size();
    for (int i = 0; i < latest.size(); i++) {
      int site = (int) (latest.keyAt(i) / kinds);
      int kind = (int) (latest.keyAt(i) % kinds);
      if (countsAt(i, fromMs) && fromMs < rule.span(site).toMs()) {
        out.accept(
            Sightings.of(summary, site, kind, latest.valueAt(i), rule.mission().changeNumber()));
      }
    }
  }

  private boolean countsAt(int index, long timeMs) {
    return latest.valueAt(index).timeMs() + rule.lookbackMs() >= timeMs;
  }

  /** Leaves out those that have lapsed, as no fold is carried over a change that it has passed. */
  void write(ByteWriter out) {
    int count = 0;
    for (int i = 0; i < latest.size(); i++) {
      count += countsAt(i, latestMs) ? 1 : 0;
    }
    out.varint(count);
    Column keys = new Column();
    Columns columns = new Columns();
    for (int i = 0; i < latest.size(); i++) {
      if (countsAt(i, latestMs)) {
        keys.write(latest.keyAt(i), out);
        latest.valueAt(i).write(columns, out);
      }
    }
  }

  void restore(ByteReader in) {
    Column keys = new Column();
    Columns columns = new Columns();
    for (int left = in.count(); left > 0; left--) {
      long key = keys.read(in);
      if (key >= summary.key(rule.places().count(), 0)) {
        throw new MalformedException("rule " + rule.index() + " has no such site");
      }
      add(key, Sighting.read(columns, in));
    }
  }
}
