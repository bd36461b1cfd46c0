package jigsaw.rules.budget;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Demands;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.NearMisses;
import jigsaw.core.rule.Outlook;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.SortedLongMap;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Span;
import org.jspecify.annotations.Nullable;

/** A zone's emissions by second: the largest total that each squad has reported, summed. */
final class ZoneState implements PlaceState, Outlook {
  static final long NO_SECOND = -1;
  private static final long UNSEEN_MS = 1000 * SquadLeeway.HELD_SECONDS + 500;

  /**
   * Twice what can be unseen: half a second that is on its way, and the present second of a squad
   * whose urgent total came from a replica that has yet to fold the rest.
   */
  private static final int MARGIN_SECONDS = 3;

  /** A breach is anticipated this long after a large emission, if so many more would make it. */
  private static final int ANTICIPATED_SECONDS = 10;

  private static final int ANTICIPATED_EMISSIONS = 3;

  private static final int MINUTE = MinuteTotals.SECONDS;
  private static final int HOUR = 60 * MINUTE;

  private Rule rule;
  private Mission mission;
  private final int zone;
  private final long budget;
  private final long lookbackSeconds;

  /** Keyed by the minute's first second. */
  private final SortedLongMap<MinuteTotals> minutes = new SortedLongMap<>();

  /** Sums of {@link #minutes} that a long lookback has asked for, by the hour's first second. */
  private final SortedLongMap<Hour> hours = new SortedLongMap<>();

  private record Hour(long sum, List<Integer> squads) {}

  /** The same for the latest large emissions. Only hints read it, so it is not saved. */
  private final SortedLongMap<MinuteTotals> large = new SortedLongMap<>();

  private long lastLargeSecond;

  /** The most that one squad's large emissions have lately come to in a second. */
  private long largest;

  ZoneState(Rule rule, int zone) {
    this.rule = rule;
    this.mission = rule.mission();
    this.zone = zone;
    this.budget = rule.bound(zone).breaksAt();
    this.lookbackSeconds = rule.withinMs() / 1000;
  }

  @Override
  public void follow(Rule next) {
    rule = next;
    mission = next.mission();
  }

  @Override
  public void merge(Fact fact, Span changed) {
    SquadTotal total = (SquadTotal) fact;
    if (raise(minutes, total, total.total())) {
      hours.removeKeys(total.second() - HOUR + 1, total.second() + 1);
      changed.accept(total.second() * 1000, rule.lastAffectedMs(total.second() * 1000));
      if (total.large() > 0) {
        boolean lapsed = total.second() > lastLargeSecond + ANTICIPATED_SECONDS;
        largest = Math.max(lapsed ? 0 : largest, total.large());
        lastLargeSecond = Math.max(lastLargeSecond, total.second());
        raise(large, total, total.large());
        large.removeKeys(Long.MIN_VALUE, large.keyAt(large.size() - 1) - MINUTE);
      }
    }
  }

  private static boolean raise(SortedLongMap<MinuteTotals> minutes, SquadTotal at, long amount) {
    MinuteTotals held = minutes.get(minuteOf(at.second()));
    MinuteTotals minute =
        held != null ? held : minutes.put(minuteOf(at.second()), new MinuteTotals());
    return minute.raise(at.squad(), (int) (at.second() % MINUTE), amount);
  }

  @Override
  public boolean knows(Fact fact) {
    return gainFrom((SquadTotal) fact) <= 0;
  }

  @Override
  public boolean knowsForGood(Fact fact) {
    return !rule.narrowing().narrows(zone) && knows(fact);
  }

  /** A replica that had counted any of them folds anew, and reports what still counts. */
  @Override
  public boolean withdraw(LaterOrders laterOrders, int changeNumber) {
    long fromMs = laterOrders.outdatedFromMs(changeNumber);
    if (!rule.narrowing().narrows(zone) || nextSecond(fromMs / 1000 - 1) == Long.MAX_VALUE) {
      return false;
    }
    long minute = minuteOf(fromMs / 1000);
    List<Fact> kept = facts(rule.index(), zone, 1000 * minute, fromMs);
    minutes.removeKeys(minute, Long.MAX_VALUE);
    large.removeKeys(minute, Long.MAX_VALUE);
    hours.removeKeys(minute - HOUR, Long.MAX_VALUE);
    kept.forEach(total -> merge(total, (_, _) -> {}));
    return true;
  }

