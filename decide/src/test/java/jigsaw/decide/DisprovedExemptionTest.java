package jigsaw.decide;

import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.StatedMission;
import jigsaw.core.log.Event;
import jigsaw.core.log.Height;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.HeightBand;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceTerms;
import jigsaw.core.verdict.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The roster excuses one agent from each rule: by its kinds, its emitter and its height. */
class DisprovedExemptionTest {
  private static final AgentSpec ROW = Edits.harmless("d", 0).withMaxHeight(50);

  @ParameterizedTest
  @ValueSource(ints = {SITES, ZONES, CELLS})
  void anHonestAgentBlocksNothingWhileJammedOrBlind(int rule) {
    play(
        shard -> {
          shard.record(0, hover(1, 50));
          shard.record(0, blind(2, 25));
          shard.seal(10, 0);
          shard.decide(33);

          assertThat(shard.verdict(rule, 5).isAllClear()).isTrue();
          assertThat(shard.verdict(rule, 25).isAllClear()).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {SITES, ZONES, CELLS})
  void oneThatWasSeenToPassALimitBlocksThatRuleAlone(int rule) {
    play(
        shard -> {
          shard.record(0, excess(rule));
          shard.run(10, 10, 0);
          shard.restart();
          shard.decide(43);

          for (int each : List.of(SITES, ZONES, CELLS)) {
            assertThat(shard.verdict(each, 35).answer())
                .isEqualTo(each == rule ? Answer.UNKNOWN : Answer.CLEAR);
          }
          // One kind of two cannot break the rule for sites.
          assertThat(shard.verdict(rule, 35).atRisk() || rule == SITES).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {SITES, ZONES, CELLS})
  void itsSealedWindowsAreClearAndItsBlindsAreNot(int rule) {
    play(
        shard -> {
          shard.record(0, excess(rule));
          shard.run(10, 30, 0);
          shard.restart();
          shard.record(0, blind(31, 60));
          shard.record(0, hover(60, 40));
          shard.run(70, 70, 0);

          assertThat(shard.verdict(rule, 25).isAllClear()).isTrue();
          assertThat(shard.verdict(rule, 55).answer()).isEqualTo(Answer.UNKNOWN);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {SITES, ZONES, CELLS})
  void theDisproofOutlivesItsEvents(int rule) {
    play(
        shard -> {
          shard.record(0, excess(rule));
          for (int second = 10; second <= 300; second += 10) {
            shard.record(0, Event.position(at(second - 5), lat(0), lon(12)));
            shard.run(second, second, 0);
          }
          shard.expire();
          assertThat(shard.expired(0).contains(5)).isTrue();
          shard.refill();
          shard.decide(343);

          assertThat(shard.verdict(rule, 335).answer()).isEqualTo(Answer.UNKNOWN);
        });
  }

  @Test
  void aHeightCountsAgainOnlyFromASealedFixWithinIt() {
    play(
        shard -> {
          shard.record(0, excess(CELLS));
          shard.record(0, hover(25, 45));
          shard.sealLate(10, 0);
          shard.decide(43);
          assertThat(shard.verdict(CELLS, 35).answer()).isEqualTo(Answer.UNKNOWN);

          shard.seal(30, 0);
          shard.decide(44);
          assertThat(shard.verdict(CELLS, 35).isAllClear()).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {SITES, ZONES})
  void equipmentCountsAgainOnceTheRosterHasHadItAndTakenItAway(int rule) {
    play(
        shard -> {
          shard.record(0, excess(rule));
          shard.run(10, 10, 0);
          restate(shard, ROW.ableToDoAll(List.of("a")), 20);
          restate(shard, ROW, 30);
          shard.record(0, hover(31, 40));
          shard.run(40, 40, 0);
          shard.decide(63);

          assertThat(shard.verdict(rule, 55).isAllClear()).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFixWithNoHeightAfterAHighOneIsUncertain(boolean inOneBatch) {
    play(
        shard -> {
          for (Event event :
              List.of(
                  hover(0, 50),
                  excess(CELLS),
                  flat(5),
                  flat(6),
                  flat(15),
                  hover(22, 45),
                  flat(23),
                  flat(35))) {
            shard.recordOnly(0, event);
          }
          if (inOneBatch) {
            shard.foldOf(0).fold(shard.read(0, 1, 8));
          } else {
            List.of(3, 4, 5, 8, 1, 2, 6, 7).forEach(seq -> shard.deliver(0, seq));
          }
          shard.run(40, 40, 0);
          assertThat(shard.verdict(CELLS, 5).answer()).isEqualTo(Answer.UNKNOWN);
          assertThat(shard.verdict(CELLS, 15).answer()).isEqualTo(Answer.UNKNOWN);
          assertThat(shard.verdict(CELLS, 35).isAllClear()).isTrue();
          assertThat(shard.verdict(CELLS, 1, 15).isAllClear()).isTrue();
        });
  }

  @Test
  void soIsItsStayUntilTheNextEvent() {
    play(
        shard -> {
          shard.record(0, excess(CELLS));
          shard.record(0, flat(5));
          shard.run(10, 20, 0);
          assertThat(shard.verdict(CELLS, 15).answer()).isEqualTo(Answer.UNKNOWN);
        });
  }

  @ParameterizedTest
  @CsvSource({"65,100,UNKNOWN", "65,99,CLEAR", "50,100,CLEAR"})
  void andAnAction(int heightM, int amount, Answer answer) {
    play(
        Field.agent("d", 0).withMaxHeight(50),
        ZONES,
        shard -> {
          shard.record(0, hover(1, heightM));
          shard.record(0, Event.emit(at(5), lat(0), lon(0), amount));
          shard.run(10, 10, 0);
          assertThat(shard.verdict(ZONES, 5).answer()).isEqualTo(answer);
        });
  }

  @Test
  void aParkedOffenderStaysWhereItIs() {
    play(
        shard -> {
          shard.record(0, excess(CELLS));
          shard.record(0, Event.position(at(29), lat(0), lon(40)).at(Height.aboveGround(65)));
          shard.record(0, Event.off(at(30), lat(0), lon(40), 0));
          shard.run(40, 200, 0);
          shard.record(0, Event.position(at(201), lat(0), lon(41)));
          shard.run(210, 210, 0);
          assertThat(shard.verdict(CELLS, 195).isAllClear()).isTrue();
          assertThat(shard.verdict(CELLS, 205).isAllClear()).isTrue();
        });
  }

  @Test
  void inABacklogTheyMarkTheClearsThatRestedOnTheLimit() {
    play(
        shard -> {
          shard.decide(33);
          assertThat(shard.verdict(CELLS, 15).isAllClear()).isTrue();
          List.of(excess(CELLS), flat(5), flat(15), hover(19, 48))
              .forEach(one -> shard.record(0, one));
          shard.run(40, 40, 0);
          assertThat(shard.verdict(CELLS, 15).isAllClear()).isFalse();
          assertThat(shard.verdict(CELLS, 25).isAllClear()).isTrue();
        });
  }

  private static Event flat(int second) {
    return Event.position(at(second), lat(0), lon(9));
  }

  private static void restate(ScriptedShard shard, AgentSpec row, int second) {
    Mission stated = StatedMission.latest(shard.mission()).withAgents(List.of(row));
    shard.follow(Amendment.apply(shard.mission(), stated, at(second)));
  }

  /** It happens just outside the places, and so breaks none. */
  private static Event excess(int rule) {
    return switch (rule) {
      case SITES -> Event.collect(at(1), lat(0), lon(12), "a", "");
      case ZONES -> Event.emit(at(1), lat(0), lon(12), 1);
      default -> hover(1, 65);
    };
  }

  private static Event hover(int second, double metres) {
    return Event.position(at(second), lat(0), lon(12)).at(Height.aboveGround(metres));
  }

  private static Event blind(int second, int until) {
    return Event.blind(at(second), lat(0), lon(12), at(until));
  }

  private static void play(Consumer<ScriptedShard> steps) {
    play(ROW, CELLS, steps);
  }

  private static void play(AgentSpec row, int layered, Consumer<ScriptedShard> steps) {
    HeightBand band = HeightBand.of(60, 120, HeightBand.Above.GROUND);
    PlaceTerms layer = new PlaceTerms(List.of(new PlaceTerms.Layer(band, null)), null, List.of());
    Mission mission =
        Edits.withRule(
            Edits.endless(row),
            layered,
            rule ->
                rule.withEachPlace(
                    one -> one.withLimit(layered == CELLS ? 0 : 100).withTerms(layer)));
    steps.accept(new ScriptedShard(mission));
  }
}
