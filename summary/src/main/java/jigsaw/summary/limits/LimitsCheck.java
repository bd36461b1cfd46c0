package jigsaw.summary.limits;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.log.Height;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Breach;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.text.Unicode;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import org.jspecify.annotations.Nullable;

/**
 * Checks one agent's events against its own limits. What passes here stays within {@link Reach}.
 */
public final class LimitsCheck {
  /** Above every time. It is added to a stored one if the state of the climb follows. */
  private static final long HAS_CLIMB = 1L << 56;

  private final Rulebook rulebook;
  private final Mission mission;
  private final int agent;
  private final RosterHistory rosterHistory;
  private final Listener listener;
  private final Supplier<@Nullable LogBase> bases;
  private final SpeedCheck speed;

  // Copied out of the roster history, which most events then need not read.
  private final Limits latest;
  private final long amendedMs;
  private final long leavesMs;
  private final StandDowns standDowns;

  /**
   * A fix lay within the reach of the base of that time, and so binds later ones as it does. Not
   * saved.
   */
  private long reachedBaseMs;

  /** Heights are passed over until the roster or a rule asks about them. */
  private final long heightsFromMs;

  private @Nullable ClimbCheck climb;
  private long latestMs;
  private long latestSeq;
  private long offUntilMs;
  private long offSeq;
  private long emitWindow;
  private long emitFirstSeq;
  private long emitted;

  /** What is checked of a roster row. */
  private record Limits(
      List<String> kinds,
      double sensorRangeM,
      long maxEmit,
      int area,
      @Nullable RangeLimit rangeLimit) {
    static Limits of(AgentSpec spec, Rulebook rulebook) {
      List<String> kinds = rulebook.shared(spec.kinds());
      return new Limits(kinds, spec.sensorRangeM(), spec.maxEmit(), spec.area(), spec.rangeLimit());
    }
  }

  /** Hears each breach, with the event that completed it. */
  public interface Listener {
    void breached(Breach breach, EventView event);
  }

  public LimitsCheck(
      Rulebook rulebook, int agent, Supplier<@Nullable LogBase> bases, Listener listener) {
    this.bases = bases;
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.agent = agent;
    this.rosterHistory = mission.rosterHistory(agent);
    List<ServicePeriod.Row> rows = rosterHistory.rows();
    this.latest = Limits.of(rows.getLast().spec(), rulebook);
    this.amendedMs = rows.size() > 1 ? rows.get(rows.size() - 2).untilMs() : 0;
    this.leavesMs = rosterHistory.service().leavesMs();
    this.standDowns = rosterHistory.service().standDowns();
    this.listener = listener;
    boolean capped =
        rosterHistory.latest().maxHeightM() != AgentSpec.ANY_HEIGHT
            || rosterHistory.service().earlierRows().stream()
                .anyMatch(row -> row.spec().maxHeightM() != AgentSpec.ANY_HEIGHT);
    this.heightsFromMs = capped ? 0 : rulebook.heightsFromMs();
    this.speed = new SpeedCheck(rosterHistory, mission.positionErrorM(), bases);
  }

  public long prefetch() {
    return latestMs + emitted + latest.area() + speed.prefetch();
  }

  /** Checks the next events of the log. */
  public void accept(DecodedRun run) {
    boolean routine =
        run.size() > 1
            && run.first().timeMs() >= Math.max(latestMs, Math.max(offUntilMs, amendedMs))
            && run.last().timeMs() < leavesMs
            && latest.area() == AgentSpec.NO_AREA
            && isWellInRange(run)
            && isWellInServingPeriod(run.first().timeMs());
    // With times in order and fixes that surely pass, only the actions are left to check.
    int passed = routine ? speed.passOver(run) : 0;
    if (passed > 0) {
      latestMs = run.get(passed - 1).timeMs();
      latestSeq = run.get(passed - 1).seq();
      for (int i = 0; i < run.actionCount() && run.action(i).seq() <= latestSeq; i++) {
        checkAction(run.action(i));
      }
      for (int i = 0; i < passed && latestMs >= heightsFromMs; i++) {
        checkHeight(run.get(i), true);
      }
    }
    for (int i = passed; i < run.size(); i++) {
      accept(run.get(i));
    }
  }