  long gainFrom(SquadTotal total) {
    MinuteTotals minute = minutes.get(minuteOf(total.second()));
    return total.total()
        - (minute == null ? 0 : minute.totalOf(total.squad(), (int) (total.second() % MINUTE)));
  }

  @Override
  public @Nullable Finding judge(long window) {
    long to = firstSecondReaching(budget, mission.startOf(window), mission.endOf(window));
    return to == NO_SECOND ? null : new Counted(requestUpTo(to));
  }

  /** A total rises only with an emission. */
  @Override
  public long alikeTo(long window) {
    long next = nextSecond(mission.endOf(window) / 1000 - 1);
    return next == Long.MAX_VALUE ? next : mission.windowOf(next * 1000);
  }

  /** It asks for what the first window's lookback shares with the last one's earliest. */
  @Override
  public EventRequest widened(EventRequest request, long toWindow) {
    long to = request.toMs() / 1000;
    long last = request.window();
    for (long beyond = toWindow; beyond - last > 1; ) {
      long middle = (last + beyond) >>> 1;
      long from = earliestSecondFor(middle);
      if (from < to && sum(from, to) >= budget) {
        last = middle;
      } else {
        beyond = middle;
      }
    }
    if (last == request.window()) {
      return request;
    }
    long from = earliestSecondFor(last);
    return new EventRequest(
        rule.index(), zone, last, from * 1000, to * 1000, squadsEmitting(from, to));
  }

  @Override
  public @Nullable EventRequest requestWithout(long window, List<Integer> squads) {
    long first = mission.startOf(window) / 1000 + 1;
    long theirs = 0;
    for (long to = first - lookbackSeconds + 1; to <= mission.endOf(window) / 1000; to++) {
      theirs +=
          totalOf(squads, to - 1) - (to > first ? totalOf(squads, to - 1 - lookbackSeconds) : 0);
      if (to >= first && sum(to - lookbackSeconds, to) - theirs >= budget) {
        EventRequest ofAll = requestUpTo(to);
        return ofAll.to(ofAll.squads().stream().filter(squad -> !squads.contains(squad)).toList());
      }
    }
    return null;
  }

  @Override
  public List<Fact> summed(long fromMs, long toMs) {
    return LongStream.iterate(
            nextSecond(fromMs / 1000 - 1),
            second -> second < Math.ceilDiv(toMs, 1000),
            this::nextSecond)
        .<Fact>mapToObj(
            second ->
                new SquadTotal(
                    rule.index(),
                    zone,
                    0,
                    second,
                    sum(second, second + 1),
                    0,
                    rule.changeNumberFor(zone)))
        .toList();
  }

  @Override
  public long amountOf(int squad, EventRequest request) {
    return LongStream.range(request.fromMs() / 1000, request.toMs() / 1000)
        .map(second -> totalOf(List.of(squad), second))
        .reduce(0, Amounts::plus);
  }

  private long totalOf(List<Integer> squads, long second) {
    MinuteTotals minute = minutes.get(minuteOf(second));
    long total = 0;
    for (int i = 0; minute != null && i < squads.size(); i++) {
      total = Amounts.plus(total, minute.totalOf(squads.get(i), (int) (second % MINUTE)));
    }
    return total;
  }

  private long earliestSecondFor(long window) {
    return mission.startOf(window) / 1000 + 1 - lookbackSeconds;
  }

  @Override
  public @Nullable EventRequest anticipate(long toMs) {
    long to = toMs / 1000;
    if (anticipatedBy(to) == 0 || lookbackSeconds > EmissionReducer.MOST_LOOKBACK_SECONDS) {
      return null;
    }
    long left = budget - sum(to - lookbackSeconds, to);
    return left > 0 && left <= anticipatedBy(to) ? requestUpTo(to) : null;
  }

  /** What a few more emissions like the latest large ones would add, if those were recent. */
  private long anticipatedBy(long to) {
    return to > lastLargeSecond + ANTICIPATED_SECONDS
        ? 0
        : Amounts.times(largest, ANTICIPATED_EMISSIONS);
  }

  private EventRequest requestUpTo(long to) {
    long from = to - lookbackSeconds;
    return new EventRequest(
        rule.index(),
        zone,
        mission.windowOf(to * 1000 - 1),
        from * 1000,
        to * 1000,
        squadsEmitting(from, to));
  }

