package jigsaw.judge.oracle;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;

/** All that one agent recorded, in columns: about 20 bytes an event. */
public final class AgentLog {
  private final Map<Event, Event> contents;
  private long[] timesMs = new long[16];
  private int[] latsE7 = new int[16];
  private int[] lonsE7 = new int[16];
  private Event[] content = new Event[16];
  private int size;

  AgentLog(Map<Event, Event> sharedContents) {
    contents = sharedContents;
  }

  void add(Event e) {
    if (size == timesMs.length) {
      int capacity = size + size / 4;
      timesMs = Arrays.copyOf(timesMs, capacity);
      latsE7 = Arrays.copyOf(latsE7, capacity);
      lonsE7 = Arrays.copyOf(lonsE7, capacity);
      content = Arrays.copyOf(content, capacity);
    }
    timesMs[size] = e.timeMs();
    latsE7[size] = e.latE7();
    lonsE7[size] = e.lonE7();
    Event bare = new Event(0, 0, e.type(), 0, 0, e.value(), e.label(), e.site(), e.extra());
    // A plain look first, because the other takes a lock that all threads would want.
    Event known = contents.get(bare);
    content[size++] = known != null ? known : contents.computeIfAbsent(bare, same -> same);
  }

  public int size() {
    return size;
  }

  public long timeMs(int seq) {
    return timesMs[seq - 1];
  }

  /** The event with this number, from 1 through {@link #size}. */
  public Event event(int seq) {
    int i = seq - 1;
    Event e = content[i];
    return new Event(
        seq, timesMs[i], e.type(), latsE7[i], lonsE7[i], e.value(), e.label(), e.site(), e.extra());
  }

  public List<Event> events() {
    return IntStream.rangeClosed(1, size).mapToObj(this::event).toList();
  }
}
