package jigsaw.judge.oracle;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.StandDown;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.text.Unicode;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;

/** Applies the tolerance to each event of one agent, for one rule. */
final class Leeways {
  private static final double INWARD_M = 0.1;
  private static final double OUTWARD_M = 0.5;

  private record Tallies(WeightedSpans surely, WeightedSpans possibly, WeightedSpans late) {}

  private final Trace trace;
  private final Mission mission;
  private final OracleLog log;
  private final int agent;
  private final AgentSpec spec;
  private final OracleRule rule;
  private final NearbyPlaces nearby;
  private final Tolerance tolerance;
  private final long clockMs;
  private final long endMs;
  private final double metresPerMs;
  private final boolean sureOfLate;
  private final Map<Integer, Tallies> byPlace = new HashMap<>();
  private long offUntilMs;

  /** The serving period of the presence that is being added. */
  private @Nullable OracleServingPeriod within;

  /** The number of the late record that is being added, or 0. */
  private int lateSeq;

  /** No monitor need know of that record for earlier instants. */
  private long sureFromMs;

  /**
   * {@code sureOfLate} is false for a monitor that may not have the late records yet, nor the early
   * returns from offs.
   */
  Leeways(Trace trace, int agent, OracleRule rule, boolean sureOfLate) {
    this.sureOfLate = sureOfLate;
    this.trace = trace;
    this.agent = agent;
    this.rule = rule;
    nearby = new NearbyPlaces(rule);
    mission = trace.mission();
    log = trace.log(agent);
    spec = mission.agents().get(agent);
    tolerance = mission.tolerance();
    clockMs = tolerance.clockMs();
    endMs = mission.endOf(mission.lastWindow());
    metresPerMs = spec.maxSpeedMps() / 1000;
  }

  List<Leeway> find() {
    if (rule.type() == OracleRule.Type.OCCUPANCY && !tolerance.isNone()) {
      OracleServingPeriod.allOf(mission, agent).forEach(this::addStart);
    }
    for (int seq = 1; seq <= log.size(); seq++) {
      Event event = log.event(seq);
      boolean counts = event.timeMs() >= mission.startsMs();
      if (rule.type() == OracleRule.Type.OCCUPANCY && event.hasFix()) {
        int next = trace.nextAboutPosition(agent, seq);
        addPresence(event, next <= log.size() ? log.event(next) : null, counts);
        if (counts) {
          addWhileStoodDown(seq, event, OracleServingPeriod.isCarriedTo(trace, agent, seq + 1));
        }
      } else if (mayBeInMission(event) && rule.type() == OracleRule.Type.BUDGET) {
        addEmit(event);
      } else if (mayBeInMission(event) && rule.type() == OracleRule.Type.COLLECTION) {
        addCollect(event);
      }
      Event late = LateRecord.heldBy(event);
      if (late != null && late.timeMs() >= mission.startsMs()) {
        addLate(seq, late, event.timeMs());
      }
      offUntilMs = Math.max(offUntilMs, event.type() == EventType.OFF ? event.value() : 0);
    }
    return byPlace.entrySet().stream()
        .map(
            e ->
                new Leeway(
                    e.getKey(),
                    agent,
                    e.getValue().surely.spans(),
                    e.getValue().possibly.spans(),
                    e.getValue().late.spans()))
        .toList();
  }

  /** An action that is stamped just before the start may have happened after it. */
  private boolean mayBeInMission(Event action) {
    return action.timeMs() + clockMs >= mission.startsMs();
  }

  /** A monitor may take such an action for one at the start. */
  private long latestStampMs(Event action) {
    return Math.max(action.timeMs(), mission.startsMs());
  }

