package jigsaw.shard.answer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Runs;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.bytes.Release;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDown;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Awaited;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.shard.query.OutsideTally;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The reader asks about agent 0 and place 0, which is Clear throughout. Place 1 is another's, 5 km
 * away. At its top speed the reader's agent could be there in window 48.
 */
class OutsidePlacesTest {
  private static final int OWN = 0;
  private static final int OTHER = 1;
  private static final int WINDOWS = 60;
  private static final Focus FOCUS = (_, place) -> place == 0;
  private static final Focus CONFINED =
      new Focus() {
        @Override
        public boolean holds(int rule, int place) {
          return FOCUS.holds(rule, place);
        }

        @Override
        public boolean maySeeOtherPlaces() {
          return false;
        }
      };

  private AgentSpec own = Field.agent("own", 0);
  private ServicePeriod service = ServicePeriod.WHOLE;
  private List<Long> changesFromMs = List.of();
  private Focus focus = FOCUS;

  @Test
  void aViolationCountsOnlyIfItRestsOnTheReadersAgent() {
    assertThat(rolledUp(broken(2, 4, OTHER), broken(50, 52, OWN)))
        .containsExactly("0-50 CLEAR", "50-52 VIOLATION", "52-60 CLEAR");
    assertThat(counted(broken(2, 4, OTHER), broken(50, 52, OWN)))
        .isEqualTo(new MissionStatus.Rule(0, Answer.VIOLATION, WINDOWS, 2, 0, 0, 0, 0));
  }

  @Test
  void soDoesAContradictedClear() {
    Verdict marked = Verdict.contradictedClear(far(50, 51), List.of(new EventRange(OWN, 1, 1)));

    assertThat(rolledUp(marked)).containsExactly("0-50 CLEAR", "50-51 UNKNOWN", "51-60 CLEAR");
    assertThat(counted(marked).contradicted()).isEqualTo(1);
  }

