package jigsaw.judge.engine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jigsaw.check.Checker;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Height;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.OracleRule;
import jigsaw.judge.oracle.OracleServingPeriod;
import jigsaw.judge.oracle.OracleShape;
import jigsaw.judge.oracle.OracleTerms;
import jigsaw.judge.oracle.Spot;
import jigsaw.judge.oracle.Trace;
import jigsaw.judge.sample.RandomMission;
import jigsaw.judge.sample.RandomTerms;
import org.jspecify.annotations.Nullable;

/** What agents really did, in steps of 10 ms, and the noisy logs that they wrote of it. */
final class TrueMotion {
  static final int STEP_MS = 10;

  /** An event as it happened, and the stamp that it got. */
  record Act(int agent, Event truth, long stampMs) {}

  /** Where an agent heads next, in metres east and north. */
  interface Goals {
    double[] next(int agent);
  }

  private final Mission mission;
  private final Tolerance tolerance;
  private final Random random;
  private final List<Act> acts = new ArrayList<>();
  private final List<List<Event>> paths = new ArrayList<>();
  private final List<Map.Entry<Integer, Event>> lines = new ArrayList<>();

  /** {@code lapses} allows lost fixes and silences that are too long. */
  TrueMotion(Mission mission, Goals goals, boolean lapses, Random random) {
    this.mission = mission;
    this.tolerance = mission.tolerance();
    this.random = random;
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      live(agent, goals, lapses && random.nextInt(4) == 0);
    }
  }

  Trace trace() {
    Trace trace = new Trace(mission);
    lines.forEach(line -> trace.add(line.getKey(), line.getValue()));
    return trace;
  }

  static List<Verdict> check(Trace trace) {
    List<Verdict> records = new ArrayList<>();
    Checker checker = new Checker(trace.mission(), records::add);
    IntStream.range(0, trace.mission().agents().size())
        .boxed()
        .flatMap(agent -> trace.log(agent).events().stream().map(event -> Map.entry(agent, event)))
        .sorted(Comparator.comparingLong(line -> line.getValue().timeMs()))
        .forEach(line -> checker.accept(line.getKey(), line.getValue()));
    checker.finish();
    return records;
  }

  /**
   * If the rule is really broken at that step, a time by which the breach must show: the step's, or
   * the stamp of its last piece if that is later. Otherwise 0.
   */
  long showsByMs(OracleRule judged, int index, long timeMs) {
    RuleSpec rule = judged.spec();
    OracleShape place = judged.shape(index);
    OracleTerms terms = judged.terms();
    long limit = rule.places().get(index).limit();
    if (judged.isSeparation()) {
      return pairShowsByMs(judged, index, timeMs);
    }
    if (rule.isShortfall()) {
      return shortShowsByMs(judged, index, timeMs);
    }
    if (judged.type() == OracleRule.Type.OCCUPANCY) {
      int[] inside = insideAt(judged, index, timeMs);
      if (rule.withinMs() > 0) {
        return hasLasted(judged, index, timeMs) ? timeMs : 0;
      }
      return inside.length > limit
          ? IntStream.of(inside)
              .mapToLong(agent -> returnStampMs(agent, timeMs))
              .sorted()
              .limit(limit + 1)
              .reduce(timeMs, Math::max)
          : 0;
    }
    boolean budget = rule.type().equals("budget");
    if (budget && (timeMs + STEP_MS) % 1000 != 0) {
      return 0;
    }
    long fromMs = timeMs - rule.withinMs() + (budget ? STEP_MS : 0);
    List<Act> pieces =
        acts.stream()
            .filter(act -> fromMs <= act.truth.timeMs() && act.truth.timeMs() <= timeMs)
            .filter(act -> act.truth.type() == (budget ? EventType.EMIT : EventType.COLLECT))
            .filter(
                act ->
                    place.within(
                        budget ? 0 : mission.agents().get(act.agent).sensorRangeM(),
                        act.truth.latE7(),
                        act.truth.lonE7()))
            .filter(act -> terms.counts(act.agent, index, act.truth.timeMs()))
            .filter(
                act ->
                    terms.holds(
                        act.agent,
                        index,
                        act.truth,
                        budget ? 0 : mission.agents().get(act.agent).sensorRangeM()))
            .toList();
    boolean broken =
        budget
            ? pieces.stream().mapToLong(act -> judged.leastAmount(act.truth)).sum() >= limit
            : pieces.stream()
                    .map(act -> act.truth.label())
                    .filter(rule.kinds()::contains)
                    .distinct()
                    .count()
                >= (rule.settings().values().get("any") instanceof SettingValue.Whole(long any)
                    ? any
                    : rule.kinds().size());
    return broken ? pieces.stream().mapToLong(Act::stampMs).reduce(timeMs, Math::max) : 0;
  }

  /** Looking back is slow, so a rule that does is tried only at the last step of each second. */
  private long shortShowsByMs(OracleRule judged, int place, long timeMs) {
    RuleSpec rule = judged.spec();
    boolean ofCell = rule.type().startsWith("occupancy");
    long firstMs = timeMs - rule.withinMs() + (ofCell ? 0 : STEP_MS);
    if ((rule.withinMs() > 0 && (timeMs + STEP_MS) % 1000 != 0) || firstMs < mission.startsMs()) {
      return 0;
    }
    long least = rule.places().get(place).limit();
    long byMs = timeMs;
    long presentMs = 0;
    for (long ms = firstMs; ms <= timeMs; ms += STEP_MS) {
      long atMs = ms;
      int[] inside = insideAt(judged, place, ms);
      long heads =
          IntStream.of(inside)
              .filter(agent -> judged.terms().ofCounted().counts(agent, place, atMs))
              .count();
      long triggeredByMs =
          rule.when().isEmpty()
              ? ms
              : IntStream.of(inside)
                  .filter(agent -> judged.terms().ofTriggers().counts(agent, place, atMs))
                  .mapToLong(agent -> Math.max(atMs, returnStampMs(agent, atMs)))
                  .min()
                  .orElse(0);
      if (!judged.terms().isInHours(place, ms)
          || (ofCell && (heads >= least || triggeredByMs == 0))) {
        return 0;
      }
      byMs = Math.max(byMs, triggeredByMs);
      presentMs += heads * STEP_MS;
    }
    if (judged.type() == OracleRule.Type.OCCUPANCY) {
      // The steps miss up to one of each stay's two ends.
      return ofCell || presentMs + 20 * STEP_MS < 1000 * least ? byMs : 0;
    }
    long total =
        acts.stream()
            .filter(act -> firstMs <= act.truth.timeMs() && act.truth.timeMs() <= timeMs)
            .filter(act -> judged.shape(place).holds(act.truth.latE7(), act.truth.lonE7()))
            .filter(act -> judged.terms().counts(act.agent, place, act.truth.timeMs()))
            .filter(act -> judged.terms().holds(act.agent, place, act.truth, 0))
            .mapToLong(act -> judged.leastAmount(act.truth))
            .sum();
    return total < least ? timeMs : 0;
  }

  private long pairShowsByMs(OracleRule judged, int place, long timeMs) {
    RuleSpec rule = judged.spec().asAt(judged.spec().places().get(place));
    List<String> between = rule.settings().names("between");
    int step = (int) ((timeMs - mission.startsMs()) / STEP_MS);
    int[] inside = insideAt(judged, place, timeMs);
    long byMs = Long.MAX_VALUE;
    for (int one : inside) {
      for (int other : inside) {
        Event first = paths.get(one).get(step);
        Event second = paths.get(other).get(step);
        double apartM =
            Spot.at(first.latE7(), first.lonE7()).metresTo(Spot.at(second.latE7(), second.lonE7()));
        if (one != other
            && isUnder(apartM, rule, "at_least")
            && isUnder(first.height().metresFrom(second.height()), rule, "vertical")
            && (between.isEmpty()
                || (mission.agents().get(one).tags().contains(between.getFirst())
                    && mission.agents().get(other).tags().contains(between.getLast())))) {
          byMs =
              Math.min(
                  byMs,
                  Math.max(
                      timeMs, Math.max(returnStampMs(one, timeMs), returnStampMs(other, timeMs))));
        }
      }
    }
    return byMs == Long.MAX_VALUE ? 0 : byMs;
  }

  private static boolean isUnder(double metres, RuleSpec rule, String key) {
    return !(rule.settings().values().get(key) instanceof SettingValue.Metres(double bound))
        || metres < bound;
  }

  private int[] insideAt(OracleRule rule, int place, long timeMs) {
    int step = (int) ((timeMs - mission.startsMs()) / STEP_MS);
    return IntStream.range(0, timeMs < mission.startsMs() ? 0 : paths.size())
        .filter(agent -> OracleServingPeriod.at(mission, agent, timeMs) != null)
        .filter(
            agent -> {
              Event at = paths.get(agent).get(step);
              return rule.shape(place).holds(at.latE7(), at.lonE7())
                  && rule.terms().counts(agent, place, timeMs)
                  && rule.terms().holds(agent, place, at, 0);
            })
        .toArray();
  }

  /** Looking back is slow, so only the last step of each second is tried. */
  private boolean hasLasted(OracleRule rule, int place, long timeMs) {
    if ((timeMs + STEP_MS) % 1000 != 0) {
      return false;
    }
    long limit = rule.spec().places().get(place).limit();
    long steps = rule.spec().withinMs() / STEP_MS;
    LongStream heads =
        LongStream.rangeClosed(0, steps)
            .map(back -> insideAt(rule, place, timeMs - back * STEP_MS).length);
    return rule.spec().type().equals("occupancy")
        ? heads.allMatch(count -> count > limit)
        : heads.limit(steps).sum() * STEP_MS >= 1000 * limit;
  }

  /** The stamp of the agent's last return from {@code off} by then, before which none shows it. */
  private long returnStampMs(int agent, long timeMs) {
    long stampMs = 0;
    boolean off = false;
    for (Act act : acts) {
      if (act.agent == agent && act.truth.timeMs() <= timeMs) {
        stampMs = off ? act.stampMs : stampMs;
        off = act.truth.type() == EventType.OFF;
      }
    }
    return stampMs;
  }

  private void live(int agent, Goals goals, boolean lapses) {
    AgentSpec spec = mission.agents().get(agent);
    Fix start = spec.start();
    double[] goal = goals.next(agent);
    double[] at =
        start == null
            ? goal.clone()
            : new double[] {Field.eastM(start.lonE7()), Field.northM(start.latE7())};
    long clockMs = tolerance.clockMs();
    long aheadMs = (random.nextInt(3) - 1) * clockMs;
    long stampMs = mission.startsMs();
    long nextMs = mission.startsMs();
    long offUntilMs = 0;
    List<Event> path = new ArrayList<>();
    long resumedMs = 0;
    boolean flies = RandomTerms.areIn(mission);
    double heightM = flies ? Math.min(spec.maxHeightM(), random.nextInt(40)) : Double.NaN;
    double goalM = heightM;
    for (long nowMs = mission.startsMs(); nowMs < mission.endsMs() + clockMs; nowMs += STEP_MS) {
      OracleServingPeriod servingPeriod = OracleServingPeriod.at(mission, agent, nowMs);
      if (servingPeriod == null) {
        at = goals.next(agent);
      } else if (servingPeriod.fromMs() > resumedMs) {
        resumedMs = servingPeriod.fromMs();
        at = RandomMission.placeAtStartOf(servingPeriod, random);
      }
      Fix here = new Fix(nowMs, Field.lat(at[1]), Field.lon(at[0]));
      Height height = new Height(heightM, heightM + RandomTerms.GROUND_M);
      path.add(Event.position(nowMs, here.latE7(), here.lonE7()).at(height));
      if (nowMs >= nextMs) {
        aheadMs = random.nextInt(4) > 0 ? aheadMs : random.nextLong(-clockMs, clockMs + 1);
        stampMs = Math.max(stampMs, nowMs + aheadMs);
        long mostGapMs = lapses ? 2 * tolerance.silenceMs() : tolerance.silenceMs() - 2 * clockMs;
        nextMs = nowMs + random.nextLong(Math.max(1, mostGapMs - STEP_MS));
        Event truth = servingPeriod == null ? path.getLast() : act(spec, here).at(height);
        // An order goes by stamps, so a robot keeps quiet while its clock may be on the other side.
        if (!Objects.equals(servingPeriod, OracleServingPeriod.at(mission, agent, stampMs))) {
          continue;
        }

        if (truth.type() == EventType.OFF) {
          offUntilMs = nextMs += 2000;
        }
        acts.add(new Act(agent, truth, stampMs));
        lines.add(Map.entry(agent, logged(truth, stampMs, at, lapses)));
      }
      double leftM = Math.hypot(goal[0] - at[0], goal[1] - at[1]);
      double stepM = nowMs < offUntilMs ? 0 : 0.995 * spec.maxSpeedMps() * STEP_MS / 1000;
      if (leftM > stepM) {
        double[] next = {
          at[0] + (goal[0] - at[0]) * stepM / leftM, at[1] + (goal[1] - at[1]) * stepM / leftM
        };
        at =
            servingPeriod == null || isInRange(next, servingPeriod.rangeLimit(spec.rangeLimit()))
                ? next
                : at;
      }
      heightM += Math.clamp(goalM - heightM, -stepM, stepM);
      goalM =
          flies && random.nextInt(50) == 0
              ? Math.min(spec.maxHeightM(), random.nextInt(50))
              : goalM;
      goal = random.nextInt(100) == 0 ? goals.next(agent) : goal;
    }
    paths.add(path);
  }

  private static boolean isInRange(double[] at, @Nullable RangeLimit rangeLimit) {
    return rangeLimit == null
        || Math.hypot(
                at[0] - Field.eastM(rangeLimit.baseLonE7()),
                at[1] - Field.northM(rangeLimit.baseLatE7()))
            <= 0.995 * rangeLimit.rangeM();
  }

  private Event act(AgentSpec spec, Fix at) {
    String kind = RandomMission.KINDS.get(random.nextInt(3));
    int choice = random.nextInt(20);
    if (choice < 6 && spec.kinds().contains(kind)) {
      return Event.collect(at.timeMs(), at.latE7(), at.lonE7(), kind, "");
    }
    if (choice >= 6 && choice < 13) {
      return Event.emit(at.timeMs(), at.latE7(), at.lonE7(), random.nextInt(20));
    }
    return choice == 13
        ? Event.off(at.timeMs(), at.latE7(), at.lonE7(), Event.NO_UNTIL)
        : Event.position(at.timeMs(), at.latE7(), at.lonE7());
  }

  /** Half of the fixes are as wrong as they may be. */
  private Event logged(Event truth, long stampMs, double[] at, boolean lapses) {
    double errorM = 0.995 * tolerance.fixM() * (random.nextBoolean() ? 1 : random.nextDouble());
    double angle = random.nextDouble(2 * Math.PI);
    boolean lost = lapses && random.nextInt(6) == 0;
    return new Event(
            0,
            stampMs,
            truth.type(),
            lost ? 0 : Field.lat(at[1] + errorM * Math.sin(angle)),
            lost ? 0 : Field.lon(at[0] + errorM * Math.cos(angle)),
            truth.value(),
            truth.label(),
            "",
            "")
        .at(logged(truth.height(), lapses));
  }

  private Height logged(Height truth, boolean lapses) {
    if (truth.equals(Height.UNKNOWN) || (lapses && random.nextInt(4) == 0)) {
      return Height.UNKNOWN;
    }
    double errorM = 0.995 * tolerance.heightM() * (random.nextInt(3) - 1);
    return new Height(truth.aglM() + errorM, truth.amslM() - errorM);
  }
}
