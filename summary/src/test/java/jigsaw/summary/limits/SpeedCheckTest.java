package jigsaw.summary.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.report.Breach;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.summary.AgentMonitor;
import jigsaw.summary.SquadFold;
import org.junit.jupiter.api.Test;

/** The check by one pivot, against comparing every pair of fixes. */
class SpeedCheckTest {
  private static final int FIXES = 600;

  private final Mission mission = Field.mission(Field.agent("a", 0));
  private final Rulebook rulebook = new Rulebook(mission);
  private final double topMps = mission.agents().getFirst().maxSpeedMps();

  @Test
  void theFirstFixThatIsTooFarFromAnyEarlierOneIsTheFirstBreach() {
    compareWithEveryPair(this::walk, this::firstBreach);
  }

  @Test
  void soItIsInFramesOfAnySizeAndAcrossSnapshots() {
    compareWithEveryPair(this::walk, walk -> firstBreachInFrames(walk, false));
  }

  @Test
  void aJumpIsFoundAmongFixesThatStandStill() {
    compareWithEveryPair(this::hops, hops -> firstBreachInFrames(hops, true));
  }

  @Test
  void theSlightestBreachIsFoundInANoisyLog() {
    List<Event> ring = new ArrayList<>();
    SpeedCheck check =
        new SpeedCheck(mission.rosterHistory(0), mission.positionErrorM(), () -> null);
    for (int seq = 1; seq < FIXES; seq++) {
      ring.add(fixAt(seq, seq, 2 * Math.PI * seq / FIXES, 0.45 * mission.positionErrorM()));
      check.check(ring.getLast(), true);
    }
    check.write(new ByteWriter());
    for (int degrees = 0; degrees < 360; degrees += 7) {
      Event jump = leastJump(ring, Math.toRadians(degrees));
      assertThat(check.check(jump, false))
          .as("%d degrees", degrees)
          .isNotEqualTo(SpeedCheck.NONE_TOO_FAR);
    }
  }

  /** A fix on that bearing that is too far from an earlier one by about a centimetre. */
  private Event leastJump(List<Event> earlier, double bearing) {
    double legalM = 0;
    double tooFarM = 2 * (topMps + mission.positionErrorM());
    while (tooFarM - legalM > 0.01) {
      double triedM = (legalM + tooFarM) / 2;
      Event jump = fixAt(FIXES, 1000, bearing, triedM);
      if (earlier.stream()
          .anyMatch(
              fix ->
                  Geo.distanceM(fix.latE7(), fix.lonE7(), jump.latE7(), jump.lonE7())
                      > topMps * (double) (jump.timeMs() - fix.timeMs()) / 1000
                          + mission.positionErrorM()
                          + 0.001)) {
        tooFarM = triedM;
      } else {
        legalM = triedM;
      }
    }
    return fixAt(FIXES, 1000, bearing, tooFarM);
  }

  private static Event fixAt(int seq, long afterMs, double bearing, double distanceM) {
    return Event.position(
            0, Field.lat(distanceM * Math.cos(bearing)), Field.lon(distanceM * Math.sin(bearing)))
        .stamped(seq, Field.START_MS + afterMs);
  }

  private void compareWithEveryPair(
      Function<Random, List<Event>> logs, ToIntFunction<List<Event>> firstBreach) {
    int breached = 0;
    for (int seed = 0; seed < 300; seed++) {
      List<Event> walk = logs.apply(new Random(seed));
      int expected = firstTooFar(walk, 1);
      // Only a log with over 128 fixes that still constrain may be judged 0.01% short.
      int latest = expected <= 128 ? expected : firstTooFar(walk, 0.9999);
      assertThat(firstBreach.applyAsInt(walk)).as("seed %d", seed).isBetween(expected, latest);
      breached += expected < FIXES ? 1 : 0;
    }
    assertThat(breached).isBetween(60, 240);
  }

