package jigsaw.core.rule.budget;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Inquiry;
import jigsaw.core.report.Testimony;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Folder;
import jigsaw.core.verdict.EventRange;
import org.jspecify.annotations.Nullable;

/** One squad's emissions by second and zone, and for recent seconds which events they were. */
final class Tallies {
  private static final int ZONE_BITS = 24;

  private final NavigableMap<Long, Tally> tallies = new TreeMap<>();
  private long eventsFromSecond;

  /** The tallies last used, by zone and second, which spare most searches of the tree. */
  private final @Nullable Tally[] recent = new Tally[64];

  /** One zone's second. */
  static final class Tally {
    final long second;
    final int zone;
    long total;
    long large;

    /** Whether the total has risen since it was last reported. */
    boolean raised;

    /** Triples of agent, first number and last number; one for each agent. */
    long[] extents = {};

    int used;

    Tally(long key) {
      second = key >> ZONE_BITS;
      zone = (int) (key & ((1 << ZONE_BITS) - 1));
    }

    /** How many agents have added to it, if its events are known. */
    int agents() {
      return used / 3;
    }

    void add(int agent, EventView emit) {
      total = Amounts.plus(total, emit.value());
      include(agent, emit.seq());
    }

    void addAll(Tally other) {
      total = Amounts.plus(total, other.total);
      for (int at = 0; at < other.used; at += 3) {
        include((int) other.extents[at], other.extents[at + 1]);
        include((int) other.extents[at], other.extents[at + 2]);
      }
    }

    /** The total, with each agent's folded events from its first emit to its last. */
    Testimony testimony(Inquiry inquiry, int squad, Folder.FoldedEvents folded) {
      List<EventRange> events = new ArrayList<>();
      for (int at = 0; at < used; at += 3) {
        int agent = (int) extents[at];
        RangeSet durable = folded.of(agent).within(extents[at + 1], extents[at + 2]);
        for (int i = 0; i < durable.rangeCount(); i++) {
          events.add(new EventRange(agent, durable.first(i), durable.last(i)));
        }
      }
      return new Testimony(
          inquiry.rule(),
          inquiry.place(),
          inquiry.window(),
          squad,
          total,
          EventRange.joined(events));
    }

    private void include(int agent, long seq) {
      int at = used - 3;
      while (at >= 0 && extents[at] != agent) {
        at -= 3;
      }
      if (at < 0) {
        if (used == extents.length) {
          extents = Arrays.copyOf(extents, 2 * used + 6);
        }
        extents[used++] = agent;
        extents[used++] = seq;
        extents[used++] = seq;
      } else {
        extents[at + 1] = Math.min(extents[at + 1], seq);
        extents[at + 2] = Math.max(extents[at + 2], seq);
      }
    }
  }

  /** Counts the emit, and returns the zone's tally for its second. */
  Tally add(int zone, int agent, EventView emit) {
    long second = emit.timeMs() / 1000;
    int slot = (int) (8L * zone + second) & (recent.length - 1);
    Tally tally = recent[slot];
    if (tally == null || tally.second != second || tally.zone != zone) {
      tally = tallies.computeIfAbsent(key(second, zone), Tally::new);
      recent[slot] = tally;
    }
    tally.total = Amounts.plus(tally.total, emit.value());
    if (second >= eventsFromSecond) {
      tally.include(agent, emit.seq());
    }
    return tally;
  }

  boolean knowsEventsFrom(long second) {
    return Math.max(0, second) >= eventsFromSecond;
  }

  Testimony testify(Inquiry inquiry, int squad, Folder.FoldedEvents folded) {
    Tally sum = new Tally(0);
    for (Tally tally :
        tallies.subMap(key(inquiry.fromMs() / 1000, 0), key(inquiry.toMs() / 1000, 0)).values()) {
      if (tally.zone == inquiry.place()) {
        sum.addAll(tally);
      }
    }
    return sum.testimony(inquiry, squad, folded);
  }

  /** Keeps only the totals of earlier seconds. */
  void forgetEventsBefore(long second) {
    if (second > eventsFromSecond) {
      for (Tally tally : tallies.subMap(key(eventsFromSecond, 0), key(second, 0)).values()) {
        tally.extents = new long[0];
        tally.used = 0;
      }
      eventsFromSecond = second;
    }
  }

  long eventsFromSecond() {
    return eventsFromSecond;
  }

  /** The second from which there are at most so many tallies. */
  long startOfLatest(int count) {
    return tallies.size() <= count
        ? 0
        : tallies.values().stream()
                .skip(tallies.size() - count - 1L)
                .findFirst()
                .orElseThrow()
                .second
            + 1;
  }

  void forgetBefore(long second) {
    Map<Long, Tally> over = tallies.headMap(key(second, 0));
    if (!over.isEmpty()) {
      over.clear();
      Arrays.fill(recent, null);
    }
  }

  /** Writes the totals, then their events, which inquiries would else each read from the disk. */
  void write(ByteWriter out) {
    out.list(
        tallies.entrySet(),
        (entry, to) -> to.varint(entry.getKey()).varint(entry.getValue().total));
    out.varint(eventsFromSecond);
    for (Tally tally : tallies.values()) {
      out.varint(tally.used / 3);
      for (int at = 0; at < tally.used; at += 3) {
        long first = tally.extents[at + 1];
        out.varint(tally.extents[at]).varint(first).varint(tally.extents[at + 2] - first);
      }
    }
  }

  void restoreTotals(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      tallies.computeIfAbsent(in.varint(), Tally::new).total = in.varint();
    }
  }

  void restoreEvents(ByteReader in) {
    eventsFromSecond = in.varint();
    if (eventsFromSecond < 0 || eventsFromSecond > Event.MAX_TIME_MS / 1000 + 1) {
      throw new MalformedException("no event can be dated at second " + eventsFromSecond);
    }
    for (Tally tally : tallies.values()) {
      for (int left = in.count(); left > 0; left--) {
        int agent = in.index();
        long first = in.varint();
        tally.include(agent, first);
        tally.include(agent, first + in.varint());
      }
    }
  }

  private static long key(long second, int zone) {
    return second << ZONE_BITS | zone;
  }
}