  /** The seal of its stamp's window needs a late record, unless an off stands for that seal. */
  private void addLate(int seq, Event late, long stampMs) {
    lateSeq = seq;
    sureFromMs = sureOfLate ? 0 : mission.startOf(mission.windowOf(Math.max(stampMs, offUntilMs)));
    if (rule.type() == OracleRule.Type.COLLECTION) {
      addCollect(late);
    } else if (rule.type() == OracleRule.Type.BUDGET) {
      addEmit(late);
    } else if (rule.type() == OracleRule.Type.OCCUPANCY && late.hasFix()) {
      addPresence(late, Event.position(tolerance.isNone() ? stampMs : late.timeMs(), 0, 0), true);
      addWhileStoodDown(seq, late, false);
    }
    lateSeq = 0;
    sureFromMs = 0;
  }

  private void addCollect(Event event) {
    int kind =
        event.type() == EventType.COLLECT
            ? Unicode.indexOf(rule.spec().kinds(), event.label())
            : -1;
    if (kind < 0) {
      return;
    }
    long withinMs = rule.spec().withinMs();
    long lastMs = latestStampMs(event) + clockMs + withinMs;
    double rangeM = spec.sensorRangeM() + tolerance.fixM();
    for (int site : rule.sitesOf(event, rangeM - INWARD_M)) {
      witness(site, event, rule.layerRangeM(event, rangeM - INWARD_M))
          .ifPresent(at -> addSure(site, at.fromMs(), at.toMs() + withinMs, kind, 1));
    }
    for (int site : rule.sitesOf(event, rangeM * 1.001 + OUTWARD_M)) {
      if (mayCount(site, event, rule.layerRangeM(event, rangeM * 1.001 + OUTWARD_M))) {
        addPossible(site, event.timeMs() - clockMs, lastMs + clockMs + 1, kind, 1);
      }
    }
  }

  /** Some times at which the action could have happened and counted. */
  private Optional<OracleTerms.Stretch> witness(int place, Event event, double rangeM) {
    long t = event.timeMs();
    return surelyHigh(place, event, rangeM)
        ? rule.terms().countedAround(agent, place, t, earliestMs(event), t + clockMs + 1).stream()
            .findFirst()
        : Optional.empty();
  }

  private boolean surelyHigh(int place, Event event, double rangeM) {
    return rule.terms().mayHold(agent, place, event, rangeM, tolerance.heightM() - INWARD_M);
  }

  private boolean mayCount(int place, Event event, double rangeM) {
    long t = latestStampMs(event);
    return rule.terms().mayHold(agent, place, event, rangeM, tolerance.heightM() + INWARD_M)
        && !rule.terms().counted(agent, place, t - clockMs, t + clockMs + 1).isEmpty();
  }

  /** Its span is the times at which it may have happened. */
  private void addStep(Event event, Sequences sequence) {
    int steps = sequence.mayBeTaken(agent, event);
    if (steps == 0) {
      return;
    }
    Set<Integer> places = new TreeSet<>();
    if (event.hasFix()) {
      places.addAll(
          placesWithin(1.001 * spec.sensorRangeM() + tolerance.fixM() + OUTWARD_M, event));
    }
    if (rule.isCollectStep(event)) {
      places.addAll(rule.sitesOf(event, 0));
    }
    int key = Sequences.keyOf(agent, event.seq());
    for (int place : places) {
      double rangeM = rule.stepRangeM(spec, event, place);
      double outerM = 1.001 * rangeM + tolerance.fixM() + OUTWARD_M;
      double innerM = rangeM + tolerance.fixM() - INWARD_M;
      if (!isWithin(outerM, place, event) || !mayCount(place, event, outerM)) {
        continue;
      }
      addPossible(
          place,
          event.timeMs() - clockMs,
          latestStampMs(event) + clockMs + 1 + 1000 * tolerance.clockSeconds(),
          key,
          steps);
      if (rule.shape(place).holds(event.latE7(), event.lonE7()) || isWithin(innerM, place, event)) {
        witness(place, event, innerM)
            .ifPresent(at -> addSure(place, at.fromMs(), at.toMs(), key, steps));
      }
    }
  }

