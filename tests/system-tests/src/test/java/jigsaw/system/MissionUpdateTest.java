package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import jigsaw.api.feed.Selection;
import jigsaw.control.orders.MissionChanges;
import jigsaw.core.scope.Briefing;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Real agents that were started on the first mission, while that changes. */
@BeforeAndAfterFinalize
class MissionUpdateTest {
  private static final long END_MS = World.START_MS + 3 * Posts.WINDOW_MS;

  private final SimulatedOperations cluster =
      new SimulatedOperations(0, Posts.mission(1, World.START_MS, END_MS));

  @BeforeEach
  void letTheControlGroupElect() {
    cluster.world.runFor(1000);
  }

  @Test
  @Tag("slow")
  void agentsLearnOfPlacesAndTheirOwnLimitsOverManyPagesAndTwoChanges() {
    Mission first = cluster.mission;
    List<AgentSpec> roster = new ArrayList<>(first.agents());
    AgentSpec row = roster.getFirst();
    roster.set(
        0,
        new AgentSpec(
            row.name(),
            row.squad(),
            row.region(),
            row.start(),
            2,
            row.kinds(),
            5,
            9,
            0,
            row.key()));
    List<RuleSpec> rules = new ArrayList<>(first.rules());
    List<PlaceSpec> cells = new ArrayList<>();
    for (int cell = 0; cell < 300; cell++) {
      cells.add(
          new PlaceSpec(
              "cell-" + Long.toHexString(new Random(cell).nextLong()),
              first.areas().getFirst().shape(),
              9));
    }
    rules.set(Posts.CROWDING, rules.get(Posts.CROWDING).withPlaces(cells));
    apply(stated(roster, rules));
    cluster.await(() -> cluster.agent(1).mission().version() == 2);
    rules.set(Posts.CROWDING, rules.get(Posts.CROWDING).withPlaces(cells.subList(1, 300)));
    apply(stated(roster, rules));
    assertUpdated();

    cluster.restartAgentsWith(Posts::key);
    cluster.await(() -> cluster.agent(0).mission().version() == 1);
    assertUpdated();
  }

  @Test
  void aLaterEndIsKeptThroughARestartAndItsWindowsBecomeClear() {
    long laterMs = END_MS + 3 * Posts.WINDOW_MS;
    apply(cluster.mission.endingAt(laterMs));
    assertUpdated();
    cluster.world.runFor(END_MS + Posts.WINDOW_MS / 2 - cluster.world.wallMs());
    cluster.restartAgentsWith(Posts::key);
    cluster.world.runFor(laterMs + 2 * Posts.WINDOW_MS - cluster.world.wallMs());

    assertThat(cluster.statusAfterWindow(0).blockers()).isEmpty();
    assertThat(lastVerdict().subject().toMs()).isEqualTo(laterMs);
    assertThat(lastVerdict().answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void agentsThatAreJammedPastTheOldEndBlockUntilTheyHearOfTheNewOne() {
    cluster.robots.radio().jam();
    long laterMs = END_MS + 4 * Posts.WINDOW_MS;
    apply(cluster.mission.endingAt(laterMs));
    cluster.world.runFor(END_MS + 5 * Posts.WINDOW_MS / 2 - cluster.world.wallMs());
    assertThat(lastVerdict().answer()).isEqualTo(Answer.UNKNOWN);

    cluster.robots.radio().up();
    cluster.world.runFor(laterMs + Posts.WINDOW_MS - cluster.world.wallMs());
    assertThat(cluster.statusAfterWindow(0).rules())
        .allMatch(rule -> rule.answer() == Answer.CLEAR);
    assertThat(lastVerdict().subject().toMs()).isEqualTo(laterMs);
  }

  @Test
  void anEarlierEndStopsTheVerdictsThereAndCannotLieBeforeTheChange() {
    assertThatThrownBy(() -> apply(cluster.mission.endingAt(World.START_MS + 1)))
        .hasMessageContaining("'ends' lies before");
    long earlierMs = END_MS - Posts.WINDOW_MS;
    apply(cluster.mission.endingAt(earlierMs));
    cluster.world.runFor(END_MS - cluster.world.wallMs());

    assertThat(cluster.statusAfterWindow(0).blockers()).isEmpty();
    assertThat(lastVerdict().subject().toMs()).isEqualTo(earlierMs);
    assertThat(lastVerdict().answer()).isEqualTo(Answer.CLEAR);
    assertThatThrownBy(() -> apply(cluster.mission)).hasMessageContaining("has ended");
  }

  private void assertUpdated() {
    Mission latest = cluster.node(0).control().current().mission();
    for (int index = 0; index < Posts.CREW; index++) {
      int agent = index;
      cluster.await(() -> cluster.agent(agent).mission().version() == latest.version());
      Mission known = cluster.agent(agent).mission();
      Mission briefing = new Briefing(latest, agent).mission();
      assertThat(known.rules()).isEqualTo(briefing.rules());
      assertThat(cluster.agent(agent).rows()).isEqualTo(briefing.rosterHistory(0));
    }
  }

  private Verdict lastVerdict() {
    Selection cell = new Selection(Posts.CROWDING, Posts.place(0), 0, Mission.NO_END);
    return cluster
        .await(cluster.node(0).missionTier().queries().verdicts(cell).next())
        .verdicts()
        .getLast();
  }

  private void apply(Mission stated) {
    cluster.order(0, MissionChanges.apply(stated, MissionChanges.SOON));
  }

  private Mission stated(List<AgentSpec> roster, List<RuleSpec> rules) {
    Mission first = cluster.mission;
    return new Mission(
        first.name(),
        1,
        first.startsMs(),
        END_MS,
        first.windowMs(),
        first.positionErrorM(),
        roster,
        first.areas(),
        List.copyOf(rules));
  }
}
