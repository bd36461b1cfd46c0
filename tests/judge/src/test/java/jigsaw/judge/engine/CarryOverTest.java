package jigsaw.judge.engine;

import static jigsaw.core.sample.Field.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import jigsaw.check.Checker;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Findings;
import jigsaw.judge.Judge;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Trace;
import jigsaw.judge.sample.RandomLog;
import jigsaw.judge.sample.RandomMission;
import org.junit.jupiter.api.Test;

/** What carries over the mission's start, and what a blind or an off leaves in doubt. */
class CarryOverTest {
  private static final int SITES = 0;
  private static final int ZONES = 1;
  private static final int CELLS = 2;
  private static final int LAT = Field.lat(0);
  private static final int INSIDE = Field.lon(0);
  private static final int BESIDE = Field.lon(20);

  private final List<Verdict> records = new ArrayList<>();
  private final Checker checker =
      new Checker(Field.mission(Field.agent("a", 20), Field.agent("b", 0)), records::add);

  @Test
  void aBlindFromBeforeTheStartCastsDoubtOnWhatItCoversAfterIt() {
    checker.accept(0, Event.position(START_MS - 3000, LAT, BESIDE));
    checker.accept(0, Event.blind(START_MS - 3000, 0, 0, START_MS + 12_000));
    checker.accept(0, Event.position(START_MS + 12_000, LAT, BESIDE));
    checker.finish();

    assertThat(answers(CELLS, 0)).isEqualTo("UUCC");
    assertThat(answers(SITES, 0)).isEqualTo("UUUC");
    assertThat(answers(CELLS, 1)).isEqualTo("CCCC");
  }

  @Test
  void actionsAndDoubtThatEndBeforeTheStartCountForNothing() {
    checker.accept(0, Event.blind(START_MS - 3000, 0, 0, START_MS - 2000));
    checker.accept(0, Event.collect(START_MS - 2000, LAT, BESIDE, "a", ""));
    checker.accept(0, Event.collect(START_MS - 1000, LAT, BESIDE, "b", ""));
    checker.finish();

    assertThat(answers(SITES, 0) + answers(CELLS, 0)).isEqualTo("CCCCCCCC");
  }

  @Test
  void aPositionFromBeforeTheStartHoldsUntilTheNextEvent() {
    checker.accept(0, Event.position(START_MS - 5000, LAT, INSIDE));
    checker.accept(1, Event.position(START_MS - 4000, LAT, INSIDE));
    checker.accept(0, Event.position(START_MS + 15_000, LAT, BESIDE));
    checker.finish();

    assertThat(answers(CELLS, 0)).isEqualTo("VVCC");
  }

  @Test
  void aLostPositionCastsNoDoubtOnActions() {
    blind(Concerns.POSITION);
    assertThat(answers(SITES, 0) + answers(ZONES, 0) + answers(CELLS, 0)).isEqualTo("CCCCCCCCUCCC");
  }

  @Test
  void aBlindCameraCastsDoubtOnlyOnRulesThatWantItsKind() {
    blind(Concerns.collect("a"));
    assertThat(answers(SITES, 0) + answers(ZONES, 0) + answers(CELLS, 0)).isEqualTo("UUCCCCCCCCCC");
  }

  @Test
  void aBlindSensorOfAnotherKindCastsNoDoubt() {
    blind(Concerns.collect("c").and(Concerns.EMIT));
    assertThat(answers(SITES, 0) + answers(ZONES, 0)).isEqualTo("CCCCUCCC");
  }

  @Test
  void whenADoubtEndsIsStoredWithIt() {
    Missing missing = new Missing(1, 2, 3, START_MS, Missing.Cause.BLIND, START_MS + 20_000);
    ByteWriter out = new ByteWriter();
    missing.write(out);
    assertThat(Missing.read(new ByteReader(out.toBytes()))).isEqualTo(missing);
  }

  @Test
  void aConcernThatIsNotUnderstoodConcernsEverything() {
    assertThat(new Concerns("position sonar")).isEqualTo(Concerns.ALL);
  }

  @Test
  void anOffWithNoUntilLosesNothingAndBreaksNoLimit() {
    checker.accept(0, Event.off(START_MS + 1000, LAT, BESIDE, Event.NO_UNTIL));
    checker.accept(0, Event.position(START_MS + 25_000, LAT, BESIDE));
    checker.finish();

    assertThat(records).allMatch(record -> record.answer().name().equals("CLEAR"));
  }

  @Test
  void theEngineAgreesWithTheOracleOnLogsThatBeginEarlyAndHaveNarrowBlinds() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 100); seed++) {
      Random random = new Random(seed);
      Oracle oracle = new Oracle(earlyAndNarrow(random));
      ReplicaArrivals deliveries =
          new ReplicaArrivals(oracle, random, ReplicaArrivals.Losses.values()[random.nextInt(3)]);
      Findings findings =
          Judge.judgeVerdicts(oracle, EngineRun.play(oracle.mission(), deliveries, random))
              .findings();
      assertThat(findings.passed()).as("seed %d: %s", seed, findings).isTrue();
    }
  }

  private static Trace earlyAndNarrow(Random random) {
    Mission first = RandomMission.of(random);
    Trace whole = RandomLog.trace(first, random, true);
    Trace trace =
        new Trace(
            new Mission(
                first.name(),
                1,
                first.startsMs() + 250L * random.nextInt(9),
                first.endsMs(),
                first.windowMs(),
                first.positionErrorM(),
                first.agents().stream().map(CarryOverTest::anywhere).toList(),
                first.areas(),
                first.rules()));
    List<Concerns> concerns =
        List.of(Concerns.POSITION, Concerns.EMIT, Concerns.COLLECT, Concerns.collect("b"));
    for (int agent = 0; agent < first.agents().size(); agent++) {
      for (Event e : whole.log(agent).events()) {
        Concerns some = concerns.get(random.nextInt(4)).and(concerns.get(random.nextInt(4)));
        trace.add(
            agent,
            e.type() == EventType.BLIND
                ? Event.blind(e.timeMs(), e.latE7(), e.lonE7(), e.value(), some)
                : e);
      }
    }
    return trace;
  }

  private static AgentSpec anywhere(AgentSpec a) {
    return new AgentSpec(
        a.name(),
        a.squad(),
        a.region(),
        null,
        a.maxSpeedMps(),
        a.kinds(),
        a.sensorRangeM(),
        a.maxEmit(),
        a.area(),
        a.key());
  }

  private void blind(Concerns concerns) {
    checker.accept(0, Event.blind(START_MS + 1000, LAT, BESIDE, START_MS + 4000, concerns));
    checker.accept(0, Event.position(START_MS + 4000, LAT, BESIDE));
    checker.finish();
  }

  /** The first letter of each window's answer. */
  private String answers(int rule, int place) {
    StringBuilder letters = new StringBuilder();
    for (Verdict record : records) {
      if (record.rule() == rule && record.place() == place) {
        int windows = (int) ((record.toMs() - record.fromMs()) / 10_000);
        letters.repeat(record.answer().name().charAt(0), windows);
      }
    }
    return letters.toString();
  }
}
