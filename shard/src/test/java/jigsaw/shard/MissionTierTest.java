package jigsaw.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Selection;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.shard.answer.Rollup;
import jigsaw.shard.answer.UnavailableException;
import jigsaw.shard.state.ShardConfig;
import jigsaw.wire.Cursor;
import jigsaw.wire.Placement;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.StreamPosition;
import jigsaw.wire.report.ToShard;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissionTierTest {
  private static final long START_MS = World.START_MS;

  @Test
  void violationsArePushedWithoutWaitingForATimer() {
    ShardCluster cluster = new ShardCluster(1, 2, 60);
    runTo(cluster, 5300);
    List<Feed.Item> feed = cluster.watch(cluster.outsider, cluster.await(cluster.queries().now()));
    cluster.fleet.emit(2, 98, cluster.world.wallMs());
    cluster.fleet.emit(3, 1, cluster.world.wallMs());
    cluster.world.runFor(40);
    assertThat(cluster.reporters.getFirst().everHot.contains(PostedFleet.ZONES, 1)).isTrue();
    for (int agent : List.of(2, 3)) {
      cluster.fleet.collect(agent, 1, cluster.world.wallMs());
    }
    cluster.fleet.emit(3, 1, cluster.world.wallMs());
    // Simulated time: the reporter's 20 ms step and a few hops, but not the leader's linger too.
    cluster.world.runFor(35);
    assertThat(feed)
        .extracting(Feed.Item::verdict)
        .extracting(Verdict::rule, Verdict::place, Verdict::answer)
        .containsExactlyInAnyOrder(
            tuple(PostedFleet.SITES, 1, Answer.VIOLATION),
            tuple(PostedFleet.ZONES, 1, Answer.VIOLATION));
  }

  @Test
  void aJammedAgentBlocksOnlyItsPostAndItsSquad() {
    ShardCluster cluster = new ShardCluster(2, 2, 10);
    runTo(cluster, 4500);
    cluster.fleet.jammed.add(2);
    runTo(cluster, 13_000);
    assertThat(
            cluster
                .verdicts(
                    0, new Selection(PostedFleet.SITES, "site-1", START_MS + 1500, START_MS + 6001))
                .verdicts())
        .extracting(run -> run.fromMs() - START_MS, run -> run.toMs() - START_MS, Verdict::answer)
        .startsWith(tuple(1000L, 4000L, Answer.CLEAR))
        .hasSizeGreaterThan(1);
    assertThat(rollups(cluster, Rollup.Level.SQUAD))
        .extracting(Rollup::name, run -> run.toMs() - START_MS, Rollup::answer)
        .containsExactly(
            tuple("squad-x", 4000L, Answer.CLEAR),
            tuple("squad-x", 10_000L, Answer.UNKNOWN),
            tuple("squad-y", 10_000L, Answer.CLEAR));
    assertThat(rollups(cluster, Rollup.Level.MISSION).getLast().missing())
        .extracting(Missing::agent)
        .containsExactly(2);
    MissionStatus status = cluster.await(cluster.queries().status());
    assertThat(status.blockers())
        .extracting(MissionStatus.Blocker::agent, MissionStatus.Blocker::places)
        .containsExactly(tuple(2, 2));
    assertThat(cluster.await(cluster.queries().awaited()).blockers()).isEqualTo(status.blockers());
    MissionStatus present = cluster.await(cluster.queries().present(Focus.ALL));
    assertThat(present.blockers()).isEqualTo(status.blockers());
    assertThat(present.latest().unavailable()).isEmpty();
    assertThat(present.latest().verdicts())
        .map(Verdict::answer)
        .isEqualTo(status.latest().verdicts().stream().map(Verdict::answer).toList());
    assertThat(status.rules().getFirst())
        .isEqualTo(new MissionStatus.Rule(PostedFleet.SITES, Answer.UNKNOWN, 54, 0, 6, 0, 0, 0));

    cluster.fleet.jammed.clear();
    cluster.world.runFor(500);
    assertThat(cluster.verdicts(0, Selection.ALL).verdicts())
        .hasSize(2 * PostedFleet.POSTS)
        .allMatch(run -> run.answer() == Answer.CLEAR);
    assertThat(rollups(cluster, Rollup.Level.MISSION))
        .extracting(Rollup::answer)
        .containsExactly(Answer.CLEAR);
  }

  @Test
  void aRollupStaysClearWhileItsReplicasReportFromEmptyStores() {
    ShardCluster cluster = new ShardCluster(2, 1, 10);
    runTo(cluster, 4500);
    IntStream.range(0, cluster.fleet.logs.size()).forEach(cluster.fleet.jammed::add);
    cluster.world.machine(cluster.outsider).restart();
    cluster.world.machine(cluster.outsider + 1).restart();
    cluster.awaitServing();
    cluster.reporters.forEach(Reporter::reportAllCoverage);
    runTo(cluster, 13_000);

    assertThat(rollups(cluster, Rollup.Level.REGION))
        .extracting(run -> run.toMs() - START_MS, Rollup::answer)
        .containsExactly(
            tuple(4000L, Answer.CLEAR),
            tuple(10_000L, Answer.UNKNOWN),
            tuple(4000L, Answer.CLEAR),
            tuple(10_000L, Answer.UNKNOWN));
  }

  @Test
  void aRollupThatARevokedKeySealedStaysClearAndIsMarked() {
    ShardCluster cluster = new ShardCluster(2, 1, 10);
    runTo(cluster, 4500);
    cluster.fleet.jammed.add(0);
    Rulebook revoked =
        new Rulebook(new KeyTheft(0, START_MS + 2500).amend(cluster.fleet.mission).mission());
    cluster
        .tiers
        .values()
        .forEach(tier -> tier.follow(new ShardConfig(2, revoked, cluster.placement)));
    runTo(cluster, 13_000);

    assertThat(rollups(cluster, Rollup.Level.SQUAD))
        .filteredOn(run -> run.name().equals("squad-x"))
        .extracting(run -> run.toMs() - START_MS, Rollup::answer, Rollup::evidence)
        .containsExactly(
            tuple(2000L, Answer.CLEAR, Evidence.COMPLETE),
            tuple(4000L, Answer.CLEAR, Evidence.LOST),
            tuple(10_000L, Answer.UNKNOWN, Evidence.INCOMPLETE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLeaderTakesNoRelayedReportOfANodeThatItKnowsIsRevoked(boolean revoked) {
    ShardCluster cluster = new ShardCluster(2, 1, 10);
    int leader = cluster.leader();
    int sender = (leader + 2) % 3;
    List<Placement.Node> nodes = new ArrayList<>(cluster.placement.nodes());
    nodes.set(sender, revoked ? nodes.get(sender).revoked() : nodes.get(sender));
    cluster.tier(leader).apply(cluster.placement.withNodes(nodes));
    runTo(cluster, 2500);
    ByteWriter forged = new ByteWriter();
    Breach breach = new Breach(0, cluster.fleet.mission.firstWindow(), Limit.SPEED, List.of());
    new Report(List.of(), List.of(), List.of(breach), List.of()).write(forged);
    ToShard report =
        new ToShard.Numbered(0, 7, ToShard.NO_STREAM, List.of(), 1, 1, forged.toBytes());
    cluster
        .world
        .machine(sender)
        .host()
        .peers()
        .send(
            (leader + 1) % 3,
            ToShard.topic(0),
            new ToShard.Relayed(0, sender, report.toBytes()).toBytes());
    runTo(cluster, 4500);

    assertThat(cluster.verdicts(0, new Selection(Verdict.LIMITS, "", 0, Mission.NO_END)).verdicts())
        .hasSize(revoked ? 0 : 1);
  }

  @Test
  void theMissionsRollupWaitsForAnAgentThatBlocksNoPlace() {
    ShardCluster cluster = new ShardCluster(2, 1, 10);
    runTo(cluster, 4500);
    cluster.fleet.jammed.add(2);
    runTo(cluster, 13_000);
    Selection onlyLimits = new Selection(Verdict.LIMITS, "", 0, START_MS + 10_000);

    assertThat(cluster.await(cluster.queries().rollups(Rollup.Level.MISSION, onlyLimits)))
        .extracting(run -> run.toMs() - START_MS, Rollup::answer)
        .containsExactly(tuple(4000L, Answer.CLEAR), tuple(10_000L, Answer.UNKNOWN));
  }

  @Test
  void anUnreachableShardIsUnavailableEverywhere() {
    ShardCluster cluster = new ShardCluster(3, 2, 3);
    runTo(cluster, 5000);
    cluster.world.machine(3).crash();
    cluster.world.machine(4).crash();
    cluster.world.runFor(2000);
    assertThat(cluster.await(cluster.queries().awaited()).whole()).isFalse();
    var page = cluster.verdicts(5, Selection.ALL);
    assertThat(page.verdicts()).hasSize(PostedFleet.POSTS).allMatch(run -> run.place() % 2 == 0);
    assertThat(page.unavailable())
        .contains(new Verdict.Subject(PostedFleet.ZONES, 1, START_MS, START_MS + 3000));
    for (Rollup.Level level : List.of(Rollup.Level.RULE, Rollup.Level.MISSION)) {
      assertThat(rollups(cluster, level))
          .isNotEmpty()
          .allMatch(run -> run.unavailable() && run.answer() == Answer.UNKNOWN);
    }
    assertThat(cluster.await(cluster.queries().status()).rules())
        .allMatch(rule -> rule.answer() == Answer.UNKNOWN && rule.unavailable() > 0);
    assertThatThrownBy(() -> cluster.await(cluster.queries().now()))
        .hasCauseInstanceOf(UnavailableException.class);
    Feed feed = cluster.queries().feed(cluster.queries().start());
    Feed.Page next = cluster.await(feed.next());
    while (!next.items().isEmpty()) {
      next = cluster.await(feed.next());
    }
    assertThat(next.unavailableShards()).containsExactly(1);
  }

  @Test
  void aContradictedClearIsNoAllClear() {
    ShardCluster cluster = new ShardCluster(4, 1, 10);
    runTo(cluster, 3500);
    cluster.fleet.jammed.add(0);
    runTo(cluster, 5500);
    cluster.fleet.collect(0, 4, cluster.world.wallMs());
    cluster.fleet.collect(9, 4, cluster.world.wallMs());
    runTo(cluster, 12_000);
    cluster.fleet.jammed.clear();
    cluster.world.runFor(500);
    Selection site = new Selection(PostedFleet.SITES, "site-4", START_MS + 5000, START_MS + 6000);
    assertThat(cluster.verdicts(1, site).verdicts())
        .extracting(Verdict::answer, Verdict::contradicted)
        .containsExactly(tuple(Answer.CLEAR, true));
    assertThat(cluster.await(cluster.queries().rollups(Rollup.Level.RULE, site)))
        .extracting(Rollup::answer, Rollup::contradicted)
        .containsExactly(tuple(Answer.UNKNOWN, true));
    assertThat(
            cluster.verdicts(1, new Selection(Verdict.LIMITS, "x0", 0, Mission.NO_END)).verdicts())
        .anyMatch(run -> !run.contradicts().isEmpty());
  }

  @Test
  void aLeadersWrongClockDoesNotMoveTheShardsTime() {
    ShardCluster cluster = new ShardCluster(5, 1, 100_000);
    for (long stepMs : List.of(86_400_000L, -2 * 86_400_000L)) {
      cluster.world.machine(cluster.leader()).stepClock(stepMs);
      cluster.world.runFor(5000);
      long shardMs = cluster.await(cluster.queries().status()).shards().getFirst().timeMs();
      assertThat(shardMs - cluster.world.wallMs()).isBetween(-1500L, 300L);
    }
  }

  @Test
  void aLateMessageOfAnOldStreamReopensNothing() {
    ShardCluster cluster = new ShardCluster(6, 1, 60);
    int node = cluster.outsider + 1;
    cluster.world.machine(cluster.outsider).crash();
    Map<Long, ToShard.Numbered> openers = new LinkedHashMap<>();
    cluster
        .world
        .network()
        .dropIf(
            (from, to, topic, message) -> {
              if (from == node
                  && topic.equals(ToShard.topic(0))
                  && ToShard.read(message) instanceof ToShard.Numbered sent
                  && sent.number() == 1) {
                openers.put(sent.stream(), sent);
              }
              return false;
            });
    for (int restart = 0; restart < 2; restart++) {
      cluster.world.machine(node).restart();
      cluster.world.runFor(3000);
    }
    List<ToShard.Numbered> before = List.copyOf(openers.values());
    assertThat(before).hasSizeGreaterThan(1);
    before.forEach(
        late ->
            cluster
                .world
                .machine(node)
                .host()
                .peers()
                .send(cluster.leader(), ToShard.topic(0), late.toBytes()));
    cluster.world.runFor(3000);
    assertThat(openers).as("the present stream was not displaced").hasSameSizeAs(before);
    assertThat(
            cluster
                .verdicts(node, new Selection(PostedFleet.SITES, "", 0, START_MS + 8000))
                .verdicts())
        .isNotEmpty()
        .allMatch(run -> run.answer() == Answer.CLEAR);
  }

  @Test
  void aReportThatDoesNotFitTheMissionStopsNobody() {
    ShardCluster cluster = new ShardCluster(9, 1, 5);
    ByteWriter out = new ByteWriter();
    new Report(List.of(), List.of(), List.of(new Breach(999, 0, Limit.SPEED, List.of())), List.of())
        .write(out);
    runTo(cluster, 2000);
    byte[] message =
        new ToShard.Numbered(0, 7, ToShard.NO_STREAM, List.of(), 1, 1, out.toBytes()).toBytes();
    cluster.world.machine(0).host().peers().send(cluster.leader(), ToShard.topic(0), message);
    runTo(cluster, 6000);
    assertThat(cluster.world.network().malformed())
        .singleElement()
        .asString()
        .contains("no agent 999");
    assertThat(rollups(cluster, Rollup.Level.MISSION))
        .extracting(Rollup::answer)
        .containsExactly(Answer.CLEAR);
  }

  @Test
  void aReportThatBuildsOnWhatTheShardLacksIsRefused() {
    ShardCluster cluster = new ShardCluster(9, 1, 5);
    runTo(cluster, 2000);
    SimHost sender = cluster.world.machine(0).host();
    List<FromShard> answers = new ArrayList<>();
    int stripe = 0;
    sender
        .peers()
        .listen(
            FromShard.topic(stripe),
            sender.newLoop("stripe"),
            (_, _, bytes) -> answers.add(FromShard.read(bytes)));
    ByteWriter empty = new ByteWriter();
    Report.of(List.of()).write(empty);
    ToShard.Prerequisite lacked = new ToShard.Prerequisite(1, new StreamPosition(5, 1));
    sender
        .peers()
        .send(
            cluster.leader(),
            ToShard.topic(0),
            new ToShard.Numbered(
                    stripe, 7, ToShard.NO_STREAM, List.of(lacked), 1, 1, empty.toBytes())
                .toBytes());
    runTo(cluster, 2500);
    assertThat(answers).noneMatch(FromShard.Ack.class::isInstance);

    byte[] claim = new ToShard.Claim(stripe, lacked).toBytes();
    sender.peers().send(cluster.leader(), ToShard.topic(0), claim);
    runTo(cluster, 3000);
    assertThat(answers).contains(new FromShard.Forgotten(0, lacked.position()));
    assertThat(cluster.await(cluster.queries().now()).positions().getFirst())
        .as("readers may hold any earlier position")
        .isGreaterThan(World.START_MS * 1000);
  }

  @Test
  void aSeedRepeatsExactly() {
    Set<Long> fingerprints = new HashSet<>();
    for (int run = 0; run < 2; run++) {
      ShardCluster cluster = new ShardCluster(10, 2, 10);
      cluster.watch(0, cluster.queries().start());
      cluster.fleet.emit(0, 100, cluster.world.wallMs());
      runTo(cluster, 12_000);
      fingerprints.add(cluster.world.fingerprint());
    }
    assertThat(fingerprints).hasSize(1);
  }

  @Test
  void aNewMemberFetchesTheLedger() {
    ShardCluster cluster = new ShardCluster(7, 1, 30);
    runTo(cluster, 33_000);
    List<Feed.Item> whole = cluster.watch(0, cluster.queries().start());
    cluster.world.runFor(500);
    cluster.world.machine(2).crash();
    cluster.tiers.remove(2);
    replaceNodeTwo(cluster);
    cluster.world.network().isolate(3);
    List<Feed.Item> own = cluster.watch(3, cluster.queries().start());
    cluster.world.runFor(3000);
    assertThat(own).isNotEmpty().isEqualTo(whole);
  }

  @Test
  void aRemovedMemberThatHasRestartedStillGivesItsLedger() {
    ShardCluster cluster = new ShardCluster(7, 1, 30);
    runTo(cluster, 33_000);
    List<Feed.Item> whole = cluster.watch(cluster.outsider, cluster.queries().start());
    cluster.world.runFor(500);
    replaceNodeTwo(cluster);
    cluster.world.machine(2).restart();
    cluster.world.runFor(1000);
    assertThat(cluster.tier(2).groups()).isEmpty();

    cluster
        .world
        .network()
        .dropIf((from, to, topic, _) -> topic.startsWith("ledger") && from != 2 && to != 2);
    cluster.world.machine(1).disk().wipe();
    cluster.world.machine(1).restart();
    cluster.awaitServing();
    cluster.world.network().isolate(1);
    List<Feed.Item> own = cluster.watch(1, cluster.queries().start());
    cluster.world.runFor(3000);
    assertThat(own).isNotEmpty().isEqualTo(whole);
  }

  private static void replaceNodeTwo(ShardCluster cluster) {
    Placement old = cluster.placement;
    cluster.placement =
        new Placement(
            2,
            old.nodes(),
            1,
            old.squadReplicas(),
            List.of(List.of(0, 1, 3)),
            old.controlMembers(),
            old.shardOfPlace());
    cluster.tiers.values().forEach(tier -> tier.apply(cluster.placement));
    cluster.awaitServing();
    cluster.world.runFor(2000);
  }

  @Test
  void aFeedResumesFromAnyCursorOfItsOwnCluster() {
    ShardCluster cluster = new ShardCluster(8, 2, 5);
    List<Feed.Item> whole = cluster.watch(0, cluster.queries().start());
    runTo(cluster, 8000);
    Cursor middle = Cursor.parse(whole.get(20).cursor().text());
    List<Feed.Item> rest = cluster.watch(4, middle);
    cluster.world.runFor(1000);
    assertThat(rest)
        .noneMatch(item -> middle.covers(item.cursor()))
        .extracting(Feed.Item::verdict)
        .containsExactlyInAnyOrderElementsOf(
            whole.stream().skip(21).map(Feed.Item::verdict).toList());
    assertThatThrownBy(() -> cluster.queries().feed(Cursor.start(99, 2)))
        .hasMessageContaining("another cluster");
    assertThatThrownBy(() -> Cursor.parse("no cursor")).isInstanceOf(MalformedException.class);
  }

  private static void runTo(ShardCluster cluster, long missionMs) {
    cluster.world.runFor(START_MS + missionMs - cluster.world.wallMs());
  }

  private static List<Rollup> rollups(ShardCluster cluster, Rollup.Level level) {
    return cluster.await(cluster.queries().rollups(level, Selection.ALL));
  }
}