  private List<Integer> squadsEmitting(long from, long to) {
    Set<Integer> squads = new TreeSet<>();
    long first = firstWholeHour(from, to);
    long end = endOfWholeHours(first, to);
    addSquadsByMinute(from, first, squads);
    for (long start = first; start < end; start += HOUR) {
      squads.addAll(hour(start).squads());
    }
    addSquadsByMinute(end, to, squads);
    return List.copyOf(squads);
  }

  private void addSquadsByMinute(long from, long to, Set<Integer> squads) {
    for (int i = minutes.ceiling(minuteOf(from));
        i < minutes.size() && minutes.keyAt(i) < to;
        i++) {
      long start = minutes.keyAt(i);
      minutes.valueAt(i).addSquadsEmitting(from - start, to - start, squads);
    }
  }

  @Override
  public boolean atRisk(long fromMs, long toMs, List<Suspect> suspects) {
    long unseen = mostUnseen(rule.withinMs(), toMs, suspects);
    return unseen >= budget || firstSecondReaching(budget - unseen, fromMs, toMs) != NO_SECOND;
  }

  /** The most that the suspects can have emitted in a lookback of that length before that time. */
  long mostUnseen(long lookbackMs, long toMs, List<Suspect> suspects) {
    long windowsInLookback = Math.ceilDiv(lookbackMs - 1000, mission.windowMs()) + 1;
    long unseen = 0;
    for (Suspect suspect : suspects) {
      long windowsUnseen = mission.windowOf(toMs - 1) - mission.windowOf(suspect.sinceMs()) + 1;
      long maxEmit =
          rule.filter()
              .mostInAWindow(
                  mission.rosterHistory(suspect.agent()).loosestSince(suspect.sinceMs()));
      unseen =
          Amounts.plus(
              unseen, Amounts.times(maxEmit, Math.clamp(windowsUnseen, 0, windowsInLookback)));
    }
    return unseen;
  }

  @Override
  public NearMisses nearMisses() {
    return new UncountedEmissions(this, mission, budget, lookbackSeconds);
  }

  @Override
  public Outlook outlook() {
    return this;
  }

  @Override
  public boolean nearLimit(long nowMs) {
    return isNear(usedBy(nowMs / 1000), nowMs / 1000);
  }

  @Override
  public long longestHeldMs() {
    return UNSEEN_MS;
  }

  @Override
  public IntStream activeSquads(long nowMs) {
    return squadsEmitting(nowMs / 1000 - 2, nowMs / 1000 + 1).stream().mapToInt(squad -> squad);
  }

  @Override
  public @Nullable PlaceState preview(List<Fact> unmerged, long nowMs) {
    long gain = 0;
    for (Fact fact : unmerged) {
      gain = Amounts.plus(gain, Math.max(0, gainFrom((SquadTotal) fact)));
    }
    // The gain is both in the lookback and in the latest rate.
    if (!mayDemandWith(Amounts.times(gain, 1 + MARGIN_SECONDS), nowMs / 1000)) {
      return null;
    }
    ZoneState ahead = new ZoneState(rule, zone);
    ahead.minutes.putAll(minutes, 0, minutes.size());
    ahead.hours.putAll(hours, 0, hours.size());
    for (int i = 0; i < large.size(); i++) {
      ahead.large.put(large.keyAt(i), large.valueAt(i).draft());
    }
    for (Fact fact : unmerged) {
      long start = minuteOf(((SquadTotal) fact).second());
      MinuteTotals minute = ahead.minutes.get(start);
      if (minute != null) {
        ahead.minutes.put(start, minute.draft());
      }
      ahead.merge(fact, (_, _) -> {});
    }
    return ahead;
  }

  /** See {@link SquadLeeway} and {@link ZoneLeeway}. */
  @Override
  public long demand(long nowMs, long atMs) {
    long second = nowMs / 1000;
    long used = usedBy(atMs / 1000);
    if (used >= budget || !isNear(used, second)) {
      // Were totals still held when a large emission came, asking for them would cost a round trip.
      return mayComeNearUnseen(Amounts.plus(used, anticipatedBy(second + 1)), second)
          ? Demands.SQUADS_ONLY
          : Demands.NO_DEMAND;
    }
    // What agents have sent in routine frames, or will before a new hint comes, is unseen too.
    long room = roomBeside(used) - rateIn(second);
    long shares = agentsShares(second);
    for (int halvings = 0; hasLeeway() && halvings <= ZoneLeeway.MOST_HALVINGS; halvings++) {
      if (shares >> halvings < room) {
        return ZoneLeeway.WHOLE_SHARE + halvings;
      }
    }
    return Demands.EVERY_PIECE;
  }