  private void addEmit(Event event) {
    Sequences sequence = rule.sequence();
    if (sequence != null) {
      addStep(event, sequence);
      return;
    }
    long amount = rule.mostAmount(event);
    if (amount == 0 || !event.hasFix()) {
      return;
    }
    long t = latestStampMs(event);
    long withinMs = rule.spec().withinMs();
    long roundedMs = (clockMs + 999) / 1000 * 1000;
    for (int zone : placesWithin(tolerance.fixM() + OUTWARD_M, event)) {
      if (!mayCount(zone, event, tolerance.fixM() + OUTWARD_M)) {
        continue;
      }
      addPossible(
          zone,
          second(t - clockMs),
          second(t) + withinMs + 2 * roundedMs,
          WeightedSpans.ADDS_UP,
          amount);
      if (rule.shape(zone).holds(event.latE7(), event.lonE7())
          || isWithin(tolerance.fixM() - INWARD_M, zone, event)) {
        witness(zone, event, tolerance.fixM() - INWARD_M)
            .ifPresent(
                at ->
                    addSure(
                        zone,
                        second(at.fromMs()),
                        second(at.toMs() - 1) + withinMs,
                        WeightedSpans.ADDS_UP,
                        amount));
      }
    }
  }

  /** The roster's position, or any, holds until the first fix that counts. */
  private void addStart(OracleServingPeriod servingPeriod) {
    long startsMs = Math.max(mission.startsMs(), servingPeriod.fromMs());
    within = servingPeriod;
    Event first = null;
    for (int seq = 1; seq <= log.size() && first == null; seq++) {
      first = log.timeMs(seq) >= startsMs ? log.event(seq) : null;
    }
    Fix start = servingPeriod.fromMs() == 0 ? spec.start() : null;
    if (start != null) {
      addPresence(Event.position(start.timeMs(), start.latE7(), start.lonE7()), first, false);
    }
    // A monitor may place one of a pair by its first fix alone.
    if (first != null && (start == null || rule.isSeparation())) {
      long untilMs = first.timeMs() + 1;
      IntStream.range(0, rule.spec().places().size())
          .forEach(cell -> addPossible(cell, startsMs, untilMs, agent, 1));
    }
  }

  private void addPresence(Event event, @Nullable Event next, boolean counts) {
    long t = event.timeMs();
    within = OracleServingPeriod.at(mission, agent, t);
    if (within == null) {
      return;
    }
    if (next != null && next.timeMs() >= within.toMs()) {
      next = Event.position(within.toMs(), 0, 0);
    }
    long nextMs = next == null ? endMs : Math.max(t, next.timeMs());
    if (rule.terms().couldBeAtAnyHeight(agent, event)
        || (next != null && next.hasFix() && rule.terms().couldBeAtAnyHeight(agent, next))) {
      addAtAnyHeight(
          event, event.type() == EventType.OFF ? Math.max(nextMs, event.value()) : nextMs);
    }
    boolean off = event.type() == EventType.OFF;
    // Only a return with a fix surely ends what the off excuses, so that a monitor awaits its seal.
    boolean returned = sureOfLate && next != null && next.hasFix();
    long promisedMs = off && !returned ? event.value() : 0;
    if (tolerance.isNone()) {
      addStay(event, nextMs, promisedMs);
      return;
    }
    nextMs = Math.max(nextMs, promisedMs);
    double travelM =
        !off
            ? metresPerMs * (double) Math.min(nextMs - t, tolerance.silenceMs())
            : next != null && next.hasFix()
                ? metres(event, next.latE7(), next.lonE7())
                    + metresPerMs
                    + event.height().metresFrom(next.height())
                : 0;
    double radiusM = tolerance.fixM() + metresPerMs * (double) clockMs + travelM;
    for (int cell : placesWithin(radiusM * 1.001 + OUTWARD_M, event)) {
      double outwardM = radiusM * 1.001 + OUTWARD_M;
      if (rule.terms()
          .mayHold(
              agent, cell, event, outwardM, outwardM - tolerance.fixM() + tolerance.heightM())) {
        addPossible(cell, t - clockMs, nextMs + clockMs + 1, agent, 1);
      }
      if (!counts || !surelyHigh(cell, event, tolerance.fixM() - INWARD_M)) {
        continue;
      }
      if (rule.shape(cell).holds(event.latE7(), event.lonE7())
          || isWithin(tolerance.fixM() - INWARD_M, cell, event)) {
        addSure(cell, earliestMs(event), t + clockMs + 1, agent, 1);
      }
      if (!off
          && next != null
          && next.hasFix()
          && nextMs - t <= tolerance.silenceMs()
          && surelyHigh(cell, next, tolerance.fixM() - INWARD_M)) {
        addDetour(event, next, cell);
      }
    }
  }

