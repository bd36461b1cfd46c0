package jigsaw.rules.budget;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Reducer;
import jigsaw.core.verdict.EventRange;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** One squad's emissions by second and zone, and for recent seconds which events they were. */
final class Tallies {
  private static final int ZONE_BITS = 24;
  private static final int RECENT = 8;

  /** Added to a stored zone if an inset follows its total. */
  private static final int HAS_INSET = 1 << ZONE_BITS;

  /** In the order of their keys. Nearly all come at the end, where a tree would miss the cache. */
  private final List<Tally> tallies = new ArrayList<>();

  private long[] keys = new long[8];
  private long eventsFromSecond;

  /** One zone's second. */
  static final class Tally {
    final long second;
    final int zone;
    long total;
    long large;
    long reportedLarge;
    Inset inset = Inset.NONE;

    /**
     * The small emissions up to which it may be {@linkplain SquadLeeway held back}, or -1 until
     * asked.
     */
    long share = -1;

    /** False once only the total is kept. */
    boolean knowsEvents = true;

    /** For a sum of tallies: whether it counts an event that has expired. */
    private boolean countsExpired;

    /** True once it is no longer among the squad's tallies. */
    boolean dropped;

    /** The zone's tally that an agent last went on to, which spares most searches. */
    @Nullable Tally next;

    /** Triples of agent, first number and last number; mostly one for each agent. */
    long[] extents = {};

    int used;

    Tally(long key) {
      second = key >> ZONE_BITS;
      zone = (int) (key & ((1 << ZONE_BITS) - 1));
    }

    private boolean is(long otherSecond, int otherZone) {
      return second == otherSecond && zone == otherZone && !dropped;
    }

    /** How many agents have added to it, if its events are known. */
    int agents() {
      return (int) IntStream.range(0, used / 3).mapToLong(i -> extents[3 * i]).distinct().count();
    }

    void add(int agent, EventView emit, long amount) {
      total = Amounts.plus(total, amount);
      if (knowsEvents) {
        include(agent, emit.seq());
      }
    }

    void add(int agent, long amount, long firstSeq, long lastSeq) {
      total = Amounts.plus(total, amount);
      include(agent, firstSeq);
      include(agent, lastSeq);
    }

    void addAll(Tally other) {
      total = Amounts.plus(total, other.total);
      for (int at = 0; at < other.used; at += 3) {
        include((int) other.extents[at], other.extents[at + 1]);
        include((int) other.extents[at], other.extents[at + 2]);
      }
    }

    /** The total, with each agent's folded events from its first emit to its last. */
    EventResponse eventResponse(EventRequest eventRequest, int squad, Reducer.FoldedEvents folded) {
      List<EventRange> events = new ArrayList<>();
      for (int at = 0; at < used; at += 3) {
        int agent = (int) extents[at];
        RangeSet durable = folded.of(agent).within(extents[at + 1], extents[at + 2]);
        if (!countsExpired) {
          // A late record lies far on in the log from the pieces of its time.
          durable.removeAll(folded.expiredOf(agent));
        }
        for (int i = 0; i < durable.rangeCount(); i++) {
          events.add(new EventRange(agent, durable.first(i), durable.last(i)));
        }
      }
      return new EventResponse(
          eventRequest.rule(),
          eventRequest.place(),
          eventRequest.window(),
          squad,
          total,
          EventRange.bridged(EventRange.joined(events), EventResponse.MOST_RANGES));
    }

    private void include(int agent, long seq) {
      int at = used - 3;
      while (at >= 0 && extents[at] != agent) {
        at -= 3;
      }
      if (at < 0) {
        append(agent, seq);
      } else {
        widen(at, seq);
      }
    }

    private int append(int agent, long seq) {
      if (used == extents.length) {
        extents = Arrays.copyOf(extents, 2 * used + 6);
      }
      extents[used++] = agent;
      extents[used++] = seq;
      extents[used++] = seq;
      return used - 3;
    }

    private void widen(int at, long seq) {
      extents[at + 1] = Math.min(extents[at + 1], seq);
      extents[at + 2] = Math.max(extents[at + 2], seq);
    }
  }

  /** One agent's place in the tallies of one zone, where its next emit most likely belongs. */
  final class Cursor {
    private @Nullable Tally tally;
    private int at;

    long prefetch() {
      return tally == null || at >= tally.used ? 0 : tally.total + tally.extents[at];
    }

    /** As {@link Tallies#add}, always for the same agent. */
    Tally add(int zone, int agent, EventView emit, long amount) {
      long second = emit.timeMs() / 1000;
      Tally last = tally;
      Tally now = last == null || last.is(second, zone) ? last : last.next;
      if (now == null || !now.is(second, zone)) {
        now = find(second, zone, last == null ? 0 : last.used);
        if (last != null && !last.dropped && last.zone == zone && last.second < second) {
          last.next = now;
        }
      }
      now.total = Amounts.plus(now.total, amount);
      if (now != last) {
        tally = now;
        at = now.knowsEvents ? now.append(agent, emit.seq()) : 0;
      } else if (now.knowsEvents) {
        now.widen(at, emit.seq());
      }
      return now;
    }
  }

  /** Counts the emit, and returns the zone's tally for its second. */
  Tally add(int zone, int agent, EventView emit, long amount) {
    Tally tally = find(emit.timeMs() / 1000, zone, 0);
    tally.add(agent, emit, amount);
    return tally;
  }

