package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.SettingValue;
import org.locationtech.jts.geom.Envelope;

/** What the fixes in a trace prove under a separation rule. It tries every pair of them. */
final class ProvedPairs {
  /** The contract pairs no fixes whose stamps are further apart. */
  static final long PAIRED_MS = 1000;

  /** One fix. For a late record it is the fix that the record holds. */
  record Point(int agent, Event event, boolean late, Spot spot, double amslM) {
    static Point of(int agent, Event event, boolean late) {
      return new Point(
          agent, event, late, Spot.at(event.latE7(), event.lonE7()), event.height().amslM());
    }

    long timeMs() {
      return event.timeMs();
    }

    double metresTo(Point other) {
      return spot.metresTo(other.spot);
    }
  }

  /** The agent has that fix at each instant of {@code [fromMs, toMs)}. */
  private record Lasting(Point point, long fromMs, long toMs) {}

  private record Pair(Point one, Point other) {}

  private record Cell(int place, long window) {}

  private record Logged(int agent, int seq, boolean late) {}

  private final Trace trace;
  private final Mission mission;
  private final OracleRule rule;
  private final Pieces pieces;

  /** The fixes inside each place, by the window of their own time. */
  private final Map<Cell, List<Logged>> inside;

  private final Map<Integer, List<Point>> offsByPlace = new HashMap<>();
  private final Map<Cell, List<Pair>> tooNear = new ConcurrentHashMap<>();