  /** No Clear waits for such a fix, so like a late record it may mark one. */
  private void addWhileStoodDown(int seq, Event fix, boolean goesOn) {
    long t = fix.timeMs();
    long nextMs = goesOn ? log.timeMs(seq + 1) : t;
    double radiusM = tolerance.fixM() + metresPerMs * (double) (clockMs + nextMs - t);
    double outwardM = tolerance.isNone() ? 0 : radiusM * 1.001 + OUTWARD_M;
    for (StandDown standDown : mission.service(agent).standDowns().all()) {
      within = new OracleServingPeriod(standDown.fromMs(), standDown.untilMs(), null);
      long fromMs = inServingPeriod(t - clockMs);
      long toMs = inServingPeriod(nextMs + clockMs + 1);
      if (fromMs == toMs) {
        continue;
      }
      lateSeq = seq;
      for (int cell : placesWithin(outwardM, fix)) {
        double upwardM = outwardM - tolerance.fixM() + tolerance.heightM();
        if (rule.terms().mayHold(agent, cell, fix, outwardM, upwardM)) {
          addPossible(cell, fromMs, toMs, agent, 1);
        }
      }
      lateSeq = 0;
    }
  }

  /** For a layer, an offender's fix with no height may be taken for a lost fix. */
  private void addAtAnyHeight(Event fix, long untilMs) {
    double errorM =
        Math.max(mission.positionErrorM(), tolerance.fixM() + 2 * metresPerMs * (double) clockMs);
    double reachM = errorM + metresPerMs * (double) (untilMs - fix.timeMs());
    placesWithin(1.02 * reachM + 10, fix).stream()
        .filter(rule.terms()::isLayered)
        .forEach(cell -> addPossible(cell, fix.timeMs(), untilMs + 1, agent, 1));
  }

  /** Without a tolerance, the agent is exactly at the fix. An off may outlast an unheard return. */
  private void addStay(Event event, long nextMs, long promisedMs) {
    long t = event.timeMs();
    long untilMs = Loss.names(event, "position") ? t + 1 : Math.max(t + 1, nextMs);
    for (int cell : placesWithin(OUTWARD_M, event)) {
      if (rule.shape(cell).holds(event.latE7(), event.lonE7()) && surelyHigh(cell, event, 0)) {
        addSure(cell, Math.max(t, mission.startsMs()), untilMs, agent, 1);
        addPossible(cell, t, Math.max(untilMs, promisedMs), agent, 1);
      }
    }
  }

  /** The agent flies to the cell's nearest point, waits there, and flies on to its next fix. */
  private void addDetour(Event from, Event to, int cell) {
    Coordinate point = rule.shape(cell).nearest(from.latE7(), from.lonE7());
    double outM = Math.max(0, metres(from, point.y, point.x) - tolerance.fixM() + INWARD_M);
    double backM = Math.max(0, metres(to, point.y, point.x) - tolerance.fixM() + INWARD_M);
    if (metresPerMs > 0) {
      long arrivesMs = from.timeMs() - clockMs + (long) Math.ceil(outM / metresPerMs);
      long leavesMs = to.timeMs() + clockMs - (long) Math.ceil(backM / metresPerMs);
      addSure(cell, Math.max(from.timeMs(), arrivesMs), Math.min(to.timeMs(), leavesMs), agent, 1);
    }
  }

