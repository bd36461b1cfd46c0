package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.Selection;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.World;
import jigsaw.shard.answer.Rollup;
import org.junit.jupiter.api.Test;

/** Faults that users of similar systems have reported, on whole nodes. */
class FieldFaultsTest {
  private static final long HOUR_MS = 3_600_000;

  private final SimulatedCluster cluster = new SimulatedCluster(1, HOUR_MS, Mission.NO_END);
  private final World world = cluster.world;
  private final List<ScriptedAgent> crew = cluster.crew(0);
  private final List<ScriptedAgent> three = crew.subList(0, 3);
  private final ScriptedAgent fourth = crew.getLast();
  private final long startsMs = cluster.mission.startsMs();
  private final long first = cluster.mission.firstWindow();
  private final long last = cluster.lastEndedWindow();

  @Test
  void aQuietSourceStallsNothing() {
    cluster.agents.stream()
        .filter(agent -> agent.index != fourth.index)
        .forEach(idle -> idle.mark(last));
    world.runFor(3000);

    for (long window : List.of(first, last)) {
      assertThat(cluster.verdict(Posts.JIGSAW, 1, window).answer()).isEqualTo(Answer.CLEAR);
      Verdict blocked = cluster.verdict(Posts.JIGSAW, 0, window);
      assertThat(blocked.answer()).isEqualTo(Answer.UNKNOWN);
      assertThat(blocked.missing()).extracting(Missing::agent).containsExactly(fourth.index);
    }
  }

  @Test
  void noDataIsNeverAnnouncedAsRecovery() {
    crew.forEach(agent -> agent.send(agent.positionAt(0, startsMs + 5000)));
    cluster.crew(1).forEach(agent -> agent.mark(last));
    world.runFor(3000);

    Selection cell = new Selection(Posts.CROWDING, Posts.place(0), 0, Mission.NO_END);
    List<Verdict> runs = cluster.verdicts(cell);
    assertThat(runs).extracting(Verdict::answer).containsExactly(Answer.VIOLATION, Answer.UNKNOWN);
    assertThat(runs.getLast().toMs()).isGreaterThan(startsMs + HOUR_MS);
    assertThat(cluster.await(cluster.queries(1).feed(cluster.queries(1).start()).next()).items())
        .extracting(Feed.Item::verdict)
        .filteredOn(record -> record.rule() == Posts.CROWDING && record.place() == 0)
        .isNotEmpty()
        .noneMatch(record -> record.answer() == Answer.CLEAR);
    assertThat(cluster.await(cluster.queries(1).rollups(Rollup.Level.MISSION, Selection.ALL)))
        .extracting(Rollup::answer)
        .startsWith(Answer.VIOLATION)
        .doesNotContain(Answer.CLEAR);
    assertThat(cluster.await(cluster.queries(2).status()).rules().get(Posts.CROWDING).answer())
        .isEqualTo(Answer.VIOLATION);
  }

  @Test
  void nothingIsGreenDuringAFailover() {
    for (int victim = 1; victim <= 2; victim++) {
      int post = victim - 1;
      List<ScriptedAgent> collectors = cluster.crew(post);
      long atMs = cluster.mission.startOf(last);
      for (ScriptedAgent agent : collectors.subList(0, 3)) {
        agent.connect(victim).send(agent.collectAt(post, atMs));
        agent.mark(last);
        cluster.await(() -> !agent.ackedEvents().isEmpty());
      }
      world.machine(victim).kill();
      ScriptedAgent late = collectors.getLast().connect(0);
      late.send(late.collectAt(post, atMs));
      late.mark(last);

      List<Answer> polls = new ArrayList<>();
      for (int poll = 0; poll < 50; poll++) {
        polls.add(cluster.verdict(Posts.JIGSAW, post, last).answer());
        world.runFor(100);
      }
      assertThat(polls).doesNotContain(Answer.CLEAR).isSorted().endsWith(Answer.VIOLATION);
      assertThat(cluster.verdict(Posts.JIGSAW, post, last).events())
          .isEqualTo(collectors.stream().map(agent -> new EventRange(agent.index, 1, 1)).toList());
      world.machine(victim).restart();
      cluster.awaitServing();
    }
  }

