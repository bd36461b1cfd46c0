package jigsaw.node.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.control.admin.Administration;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.change.Amendment;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.node.http.reads.ClusterShape;
import jigsaw.regions.reads.AbsentShards;
import jigsaw.regions.reads.KnownSlice;
import jigsaw.shard.answer.Rollup;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRing;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a confined person reads must follow from the roster, however the regions lie on nodes. */
class ConfinedSightTest {
  private static final Mission BOUNDED = Borderland.mission();
  private static final Mission UNBOUNDED =
      BOUNDED.withAgents(BOUNDED.agents().stream().map(row -> row.withRangeLimit(null)).toList());

  @ParameterizedTest
  @EnumSource
  void aRegionSeesItsOwnAndWhatItsRangesTouch(ClusterShape shape) {
    assertThat(seenBy("west", shape.homesOf(BOUNDED))).containsOnly("w-1", "w-2", "west", "border");
    assertThat(seenBy("east", shape.homesOf(BOUNDED))).containsOnly("e-1", "e-2", "east", "border");
    assertThat(seenBy("far", shape.homesOf(BOUNDED))).containsOnly("f-1", "far");
  }

  @ParameterizedTest
  @EnumSource
  void anUnboundedReachGivesNothing(ClusterShape shape) {
    assertThat(seenBy("west", shape.homesOf(UNBOUNDED)))
        .containsOnly("w-1", "w-2", "west", "border");
    assertThat(seenBy("far", shape.homesOf(UNBOUNDED))).containsOnly("f-1", "far");
  }

  @Test
  void noOrderWidensIt() {
    Configuration first = ClusterShape.PLAIN.homesOf(BOUNDED).getFirst();
    Mission wider =
        BOUNDED.withAgents(
            BOUNDED.agents().stream()
                .map(
                    row ->
                        row.name().equals("f-1")
                            ? Borderland.agent("f-1", "far", Borderland.FAR_M, 60_000)
                            : row)
                .toList());
    for (Administration.Change order :
        List.of(
            MissionChanges.apply(wider, MissionChanges.SOON),
            MissionChanges.enrolAgain(
                "f-1",
                SigningKey.generate(new SecureRandom()).publicBase64(),
                BOUNDED.agents().getFirst().start(),
                MissionChanges.SOON))) {
      assertThat(seenBy("far", List.of(order.applyTo(first, Field.START_MS).next())))
          .containsOnly("f-1", "far");
    }
  }

  @Test
  void aVerdictThatOnlyAwaitsTheirAgentNamesNoOther() {
    Missing theirs = new Missing(4, 1, 2, Field.START_MS, Missing.Cause.SILENT);
    Verdict atWest =
        Verdict.unknown(
            new Verdict.Subject(0, 0, Field.START_MS, Field.START_MS + 10_000),
            Evidence.INCOMPLETE,
            List.of(theirs.of(0), theirs),
            false);
    Viewpoint far = viewsOf("far", ClusterShape.PLAIN.homesOf(UNBOUNDED)).findFirst().orElseThrow();
    assertThat(new VerdictScan.Page(List.of(atWest), List.of(), true).within(far).verdicts())
        .singleElement()
        .extracting(Verdict::missing)
        .isEqualTo(List.of(theirs));
  }

  @Test
  void anAgentsPastStaysWithTheRegionThatItWasIn() {
    long movedMs = BOUNDED.startsMs() + BOUNDED.windowMs();
    List<Configuration> plain = withFirstAgentMoved("east", movedMs);
    Verdict broken =
        Verdict.limits(
            0, BOUNDED.startsMs(), movedMs + BOUNDED.windowMs(), Limit.SPEED, List.of(), List.of());
    VerdictScan.Page page = new VerdictScan.Page(List.of(broken), List.of(), true);

    assertThat(viewsOf("west", plain).flatMap(view -> page.within(view).verdicts().stream()))
        .containsExactly(broken.over(broken.fromMs(), movedMs, List.of()));
    assertThat(viewsOf("east", plain).flatMap(view -> page.within(view).verdicts().stream()))
        .containsExactly(broken.over(movedMs, broken.toMs(), List.of()));
  }

