package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the events that were stored before an order count for after it. */
class StoredPastTest {
  private static final int NEW_VERSION = 3;
  private static final int ADDED = 2;

  private final ScriptedShard shard =
      new ScriptedShard(
          Edits.withRule(
              Edits.endless(agent("a", 20), agent("b", 0)),
              SITES,
              rule ->
                  Edits.within(rule, 60_000)
                      .withPlaces(List.of(Edits.site("depot", 0), Edits.site("quay", 40)))));

  @Test
  void aCollectWithNoFixPutsOnlyTheSiteThatWasRedrawnInDoubt() {
    shard.record(0, Event.collect(at(1), 0, 0, "a", "depot"));
    change(rule -> rule.withPlaces(List.of(Edits.site("depot", 1), Edits.site("quay", 40))));
    shard.run(20, 80, 0, 1);

    assertThat(shard.verdict(SITES, ADDED, 20).missing())
        .extracting(Missing::cause)
        .containsExactly(Missing.Cause.NO_FIX);
    assertThat(shard.verdict(SITES, ADDED, 70).answer()).isEqualTo(Answer.CLEAR);
    assertThat(shard.verdict(SITES, 1, 20).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void aBlindInAnAddedSitesLookbackStaysWhenItsAgentIsRetired() {
    shard.record(0, Event.blind(at(1), lat(0), lon(20), at(5)));
    shard.record(0, Event.position(at(6), lat(0), lon(20)));
    change(rule -> rule.withPlaces(List.of(Edits.site("store", 0), Edits.site("quay", 40))));
    shard.decide(14);
    shard.follow(Amendment.end(shard.mission(), "a", at(20), false));
    shard.run(20, 20, 0);
    shard.run(20, 90, 1);

    assertThat(shard.verdict(SITES, ADDED, 50).missing())
        .extracting(Missing::cause)
        .containsExactly(Missing.Cause.BLIND);
    assertThat(shard.verdict(SITES, ADDED, 70).answer()).isEqualTo(Answer.CLEAR);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOffWithNoFixLeavesNoCellInDoubtAfterItsAgentIsRetired(boolean heardFirst) {
    shard.record(0, Event.off(at(1), 0, 0, at(86_400)));
    shard.seal(10, 0, 1);
    if (heardFirst) {
      shard.decide(13);
    }
    shard.follow(Amendment.end(shard.mission(), "a", at(20), false));
    shard.run(20, 40, 1);

    assertThat(shard.verdict(ScriptedShard.CELLS, 10).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(ScriptedShard.CELLS, 20).isAllClear()).isTrue();
  }

  @Test
  void aRenamedSiteKeepsItsCollects() {
    shard.record(0, Event.collect(at(1), lat(0), lon(20), "a", "depot"));
    shard.record(1, Event.collect(at(1), lat(0), lon(0), "b", "depot"));
    change(rule -> rule.withPlaces(List.of(Edits.site("store", 0), Edits.site("quay", 40))));
    shard.run(20, 30, 0, 1);

    assertThat(shard.verdict(SITES, ADDED, 20).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(SITES, 1, 20).answer()).isEqualTo(Answer.CLEAR);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovedSitesCollectsDoNotPassToItsNeighbour(boolean withFix) {
    shard.record(0, Event.collect(at(1), withFix ? lat(0) : 0, withFix ? lon(20) : 0, "a", "quay"));
    shard.record(1, Event.collect(at(1), lat(0), lon(0), "b", "depot"));
    change(rule -> Edits.within(rule, 90_000).withPlaces(List.of(Edits.site("depot", 0))));
    shard.run(20, 30, 0, 1);

    assertThat(shard.verdict(NEW_VERSION, 20).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void aCollectThatNamedNoKnownSiteStaysWithItsNeighbour() {
    shard.record(0, Event.collect(at(1), lat(0), lon(20), "a", "pier"));
    shard.record(1, Event.collect(at(1), lat(0), lon(0), "b", "depot"));
    change(
        rule ->
            Edits.within(rule, 90_000)
                .withPlaces(List.of(Edits.site("depot", 0), Edits.site("pier", 40))));
    shard.run(20, 30, 0, 1);

    assertThat(shard.verdict(NEW_VERSION, 20).answer()).isEqualTo(Answer.VIOLATION);
  }

  @Test
  void aLookbackFindsWhatCameBeforeAClockRanBackwards() {
    shard.record(0, Event.collect(at(1), lat(0), lon(20), "a", "depot"));
    for (int i = 0; i < 20; i++) {
      shard.record(0, Event.position(i, lat(0), lon(20)));
    }
    shard.record(0, Event.position(at(2), lat(0), lon(20)));
    shard.restart();
    change(rule -> Edits.within(rule, 90_000));
    shard.record(1, Event.collect(at(21), lat(0), lon(0), "b", "depot"));
    shard.run(30, 30, 0, 1);

    assertThat(shard.verdict(NEW_VERSION, 20).answer()).isEqualTo(Answer.VIOLATION);
  }

  @Test
  void aLookbackCountsTheEventsThatAreKeptAmongExpiredOnes() {
    shard.record(0, Event.collect(at(1), lat(0), lon(20), "a", "depot"));
    shard.record(0, Event.collect(at(2), lat(0), lon(20), "b", "depot"));
    for (long second = 10; second <= 200; second += 10) {
      shard.record(0, Event.position(at(second - 5), lat(0), lon(20)));
      shard.run(second, second, 0, 1);
    }
    shard.expire();
    assertThat(shard.expired(0).isEmpty()).isFalse();
    shard.follow(
        Amendment.apply(
            shard.mission(),
            Edits.withRule(shard.mission(), SITES, rule -> Edits.within(rule, 600_000)),
            at(210)));
    shard.run(210, 220, 0, 1);

    assertThat(shard.verdict(NEW_VERSION, 210).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(NEW_VERSION, 1, 210).answer()).isEqualTo(Answer.UNKNOWN);
  }

  /** A replica that has not heard of the change may let them expire. */
  @Test
  void aZoneWhoseEmissionsExpireOnceTheyAreCountedGoesOnGettingVerdicts() {
    shard.record(1, Event.emit(at(1), lat(0), lon(0), 60));
    shard.record(1, Event.emit(at(8), lat(0), lon(0), 60));
    for (long second = 20; second <= 380; second += 10) {
      // Later emissions push the first two out of the replica's memory.
      shard.record(1, Event.emit(at(second - 9), lat(0), lon(0), second == 380 ? 1 : 0));
      shard.record(1, Event.position(at(second - 5), lat(0), lon(30)));
      shard.run(second, second, 0, 1);
    }
    NeededEvidence before = shard.decider().view().needs();
    shard.follow(
        Amendment.apply(
            shard.mission(),
            Edits.withRule(shard.mission(), ZONES, rule -> Edits.within(rule, 400_000)),
            at(390)));
    shard.decide(384);
    shard.expire(before);
    assertThat(shard.expired(1).within(1, 2)).isEqualTo(RangeSet.of(1, 2));
    shard.run(390, 430, 0, 1);

    assertThat(shard.verdict(NEW_VERSION, 390).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(NEW_VERSION, 420).answer()).isEqualTo(Answer.CLEAR);
  }

  /** At the new speed the 11th fix would be the outermost, had it not expired at the old one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBreachOfARaisedTopSpeedNamesAFixThatIsKept(boolean refilled) {
    ScriptedShard parked = new ScriptedShard(withTopSpeed(0));
    for (long second = 10; second <= 400; second += 10) {
      double eastM = second == 10 ? 98 : second == 110 ? 98.1 : 102;
      parked.record(0, Event.position(at(second - 5), lat(0), lon(eastM)));
      parked.run(second, second, 0);
    }
    parked.expire();
    parked.follow(
        Amendment.apply(
            parked.mission(), parked.mission().withAgents(List.of(withTopSpeed(0.005))), at(400)));
    if (refilled) {
      parked.refill();
    }
    parked.record(0, Event.position(at(411), lat(0), lon(105.5)));
    parked.decide(412);

    assertThat(parked.feed())
        .filteredOn(record -> record.broke() == Limit.SPEED)
        .flatExtracting(Verdict::events)
        .containsExactly(new EventRange(0, 1, 1), new EventRange(0, 41, 41));
    assertThat(parked.expired(0).within(1, 11)).isEqualTo(RangeSet.of(2, 11));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachTopSpeedCountsOnlyWhileItIsInForce(boolean refilled) {
    ScriptedShard parked = new ScriptedShard(withTopSpeed(0));
    for (long second = 10; second <= 800; second += 10) {
      // A creep that slows down, so that its middle lies furthest ahead of a steady speed.
      double eastM = second < 200 ? 98 : second == 200 ? 98.1 : 102;
      parked.record(
          0, Event.position(at(second - 5), lat(0), lon(eastM - (second == 10 ? 0.1 : 0))));
      parked.run(second, second, 0);
      if (second % 400 == 0) {
        parked.expire();
      }
      if (second == 400) {
        parked.follow(
            Amendment.apply(
                parked.mission(),
                parked.mission().withAgents(List.of(withTopSpeed(0.005))),
                at(400)));
      }
    }
    if (refilled) {
      parked.refill();
    }
    parked.record(0, Event.position(at(811), lat(0), lon(106.5)));
    parked.decide(812);

    assertThat(parked.expired(0).contains(20)).isTrue();
    assertThat(parked.feed())
        .filteredOn(record -> record.broke() == Limit.SPEED)
        .flatExtracting(Verdict::events)
        .containsExactly(new EventRange(0, 1, 1), new EventRange(0, 81, 81));
    assertThat(parked.expired(0).contains(1)).isFalse();
  }

  private static AgentSpec withTopSpeed(double mps) {
    AgentSpec row = agent("a", 100);
    return new AgentSpec(
        "a", "s", "r", row.start(), mps, row.kinds(), 50, 1000, AgentSpec.NO_AREA, "");
  }

  @Test
  void eventsThatAreStoredDisproveAnEarlierEndOfService() {
    for (long second = 10; second <= 40; second += 10) {
      shard.record(0, Event.position(at(second - 5), lat(0), lon(20)));
      shard.run(second, second, 0, 1);
    }
    shard.follow(Amendment.end(shard.mission(), "a", at(20), true));
    shard.decide(44);

    assertThat(shard.feed())
        .filteredOn(record -> record.broke() == Limit.RETIRED)
        .extracting(Verdict::fromMs)
        .containsExactly(at(20), at(30));
  }

  /** Seals the first window, and changes the collection rule from the third. */
  private void change(UnaryOperator<RuleSpec> edit) {
    shard.run(10, 10, 0, 1);
    shard.follow(
        Amendment.apply(shard.mission(), Edits.withRule(shard.mission(), SITES, edit), at(20)));
  }
}
