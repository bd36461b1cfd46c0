package jigsaw.squad;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;

/** A mutable set of entries of one agent's two logs. */
record Holdings(RangeSet events, RangeSet windows) {
  static Holdings none() {
    return new Holdings(new RangeSet(), new RangeSet());
  }

  RangeSet of(Log log) {
    return log == Log.EVENTS ? events : windows;
  }

  boolean isEmpty() {
    return events.isEmpty() && windows.isEmpty();
  }

  long size() {
    return events.size() + windows.size();
  }

  void addAll(Holdings other) {
    events.addAll(other.events);
    windows.addAll(other.windows);
  }

  boolean containsAll(Holdings other) {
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

  Holdings minus(Holdings other) {
    return new Holdings(events.minus(other.events), windows.minus(other.windows));
  }

  Holdings sharedWith(Holdings other) {
    return minus(minus(other));
  }

  void write(ByteWriter out) {
    events.write(out);
    windows.write(out);
  }

  static Holdings read(ByteReader in) {
    return new Holdings(RangeSet.read(in), RangeSet.read(in));
  }
}