  /** A new one gets room for extents of that length. */
  private Tally find(long second, int zone, int room) {
    long key = key(second, zone);
    int at = indexFrom(key);
    if (at == tallies.size() || keys[at] != key) {
      Tally tally = new Tally(key);
      tally.knowsEvents = second >= eventsFromSecond;
      tally.extents = new long[tally.knowsEvents ? room : 0];
      keys = tallies.size() < keys.length ? keys : Arrays.copyOf(keys, 2 * keys.length);
      System.arraycopy(keys, at, keys, at + 1, tallies.size() - at);
      keys[at] = key;
      tallies.add(at, tally);
    }
    return tallies.get(at);
  }

  /** Where the keys from that one on begin. */
  private int indexFrom(long key) {
    int recent = Math.max(0, tallies.size() - RECENT);
    int at = Arrays.binarySearch(keys, keys[recent] <= key ? recent : 0, tallies.size(), key);
    return at >= 0 ? at : -at - 1;
  }

  private List<Tally> between(long fromSecond, long toSecond) {
    return tallies.subList(indexFrom(key(fromSecond, 0)), indexFrom(key(toSecond, 0)));
  }

  /** The zone's total for the seconds in {@code [fromSecond, toSecond)}. */
  long sum(int zone, long fromSecond, long toSecond) {
    long sum = 0;
    for (long second = Math.max(0, fromSecond); second < toSecond; second++) {
      int at = indexFrom(key(second, zone));
      if (at < tallies.size() && keys[at] == key(second, zone)) {
        sum = Amounts.plus(sum, tallies.get(at).total);
      }
    }
    return sum;
  }

  boolean knowsEventsFrom(long second) {
    return Math.max(0, second) >= eventsFromSecond;
  }

  EventResponse respondTo(EventRequest eventRequest, int squad, Reducer.FoldedEvents folded) {
    Tally sum = new Tally(0);
    long expiredThroughMs = folded.expiredThroughMs();
    for (Tally tally : between(eventRequest.fromMs() / 1000, eventRequest.toMs() / 1000)) {
      if (tally.zone == eventRequest.place()) {
        sum.addAll(tally);
        for (int at = 0; tally.second * 1000 <= expiredThroughMs && at < tally.used; at += 3) {
          RangeSet expired = folded.expiredOf((int) tally.extents[at]);
          sum.countsExpired |=
              expired.contains(tally.extents[at + 1]) || expired.contains(tally.extents[at + 2]);
        }
      }
    }
    return sum.eventResponse(eventRequest, squad, folded);
  }

  /** Keeps only the totals of earlier seconds. */
  void forgetEventsBefore(long second) {
    if (second > eventsFromSecond) {
      for (Tally tally : between(eventsFromSecond, second)) {
        tally.extents = new long[0];
        tally.used = 0;
        tally.knowsEvents = false;
      }
      eventsFromSecond = second;
    }
  }

  long eventsFromSecond() {
    return eventsFromSecond;
  }

  /** The second from which there are at most so many tallies. */
  long startOfLatest(int count) {
    return tallies.size() <= count ? 0 : tallies.get(tallies.size() - count - 1).second + 1;
  }

  void forgetBefore(long second) {
    if (keys[0] < key(second, 0)) {
      List<Tally> over = between(0, second);
      for (Tally tally : over) {
        tally.dropped = true;
        tally.next = null;
      }
      System.arraycopy(keys, over.size(), keys, 0, tallies.size() - over.size());
      over.clear();
    }
  }

  /**
   * Writes the totals with their events, which event requests would else each read from the disk.
   * Each number is relative to the one before, an agent's to its own.
   */
  void write(ByteWriter out) {
    out.varint(eventsFromSecond).varint(tallies.size());
    Long2LongHashMap lastSeqs = new Long2LongHashMap(-1);
    long second = 0;
    long agent = 0;
    for (Tally tally : tallies) {
      out.varint(tally.second - second)
          .varint(tally.zone + (tally.inset.isNone() ? 0 : HAS_INSET))
          .varint(tally.total);
      if (!tally.inset.isNone()) {
        tally.inset.write(out);
      }
      out.varint(tally.used / 3);
      second = tally.second;
      long[] extents = tally.extents;
      for (int at = 0; at < tally.used; at += 3) {
        out.signed(extents[at] - agent)
            .signed(extents[at + 1] - lastSeqs.put(extents[at], extents[at + 2]))
            .varint(extents[at + 2] - extents[at + 1]);
        agent = extents[at];
      }
    }
  }

  void restore(ByteReader in) {
    eventsFromSecond = readSecond(0, in);
    Long2LongHashMap lastSeqs = new Long2LongHashMap(-1);
    long second = 0;
    long agent = 0;
    for (int left = in.count(); left > 0; left--) {
      second = readSecond(second, in);
      int zone = in.index(2 * HAS_INSET);
      long total = in.varint();
      Inset inset = zone < HAS_INSET ? Inset.NONE : Inset.read(Math.max(0, total), in);
      int agents = in.count();
      Tally tally = find(second, zone % HAS_INSET, 3 * agents);
      tally.inset = inset;
      tally.total = total;
      for (; agents > 0; agents--) {
        agent += in.signed();
        long first = lastSeqs.get(agent) + in.signed();
        long last = first + in.varint();
        if (agent != (int) agent || agent < 0 || first < 0 || last < first) {
          throw new MalformedException("a tally names no events, at byte " + in.position());
        }
        tally.widen(tally.append((int) agent, first), last);
        lastSeqs.put(agent, last);
      }
    }
  }

  private static long readSecond(long after, ByteReader in) {
    long second = after + in.varint();
    if (second < 0 || second > Event.MAX_TIME_MS / 1000 + 1) {
      throw new MalformedException("no event can be dated at second " + second);
    }
    return second;
  }

  private static long key(long second, int zone) {
    return second << ZONE_BITS | zone;
  }
}