  /** Whether so much more would change what it demands, or find it hot. */
  private boolean mayDemandWith(long more, long second) {
    long used = usedBy(second);
    return mayComeNearUnseen(Amounts.plus(used, more), second)
        && (isNear(Amounts.plus(used, more), second) || !mayComeNearUnseen(used, second));
  }

  /**
   * Whether what is held back could bring a lookback with that total near the limit, now or later.
   * A second's emissions earn their shares only some seconds afterwards. By then all new emissions
   * may be held back, so that no fact would make the shard look at the zone again.
   */
  private boolean mayComeNearUnseen(long used, long second) {
    if (!hasLeeway()) {
      return isNear(used, second);
    }
    boolean squadsHold = SquadLeeway.appliesTo(rule, zone);
    long passed = squadsHold ? SquadLeeway.passedWhileHeld(second, lookbackSeconds, this::sum) : 0;
    long known = Amounts.plus(used, passed);
    if (!isNear(Amounts.plus(known, SquadLeeway.boundOnAllShares(second, this::sum)), second)) {
      return false;
    }
    for (long at = second; at <= second + SquadLeeway.PEAK_SECONDS; at++) {
      if (isNear(Amounts.plus(known, squadsHold ? SquadLeeway.mostHeldIn(at, this::sum) : 0), at)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a lookback with that total is near the limit, by the traffic up to that second. */
  private boolean isNear(long used, long second) {
    long rate = rateIn(second);
    long room = roomBeside(used);
    return room <= Amounts.times(rate, MARGIN_SECONDS) || mayBeHeldBack(room - rate, second);
  }

  long usedBy(long second) {
    return sum(second + 1 - lookbackSeconds, second + 1);
  }

  /** It allows for one more emission that is too small to be urgent by itself. */
  private long roomBeside(long used) {
    return Math.max(0, budget - Math.ceilDiv(budget, TotalSummary.LARGE_SHARE_DIVISOR) - used);
  }

  /** About what small emissions add in a second. */
  private long rateIn(long second) {
    return Math.max(smallIn(second - 1), smallIn(second));
  }

  private boolean hasLeeway() {
    return rule.withinMs() >= ZoneLeeway.LEAST_LOOKBACK_MS;
  }

  /** Whether the agents' shares can come to the amount. The first sum is the quicker to make. */
  private boolean mayBeHeldBack(long amount, long second) {
    return hasLeeway()
        && sum(firstOfShares(second), endOfShares(second)) / ZoneLeeway.SHARE_DIVISOR >= amount
        && agentsShares(second) >= amount;
  }

  /** The most that the agents' shares come to, for this second or the last. */
  private long agentsShares(long second) {
    return LongStream.range(firstOfShares(second), endOfShares(second))
            .map(this::smallIn)
            .reduce(0, Amounts::plus)
        / ZoneLeeway.SHARE_DIVISOR;
  }

  private static long firstOfShares(long second) {
    return second - 1 - ZoneLeeway.OLDEST_SECONDS_AGO;
  }

  private static long endOfShares(long second) {
    return second + 1 - ZoneLeeway.NEWEST_SECONDS_AGO;
  }

  @Override
  public Usage usage(long nowMs) {
    return ((TotalSummary) rule.summary()).warn().usage(usedBy(nowMs / 1000), budget);
  }

  @Override
  public PlaceNews news(long nowMs) {
    return new TotalPrecheck(rule).newsOf(this::sum, nowMs);
  }

  @Override
  public List<Fact> facts(int ruleIndex, int place, long fromMs, long toMs) {
    long from = fromMs / 1000;
    long to = toMs / 1000;
    List<Fact> facts = new ArrayList<>();
    for (int i = minutes.ceiling(minuteOf(from));
        i < minutes.size() && minutes.keyAt(i) < to;
        i++) {
      long start = minutes.keyAt(i);
      minutes
          .valueAt(i)
          .forEach(
              from - start,
              to - start,
              (squad, second, total) ->
                  facts.add(
                      new SquadTotal(
                          ruleIndex,
                          place,
                          squad,
                          start + second,
                          total,
                          0,
                          LaterOrders.restated(
                              rule.changeNumberFor(zone), LaterOrders.ANY_VERSION))));
    }
    return facts;
  }

  @Override
  public void forget(long fromMs, long toMs) {
    long to = minuteOf(toMs / 1000 - lookbackSeconds);
    long from = Math.min(fromMs / 1000, to);
    minutes.removeKeys(from, to);
    hours.removeKeys(from - HOUR, to);
  }

  @Override
  public void write(ByteWriter out) {
    out.varint(minutes.size());
    for (int i = 0; i < minutes.size(); i++) {
      minutes.valueAt(i).write(out.varint(minutes.keyAt(i)));
    }
  }

  @Override
  public void restore(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      minutes.put(in.varint(), MinuteTotals.read(in));
    }
  }

  /** The first whole second in {@code (fromMs, toMs]} whose lookback holds at least the amount. */
  long firstSecondReaching(long amount, long fromMs, long toMs) {
    long first = fromMs / 1000 + 1;
    if (sum(first - lookbackSeconds, toMs / 1000) < amount) {
      return NO_SECOND;
    }
    long last = Math.min(toMs / 1000, Math.max(first, minutes.keyAt(minutes.size() - 1) + MINUTE));
    for (long second = first; second <= last; second++) {
      if (sum(second - lookbackSeconds, second) >= amount) {
        return second;
      }
      if (last - second > MINUTE) {
        second = Math.min(last, nextSecond(second - 1));
      }
    }
    return NO_SECOND;
  }

  /** The second's total, without what was urgent by its size and so was never unseen. */
  private long smallIn(long second) {
    MinuteTotals minute = large.get(minuteOf(second));
    long from = second - minuteOf(second);
    return Math.max(0, sum(second, second + 1) - (minute == null ? 0 : minute.sum(from, from + 1)));
  }

  /** The first second after that one with emissions, or {@link Long#MAX_VALUE}. */
  long nextSecond(long after) {
    for (int i = minutes.ceiling(minuteOf(after)); i < minutes.size(); i++) {
      for (long second = Math.max(0, after + 1 - minutes.keyAt(i)); second < MINUTE; second++) {
        if (minutes.valueAt(i).hasAny((int) second)) {
          return minutes.keyAt(i) + second;
        }
      }
    }
    return Long.MAX_VALUE;
  }

  /** What {@link HiddenMoves} add to the sum of those seconds. */
  long movedInto(long from, long to) {
    return from < to ? Amounts.plus(copiesIn(from, true), copiesIn(to - 1, false)) : 0;
  }

  private long copiesIn(long second, boolean later) {
    MinuteTotals minute = minutes.get(minuteOf(second));
    return minute == null ? 0 : minute.copiesIn((int) (second - minuteOf(second)), later);
  }

  long sum(long from, long to) {
    long first = firstWholeHour(from, to);
    long end = endOfWholeHours(first, to);
    long sum = sumByMinute(from, first);
    for (long start = first; start < end; start += HOUR) {
      sum = Amounts.plus(sum, hour(start).sum());
    }
    return end < to ? Amounts.plus(sum, sumByMinute(end, to)) : sum;
  }

  private static long firstWholeHour(long from, long to) {
    return to - from < HOUR ? to : Math.ceilDiv(from, HOUR) * HOUR;
  }

  private static long endOfWholeHours(long first, long to) {
    return Math.max(first, to - Math.floorMod(to, HOUR));
  }

  private Hour hour(long start) {
    Hour known = hours.get(start);
    if (known != null) {
      return known;
    }
    Set<Integer> squads = new TreeSet<>();
    addSquadsByMinute(start, start + HOUR, squads);
    return hours.put(start, new Hour(sumByMinute(start, start + HOUR), List.copyOf(squads)));
  }

  private long sumByMinute(long from, long to) {
    long sum = 0;
    for (int i = minutes.ceiling(minuteOf(from));
        i < minutes.size() && minutes.keyAt(i) < to;
        i++) {
      long start = minutes.keyAt(i);
      sum = Amounts.plus(sum, minutes.valueAt(i).sum(from - start, to - start));
    }
    return sum;
  }

  private static long minuteOf(long second) {
    return second - Math.floorMod(second, MINUTE);
  }
}