  /** Whether no stand-down bears on an event of that time. */
  private boolean isWellInServingPeriod(long timeMs) {
    return standDowns.isEmpty()
        || (!standDowns.holds(timeMs)
            && !standDowns.separate(latestMs, timeMs)
            && unreachedBaseAt(timeMs) == null);
  }

  private @Nullable Fix unreachedBaseAt(long timeMs) {
    Fix base = standDowns.anchorAt(timeMs, null);
    return base == null || base.timeMs() == reachedBaseMs ? null : base;
  }

  /** Whether the whole box around the run's fixes lies within its range. */
  private boolean isWellInRange(DecodedRun run) {
    RangeLimit rangeLimit = latest.rangeLimit();
    if (rangeLimit == null) {
      return true;
    }
    double north =
        Math.max(
            (double) run.north() - rangeLimit.baseLatE7(),
            (double) rangeLimit.baseLatE7() - run.south());
    double east =
        Math.max(
            (double) run.east() - rangeLimit.baseLonE7(),
            (double) rangeLimit.baseLonE7() - run.west());
    double northM =
        north
            * Geo.northM(
                Math.min(90 * Geo.DEGREE, Math.abs((double) rangeLimit.baseLatE7()) + north));
    double eastM = east * Geo.eastM(Math.max(0, Math.abs((double) rangeLimit.baseLatE7()) - north));
    return northM * northM + eastM * eastM <= rangeLimit.rangeM() * rangeLimit.rangeM();
  }

  private void checkAction(EventView action) {
    if (action.type() == EventType.EMIT) {
      countEmission(action, latest);
    } else if (action.type() == EventType.COLLECT) {
      checkCollect(action, latest);
    }
  }

  /** Checks the next event of the log. */
  public void accept(EventView event) {
    if (repeatsOff(event)) {
      return;
    }
    if (event.timeMs() > latestMs && standDowns.separate(latestMs, event.timeMs())) {
      speed.forget();
      offUntilMs = 0;
    }
    check(event, true);
    if (event.timeMs() >= latestMs) {
      latestMs = event.timeMs();
      latestSeq = event.seq();
    }
    if (standDowns.holds(event.timeMs())) {
      return;
    }
    if (event.type() == EventType.EMIT) {
      countEmission(event, limitsAt(event));
    } else if (event.type() == EventType.OFF && event.value() > event.timeMs()) {
      offUntilMs = event.value();
      offSeq = event.seq();
      if (event.hasFix()) {
        speed.check(event.toEvent().stamped(event.seq(), offUntilMs), true);
      }
    }
  }

  /** Checks an event from beyond a gap against the log before the gap. */
  public void inspect(EventView event) {
    if (repeatsOff(event)) {
      return;
    }
    check(event, false);
    if (event.type() == EventType.EMIT && event.value() > limitsAt(event).maxEmit()) {
      report(Limit.MAX_EMIT, event, 0);
    }
  }

  /** Takes the next event if it is dated before the agent counts. Only its promise binds it. */
  public void acceptEarly(EventView event) {
    checkClock(event);
    if (latestSeq == 0) {
      offUntilMs = event.type() == EventType.OFF ? event.value() : 0;
      offSeq = event.seq();
    }
  }

  /** Whether its agent only says again what the standing off has promised. */
  private boolean repeatsOff(EventView event) {
    return event.type() == EventType.OFF
        && event.isRepeatedFix()
        && event.value() == offUntilMs
        && latestMs <= event.timeMs()
        && event.timeMs() < offUntilMs
        && !standDowns.separate(latestMs, event.timeMs())
        && speed.fixes().stream()
            .filter(fix -> fix.seq() == offSeq)
            .allMatch(off -> off.latE7() == event.latE7() && off.lonE7() == event.lonE7());
  }

  private void checkClock(EventView event) {
    if (event.timeMs() < latestMs) {
      report(Limit.CLOCK, event, latestSeq);
    }
  }

