package jigsaw.core.log;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** A mutable set of one agent's events, by number, and markers, by window. */
public record Holdings(RangeSet events, RangeSet windows) {
  public static Holdings none() {
    return new Holdings(new RangeSet(), new RangeSet());
  }

  public RangeSet of(Log log) {
    return log == Log.EVENTS ? events : windows;
  }

  public boolean isEmpty() {
    return events.isEmpty() && windows.isEmpty();
  }

  public long size() {
    return events.size() + windows.size();
  }

  public void addAll(Holdings other) {
    events.addAll(other.events);
    windows.addAll(other.windows);
  }

  public boolean containsAll(Holdings other) {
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

  public Holdings minus(Holdings other) {
    return new Holdings(events.minus(other.events), windows.minus(other.windows));
  }

  public void removeAll(Holdings other) {
    events.removeAll(other.events);
    windows.removeAll(other.windows);
  }

  /** A new set of what both have. It is quickest if this one has the fewer ranges. */
  public Holdings sharedWith(Holdings other) {
    return new Holdings(events.sharedWith(other.events), windows.sharedWith(other.windows));
  }

  public void write(ByteWriter out) {
    events.write(out);
    windows.write(out);
  }

  public static Holdings read(ByteReader in) {
    return new Holdings(RangeSet.read(in), RangeSet.read(in));
  }
}