  ProvedPairs(Trace trace, OracleRule rule, Pieces pieces) {
    this.trace = trace;
    this.rule = rule;
    this.pieces = pieces;
    mission = trace.mission();
    inside =
        IntStream.range(0, mission.agents().size())
            .parallel()
            .mapToObj(this::fixesInside)
            .flatMap(List::stream)
            .collect(
                Collectors.groupingBy(
                    Map.Entry::getKey,
                    Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    inside.forEach(
        (cell, all) ->
            all.stream()
                .filter(
                    one -> !one.late && trace.log(one.agent).event(one.seq).type() == EventType.OFF)
                .map(this::pointOf)
                .filter(this::parks)
                .forEach(
                    off ->
                        offsByPlace.computeIfAbsent(cell.place, _ -> new ArrayList<>()).add(off)));
  }

  private List<Map.Entry<Cell, Logged>> fixesInside(int agent) {
    List<Map.Entry<Cell, Logged>> found = new ArrayList<>();
    for (Event logged : trace.log(agent).events()) {
      addIfInside(agent, logged, false, found);
      Event late = LateRecord.heldBy(logged);
      if (late != null) {
        addIfInside(agent, late, true, found);
      }
    }
    return found;
  }

  private void addIfInside(
      int agent, Event fix, boolean late, List<Map.Entry<Cell, Logged>> found) {
    if (fix.hasFix()) {
      for (int place :
          rule.placesTouching(new Envelope(fix.lonE7(), fix.lonE7(), fix.latE7(), fix.latE7()))) {
        if (rule.shape(place).holds(fix.latE7(), fix.lonE7())) {
          found.add(
              Map.entry(
                  new Cell(place, mission.windowOf(fix.timeMs())),
                  new Logged(agent, (int) fix.seq(), late)));
        }
      }
    }
  }

  private Point pointOf(Logged one) {
    Event event = trace.log(one.agent).event(one.seq);
    return Point.of(one.agent, one.late ? LateRecord.unwrapped(event) : event, one.late);
  }

  /** An off promises nothing while its agent is stood down. */
  boolean parks(Point point) {
    return !point.late
        && point.event.type() == EventType.OFF
        && !isStoodDown(point.agent, point.timeMs());
  }

  boolean isStoodDown(int agent, long timeMs) {
    return OracleServingPeriod.at(mission, agent, timeMs) == null;
  }

  /**
   * The fixes inside the place that are stamped in the window, or can be paired with one that is.
   */
  List<Point> fixesFor(int place, long window) {
    long sinceMs = Math.max(mission.startsMs(), mission.startOf(window) - PAIRED_MS);
    return LongStream.of(window - 1, window)
        .mapToObj(each -> inside.getOrDefault(new Cell(place, each), List.of()))
        .flatMap(List::stream)
        .map(this::pointOf)
        .filter(point -> point.timeMs() >= sinceMs)
        .toList();
  }

  List<Point> offsIn(int place) {
    return offsByPlace.getOrDefault(place, List.of());
  }

  /** See {@link Pieces#broken}. */
  BitSet broken(int place, long fromWindow, long throughWindow, Held held) {
    BitSet windows = new BitSet();
    for (long window = fromWindow; window <= throughWindow; window++) {
      windows.set((int) (window - fromWindow), anyPair(place, window, held, true, (_, _) -> true));
    }
    return windows;
  }

  /**
   * Whether two of the held fixes break the window.
   *
   * @param sure if false, a fix with a missing or doubtful height is taken to be at the worst one
   * @param takesPart says of an agent and a time whether its fixes are to be tried
   */
  boolean anyPair(
      int place, long window, Held held, boolean sure, BiPredicate<Integer, Long> takesPart) {
    Predicate<Point> usable =
        point ->
            held.event(point.agent, (int) point.event.seq())
                && (held.unawaited() || !(point.late || isStoodDown(point.agent, point.timeMs())))
                && takesPart.test(point.agent, point.timeMs())
                && hasCountingHeight(place, point, sure);
    if (tooNear.computeIfAbsent(new Cell(place, window), this::findTooNear).stream()
        .anyMatch(pair -> usable.test(pair.one) && usable.test(pair.other))) {
      return true;
    }
    List<Lasting> parked =
        offsIn(place).stream()
            .filter(usable)
            .map(
                off ->
                    new Lasting(
                        off, off.timeMs(), pieces.stayedUntilMs(off.agent, off.event, held)))
            .filter(stay -> stay.fromMs < mission.endOf(window))
            .filter(stay -> stay.toMs > mission.startOf(window) - PAIRED_MS)
            .toList();
    return !parked.isEmpty()
        && Stream.concat(
                parked.stream(),
                fixesFor(place, window).stream().filter(usable).map(ProvedPairs::atItsStamp))
            .anyMatch(one -> parked.stream().anyMatch(stay -> breaks(place, window, one, stay)));
  }

  private boolean hasCountingHeight(int place, Point point, boolean sure) {
    return sure
        ? rule.terms().holds(point.agent, place, point.event, 0)
            && (Double.isInfinite(verticalM(place)) || !Double.isNaN(point.amslM))
        : rule.terms().mayHold(point.agent, place, point.event, 0, 0);
  }

  private static Lasting atItsStamp(Point point) {
    return new Lasting(point, point.timeMs(), point.timeMs() + 1);
  }

  private List<Pair> findTooNear(Cell cell) {
    List<Pair> found = new ArrayList<>();
    forEachNearPair(
        fixesFor(cell.place, cell.window),
        groundM(cell.place),
        (ones, others) -> {
          for (Point one : ones) {
            for (Point other : others) {
              if (Math.abs(one.timeMs() - other.timeMs()) <= PAIRED_MS
                  && breaks(cell.place, cell.window, atItsStamp(one), atItsStamp(other))) {
                found.add(new Pair(one, other));
              }
            }
          }
        });
    return found;
  }

  /** Gives the fixes of each two agents, unless all of them are further apart than that. */
  static void forEachNearPair(
      List<Point> fixes, double metres, BiConsumer<List<Point>, List<Point>> found) {
    List<List<Point>> byAgent =
        List.copyOf(fixes.stream().collect(Collectors.groupingBy(Point::agent)).values());
    double[] radiusM = byAgent.stream().mapToDouble(ProvedPairs::radiusM).toArray();
    for (int i = 0; i < byAgent.size(); i++) {
      for (int j = 0; j < i; j++) {
        if (middle(byAgent.get(i)).metresTo(middle(byAgent.get(j)))
            <= metres + radiusM[i] + radiusM[j] + 1) {
          found.accept(byAgent.get(i), byAgent.get(j));
        }
      }
    }
  }

  private static Point middle(List<Point> fixes) {
    return fixes.get(fixes.size() / 2);
  }

  private static double radiusM(List<Point> fixes) {
    return fixes.stream().mapToDouble(middle(fixes)::metresTo).max().orElseThrow();
  }

  /** Tries, for each two stretches in which they count, the two instants that are least apart. */
  private boolean breaks(int place, long window, Lasting one, Lasting other) {
    if (one.point.agent == other.point.agent || one.point.metresTo(other.point) >= groundM(place)) {
      return false;
    }
    for (OracleTerms.Stretch first : counted(place, window, one)) {
      for (OracleTerms.Stretch second : counted(place, window, other)) {
        if (breaksLater(place, window, one.point, first, other.point, second)
            || breaksLater(place, window, other.point, second, one.point, first)) {
          return true;
        }
      }
    }
    return false;
  }

  private List<OracleTerms.Stretch> counted(int place, long window, Lasting one) {
    long sinceMs = Math.max(mission.startsMs(), mission.startOf(window) - PAIRED_MS);
    return rule.terms()
        .counted(
            one.point.agent,
            place,
            Math.max(sinceMs, one.fromMs),
            Math.min(mission.endOf(window), one.toMs));
  }

  private boolean breaksLater(
      int place,
      long window,
      Point later,
      OracleTerms.Stretch laterTimes,
      Point earlier,
      OracleTerms.Stretch earlierTimes) {
    long laterMs =
        Math.max(mission.startOf(window), Math.max(laterTimes.fromMs(), earlierTimes.fromMs()));
    long earlierMs = Math.min(laterMs, earlierTimes.toMs() - 1);
    if (laterMs >= laterTimes.toMs() || laterMs - earlierMs > PAIRED_MS) {
      return false;
    }
    double slowerMps = Math.min(speedMps(later.agent, laterMs), speedMps(earlier.agent, earlierMs));
    double driftM = laterMs == earlierMs ? 0 : slowerMps * (double) (laterMs - earlierMs) / 1000;
    // A missing height has been turned away already, unless it is to be taken at its worst.
    double heightM =
        Double.isNaN(later.amslM - earlier.amslM) ? 0 : Math.abs(later.amslM - earlier.amslM);
    return areAPair(later.agent, laterMs, earlier.agent, earlierMs)
        && later.metresTo(earlier) + driftM < groundM(place)
        && heightM + driftM < verticalM(place);
  }

  private double speedMps(int agent, long timeMs) {
    return isStoodDown(agent, timeMs)
        ? Double.POSITIVE_INFINITY
        : trace.rowAt(agent, timeMs).maxSpeedMps();
  }

  boolean areAPair(int one, long oneMs, int other, long otherMs) {
    List<String> between = rule.spec().settings().names("between");
    List<String> ones = trace.rowAt(one, oneMs).tags();
    List<String> others = trace.rowAt(other, otherMs).tags();
    return one != other
        && (between.isEmpty()
            || (ones.contains(between.getFirst()) && others.contains(between.getLast()))
            || (ones.contains(between.getLast()) && others.contains(between.getFirst())));
  }

  double groundM(int place) {
    return metres("at_least", place);
  }

  double verticalM(int place) {
    return metres("vertical", place);
  }

  private double metres(String key, int place) {
    SettingValue own = rule.spec().places().get(place).terms().settings().values().get(key);
    return (own != null ? own : rule.spec().settings().values().get(key))
            instanceof SettingValue.Metres(double metres)
        ? metres
        : Double.POSITIVE_INFINITY;
  }
}
