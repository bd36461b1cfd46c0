package jigsaw.core.scope;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Amendment;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.rule.OlderAgents;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.spec.Step;
import org.junit.jupiter.api.Test;

class BriefingTest {
  private static final int W_2 = 1;

  private final Mission first = Borderland.mission();
  private final List<RuleSpec> added = new ArrayList<>();
  private Mission latest = first;
  private BriefingUpdate.Known known =
      new BriefingUpdate.Known(new Briefing(first, W_2).mission(), 0);

  @Test
  void aRobotIsToldOfItsOwnRowAndOfThePlacesInItsRange() {
    assertThat(known.mission().agents()).containsExactly(first.agents().get(W_2));
    assertKnows("border");
  }

  @Test
  void oneWithNoBoundIsToldOfNoOtherRegionsPlaces() {
    Mission slice =
        new MissionSplit(withRow(first, 2, row -> row.withRangeLimit(null)), Borderland.REGIONS)
            .slice("east");
    known =
        new BriefingUpdate.Known(
            new Briefing(slice, new Roster(slice).agentNamed("e-1")).mission(), 0);

    assertKnows("east");
  }

  @Test
  void placesComeAndGoWithChangesAndWithItsRange() {
    Mission stated = withPlaces(first, List.of("near"), 900);
    stated = withPlaces(stated, List.of("secret"), 9000);
    change(stated);
    assertKnows("border", "near");

    stated = withRow(stated, W_2, _ -> Borderland.agent("w-2", "west", 1000, 1200));
    change(stated);
    assertKnows("border", "near", "west");

    change(stated.withRules(first.rules()));
    assertKnows("border", "west");
    assertThat(known.mission().rosterHistory(0)).isEqualTo(latest.rosterHistory(W_2));
  }

  @Test
  void neitherTheBriefingNorAnUpdateGrowsWithTheFleet() {
    List<String> names = IntStream.range(0, 2000).mapToObj(i -> "x-" + i).toList();
    List<AgentSpec> rows = new ArrayList<>(first.agents());
    names.forEach(
        name -> rows.add(Borderland.agent(name, "far", Borderland.FAR_M, 300).withKey(name)));
    Mission large = withPlaces(first.withAgents(rows), names, Borderland.FAR_M);

    assertThat(MissionCodec.encode(new Briefing(large, W_2).mission()))
        .isEqualTo(MissionCodec.encode(known.mission()));
    assertThat(change(large)).isLessThan(500);
  }

  @Test
  void anOlderRobotIsToldOfANewTypeOfRuleAsOneThatItKnows() {
    RuleSpec apart =
        new RuleSpec(
                "apart",
                "separation",
                RuleSpec.Scope.REACH,
                first.rules().getLast().places(),
                Settings.NONE,
                0)
            .with("at_least", new SettingValue.Metres(20))
            .withEachPlace(place -> place.withLimit(0));
    Mission stated =
        first.withRules(Stream.concat(first.rules().stream(), Stream.of(apart)).toList());
    BriefingUpdate update =
        new BriefingUpdate(
            Amendment.apply(first, stated, first.startsMs() + 60_000).mission(), 0, W_2);
    byte[] places = update.places(OlderAgents::restate);

    RuleSpec told =
        BriefingUpdate.apply(
                known, new ByteWriter().raw(places).raw(update.roster()).toBytes(), false)
            .mission()
            .rules()
            .getLast();

    assertThat(told.type()).isEqualTo("occupancy");
    assertThat(told.settings()).isEqualTo(Settings.NONE);
    assertThat(told.places()).map(PlaceSpec::name).containsExactly("border");
  }

  @Test
  void anOlderRobotIsToldOfEachOwnTypeOfASequenceAndSinceWhen() {
    List<Step> steps =
        Stream.of("handover", "emit", "upload", "erase")
            .map(type -> new Step(type, List.of(), Map.of()))
            .toList();
    RuleSpec zones = first.rules().getLast();
    long addedMs = first.startsMs() + 60_000;
    addForOlderRobot(
        new RuleSpec("leak", "sequence", zones.scope(), zones.places(), 9000, List.of())
            .with(Settings.STEPS, new SettingValue.Steps(steps))
            .withEachPlace(place -> place.withLimit(0)),
        addedMs);

    assertThat(known.mission().rules().stream().skip(first.rules().size()))
        .hasSize(3)
        .allMatch(rule -> rule.places().getFirst().span().fromMs() == addedMs);

    addForOlderRobot(
        new RuleSpec("later", zones.type(), zones.scope(), zones.places(), zones.settings(), 1),
        addedMs + 60_000);

    RuleSpec later = known.mission().rules().get(latest.rules().size() - 1);
    assertThat(later.name()).isEqualTo("later");
    assertThat(later.places().stream().filter(place -> place.span().holds(addedMs + 60_000)))
        .map(PlaceSpec::name)
        .containsExactly("border");
    assertThat(new Rulebook(known.mission()).ownActions())
        .containsExactlyInAnyOrder("handover", "upload", "erase");
  }

  private void addForOlderRobot(RuleSpec rule, long fromMs) {
    added.add(rule);
    Mission stated =
        first.withRules(Stream.concat(first.rules().stream(), added.stream()).toList());
    int knownNumber = latest.changeNumber();
    latest = Amendment.apply(latest, stated, fromMs).mission();
    BriefingUpdate update = new BriefingUpdate(latest, knownNumber, W_2);
    byte[] bytes =
        new ByteWriter().raw(update.places(OlderAgents::restate)).raw(update.roster()).toBytes();
    known = BriefingUpdate.apply(known, bytes, false);
  }

  /** Returns the bytes that it took on the radio. */
  private int change(Mission stated) {
    int before = latest.changeNumber();
    latest = Amendment.apply(latest, stated, first.startsMs() + 60_000L * (before + 1)).mission();
    BriefingUpdate update = new BriefingUpdate(latest, before, W_2);
    byte[] bytes = new ByteWriter().raw(update.places()).raw(update.roster()).toBytes();
    known = BriefingUpdate.apply(known, bytes, false);
    return bytes.length;
  }

  private void assertKnows(String... names) {
    assertThat(known.mission().rules())
        .hasSameSizeAs(first.rules())
        .allSatisfy(
            rule ->
                assertThat(rule.places())
                    .filteredOn(place -> place.span().open())
                    .map(PlaceSpec::name)
                    .containsExactlyInAnyOrder(names));
  }

  private static Mission withRow(Mission mission, int agent, UnaryOperator<AgentSpec> change) {
    List<AgentSpec> rows = new ArrayList<>(mission.agents());
    rows.set(agent, change.apply(rows.get(agent)));
    return mission.withAgents(rows);
  }

  private static Mission withPlaces(Mission mission, List<String> names, double eastM) {
    List<RuleSpec> rules = new ArrayList<>();
    for (RuleSpec rule : mission.rules()) {
      List<PlaceSpec> places = new ArrayList<>(rule.places());
      names.forEach(name -> places.add(Borderland.place(name, eastM, rule.defaultLimit())));
      rules.add(rule.withPlaces(places));
    }
    return mission.withRules(rules);
  }
}
