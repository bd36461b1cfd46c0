package jigsaw.rules.budget;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;

/**
 * Answers event requests from stored events. Requests are about almost the same lookback in every
 * window and for every zone, so its parts are read once, for all zones, and remembered.
 */
final class Subtotals {
  private static final long MINUTE = 60;
  private static final long SHORTEST_LONG_SPAN = 600;
  private static final long LONGEST_SPAN = 3600;
  private static final int SPANS_IN_A_LOOKBACK = 64;
  private static final int STEP_EVENTS = 4096;

  /** What a read costs besides its events. */
  private static final int READ_EVENTS = 64;

  private static final long NOTHING_EXPIRED = -1;

  /** The seconds {@code [from, to)}. */
  private record Span(long from, long to) {}

  /**
   * By agent: how many zones the rule had, and then zone, total, first number and last number, for
   * each zone that it emitted in. They say nothing of a zone that a change has added since.
   */
  private record Sums(Map<Integer, long[]> byAgent, long expiredThroughMs) {}

  private final Rule rule;
  private final long longSpan;
  private final long mostSpans;
  private final long[] inNoZone;

  /** The least recently used first. */
  private final SequencedMap<Span, Sums> spans = new LinkedHashMap<>();

  /**
   * By agent, the events that a dropped fold had. The sums count them as well as those that are
   * folded here, so folding them again undoes no sum.
   */
  private final Map<Integer, RangeSet> inherited = new TreeMap<>();

  private final SecondSums ends = new SecondSums();

  private long eventsRead;

  Subtotals(Rule rule) {
    this.rule = rule;
    inNoZone = new long[] {rule.places().count()};
    long lookback = rule.withinMs() / 1000;
    longSpan =
        Math.min(
            LONGEST_SPAN,
            SHORTEST_LONG_SPAN * Math.ceilDiv(lookback, SPANS_IN_A_LOOKBACK * SHORTEST_LONG_SPAN));
    // A leader asks about the oldest windows, the latest, and some others.
    mostSpans = 3 * (lookback / longSpan + Math.min(lookback, 2 * longSpan) / MINUTE + 2);
  }

  /**
   * Takes over a dropped fold's sums, for each agent of which it counted all that these do, and
   * only events that are stored here.
   */
  void inherit(Subtotals dropped, Reducer.FoldedEvents ofDropped, Reducer.FoldedEvents own) {
    for (int agent : own.members()) {
      RangeSet more = ofDropped.with(dropped.inherited).of(agent);
      if (own.holds(agent, more) && own.with(inherited).of(agent).minus(more).isEmpty()) {
        inherited.put(agent, more);
        ends.clear();
        spans.values().forEach(sums -> sums.byAgent().remove(agent));
        dropped.spans.forEach(
            (span, sums) -> {
              long[] theirs = sums.byAgent().get(agent);
              if (theirs != null) {
                knownOf(span, NOTHING_EXPIRED).put(agent, theirs);
              }
            });
      }
    }
  }

  /** Whether some sums still count events that are not folded here. */
  boolean isAheadOf(Reducer.FoldedEvents folded) {
    if (!inherited.isEmpty()) {
      inherited.keySet().retainAll(folded.members());
      inherited.entrySet().removeIf(own -> own.getValue().minus(folded.of(own.getKey())).isEmpty());
    }
    return !inherited.isEmpty();
  }

  private Reducer.FoldedEvents counted(Reducer.FoldedEvents folded) {
    return isAheadOf(folded) ? folded.with(inherited) : folded;
  }

  /** The agent has an emission in that second, among the events with those numbers. */
  void invalidate(int agent, long second, long firstSeq, long lastSeq) {
    RangeSet counted = inherited.isEmpty() ? null : inherited.get(agent);
    if (counted != null && counted.containsAll(firstSeq, lastSeq)) {
      return;
    }
    ends.invalidate(agent, second);
    if (!spans.isEmpty()) {
      invalidate(agent, second, MINUTE);
      invalidate(agent, second, longSpan);
    }
  }

  private void invalidate(int agent, long second, long length) {
    long from = second - second % length;
    Sums held = spans.get(new Span(from, from + length));
    if (held != null) {
      held.byAgent().remove(agent);
    }
  }

  void clear() {
    spans.clear();
    ends.clear();
  }

  /** The squad has emitted up to that second. */
  void tidy(long latestSecond) {
    ends.forgetIfIdle(latestSecond);
  }

  /** Saves the long spans, which a replica that takes over could not read in time. */
  void write(ByteWriter out) {
    out.list(
        spans.entrySet().stream()
            .filter(held -> held.getKey().to() - held.getKey().from() == longSpan)
            .filter(held -> held.getKey().from() * 1000 > held.getValue().expiredThroughMs())
            .toList(),
        (held, to) -> write(held.getValue(), to.varint(held.getKey().from())));
    out.list(inherited.entrySet(), (own, to) -> own.getValue().write(to.varint(own.getKey())));
  }