  @Test
  void anUnknownCountsFromTheWindowInWhichItAwaitsTheReadersAgent() {
    own = own.withRangeLimit(range(300));
    Verdict waiting =
        Verdict.unknown(
            far(10, 60), Evidence.INCOMPLETE, List.of(gap(OWN, 55), gap(OTHER, 10)), false);

    assertThat(rolledUp(waiting)).containsExactly("0-55 CLEAR", "55-60 UNKNOWN");
    assertThat(counted(waiting).unknown()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBreachThatCouldStillRestOnTheReadersAgentHoldsBackItsClear(boolean confined) {
    focus = confined ? CONFINED : FOCUS;
    List<EventRange> ofOther = List.of(new EventRange(OTHER, 1, 2));
    Missing blind = new Missing(OTHER, 3, 3, timeOf(10), Missing.Cause.BLIND);

    for (Verdict undecided :
        List.of(
            jammed(),
            jammed().withRisk(false),
            Verdict.unknown(far(10, 60), Evidence.LOST, List.of(blind), true),
            Verdict.violation(far(10, 60), Evidence.INCOMPLETE, ofOther, List.of()))) {
      assertThat(rolledUp(undecided)).containsExactly("0-48 CLEAR", "48-60 UNKNOWN");
      assertThat(counted(undecided))
          .isEqualTo(new MissionStatus.Rule(0, Answer.UNKNOWN, WINDOWS, 0, 12, 0, 0, 0));
      assertThat(heldNow(undecided)).containsExactly(0);
    }
    assertThat(rolledUp(Verdict.clear(far(0, 30), false), broken(30, 60, OTHER)))
        .as("once the neighbour is decided")
        .containsExactly("0-60 CLEAR");
    assertThat(heldNow(broken(30, 60, OTHER))).isEmpty();
    own = own.withRangeLimit(range(300));
    assertThat(rolledUp(jammed())).as("out of its range").containsExactly("0-60 CLEAR");
  }

  @Test
  void aConfinedReaderLearnsOnlyThatItWaits() {
    focus = CONFINED;
    Release release = new Release("test", 4);
    release.use(4);

    release.run(
        () -> {
          Rollup held = rollups(jammed()).getLast();
          assertThat(held.awaits()).isEqualTo(Awaited.OTHER_PLACES);
          assertThat(held.missing()).isEmpty();
          List<EventRange> ofOther = List.of(new EventRange(OTHER, 1, 2));
          assertThat(List.of(held, held))
              .containsExactly(
                  rollups(jammed().withRisk(false)).getLast(),
                  rollups(Verdict.violation(far(10, 60), Evidence.INCOMPLETE, ofOther, List.of()))
                      .getLast());
        });
  }

  @Test
  void anOrderHoldsBackOnlyTheWindowsThatItsRowCanAffect() {
    focus = CONFINED;
    AgentSpec unbounded = own;
    service =
        ServicePeriod.WHOLE.after(
            new ServicePeriod.Row(own.withRangeLimit(range(300)), timeOf(55)));
    assertThat(rolledUp(jammed())).containsExactly("0-55 CLEAR", "55-60 UNKNOWN");

    own = unbounded.withRangeLimit(range(6000));
    assertThat(rolledUp(jammed())).containsExactly("0-55 CLEAR", "55-60 UNKNOWN");

    own = unbounded;
    service = ServicePeriod.WHOLE.with(new StandDowns(List.of(StandDown.from(timeOf(20)))));
    assertThat(rolledUp(jammed())).containsExactly("0-20 CLEAR", "20-60 UNKNOWN");
  }

  @Test
  void aBreachThatTheAgentsLimitsRuledOutIsMarked() {
    assertThat(rollups(broken(46, 50, OWN)))
        .filteredOn(Rollup::contradicted)
        .map(this::describe)
        .containsExactly("46-48 VIOLATION");

    own = own.withRangeLimit(range(300));
    assertThat(rollups(broken(46, 50, OWN)))
        .filteredOn(Rollup::contradicted)
        .map(this::describe)
        .containsExactly("46-50 VIOLATION");
  }

  @Test
  void soIsOneFromBeforeItsPlaceBecameTheReaders() {
    focus = withFarPlaceSince(timeOf(4));

    assertThat(rollups(broken(2, 6, OTHER)))
        .filteredOn(Rollup::contradicted)
        .map(this::describe)
        .containsExactly("2-4 VIOLATION");
  }

  @Test
  void soIsAnUnknownFromThenIfItAloneTakesAClearBack() {
    assertThat(rolledUp(jammed())).containsExactly("0-48 CLEAR", "48-60 UNKNOWN");

    focus = withFarPlaceSince(timeOf(55));
    assertThat(rollups(Verdict.clear(far(0, 10), false), jammed()))
        .extracting(this::describe, Rollup::contradicted)
        .containsExactly(
            tuple("0-10 CLEAR", false),
            tuple("10-48 UNKNOWN", true),
            tuple("48-60 UNKNOWN", false));
    assertThat(rolledUp(Verdict.clear(far(0, WINDOWS), false))).containsExactly("0-60 CLEAR");

    Verdict atHome =
        Verdict.unknown(ownClears().subject(), Evidence.INCOMPLETE, List.of(gap(OWN, 0)), true);
    Rollups neverClear = new Rollups(selector(), Rollup.Level.RULE, ofRule(), focus);
    neverClear.add(new VerdictScan.Page(List.of(atHome, jammed()), List.of(), true));
    assertThat(neverClear.finish()).isNotEmpty().noneMatch(Rollup::contradicted);
  }

  @Test
  void aNeighboursBreachDoesNotBecomeTheReadersWhenItsOwnFollows() {
    List<Verdict> stored = List.of(broken(50, 52, OTHER), broken(52, 53, OWN));

    assertThat(
            rolledUp(
                Runs.covering(selector().mission(), far(50, 53), stored).toArray(Verdict[]::new)))
        .containsExactly("0-52 CLEAR", "52-53 VIOLATION", "53-60 CLEAR");
  }

  @Test
  void breachesAreJoinedByTheRegionsThatTheirAgentsWereInThen() {
    service = ServicePeriod.WHOLE.after(new ServicePeriod.Row(own, timeOf(54)));
    own = own.withGroups("theirs", "far");
    changesFromMs = List.of(timeOf(54));
    List<Verdict> stored =
        List.of(
            broken(50, 51, OTHER), broken(51, 52, OWN), broken(52, 54, OWN), broken(54, 55, OWN));

    assertThat(Runs.covering(selector().mission(), far(50, 55), stored))
        .containsExactly(broken(50, 51, OTHER), broken(51, 54, OWN), broken(54, 55, OWN));
    List<Verdict> acrossTheMove = List.of(broken(53, 54, OWN), broken(54, 55, OWN));
    assertThat(Runs.covering(selector().mission(), far(53, 55), acrossTheMove))
        .isEqualTo(acrossTheMove);
  }

  @Test
  void anAgentCountsOnlyForTheWindowsInWhichItWasTheReaders() {
    focus = withAgentDuring(0, timeOf(54));
    assertThat(rolledUp(broken(50, 56, OWN)))
        .containsExactly("0-50 CLEAR", "50-54 VIOLATION", "54-60 CLEAR");
    assertThat(rollups(broken(50, 56, OWN))).noneMatch(Rollup::contradicted);
    assertThat(counted(broken(50, 56, OWN)).violation()).isEqualTo(4);
    assertThat(rolledUp(jammed())).containsExactly("0-48 CLEAR", "48-54 UNKNOWN", "54-60 CLEAR");

    focus = withAgentDuring(timeOf(54), Mission.NO_END);
    assertThat(rolledUp(broken(50, 52, OWN))).containsExactly("0-60 CLEAR");
    assertThat(rolledUp(broken(50, 56, OWN)))
        .containsExactly("0-54 CLEAR", "54-56 VIOLATION", "56-60 CLEAR");
    assertThat(rolledUp(jammed())).containsExactly("0-54 CLEAR", "54-60 UNKNOWN");
  }

  @Test
  void aViolationDoesNotTurnClearWhileItsShardIsAway() {
    Rollups rollups = new Rollups(selector(), Rollup.Level.RULE, ofRule(), focus);
    rollups.add(new VerdictScan.Page(List.of(ownClears()), List.of(far(0, WINDOWS)), true));

    assertThat(rollups.finish())
        .filteredOn(Rollup::unavailable)
        .map(this::describe)
        .containsExactly("0-60 UNKNOWN");
  }

  @Test
  void norDoesAStraysViolation() {
    own = own.withRangeLimit(range(300));
    focus = CONFINED;
    assertThat(rolledUp(Verdict.clear(far(0, WINDOWS), false))).containsExactly("0-60 CLEAR");
    assertThat(rolledUp(broken(2, 4, OWN))).contains("2-4 VIOLATION");

    VerdictScan.Page away = new VerdictScan.Page(List.of(ownClears()), List.of(far(0, 30)), true);
    Rollups rollups = new Rollups(selector(), Rollup.Level.RULE, ofRule(), focus);
    rollups.add(away);
    assertThat(rollups.finish())
        .extracting(this::describe, Rollup::unavailable)
        .containsExactly(tuple("0-30 UNKNOWN", true), tuple("30-60 CLEAR", false));
    assertThat(counted(away, away))
        .as("a window counts once, however many places are away")
        .isEqualTo(new MissionStatus.Rule(0, Answer.UNKNOWN, WINDOWS, 0, 0, 0, 0, 30));
  }

  @Test
  void norDoesOneThatATakeOverMayHaveLost() {
    own = own.withRangeLimit(range(300));

    assertThat(rollups(jammed().asUnavailable()))
        .extracting(this::describe, Rollup::awaits)
        .containsExactly(tuple("0-10 CLEAR", null), tuple("10-60 UNKNOWN", Awaited.TAKE_OVER));
  }

  private static Focus withFarPlaceSince(long sinceMs) {
    return new Focus() {
      @Override
      public boolean holds(int rule, int place) {
        return place <= (rule == Verdict.LIMITS ? OWN : 1);
      }

      @Override
      public long heldSinceMs(int rule, int place) {
        return place == 0 ? 0 : sinceMs;
      }
    };
  }

  /** A reader that has its agent only between these times. */
  private static Focus withAgentDuring(long fromMs, long toMs) {
    return new Focus() {
      @Override
      public boolean holds(int rule, int place) {
        return place == 0 && (rule != Verdict.LIMITS || toMs == Mission.NO_END);
      }

      @Override
      public boolean holds(Verdict.Subject about) {
        return !partsOf(about).isEmpty();
      }

      @Override
      public List<Verdict.Subject> partsOf(Verdict.Subject about) {
        Verdict.Subject part =
            about.rule() == Verdict.LIMITS
                ? new Verdict.Subject(
                    about.rule(),
                    about.place(),
                    Math.max(fromMs, about.fromMs()),
                    Math.min(toMs, about.toMs()))
                : about;
        return about.place() == 0 && part.fromMs() < part.toMs() ? List.of(part) : List.of();
      }
    };
  }

  private List<String> rolledUp(Verdict... outside) {
    return rollups(outside).stream().map(this::describe).toList();
  }

  private List<Rollup> rollups(Verdict... outside) {
    List<Verdict> all = new ArrayList<>(List.of(ownClears()));
    all.addAll(List.of(outside));
    Rollups rollups = new Rollups(selector(), Rollup.Level.RULE, ofRule(), focus);
    rollups.add(new VerdictScan.Page(all, List.of(), true));
    return rollups.finish();
  }

  private MissionStatus.Rule counted(Verdict... outside) {
    return counted(
        new VerdictScan.Page(
            Stream.concat(Stream.of(ownClears()), Stream.of(outside)).toList(), List.of(), true));
  }

  private MissionStatus.Rule counted(VerdictScan.Page... pages) {
    MissionStatus ofOwnPlace =
        new MissionStatus(
            List.of(new MissionStatus.Rule(0, Answer.CLEAR, WINDOWS, 0, 0, 0, 0, 0)),
            List.of(),
            List.of(),
            new MissionStatus.Latest(timeOf(WINDOWS), List.of(), List.of()));
    OutsideTally tally = new OutsideTally(selector().mission(), focus, ofOwnPlace);
    Stream.of(pages).forEach(tally::add);
    return tally.finish().rules().getFirst();
  }

  private Set<Integer> heldNow(Verdict outside) {
    StatusTally tally =
        new StatusTally(
            selector(), focus, List.of(), timeOf(WINDOWS + 1), ShardQuery.Detail.PRESENT);
    tally.add(new VerdictScan.Page(List.of(ownClears(), outside), List.of(), true));
    return tally.finish().latest().heldRules();
  }

  private Selector selector() {
    Mission first =
        Field.mission(own, Field.agent("other", 5000).withGroups("theirs", "far"))
            .endingAt(timeOf(WINDOWS));
    Mission mission =
        first.withContent(
            first.agents(),
            first.areas(),
            first.rules(),
            new MissionHistory(changesFromMs, Map.of(OWN, service), Map.of()));
    List<Placement.Node> nodes =
        Stream.of("a", "b", "c").map(name -> new Placement.Node(name, "", name, 1, 2, 3)).toList();
    return new Selector(mission, PlacementPlanner.plan(mission, nodes, 1));
  }

  private String describe(Rollup run) {
    return "%d-%d %s"
        .formatted(
            (run.fromMs() - Field.START_MS) / 10_000,
            (run.toMs() - Field.START_MS) / 10_000,
            run.answer());
  }

  private static Selection ofRule() {
    return new Selection(0, "", 0, Mission.NO_END);
  }

  private static Verdict ownClears() {
    return Verdict.clear(new Verdict.Subject(0, 0, timeOf(0), timeOf(WINDOWS)), false);
  }

  private static Verdict broken(int from, int to, int agent) {
    return Verdict.violation(
        far(from, to), Evidence.COMPLETE, List.of(new EventRange(agent, 1, 2)), List.of());
  }

  private static Verdict jammed() {
    return Verdict.unknown(far(10, 60), Evidence.INCOMPLETE, List.of(gap(OTHER, 10)), true);
  }

  private static RangeLimit range(double metres) {
    return new RangeLimit(Field.lat(0), Field.lon(0), metres);
  }

  private static Missing gap(int agent, int window) {
    return new Missing(agent, 1, Missing.OPEN, timeOf(window), Missing.Cause.SILENT);
  }

  private static Verdict.Subject far(int from, int to) {
    return new Verdict.Subject(0, 1, timeOf(from), timeOf(to));
  }

  private static long timeOf(int window) {
    return Field.START_MS + 10_000L * window;
  }
}
