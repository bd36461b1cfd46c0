package jigsaw.core.log;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** A mutable set of one agent's events, by number, and markers, by window. */
public record EntryRanges(RangeSet events, RangeSet windows) {
  public static EntryRanges none() {
    return new EntryRanges(new RangeSet(), new RangeSet());
  }

  public RangeSet of(LogKind log) {
    return log == LogKind.EVENTS ? events : windows;
  }

  public boolean isEmpty() {
    return events.isEmpty() && windows.isEmpty();
  }

  public long size() {
    return events.size() + windows.size();
  }

  public void addAll(EntryRanges other) {
    events.addAll(other.events);
    windows.addAll(other.windows);
  }

  public boolean containsAll(EntryRanges other) {
    return containsAll(events, other.events) && containsAll(windows, other.windows);
  }

  private static boolean containsAll(RangeSet set, RangeSet subset) {
    for (int i = 0; i < subset.rangeCount(); i++) {
      if (!set.containsAll(subset.first(i), subset.last(i))) {
        return false;
      }
    }
    return true;
  }

  public EntryRanges minus(EntryRanges other) {
    return new EntryRanges(events.minus(other.events), windows.minus(other.windows));
  }

  public void removeAll(EntryRanges other) {
    events.removeAll(other.events);
    windows.removeAll(other.windows);
  }

  /** A new set of what both have. It is quickest if this one has the fewer ranges. */
  public EntryRanges sharedWith(EntryRanges other) {
    return new EntryRanges(events.sharedWith(other.events), windows.sharedWith(other.windows));
  }

  public void write(ByteWriter out) {
    events.write(out);
    windows.write(out);
  }

  public static EntryRanges read(ByteReader in) {
    return new EntryRanges(RangeSet.read(in), RangeSet.read(in));
  }
}