  /** What it did to an earlier window than its own may show in its own. */
  private long earliestMs(Event event) {
    long windowMs = mission.startOf(mission.windowOf(event.timeMs()));
    return Math.max(Math.max(windowMs, mission.startsMs()), event.timeMs() - clockMs);
  }

  private List<Integer> placesWithin(double metres, Event event) {
    double riseE7 = metres / OracleShape.LEAST_METRES_PER_E7;
    double cosine = Math.cos(Math.min(9e8, Math.abs(event.latE7()) + riseE7) * Spot.RADIANS_PER_E7);
    double runE7 = riseE7 / Math.max(cosine, 1e-9);
    runE7 = Math.abs(event.lonE7()) + runE7 >= 1.8e9 ? 4e9 : runE7;
    Envelope around =
        new Envelope(
            event.lonE7() - runE7,
            event.lonE7() + runE7,
            event.latE7() - riseE7,
            event.latE7() + riseE7);
    List<Integer> places = nearby.touching(around);
    places.removeIf(
        place ->
            !rule.shape(place).holds(event.latE7(), event.lonE7())
                && !isWithin(metres, place, event));
    return places;
  }

  private boolean isWithin(double metres, int place, Event event) {
    return Double.isInfinite(metres)
        || rule.shape(place).within(metres, event.latE7(), event.lonE7());
  }

  private static double metres(Event from, double latE7, double lonE7) {
    return Spot.at(from.latE7(), from.lonE7()).metresTo(Spot.at(latE7, lonE7));
  }

  private static long second(long timeMs) {
    return timeMs - Math.floorMod(timeMs, 1000);
  }

  private void addSure(int place, long fromMs, long toMs, int key, long weight) {
    if (lateSeq > 0 && !sureOfLate && rule.terms().narrows(place)) {
      // No seal that holds the record is awaited until its agent next counts.
      List<OracleTerms.Stretch> awaited = rule.terms().counted(agent, place, sureFromMs, endMs);
      if (awaited.isEmpty()) {
        return;
      }
      fromMs = Math.max(fromMs, mission.startOf(mission.windowOf(awaited.getFirst().fromMs())));
    }
    counted(place, inServingPeriod(Math.max(fromMs, sureFromMs)), inServingPeriod(toMs))
        .forEach(part -> of(place).surely.add(part.fromMs(), part.toMs(), key, weight));
  }

  /**
   * An action that counts goes on doing so for its lookback. A presence counts instant by instant.
   */
  private List<OracleTerms.Stretch> counted(int place, long fromMs, long toMs) {
    return rule.type() == OracleRule.Type.OCCUPANCY
        ? rule.terms().counted(agent, place, fromMs, toMs)
        : List.of(new OracleTerms.Stretch(fromMs, toMs));
  }

  private void addPossible(int place, long fromMs, long toMs, int key, long weight) {
    counted(place, inServingPeriod(fromMs), inServingPeriod(toMs))
        .forEach(part -> of(place).possibly.add(part.fromMs(), part.toMs(), key, weight));
    if (lateSeq > 0) {
      of(place).late.add(fromMs, toMs, lateSeq, weight);
    }
  }

  private long inServingPeriod(long timeMs) {
    return within == null ? timeMs : Math.clamp(timeMs, within.fromMs(), within.toMs());
  }

  private Tallies of(int place) {
    return byPlace.computeIfAbsent(
        place, _ -> new Tallies(new WeightedSpans(), new WeightedSpans(), new WeightedSpans()));
  }
}