  @Test
  void bufferedPositionsCountWhenTheyArrive() {
    long thenMs = world.wallMs() - 300_000;
    long then = cluster.mission.windowOf(thenMs);
    three.forEach(agent -> agent.send(agent.positionAt(0, thenMs)));
    three.forEach(agent -> agent.mark(last));
    Event buffered = fourth.positionAt(0, thenMs);
    Event left = fourth.record(Event.position(thenMs + 1000, Posts.outsideLatE7(0), Posts.LON_E7));
    Event live = fourth.record(Event.position(world.wallMs(), Posts.outsideLatE7(0), Posts.LON_E7));

    fourth.send(live);
    world.runFor(3000);
    assertThat(cluster.verdict(Posts.CROWDING, 0, then).answer()).isEqualTo(Answer.UNKNOWN);

    fourth.send(buffered, left);
    world.runFor(500);
    assertThat(cluster.verdict(Posts.CROWDING, 0, then).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(cluster.verdict(Posts.CROWDING, 0, last).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(cluster.evidence(0, fourth.index)).containsExactly(buffered, left, live);
  }

  @Test
  void aShownPositionNeverJumpsBack() {
    List<Event> backlog =
        List.of(
            fourth.positionAt(0, startsMs + 1000), fourth.positionAt(0, world.wallMs() - 300_000));
    Event live =
        fourth.record(
            Event.position(cluster.mission.startOf(last), Posts.outsideLatE7(0), Posts.LON_E7));
    List<Runnable> deliveries =
        List.of(
            () -> fourth.send(live),
            () -> fourth.mark(last),
            () -> fourth.send(backlog.getLast()),
            () -> fourth.send(backlog.getFirst()),
            () -> fourth.mark(first));
    List<Long> shownMs = new ArrayList<>();
    for (Runnable delivery : deliveries) {
      delivery.run();
      world.runFor(2000);
      cluster.await(cluster.queries(1).situation()).agents().stream()
          .filter(agent -> agent.agent() == fourth.index)
          .forEach(agent -> shownMs.add(Objects.requireNonNull(agent.anchor()).timeMs()));
    }
    assertThat(shownMs).isSorted().startsWith(startsMs).endsWith(live.timeMs());
  }

  @Test
  void anEventIsNotMarkedAsSeenBeforeItIsStored() {
    ScriptedAgent agent = crew.getFirst();
    for (int seq = 1; seq <= 6; seq++) {
      agent.send(agent.positionAt(0, startsMs));
    }
    cluster.await(() -> agent.ackedEvents().contains(6));
    world.runFor(500);
    Event seventh = agent.emitAt(0, startsMs, 60);
    world.machine(0).disk().holdSyncs(1000);
    world.machine(0).disk().failNextSync();
    agent.send(seventh);
    world.runFor(100);
    agent.send(seventh);
    world.runFor(2000);
    assertThat(world.machine(0).up()).isFalse();
    assertThat(agent.ackedEvents().contains(7)).isFalse();

    world.machine(0).restart();
    cluster.awaitServing();
    agent.connect(0).send(seventh);
    cluster.agents.forEach(each -> each.connect(1).mark(first));
    agent.send(seventh);
    world.runFor(1000);
    assertThat(agent.ackedEvents().contains(7)).isTrue();
    assertThat(cluster.evidence(0, agent.index)).hasSize(7).containsOnlyOnce(seventh);
    assertThat(cluster.verdict(Posts.BUDGET, 0, first).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void aBacklogHoldsUpNoLiveData() {
    int backlog = 480_000;
    ScriptedAgent returning = crew.getFirst();
    for (int seq = 1; seq < backlog; seq++) {
      returning.record(Event.position(startsMs + seq / 100, Posts.outsideLatE7(0), Posts.LON_E7));
    }
    returning.emitAt(0, startsMs + 9000, 100);
    cluster.agents.forEach(agent -> agent.mark(last));
    returning.replay();
    cluster.await(() -> !returning.ackedEvents().isEmpty());

    ScriptedAgent ofOtherSquad = crew.get(1);
    ScriptedAgent ofSameSquad = cluster.crew(1).getFirst();
    ofOtherSquad.send(ofOtherSquad.emitAt(0, world.wallMs(), 100));
    ofSameSquad.send(ofSameSquad.emitAt(1, world.wallMs(), 100));
    world.runFor(50);
    assertThat(cluster.verdict(Posts.BUDGET, 0, last + 1).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(cluster.verdict(Posts.BUDGET, 1, last + 1).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(cluster.verdict(Posts.BUDGET, 0, first).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(cluster.verdict(Posts.JIGSAW, 0, first).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(returning.ackedEvents().size()).isLessThan(backlog);

    cluster.await(() -> returning.ackedEvents().size() == backlog);
    world.runFor(500);
    assertThat(cluster.verdict(Posts.BUDGET, 0, first).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(cluster.verdict(Posts.JIGSAW, 0, first).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void aFenceIsNotCheckedAgainstALostPosition() {
    three.forEach(agent -> agent.send(agent.positionAt(0, startsMs)));
    fourth.send(fourth.record(Event.position(startsMs, Posts.outsideLatE7(0), Posts.LON_E7)));
    for (int second = 1; second <= 60; second++) {
      fourth.send(fourth.record(Event.position(startsMs + 1000L * second, 0, 0)));
    }
    cluster.agents.forEach(agent -> agent.mark(first + 5));
    world.runFor(1000);

    for (long window = first; window <= first + 5; window++) {
      Verdict verdict = cluster.verdict(Posts.CROWDING, 0, window);
      assertThat(verdict.answer()).isEqualTo(Answer.UNKNOWN);
      assertThat(verdict.missing())
          .extracting(Missing::agent, Missing::cause)
          .containsExactly(tuple(fourth.index, Missing.Cause.NO_FIX));
    }
  }
}
