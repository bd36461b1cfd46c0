package jigsaw.judge.border;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.EventRange;
import jigsaw.schema.border.GuestNeeds;
import jigsaw.shard.region.OwnersNeeds;
import org.junit.jupiter.api.Test;

/** West owns a zone that holds all three regions, with a budget of 100 in 5 s. */
class SummedZoneTest {
  private static final int ZONE = BorderScene.ZONE;
  private static final String CLEAR = "clear complete";

  private final BorderScene scene = new BorderScene(split(List.of()), UnaryOperator.identity());

  @Test
  void theOwnersSliceDoesNotGrowWithTheFleet() {
    List<AgentSpec> more =
        IntStream.range(0, 500)
            .mapToObj(i -> Borderland.agent("f-x" + i, "far", Borderland.FAR_M, 300))
            .toList();
    assertThat(split(more).slice("west").agents())
        .extracting(AgentSpec::name)
        .containsExactly("w-1", "w-2", "e-2", "region:east", "region:far");
  }

  @Test
  void aBreachRestsOnTheRegionsTotalsAndNeedsNoAnswerFromThem() {
    scene.runTo(12);
    scene.robot("e-1").emit(30);
    scene.robot("e-2").emit(30);
    scene.robot("f-1").emit(30);
    scene.runTo(13);
    scene.cut();
    scene.robot("w-1").emit(10);
    scene.runTo(25);
    assertThat(owners(5)).isEqualTo(CLEAR);
    assertThat(owners(15)).isEqualTo("violation incomplete w-1 region:east region:far");
    assertThat(owners(22)).startsWith("unknown incomplete").contains("region:east silent");
  }

  /** The other squad's total is in the archive by then. */
  @Test
  void aBacklogIsAddedToWhatItsRegionHadSummedLongAgo() {
    scene.robot("e-1").jam(true);
    scene.runTo(12);
    Stream.of("e-1", "e-2", "f-1").forEach(name -> scene.robot(name).emit(34));
    for (int second = 50; second <= 1500; second += 50) {
      scene.runTo(second, 1000);
      Stream.of("e-2", "f-1").forEach(name -> scene.robot(name).emit(1));
    }
    assertThat(owners(15)).startsWith("unknown incomplete");
    scene.robot("e-1").jam(false);
    scene.runTo(1505);
    assertThat(owners(15)).isEqualTo("violation complete region:east region:far");
    assertThat(owners(1005)).isEqualTo(CLEAR);
  }

  @Test
  void aRegionsDoubtCostsJustTheWindowsThatItWouldByItself() {
    scene.runTo(11);
    scene.robot("f-1").blindUntil(18);
    scene.runTo(45);
    assertThat(Stream.of(5, 15, 25, 35).map(this::owners))
        .containsExactly(
            CLEAR, "unknown lost region:far blind", "unknown lost region:far blind", CLEAR);
  }

  @Test
  void aStolenKeyMarksTheOwnersClears() {
    scene.runTo(25);
    StagedRegion far = scene.world.region("far");
    far.amend(
        new KeyTheft(new Roster(far.mission()).agentNamed("f-1"), BorderScene.at(10))
            .amend(far.mission())
            .mission());
    scene.runTo(27);
    assertThat(owners(5)).isEqualTo(CLEAR);
    assertThat(owners(15)).isEqualTo("clear lost region:far blind");
  }

  @Test
  void aRegionKeepsAllItsEventsOfTheSecondsThatAViolationNames() throws Exception {
    Mission owner = scene.west.mission();
    long second = BorderScene.at(12) / 1000;
    NeededEvidence named = new NeededEvidence();
    named.keep(new EventRange(new Roster(owner).agentNamed("region:far"), second, second + 4));

    GuestNeeds answer = GuestNeeds.parseFrom(OwnersNeeds.answer(named, owner, "far"));
    NeededEvidence atHome = NeededEvidence.read(new ByteReader(answer.getNeeds().toByteArray()));
    EventRange any = new EventRange(7, 1, 9);
    assertThat(atHome.keeps(any, BorderScene.at(16), BorderScene.at(20))).isTrue();
    assertThat(atHome.keeps(any, BorderScene.at(17), BorderScene.at(20))).isFalse();
  }

  private String owners(int second) {
    return scene.owners(ZONE, "wide", second);
  }

  private static MissionSplit split(List<AgentSpec> more) {
    Mission mission = BorderScene.mission();
    List<RuleSpec> rules = new ArrayList<>(mission.rules());
    PlaceSpec wide =
        new PlaceSpec("wide", Field.square(-2000, -2000, 40_000), 100).inRegion("west");
    rules.set(ZONE, rules.get(ZONE).withPlaces(List.of(wide)));
    Stream<AgentSpec> rows =
        mission.agents().stream().map(row -> row.withGroups(row.name(), row.region()));
    return new MissionSplit(
        mission.withRules(rules).withAgents(Stream.concat(rows, more.stream()).toList()),
        Borderland.REGIONS,
        2);
  }
}
