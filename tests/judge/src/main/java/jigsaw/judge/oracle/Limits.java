package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Height;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.text.Unicode;
import jigsaw.core.verdict.Limit;
import org.jspecify.annotations.Nullable;

/** Checks events against their agent's own limits. */
public final class Limits {
  /** Two ways of measuring the ground may differ by this share, and by a centimetre. */
  private static final double MEASURING_SHARE = 1e-4;

  /**
   * A broken limit, dated at the window of the later offending event. For a clock that has run
   * backwards, that is the latest time that it has shown.
   *
   * @param owed a monitor must report it. Otherwise it may: the distance is too close to call, or
   *     the breach may only echo an earlier one, as each fix after a jump does
   */
  public record Breach(Limit limit, long seq, long window, boolean owed) {}

  private final Mission mission;
  private final int index;
  private final AgentSpec agent;
  private final List<OracleRule> rules;
  private final @Nullable OracleShape area;
  private FixSequence track;
  private OracleServingPeriod servingPeriod = new OracleServingPeriod(0, Mission.NO_END, null);
  private final Map<Long, Long> emittedByWindow = new HashMap<>();
  private final List<Breach> breaches = new ArrayList<>();
  private final List<Event> withHeights = new ArrayList<>();
  private @Nullable Fix lastFix;
  private long latestMs;
  private long offUntilMs;

  Limits(Mission mission, int index, List<OracleRule> rules, @Nullable OracleShape area) {
    this.mission = mission;
    this.index = index;
    this.agent = mission.agents().get(index);
    this.rules = rules;
    this.area = area;
    track = new FixSequence(agent.maxSpeedMps());
    lastFix = agent.start();
    if (lastFix != null) {
      track.add(lastFix.timeMs(), Spot.at(lastFix.latE7(), lastFix.lonE7()));
    }
  }

  /** The breaches that these events, a log or any part of it in order, show on their own. */
  List<Breach> check(List<Event> events) {
    for (Event event : events) {
      boolean first = breaches.isEmpty();
      if (event.timeMs() < latestMs) {
        add(Limit.CLOCK, event, first);
      }
      if (event.timeMs() < mission.startsMs()) {
        offUntilMs = event.type() == EventType.OFF ? event.value() : 0;
        continue;
      }
      if (worksWhileStoodDown(event) || worksWhileStoodDown(LateRecord.unwrapped(event))) {
        add(Limit.STOOD_DOWN, event, true);
      }
      if (!serves(event)) {
        latestMs = Math.max(latestMs, event.timeMs());
        continue;
      }
      if (event.type() == EventType.OFF
          && event.isRepeatedFix()
          && event.value() == offUntilMs
          && event.timeMs() < offUntilMs
          && lastFix != null
          && lastFix.latE7() == event.latE7()
          && lastFix.lonE7() == event.lonE7()) {
        continue;
      }
      boolean agentsOwn =
          event.type() == EventType.BLIND
              || LateRecord.heldBy(event) != null
              || RecoveredSpan.of(event) != null;
      if (event.timeMs() < offUntilMs && !(agentsOwn && !event.hasFix())) {
        add(Limit.OFF, event, first);
      }
      if (event.hasFix()) {
        checkFix(event, first);
      }
      checkHeight(event, first);
      if (event.type() == EventType.COLLECT) {
        checkCollect(event, first, events);
      } else if (event.type() == EventType.EMIT) {
        long window = mission.windowOf(event.timeMs());
        if (emittedByWindow.merge(window, event.value(), Limits::cappedSum) > agent.maxEmit()) {
          add(Limit.MAX_EMIT, event, event.timeMs() >= latestMs);
        }
      } else if (event.type() == EventType.OFF) {
        offUntilMs = Math.max(offUntilMs, event.value());
      }
      latestMs = Math.max(latestMs, event.timeMs());
    }
    return breaches;
  }

  private boolean worksWhileStoodDown(Event deed) {
    return deed.timeMs() >= mission.startsMs()
        && OracleServingPeriod.at(mission, index, deed.timeMs()) == null
        && (deed.type() == EventType.EMIT
            || deed.type() == EventType.COLLECT
            || rules.stream().anyMatch(rule -> rule.mostAmount(deed) > 0)
            || (deed.type() != EventType.BLIND
                && deed.height().aglM() > mission.tolerance().heightM()));
  }

  /**
   * Whether the agent serves at the event's time. Nothing of an earlier serving period binds it.
   */
  private boolean serves(Event event) {
    OracleServingPeriod then = OracleServingPeriod.at(mission, index, event.timeMs());
    if (then != null && then.fromMs() > servingPeriod.fromMs()) {
      servingPeriod = then;
      withHeights.clear();
      track = new FixSequence(agent.maxSpeedMps());
      lastFix = then.base();
      offUntilMs = 0;
    }
    return then != null;
  }