  private void check(EventView event, boolean next) {
    Limits spec = limitsAt(event);
    if (event.timeMs() >= leavesMs && event.showsService()) {
      report(Limit.RETIRED, event, 0);
    }
    checkClock(event);
    checkStoodDown(event, event);
    if (standDowns.holds(event.timeMs())) {
      return;
    }
    // Beyond a gap, it may be of a later serving period than the log before.
    boolean sameServingPeriod = next || !standDowns.separate(latestMs, event.timeMs());
    // A blind with no fix tells of nothing that the robot did: its agent writes those by itself.
    if (sameServingPeriod
        && event.timeMs() < offUntilMs
        && (event.hasFix() || event.type() != EventType.BLIND)) {
      report(Limit.OFF, event, offSeq);
    }
    if (event.type() == EventType.COLLECT) {
      checkCollect(event, spec);
    }
    if (event.timeMs() >= heightsFromMs) {
      checkHeight(event, next);
    }
    if (!event.hasFix()) {
      return;
    }
    long tooFarSeq = sameServingPeriod ? speed.check(event, next) : SpeedCheck.NONE_TOO_FAR;
    if (tooFarSeq != SpeedCheck.NONE_TOO_FAR) {
      report(Limit.SPEED, event, tooFarSeq);
    }
    checkBase(event, next);
    if (rulebook.reach().isOutside(spec.area(), event.latE7(), event.lonE7())) {
      report(Limit.AREA, event, 0);
    }
    if (rulebook.reach().isOutside(spec.rangeLimit(), event.latE7(), event.lonE7())) {
      report(Limit.RANGE, event, 0);
    }
  }

  /** Checks the event that a late record holds, if it holds one. Only a stand-down binds that. */
  public void checkLate(EventView record, @Nullable Event held) {
    if (held != null) {
      checkStoodDown(record, held);
    }
  }

  private void checkStoodDown(EventView logged, EventView deed) {
    if (!standDowns.isEmpty()
        && standDowns.holds(deed.timeMs())
        && deed.timeMs() >= mission.countsFromMs(agent)
        && (isAloft(deed) || isAction(deed))) {
      report(Limit.STOOD_DOWN, logged, 0);
    }
  }

  /** A blind only repeats the height of the fix before it. */
  private boolean isAloft(EventView event) {
    return event.type() != EventType.BLIND && event.height().aglM() > mission.tolerance().heightM();
  }

  private boolean isAction(EventView event) {
    return switch (event.type()) {
      case EMIT, COLLECT -> true;
      case OTHER ->
          rulebook.rules().stream()
              .anyMatch(rule -> !rule.filter().reads().position() && rule.filter().takes(event));
      case POSITION, BLIND, OFF -> false;
    };
  }

  private void checkBase(EventView fix, boolean next) {
    Fix base = unreachedBaseAt(fix.timeMs());
    if (base == null) {
      return;
    }
    AgentSpec spec = rosterHistory.loosestDuring(base.timeMs(), fix.timeMs());
    double excessM =
        Geo.distanceM(base.latE7(), base.lonE7(), fix.latE7(), fix.lonE7())
            - base.radiusM()
            - spec.maxSpeedMps() * (double) (fix.timeMs() - base.timeMs()) / 1000;
    if (excessM > mission.positionErrorM()) {
      report(Limit.RESUME_RADIUS, fix, 0);
    } else if (excessM <= 0 && next) {
      reachedBaseMs = base.timeMs();
    }
  }

  private void checkHeight(EventView event, boolean next) {
    Height height = event.height();
    if (height.equals(Height.UNKNOWN)) {
      return;
    }
    if (height.aglM()
        > rosterHistory.at(event.timeMs()).maxHeightM() + mission.tolerance().heightM()) {
      report(Limit.MAX_HEIGHT, event, 0);
    }
    long tooFarSeq =
        event.timeMs() < rulebook.heightsFromMs()
            ? ClimbCheck.NONE_TOO_FAR
            : climb().check(event, next);
    if (tooFarSeq != ClimbCheck.NONE_TOO_FAR) {
      report(Limit.CLIMB, event, tooFarSeq);
    }
  }

  private ClimbCheck climb() {
    if (climb == null) {
      climb = new ClimbCheck(mission, rosterHistory);
    }
    return climb;
  }

  private Limits limitsAt(EventView event) {
    return event.timeMs() >= amendedMs
        ? latest
        : Limits.of(rosterHistory.at(event.timeMs()), rulebook);
  }