  /** Noisy, near the top speed, and from 10 to 1,000 ms apart. */
  private List<Event> walk(Random random) {
    int periodMs = List.of(10, 50, 1000).get(random.nextInt(3));
    double noiseM = random.nextDouble(0.15 * mission.positionErrorM());
    double speedMps = topMps * random.nextDouble(0.7, 1.4);
    double heading = 0;
    double northM = 0;
    double eastM = 0;
    List<Event> walk = new ArrayList<>();
    for (int seq = 1; seq <= FIXES; seq++) {
      heading += random.nextInt(100) == 0 ? random.nextGaussian() : 0;
      northM += Math.sin(heading) * speedMps * periodMs / 1000;
      eastM += Math.cos(heading) * speedMps * periodMs / 1000;
      int lat = Field.lat(northM + noiseM * random.nextDouble(-1, 1));
      int lon = Field.lon(eastM + noiseM * random.nextDouble(-1, 1));
      walk.add(Event.position(0, lat, lon).stamped(seq, Field.START_MS + (long) seq * periodMs));
    }
    return walk;
  }

  /** It hovers, and now and then is suddenly somewhere else nearby. */
  private List<Event> hops(Random random) {
    double furthestM = mission.positionErrorM() * random.nextDouble(0.35, 0.75);
    int fixesInPlace = 2 + random.nextInt(60);
    double northM = 0;
    List<Event> hops = new ArrayList<>();
    for (int seq = 1; seq <= FIXES; seq++) {
      northM = random.nextInt(fixesInPlace) == 0 ? furthestM * random.nextDouble(-1, 1) : northM;
      Event fix = Event.position(0, Field.lat(northM), Field.lon(0));
      hops.add(fix.stamped(seq, Field.START_MS + 10L * seq));
    }
    return hops;
  }

  private int firstBreach(List<Event> walk) {
    AgentMonitor monitor = new AgentMonitor(rulebook, 0);
    for (int i = 0; i < FIXES; i++) {
      monitor.observe(walk.get(i));
      if (!monitor.withinLimits(mission.windowOf(walk.get(i).timeMs()))) {
        return i;
      }
    }
    return FIXES;
  }

  private int firstBreachInFrames(List<Event> walk, boolean endAtMoves) {
    Random random = new Random(walk.getLast().latE7());
    ReportOutbox outbox = new ReportOutbox();
    EventSource stored = new Stored(walk);
    SquadFold fold = new SquadFold(rulebook, 0, stored, outbox);
    for (int from = 0, to; from < FIXES; from = to) {
      to = Math.min(FIXES, from + 1 + random.nextInt(100));
      for (int at = from; endAtMoves && at < to; at++) {
        to = walk.get(at).latE7() == walk.get(from).latE7() ? to : at;
      }
      fold.fold(new EventBatch(0, walk.subList(from, to)));
      if (!endAtMoves && random.nextInt(3) == 0) {
        ByteWriter snapshot = new ByteWriter();
        fold.write(snapshot);
        fold = new SquadFold(rulebook, 0, stored, outbox);
        fold.restore(new ByteReader(snapshot.toBytes()));
      }
    }
    List<Breach> breaches = outbox.take(Integer.MAX_VALUE).breaches();
    return breaches.isEmpty() ? FIXES : (int) breaches.getFirst().events().getLast().last() - 1;
  }

  private record Stored(List<Event> log) implements EventSource {
    @Override
    public EventBatch read(int agent, long fromSeq, long throughSeq) {
      return new EventBatch(agent, log.subList((int) fromSeq - 1, (int) throughSeq));
    }

    @Override
    public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
      batches.accept(new EventBatch(agent, log));
    }
  }

  private int firstTooFar(List<Event> walk, double share) {
    List<Event> earlier =
        new ArrayList<>(List.of(Event.position(Field.START_MS, Field.lat(0), Field.lon(0))));
    for (int i = 0; i < FIXES; i++) {
      Event fix = walk.get(i);
      for (Event before : earlier) {
        if (share * Geo.distanceM(before.latE7(), before.lonE7(), fix.latE7(), fix.lonE7())
            > topMps * (double) (fix.timeMs() - before.timeMs()) / 1000
                + mission.positionErrorM()) {
          return i;
        }
      }
      earlier.add(fix);
    }
    return FIXES;
  }
}