  private void checkHeight(Event event, boolean first) {
    double errorM = mission.tolerance().heightM();
    if (event.height().aglM() > agent.maxHeightM() + errorM) {
      add(Limit.MAX_HEIGHT, event, true);
    }
    if (event.height().equals(Height.UNKNOWN)) {
      return;
    }
    double beyondM =
        withHeights.stream()
                .mapToDouble(
                    earlier ->
                        earlier.height().metresFrom(event.height())
                            - agent.maxSpeedMps()
                                * (double) Math.max(0, event.timeMs() - earlier.timeMs())
                                / 1000)
                .max()
                .orElse(0)
            - Math.max(mission.positionErrorM(), 2 * errorM);
    if (beyondM > -0.01
        && rules.stream()
            .anyMatch(
                rule ->
                    IntStream.range(0, rule.spec().places().size())
                        .anyMatch(rule.terms()::isLayered))) {
      add(Limit.CLIMB, event, first && beyondM > 0.01 && event.timeMs() >= latestMs);
    }
    withHeights.add(event);
  }

  private void checkFix(Event event, boolean first) {
    Spot spot = Spot.at(event.latE7(), event.lonE7());
    double errorM = mission.positionErrorM();
    track.add(event.timeMs(), spot);
    if (track.outranAny(under(errorM))) {
      boolean inOrder = event.timeMs() >= Math.max(latestMs, offUntilMs);
      add(
          Limit.SPEED,
          event,
          first ? track.outranAny(over(errorM)) : inOrder && track.jumped(over(errorM)));
    }
    lastFix = Markers.lastFixOf(event);
    if (lastFix.timeMs() > event.timeMs()) {
      track.add(lastFix.timeMs(), spot);
    }
    if (area != null && !area.holds(event.latE7(), event.lonE7())) {
      checkDistance(Limit.AREA, event, area.metresFrom(event.latE7(), event.lonE7()), errorM, true);
    }
    OracleServingPeriod own =
        Objects.requireNonNull(OracleServingPeriod.at(mission, index, event.timeMs()));
    Fix base = own.base();
    if (base != null) {
      checkDistance(
          Limit.RESUME_RADIUS,
          event,
          Spot.at(base.latE7(), base.lonE7()).metresTo(spot),
          reachM(base, event) - agent.sensorRangeM(),
          first);
    }
    RangeLimit rangeLimit = own.rangeLimit(agent.rangeLimit());
    if (rangeLimit != null) {
      double metres = Spot.at(rangeLimit.baseLatE7(), rangeLimit.baseLonE7()).metresTo(spot);
      checkDistance(Limit.RANGE, event, metres, rangeLimit.rangeM() + errorM, true);
    }
  }

  private void checkCollect(Event event, boolean first, List<Event> events) {
    if (!Unicode.contains(agent.kinds(), event.label())) {
      add(Limit.KIND, event, true);
    }
    for (OracleRule rule : rules) {
      int site = rule.hasSites() ? rule.placeNamed(event.site()) : -1;
      if (site >= 0 && lastFix != null) {
        double allowedM = event.hasFix() ? agent.sensorRangeM() : reachM(lastFix, event);
        double metres = rule.shape(site).metresFrom(lastFix.latE7(), lastFix.lonE7());
        double widerM =
            Math.max(
                0,
                OracleReach.toleratedM(mission.tolerance(), agent.maxSpeedMps())
                    - mission.positionErrorM());
        boolean owed = event.hasFix() || (first && metres > OracleReach.rounded(allowedM + widerM));
        checkDistance(Limit.SENSOR_RANGE, event, metres, allowedM, owed);
      }
      if (site >= 0 && !event.hasFix() && outranAnyFix(rule.shape(site), event, events)) {
        add(Limit.SENSOR_RANGE, event, false);
      }
      if (site >= 0 && !event.hasFix() && area != null) {
        double allowedM = mission.positionErrorM() + agent.sensorRangeM();
        if (!area.within(under(allowedM), rule.shape(site))) {
          add(Limit.SENSOR_RANGE, event, false);
        }
      }
    }
  }

  /** Reach from an earlier fix binds too, so a later fix among the named events undoes no proof. */
  private boolean outranAnyFix(OracleShape site, Event collect, List<Event> events) {
    Stream<Fix> fixes =
        events.stream()
            .takeWhile(event -> event.seq() < collect.seq())
            .filter(event -> event.hasFix() && event.timeMs() >= servingPeriod.fromMs())
            .map(Markers::lastFixOf);
    return Stream.concat(Stream.ofNullable(servingPeriod.anchor(agent.start())), fixes)
        .anyMatch(fix -> site.metresFrom(fix.latE7(), fix.lonE7()) > under(reachM(fix, collect)));
  }

  private double reachM(Fix fix, Event collect) {
    return fix.radiusM()
        + agent.sensorRangeM()
        + mission.positionErrorM()
        + agent.maxSpeedMps() * (double) Math.max(0, collect.timeMs() - fix.timeMs()) / 1000;
  }

  private void checkDistance(
      Limit limit, Event event, double metres, double allowedM, boolean owed) {
    if (metres > under(allowedM)) {
      add(limit, event, owed && metres > over(allowedM));
    }
  }

  private void add(Limit limit, Event event, boolean owed) {
    long window =
        Math.max(mission.firstWindow(), mission.windowOf(Math.max(latestMs, event.timeMs())));
    breaches.add(new Breach(limit, event.seq(), window, owed));
  }

  private static double under(double metres) {
    return Math.max(0, metres * (1 - MEASURING_SHARE) - 0.01);
  }

  private static double over(double metres) {
    return metres * (1 + MEASURING_SHARE) + 0.01;
  }

  private static long cappedSum(long a, long b) {
    return a + b < 0 ? Long.MAX_VALUE : a + b;
  }
}
