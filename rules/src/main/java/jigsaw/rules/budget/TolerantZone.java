package jigsaw.rules.budget;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Event;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Near;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.TolerantState;
import jigsaw.core.rule.UnplacedPiece;
import jigsaw.core.verdict.Missing;

/**
 * A zone is too close when what was emitted in it and just outside it reaches the budget in a
 * lookback that is longer, at each end, by the clock error. That is rounded up to whole seconds,
 * but for what has an {@link Inset}.
 */
sealed class TolerantZone extends TolerantState<ZoneState> permits ShortZone {

  /** Added to the stored count of emitters if insets follow them. */
  private static final long HAS_INSETS = 1L << 32;

  private final int zone;
  private final long lookbackSeconds;

  /** No true second lies this late in a stretch of stamps that reaches the budget. */
  private final long overshootSeconds;

  /** By {@link Emitter#key}, and so in time order. */
  private final NavigableMap<Long, Emitter> emitters = new TreeMap<>();

  final ZoneInsets insets = new ZoneInsets(logged);

  TolerantZone(Rule rule, int zone) {
    super(rule, new ZoneState(rule, zone), new ZoneState(rule, zone));

    this.zone = zone;
    lookbackSeconds = rule.lookbackMs() / 1000;
    overshootSeconds = Math.min(mission.tolerance().clockSeconds(), mission.windowMs() / 1000 - 1);
  }

  @Override
  public void tooClose(long fromWindow, long toWindow, CloseWindows found) {
    tooClose(fromWindow, toWindow, List.of(), found);
  }

  @Override
  public void tooClose(
      long fromWindow, long toWindow, List<UnplacedPiece> unplaced, CloseWindows found) {
    long first = mission.startOf(fromWindow) / 1000 - 1;
    long end = mission.startOf(toWindow) / 1000;
    if (!reaches(first + 1 - lookbackSeconds, end, unplaced)) {
      return;
    }
    // A lookback's total rises only with a second that has emissions, so each is tried as the last.
    for (long last = first; last < end; ) {
      long next = nextSecond(last, unplaced);
      if (reaches(last + 1 - lookbackSeconds, last + 1, unplaced)) {
        long lapses = lastReaching(last, last + lookbackSeconds, unplaced);
        long throughMs = 1000 * Math.max(last, lapses - overshootSeconds);
        // Only the first and the last window can depend on a fraction of a second.
        long firstWindow = mission.windowOf(1000 * last);
        long lastWindow = mission.windowOf(throughMs);
        long from =
            firstWindow >= fromWindow && !mayBreak(firstWindow, unplaced)
                ? firstWindow + 1
                : fromWindow;
        long to =
            from <= lastWindow && lastWindow < toWindow && !mayBreak(lastWindow, unplaced)
                ? lastWindow
                : toWindow;
        name(
            lapsing(piecesIn(last + 1 - lookbackSeconds, last + 1, unplaced), throughMs),
            1000 * last,
            throughMs,
            from,
            to,
            found);
        next = Math.max(next, mission.endOf(mission.windowOf(throughMs)) / 1000 - 1);
      }
      last = next;
    }
  }

  @Override
  public boolean mayComeClose(long fromMs, long toMs, List<Suspect> suspects) {
    return mayComeClose(fromMs, toMs, suspects, List.of());
  }