  private static void write(Sums sums, ByteWriter out) {
    out.list(
        new TreeMap<>(sums.byAgent()).entrySet(),
        (own, to) ->
            Arrays.stream(own.getValue())
                .forEach(to.varint(own.getKey()).varint(own.getValue().length)::varint));
  }

  void restore(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      long from = in.varint();
      Sums sums = new Sums(new HashMap<>(), NOTHING_EXPIRED);
      for (int agents = in.count(); agents > 0; agents--) {
        int agent = in.index();
        long[] own = new long[in.count()];
        if (own.length % 4 != 1) {
          throw new MalformedException("a zone's sum is cut short");
        }
        Arrays.setAll(own, _ -> in.varint());
        sums.byAgent().put(agent, own);
      }
      spans.putLast(new Span(from, from + longSpan), sums);
    }
    for (int left = in.count(); left > 0; left--) {
      inherited.put(in.index(), RangeSet.read(in));
    }
  }

  long prefetch() {
    return spans.size();
  }

  EventResponse respondTo(EventRequest eventRequest, int squad, Reducer.FoldedEvents own) {
    Reducer.FoldedEvents folded = counted(own);
    Tallies.Tally total = new Tallies.Tally(0);
    boolean whole = folded.isWhole();
    long expiredThroughMs = folded.expiredThroughMs();
    ends.noteExpiry(expiredThroughMs);
    for (Span span : spansOf(eventRequest)) {
      if (!isKept(span)) {
        for (int agent : own.members()) {
          for (long[] sums : secondsOf(agent, span, folded, whole)) {
            addTo(total, agent, sums, eventRequest.place());
          }
        }
        continue;
      }
      Map<Integer, long[]> known = knownOf(span, expiredThroughMs);
      for (int agent : own.members()) {
        long[] sums = known.get(agent);
        if (sums == null || !tellsOf(sums, eventRequest.place())) {
          sums = read(agent, span, folded);
          if (whole) {
            known.put(agent, sums);
          }
        }
        addTo(total, agent, sums, eventRequest.place());
      }
    }
    return total.eventResponse(eventRequest, squad, folded);
  }

  private static void addTo(Tallies.Tally total, int agent, long[] sums, int zone) {
    for (int at = 1; at < sums.length; at += 4) {
      if (sums[at] == zone) {
        total.add(agent, sums[at + 1], sums[at + 2], sums[at + 3]);
      }
    }
  }

  /** The agent's sums for each second of an end. {@code whole} says that they may be remembered. */
  private long[][] secondsOf(int agent, Span end, Reducer.FoldedEvents folded, boolean whole) {
    Span unread = whole ? unreadOf(agent, end) : end;
    Map<Long, Map<Integer, long[]>> read = new HashMap<>();
    if (unread.from() < unread.to()) {
      scan(
          agent,
          unread,
          folded,
          (event, zone) ->
              count(
                  event, zone, read.computeIfAbsent(event.timeMs() / 1000, _ -> new TreeMap<>())));
    }
    long[][] seconds = new long[(int) (end.to() - end.from())][];
    for (long second = end.from(); second < end.to(); second++) {
      long[] sums = whole ? ends.of(agent, second) : null;
      if (sums == null) {
        sums = packed(read.getOrDefault(second, Map.of()));
        if (whole) {
          ends.put(agent, second, sums);
        }
      }
      seconds[(int) (second - end.from())] = sums;
    }
    return seconds;
  }

  private Span unreadOf(int agent, Span end) {
    long from = end.from();
    long to = end.to();
    while (from < to && ends.of(agent, from) != null) {
      from++;
    }
    while (from < to && ends.of(agent, to - 1) != null) {
      to--;
    }
    return new Span(from, to);
  }

  private static boolean tellsOf(long[] sums, int zone) {
    return zone < sums[0];
  }

  /** Reads the whole spans that the answer needs, and then has its ends fetched. */
  Reducer.Reading prepare(EventRequest eventRequest, Reducer.FoldedEvents folded) {
    List<Span> wanted = new ArrayList<>(spansOf(eventRequest));
    wanted.sort(Comparator.comparing(span -> !isKept(span)));
    return new Pass(wanted, eventRequest.place(), folded);
  }

  /** Reads the long spans of the lookback that ends then, so that an answer needs only its ends. */
  Reducer.Reading readAhead(long toSecond, Reducer.FoldedEvents folded) {
    if (rule.withinMs() / 1000 < 2 * longSpan) {
      return Reducer.Reading.DONE;
    }
    long from = Math.max(toSecond - rule.withinMs() / 1000, rule.mission().startsMs() / 1000);
    return new Pass(
        spansOf(from, toSecond).stream().filter(span -> span.to - span.from == longSpan).toList(),
        rule.places().count() - 1,
        folded);
  }

  private List<Span> spansOf(EventRequest eventRequest) {
    // Nothing counts before the mission's start.
    long starts = rule.mission().startsMs() / 1000;
    return spansOf(
        Math.max(starts - starts % longSpan, eventRequest.fromMs() / 1000),
        eventRequest.toMs() / 1000);
  }

  private List<Span> spansOf(long from, long to) {
    List<Span> parts = new ArrayList<>();
    for (long at = from; at < to; at = parts.getLast().to()) {
      boolean isLong = at % longSpan == 0 && at + longSpan <= to;
      parts.add(new Span(at, isLong ? at + longSpan : Math.min(to, at - at % MINUTE + MINUTE)));
    }
    return parts;
  }

  private boolean isKept(Span span) {
    return span.to() - span.from() >= MINUTE;
  }

  /** The live map. Sums are dropped once some of their events may have expired. */
  private Map<Integer, long[]> knownOf(Span span, long expiredThroughMs) {
    Sums held = spans.remove(span);
    if (held == null
        || (held.expiredThroughMs() != expiredThroughMs
            && span.from() * 1000 <= expiredThroughMs)) {
      held = new Sums(new HashMap<>(), expiredThroughMs);
    }
    if (isKept(span)) {
      spans.putLast(span, held);
      if (spans.size() > mostSpans) {
        spans.pollFirstEntry();
      }
    }
    return held.byAgent();
  }

  /** Gives each of the agent's emissions in the span, with each zone that holds it. */
  private void scan(int agent, Span span, Reducer.FoldedEvents folded, ObjIntConsumer<Event> each) {
    eventsRead += READ_EVENTS;
    folded.scan(
        agent,
        span.from() * 1000,
        span.to() * 1000,
        batch -> {
          eventsRead += batch.events().size();
          for (Event event : batch.events()) {
            if (event.timeMs() >= span.from() * 1000 && event.timeMs() < span.to() * 1000) {
              for (int zone : rule.filter().placesOf(agent, event)) {
                each.accept(event, zone);
              }
            }
          }
        });
  }

  private long[] read(int agent, Span span, Reducer.FoldedEvents folded) {
    Map<Integer, long[]> byZone = new TreeMap<>();
    scan(agent, span, folded, (event, zone) -> count(event, zone, byZone));
    return packed(byZone);
  }

  private void count(Event event, int zone, Map<Integer, long[]> byZone) {
    long[] sum = byZone.computeIfAbsent(zone, key -> new long[] {key, 0, Long.MAX_VALUE, 0});
    sum[1] = Amounts.plus(sum[1], rule.filter().amountOf(event));
    sum[2] = Math.min(sum[2], event.seq());
    sum[3] = Math.max(sum[3], event.seq());
  }

  private long[] packed(Map<Integer, long[]> byZone) {
    return byZone.isEmpty()
        ? inNoZone
        : LongStream.concat(
                LongStream.of(inNoZone), byZone.values().stream().flatMapToLong(Arrays::stream))
            .toArray();
  }

  /** Goes over the spans once, so it ends however often new emissions undo its work. */
  private final class Pass implements Reducer.Reading {
    private final List<Span> wanted;
    private final int zone;
    private final Reducer.FoldedEvents folded;
    private int next;
    private int member;

    Pass(List<Span> wanted, int zone, Reducer.FoldedEvents folded) {
      this.wanted = wanted;
      this.zone = zone;
      this.folded = counted(folded);
    }

    @Override
    public boolean step() {
      if (wanted.isEmpty() || !folded.isWhole()) {
        return false;
      }
      long expiredThroughMs = folded.expiredThroughMs();
      ends.noteExpiry(expiredThroughMs);
      long limit = eventsRead + STEP_EVENTS;
      for (; next < wanted.size(); next++, member = 0) {
        Map<Integer, long[]> known = knownOf(wanted.get(next), expiredThroughMs);
        for (; member < folded.members().size(); member++) {
          if (eventsRead >= limit) {
            return true;
          }
          Span span = wanted.get(next);
          int agent = folded.members().get(member);
          if (!lacks(known, span, agent)) {
            continue;
          }
          if (!isAtHand(agent, span)) {
            // One fetch serves the next agents too.
            folded.members().stream()
                .skip(member)
                .filter(other -> lacks(known, span, other))
                .forEach(other -> isAtHand(other, span));
            return true;
          }
          if (isKept(span)) {
            known.put(agent, read(agent, span, folded));
          } else {
            secondsOf(agent, span, folded, true);
          }
        }
      }
      return false;
    }

    private boolean lacks(Map<Integer, long[]> known, Span span, int agent) {
      if (!isKept(span)) {
        return unreadOf(agent, span).from() < span.to();
      }
      long[] sums = known.get(agent);
      return sums == null || !tellsOf(sums, zone);
    }

    private boolean isAtHand(int agent, Span span) {
      return folded.isAtHand(agent, span.from() * 1000, span.to() * 1000);
    }
  }
}