  private void checkCollect(EventView event, Limits spec) {
    if (!Unicode.contains(spec.kinds(), event.label())) {
      report(Limit.KIND, event, 0);
    }
    // From outside its bound, which is a breach already, the site may have been in range.
    if (rulebook.namesFarSite(event)
        && !(event.hasFix()
            && rulebook
                .reach()
                .isOutsideBound(rosterHistory.at(event.timeMs()), event.latE7(), event.lonE7()))) {
      report(Limit.SENSOR_RANGE, event, 0);
    }
    for (Rule rule : rulebook.rules()) {
      for (int site : rule.filter().placeNamedBy(event)) {
        if (event.hasFix()) {
          if (!rule.places().isInRange(site, event, spec.sensorRangeM())) {
            report(Limit.SENSOR_RANGE, event, 0);
          }
        } else {
          checkWithinReach(event, rule, site);
        }
      }
    }
  }

  private void checkWithinReach(EventView event, Rule rule, int site) {
    Reach reach = rulebook.reach();
    if (reach.earliestMs(rosterHistory.at(event.timeMs()), null, rule, site, event.timeMs())
        == Reach.NEVER) {
      report(Limit.SENSOR_RANGE, event, 0);
      return;
    }
    Fix base = standDowns.anchorAt(event.timeMs(), null);
    if (base != null
        && reach.earliestMs(
                rosterHistory.loosestDuring(base.timeMs(), event.timeMs()),
                base,
                rule,
                site,
                event.timeMs())
            == Reach.NEVER) {
      report(Limit.SENSOR_RANGE, event, 0);
      return;
    }
    if (standDowns.separate(latestMs, event.timeMs())) {
      return;
    }
    Predicate<Event> tooFar =
        fix -> {
          Fix anchor = new Fix(fix.timeMs(), fix.latE7(), fix.lonE7());
          AgentSpec spec =
              rosterHistory.loosestDuring(Math.min(fix.timeMs(), event.timeMs()), event.timeMs());
          return reach.earliestMs(spec, anchor, rule, site, event.timeMs()) == Reach.NEVER;
        };
    speed.fixes().stream()
        .filter(tooFar)
        .findFirst()
        .map(any -> lasting(tooFar).orElse(any))
        .ifPresent(fix -> report(Limit.SENSOR_RANGE, event, fix.seq()));
  }

  /** Any but an outermost fix may expire before the breach is known. */
  private Optional<Event> lasting(Predicate<Event> proves) {
    RangeSet gone = LogBase.expiredUnder(bases.get());
    return Stream.concat(speed.outermost().stream(), speed.fixes().reversed().stream())
        .filter(fix -> !gone.contains(fix.seq()) && proves.test(fix))
        .findFirst();
  }

  private void countEmission(EventView event, Limits spec) {
    long window = mission.windowOf(event.timeMs());
    if (window < emitWindow) {
      // Its clock ran backwards, which is a breach already; the amount is not this window's.
      return;
    }
    if (window > emitWindow || emitFirstSeq == 0) {
      emitWindow = window;
      emitFirstSeq = event.seq();
      emitted = 0;
    }
    emitted = Amounts.plus(emitted, event.value());
    if (emitted > spec.maxEmit()) {
      List<EventRange> emits = List.of(new EventRange(agent, emitFirstSeq, event.seq()));
      listener.breached(new Breach(agent, emitWindow, Limit.MAX_EMIT, emits), event);
    }
  }

  /** {@code otherSeq} is an earlier event that the proof needs, or 0. */
  private void report(Limit limit, EventView event, long otherSeq) {
    List<EventRange> events = new ArrayList<>();
    events.add(new EventRange(agent, event.seq(), event.seq()));
    if (otherSeq > 0) {
      events.add(new EventRange(agent, otherSeq, otherSeq));
    }
    long window = mission.windowOf(Math.max(event.timeMs(), latestMs));
    listener.breached(new Breach(agent, window, limit, EventRange.joined(events)), event);
  }

  public void write(ByteWriter out) {
    speed.write(out);
    out.varint(climb == null ? latestMs : latestMs | HAS_CLIMB);
    if (climb != null) {
      climb.write(out);
    }
    out.varint(latestSeq).varint(offUntilMs).varint(offSeq);
    out.varint(emitWindow).varint(emitFirstSeq).varint(emitted);
  }

  public void restore(ByteReader in) {
    speed.restore(in);
    latestMs = in.varint();
    if ((latestMs & HAS_CLIMB) != 0) {
      latestMs &= ~HAS_CLIMB;
      climb().restore(in);
    }
    latestSeq = in.varint();
    offUntilMs = in.varint();
    offSeq = in.varint();
    emitWindow = in.varint();
    emitFirstSeq = in.varint();
    emitted = in.varint();
  }
}