  @Override
  public boolean mayComeClose(
      long fromMs, long toMs, List<Suspect> suspects, List<UnplacedPiece> unplaced) {
    long unseen = logged.mostUnseen(rule.lookbackMs(), toMs, suspects);
    for (long last = fromMs / 1000 - 1; last < toMs / 1000; last = nextSecond(last, unplaced)) {
      if (Amounts.plus(unseen, sum(last + 1 - lookbackSeconds, last + 1, unplaced))
          >= rule.bound(zone).breaksAt()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether one of its lookbacks reaches the budget, by the exact clock error. A window does not
   * wait for later stamps, so the next one stands in for it where those add anything. To ask
   * whether they are needed would let a late record turn an Unknown into a Clear.
   */
  private boolean mayBreak(long window, List<UnplacedPiece> unplaced) {
    // With windows of one second, more than the last would have to be asked.
    if (!Inset.mattersUnder(mission.tolerance()) || overshootSeconds == 0) {
      return true;
    }
    long start = mission.startOf(window) / 1000;
    long end = mission.endOf(window) / 1000;
    long budget = rule.bound(zone).breaksAt();
    long earlier = mostBefore(start, true, unplaced);
    return LongStream.rangeClosed(start + 1, end)
            .anyMatch(to -> mostBefore(to, to < end, unplaced) >= budget)
        || (earlier >= budget
            && (earlier > mostBefore(start, false, unplaced) || earlier == Long.MAX_VALUE));
  }

  /**
   * For the lookback that ends at that whole second, with or without what is stamped from then on.
   */
  private long mostBefore(long to, boolean withLater, List<UnplacedPiece> unplaced) {
    long from = to - rule.withinMs() / 1000;
    long clockMs = mission.tolerance().clockMs();
    long most = sum(from - 1, withLater ? to + 1 : to, List.of());
    if (most < Long.MAX_VALUE) {
      most -=
          insets.sum(from - 1, Inset::beforeEnd)
              + (withLater ? insets.sum(to, Inset::afterStart) : 0);
    }
    for (UnplacedPiece one : unplaced) {
      if (one.overlaps(1000 * from - clockMs, 1000 * to + (withLater ? clockMs + 1 : 0))) {
        most = Amounts.plus(most, one.weight().amount());
      }
    }
    return most;
  }

  /** The last second before {@code to} whose lookback holds enough of what was emitted by then. */
  private long lastReaching(long emittedThrough, long to, List<UnplacedPiece> unplaced) {
    long low = emittedThrough;
    for (long high = to; high - low > 1; ) {
      long middle = (low + high) >>> 1;
      if (reaches(middle + 1 - lookbackSeconds, emittedThrough + 1, unplaced)) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean reaches(long from, long to, List<UnplacedPiece> unplaced) {
    return sum(from, to, unplaced) >= rule.bound(zone).breaksAt();
  }

  final long sum(long from, long to, List<UnplacedPiece> unplaced) {
    long sum = Amounts.plus(logged.sum(from, to), near.sum(from, to));
    sum = Amounts.plus(sum, near.movedInto(from, to));
    for (UnplacedPiece one : unplaced) {
      if (one.overlaps(1000 * from, 1000 * to)) {
        sum = Amounts.plus(sum, one.weight().amount());
      }
    }
    return sum;
  }

  /** The first second after that one with which a total can rise. */
  final long nextSecond(long after, List<UnplacedPiece> unplaced) {
    long next = Math.min(logged.nextSecond(after), near.nextSecond(after));
    for (UnplacedPiece one : unplaced) {
      if (one.fromMs() / 1000 > after) {
        next = Math.min(next, one.fromMs() / 1000);
      }
    }
    return next;
  }

  final List<Missing> piecesIn(long from, long to, List<UnplacedPiece> unplaced) {
    NavigableMap<Long, Emitter> named = during(from, to);
    if (named.isEmpty()) {
      // The emissions are all small, and one of them stands for its window.
      long windowSeconds = mission.windowMs() / 1000;
      named = during(from - from % windowSeconds, Math.ceilDiv(to, windowSeconds) * windowSeconds);
    }
    // Names come before coverage, so with none at all, no agent that a window awaits has emitted.
    return Stream.concat(
            named.values().stream()
                .map(one -> piece(one.agent(), one.firstSeq(), one.lastSeq(), one.fromMs())),
            unplaced.stream()
                .filter(one -> one.overlaps(1000 * from, 1000 * to))
                .map(one -> piece(one.agent(), one.seq(), one.seq(), one.fromMs())))
        .toList();
  }

  private NavigableMap<Long, Emitter> during(long from, long to) {
    return emitters.subMap(
        Emitter.keyOf(from, 0), true, Emitter.keyOf(Math.max(from, to), 0), false);
  }

  @Override
  public void merge(Fact fact, Span changed) {
    if (fact instanceof Near(Emitter emitter)) {
      emitters.merge(emitter.key(), emitter, Emitter::merge);
      long window = mission.windowOf(emitter.fromMs());
      changed.accept(mission.startOf(window), mission.endOf(window) - 1 + rule.lookbackMs());
    } else {
      if (fact instanceof SquadTotal total) {
        if (!insets.knows(total)) {
          changed.accept(total.fromMs(), total.fromMs() + rule.lookbackMs() - 1);
        }
        insets.merge(total);
      }
      super.merge(fact, changed);
    }
  }

  @Override
  public boolean withdraw(LaterOrders laterOrders, int changeNumber) {
    boolean withdrawn = super.withdraw(laterOrders, changeNumber);
    if (withdrawn) {
      insets.forgetWithoutTotal(
          laterOrders.outdatedFromMs(changeNumber) / 1000, Event.MAX_TIME_MS / 1000 + 1);
    }
    return withdrawn;
  }

  @Override
  public boolean knows(Fact fact) {
    if (fact instanceof Near(Emitter emitter)) {
      Emitter held = emitters.get(emitter.key());
      return held != null && held.merge(emitter).equals(held);
    }
    return super.knows(fact) && !(fact instanceof SquadTotal total && !insets.knows(total));
  }

  @Override
  public boolean knowsForGood(Fact fact) {
    return fact instanceof Near(Emitter _) ? knows(fact) : super.knowsForGood(fact);
  }

  @Override
  public List<Fact> facts(int ruleIndex, int place, long fromMs, long toMs) {
    List<Fact> facts = new ArrayList<>(super.facts(ruleIndex, place, fromMs, toMs));
    facts.replaceAll(
        fact -> fact instanceof SquadTotal total ? total.with(insets.of(total)) : fact);
    during(fromMs / 1000, toMs / 1000).values().forEach(emitter -> facts.add(new Near(emitter)));
    return facts;
  }

  @Override
  public List<Fact> summed(long fromMs, long toMs) {
    List<Fact> sums = new ArrayList<>(super.summed(fromMs, toMs));
    for (long second :
        sums.stream().mapToLong(total -> total.fromMs() / 1000).distinct().toArray()) {
      sums.add(new Near(new Emitter(rule.index(), zone, 0, second, second, second)));
    }
    return sums;
  }

  @Override
  public void forget(long fromMs, long toMs) {
    super.forget(fromMs, toMs);
    during(fromMs / 1000, (toMs - mission.windowMs()) / 1000 - lookbackSeconds).clear();
    insets.forgetWithoutTotal(fromMs / 1000, toMs / 1000);
  }

  @Override
  public void write(ByteWriter out) {
    super.write(out);
    Columns columns = new Columns();
    out.varint(emitters.size() + (insets.isEmpty() ? 0 : HAS_INSETS));
    emitters.values().forEach(emitter -> emitter.write(columns, out));
    if (!insets.isEmpty()) {
      insets.write(out);
    }
  }

  @Override
  public void restore(ByteReader in) {
    super.restore(in);
    Columns columns = new Columns();
    long flagged = in.varint();
    for (long left = flagged % HAS_INSETS; left > 0; left--) {
      if (!(rule.summary().readNearFact(zone, columns, in) instanceof Emitter emitter)) {
        throw new MalformedException("a zone's emitters hold a total");
      }
      emitters.put(emitter.key(), emitter);
    }
    if (flagged >= HAS_INSETS) {
      insets.restore(in);
    }
  }
}
