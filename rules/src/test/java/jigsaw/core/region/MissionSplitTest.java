package jigsaw.core.region;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.delta.MissionDelta;
import jigsaw.core.geo.Shape;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;

class MissionSplitTest {
  private static final Mission WHOLE = Borderland.mission();

  @Test
  void aSliceHoldsItsOwnAndWhatBordersIt() {
    MissionSplit split = new MissionSplit(WHOLE, Borderland.REGIONS);
    assertThat(agents(split.slice("west"))).containsExactly("w-1", "w-2", "e-2 of east");
    assertThat(places(split.slice("west"))).containsExactly("west", "border");
    assertThat(agents(split.slice("east"))).containsExactly("w-2 of west", "e-1", "e-2");
    assertThat(places(split.slice("east"))).containsExactly("border of west", "east");
    assertThat(agents(split.slice("far"))).containsExactly("f-1");
    assertThat(places(split.slice("far"))).containsExactly("far");
  }

  @Test
  void aRegionWithNoNodesIsHomedInTheNearest() {
    Mission east = new MissionSplit(WHOLE, List.of("west", "east")).slice("east");
    assertThat(agents(east)).contains("f-1");
    assertThat(places(east)).contains("far");
  }

  @Test
  void aFeatureMayNameItsRegionButOnlyOneOfTheRoster() {
    Mission far = new MissionSplit(withBorderIn("far"), Borderland.REGIONS).slice("far");
    assertThat(places(far)).containsExactly("border", "far");
    assertThat(agents(far)).containsExactly("w-2 of west", "e-2 of east", "f-1");
    assertThatThrownBy(() -> new MissionSplit(withBorderIn("fra"), Borderland.REGIONS))
        .hasMessageContaining("'border' has the region 'fra'");
  }

  @Test
  void anUnboundedAgentAndTheScopeFleetShareEverything() {
    List<AgentSpec> agents = new ArrayList<>(WHOLE.agents());
    agents.set(4, agents.get(4).withRangeLimit(null));
    MissionSplit unbounded = new MissionSplit(WHOLE.withAgents(agents), Borderland.REGIONS);
    assertThat(agents(unbounded.slice("west"))).contains("f-1 of far");
    assertThat(places(unbounded.slice("far"))).hasSize(4);

    RuleSpec cells =
        new RuleSpec(
            "c",
            "occupancy",
            RuleSpec.Scope.FLEET,
            List.of(Borderland.place("west", 0, 1)),
            0,
            List.of());
    MissionSplit fleet = new MissionSplit(WHOLE.withRules(List.of(cells)), Borderland.REGIONS);
    assertThat(agents(fleet.slice("west"))).hasSize(5);
    assertThat(places(fleet.slice("far"))).containsExactly("west of west");
  }

  @Test
  void joinUndoesTheSplitAndHomesAreStored() {
    MissionSplit split = new MissionSplit(WHOLE, Borderland.REGIONS);
    List<Mission> slices = Borderland.REGIONS.stream().map(split::slice).toList();
    assertThat(MissionParts.join(slices)).isEqualTo(split.whole());
    assertThat(MissionCodec.encodeJudgedTerms(split.whole()))
        .isEqualTo(MissionCodec.encodeJudgedTerms(WHOLE));
    for (Mission slice : slices) {
      assertThat(MissionCodec.decode(MissionCodec.encode(slice))).isEqualTo(slice);
      ByteWriter delta = new ByteWriter();
      MissionDelta.write(slices.getLast(), slice, delta);
      assertThat(MissionDelta.read(slices.getLast(), new ByteReader(delta.toBytes())))
          .isEqualTo(slice);
    }
  }

  @Test
  void joinKeepsWhoIsStored() {
    MissionSplit split =
        new MissionSplit(WHOLE.withStored(agent -> agent == 3), Borderland.REGIONS);

    Mission joined = MissionParts.join(Borderland.REGIONS.stream().map(split::slice).toList());

    assertThat(IntStream.range(0, 5).filter(joined::isStored)).containsExactly(3);
  }

  /**
   * Against reach itself: both homes hold each pair that could meet, and some territory holds both.
   */
  @Test
  void whateverAnAgentCouldBlockIsKnownOnBothSides() {
    int crossings = 0;
    for (int seed = 0; seed < 40; seed++) {
      MissionSplit split =
          new MissionSplit(randomMission(new SplittableRandom(seed)), List.of("r0", "r1", "r2"));
      Mission whole = split.whole();
      Rulebook rules = new Rulebook(whole);
      for (int agent = 0; agent < whole.agents().size(); agent++) {
        AgentSpec row = whole.agents().get(agent);
        for (Rule rule : rules.rules()) {
          for (int place = 0; place < rule.places().count(); place++) {
            String owner = whole.homeOfPlace(rule.index(), place);
            if (!owner.equals(whole.homeOfAgent(agent))
                && rules.reach().earliestMs(row, null, rule, place, Mission.NO_END)
                    != Reach.NEVER) {
              crossings++;
              assertThat(split.slice(owner).agents())
                  .extracting(AgentSpec::name)
                  .contains(row.name());
              assertThat(split.slice(whole.homeOfAgent(agent)).rules().get(rule.index()).places())
                  .contains(rule.spec().places().get(place));
            }
          }
        }
      }
      for (PlaceSpec area : whole.areas()) {
        for (Coordinate corner : area.shape().getCoordinates()) {
          assertThat(split.territory().under(new Shape(area.shape())))
              .contains(split.territory().regionAt((int) corner.y, (int) corner.x));
        }
      }
    }
    assertThat(crossings).isGreaterThan(200);
  }

  private static Mission randomMission(SplittableRandom random) {
    List<AgentSpec> agents = new ArrayList<>();
    List<PlaceSpec> areas = new ArrayList<>();
    List<PlaceSpec> places = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      double eastM = random.nextInt(8000);
      AgentSpec row = Borderland.agent("a" + i, "r" + i % 4, eastM, random.nextInt(1500));
      areas.add(
          new PlaceSpec("a" + i, Field.triangle(eastM - 200, -200, 500 + random.nextInt(2000)), 0));
      agents.add(random.nextBoolean() ? row : row.withRangeLimit(null).withArea(i));
      places.add(
          new PlaceSpec(
              "p" + i,
              Field.triangle(random.nextInt(8000), random.nextInt(1500), 20 + random.nextInt(400)),
              1));
    }
    return WHOLE
        .withAgents(agents)
        .withAreas(areas)
        .withRules(WHOLE.rules().stream().map(rule -> rule.withPlaces(places)).toList());
  }

  private static Mission withBorderIn(String region) {
    return WHOLE.withRules(
        WHOLE.rules().stream()
            .map(
                rule ->
                    rule.withEachPlace(
                        place -> place.name().equals("border") ? place.inRegion(region) : place))
            .toList());
  }

  private static List<String> agents(Mission slice) {
    return IntStream.range(0, slice.agents().size())
        .mapToObj(
            agent ->
                slice.agents().get(agent).name()
                    + (slice.isGuest(agent) ? " of " + slice.homeOfAgent(agent) : ""))
        .toList();
  }

  private static List<String> places(Mission slice) {
    return slice.rules().getFirst().places().stream()
        .map(
            place ->
                place.name()
                    + (slice.homes().isForeign(place) ? " of " + slice.homes().homeOf(place) : ""))
        .toList();
  }
}
