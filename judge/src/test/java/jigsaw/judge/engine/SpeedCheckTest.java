package jigsaw.judge.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import jigsaw.core.fold.AgentMonitor;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.judge.sample.Field;
import org.junit.jupiter.api.Test;

/** The check by one pivot, against comparing every pair of fixes. */
class SpeedCheckTest {
  private static final int FIXES = 600;

  private final Mission mission = Field.mission(Field.agent("a", 0));
  private final Rulebook rulebook = new Rulebook(mission);
  private final double topMps = mission.agents().getFirst().maxSpeedMps();

  @Test
  void theFirstFixThatIsTooFarFromAnyEarlierOneIsTheFirstBreach() {
    int breached = 0;
    for (int seed = 0; seed < 300; seed++) {
      List<Event> walk = walk(new Random(seed));
      int expected = firstTooFar(walk, 1);
      // Only a log with over 128 fixes that still constrain may be judged 0.5% short.
      int latest = expected <= 128 ? expected : firstTooFar(walk, 0.995);
      assertThat(firstBreach(walk)).as("seed %d", seed).isBetween(expected, latest);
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