  @Test
  void soDoesItsPartInAVerdictAtAThirdRegionsPlace() {
    long movedMs = BOUNDED.startsMs() + BOUNDED.windowMs();
    List<Configuration> plain = withFirstAgentMoved("east", movedMs);
    int far =
        BOUNDED.rules().getFirst().places().stream().map(PlaceSpec::name).toList().indexOf("far");
    Verdict.Subject both =
        new Verdict.Subject(0, far, BOUNDED.startsMs(), movedMs + BOUNDED.windowMs());
    Missing gap = new Missing(0, 1, 2, BOUNDED.startsMs(), Missing.Cause.SILENT);
    Verdict broken =
        Verdict.violation(both, Evidence.COMPLETE, List.of(new EventRange(0, 1, 2)), List.of());
    Verdict waiting = Verdict.unknown(both, Evidence.INCOMPLETE, List.of(gap, gap.of(4)), false);
    Verdict told = Verdict.unknown(both, Evidence.INCOMPLETE, List.of(gap), false);
    VerdictScan.Page page = new VerdictScan.Page(List.of(broken, waiting), List.of(), true);

    assertThat(viewsOf("west", plain).flatMap(view -> page.within(view).verdicts().stream()))
        .containsExactly(
            broken.over(both.fromMs(), movedMs, broken.events()),
            told.over(both.fromMs(), movedMs, List.of()));
    assertThat(viewsOf("east", plain).flatMap(view -> page.within(view).verdicts().stream()))
        .containsExactly(
            broken.over(movedMs, both.toMs(), broken.events()),
            told.over(movedMs, both.toMs(), List.of()));
  }

  @ParameterizedTest
  @EnumSource
  void anAbsentPlaceOutOfRangeStopsOnlyARollupOnTheSameNodes(ClusterShape shape) {
    Selection atEast = new Selection(0, "east", 0, Mission.NO_END);
    List<Configuration> homes = shape.homesOf(BOUNDED);
    Map<String, String> homeOf = homes.getFirst().mission().homes().ofRegion();

    assertThat(
            viewsOf("west", homes)
                .flatMap(
                    view -> view.queries().rollups(Rollup.Level.RULE, atEast, view).join().stream())
                .anyMatch(Rollup::unavailable))
        .isEqualTo(Objects.equals(homeOf.get("west"), homeOf.get("east")));
  }

  private static List<Configuration> withFirstAgentMoved(String region, long movedMs) {
    List<AgentSpec> rows = new ArrayList<>(BOUNDED.agents());
    rows.set(0, rows.getFirst().withGroups("west-squad", region));
    Mission moved = Amendment.apply(BOUNDED, BOUNDED.withAgents(rows), movedMs).mission();
    List<Placement.Node> nodes =
        Stream.of("a", "b", "c").map(name -> new Placement.Node(name, "", name, 1, 2, 3)).toList();
    return List.of(new Configuration(moved, PlacementPlanner.plan(moved, nodes, 1)));
  }

  private static List<String> seenBy(String region, List<Configuration> homes) {
    List<String> seen = new ArrayList<>();
    for (Viewpoint view : viewsOf(region, homes).toList()) {
      Mission slice = view.mission();
      for (int rule = Verdict.LIMITS; rule < slice.rules().size(); rule++) {
        int places =
            rule == Verdict.LIMITS
                ? slice.agents().size()
                : slice.rules().get(rule).places().size();
        for (int place = 0; place < places; place++) {
          if (view.holds(rule, place)) {
            seen.add(view.slice().names().place(rule, place));
          }
        }
      }
    }
    return seen;
  }

  private static Stream<Viewpoint> viewsOf(String region, List<Configuration> homes) {
    Map<String, KnownSlice> slices =
        homes.stream()
            .collect(
                Collectors.toMap(
                    home -> home.mission().homes().own(),
                    home -> new KnownSlice(home.mission(), home.placement(), KeyRing.NONE)));
    UnaryOperator<String> homeOf =
        named -> homes.getFirst().mission().homes().ofRegion().getOrDefault(named, "");
    return slices.entrySet().stream()
        .map(
            home ->
                new Viewpoint(
                    home.getKey(),
                    false,
                    new ReaderScope.Outlook(
                        List.of(region), homeOf.apply(region).equals(home.getKey()), true),
                    new AbsentShards(
                        new Selector(home.getValue().mission(), home.getValue().placement()), 0),
                    name -> Objects.requireNonNull(slices.get(name)),
                    homeOf));
  }
}
