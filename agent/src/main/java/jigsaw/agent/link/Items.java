package jigsaw.agent.link;

import jigsaw.core.log.RangeSet;

/** A mutable set of an agent's events, by number, and markers, by window. */
public record Items(RangeSet events, RangeSet windows) {
  public Items() {
    this(new RangeSet(), new RangeSet());
  }

  public boolean isEmpty() {
    return events.isEmpty() && windows.isEmpty();
  }

  public void addAll(Items other) {
    events.addAll(other.events);
    windows.addAll(other.windows);
  }

  void removeAll(Items other) {
    remove(events, other.events);
    remove(windows, other.windows);
  }

  /** A new set of what both have. */
  Items common(Items other) {
    return new Items(common(events, other.events), common(windows, other.windows));
  }

  static RangeSet common(RangeSet few, RangeSet other) {
    RangeSet both = new RangeSet();
    for (int i = 0; i < few.rangeCount(); i++) {
      both.addAll(other.within(few.first(i), few.last(i)));
    }
    return both;
  }

  static void remove(RangeSet from, RangeSet gone) {
    for (int i = 0; i < gone.rangeCount(); i++) {
      from.remove(gone.first(i), gone.last(i));
    }
  }
}
