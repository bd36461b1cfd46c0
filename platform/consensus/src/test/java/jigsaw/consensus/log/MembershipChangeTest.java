package jigsaw.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.message.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import jigsaw.consensus.SimCluster;
import jigsaw.core.bytes.ByteReader;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;

/** A working member is replaced, and something goes wrong in the middle of it. */
public class MembershipChangeTest {
  private static final int NEWCOMER = 3;
  private static final int SEEDS = Integer.getInteger("changeSeeds", 1);

  /** The parts in the change. Either the leader or a follower is the one that leaves. */
  private record Cast(int leader, int stayer, int leaver) {}

  @Test
  void aLeaderCutOffAmongFourVotersCannotUndoWhatTheOthersCommit() {
    for (long seed = 1; seed <= 20; seed++) {
      SimCluster cluster = new SimCluster(seed, 2_000);
      World world = cluster.world;
      Cast cast = beginChange(cluster, false);
      assertThat(world.runUntil(() -> voters(cluster, cast.leader) == 4, 10_000)).isTrue();
      world.network().isolate(cast.leader);

      // The stayer helps to elect one of the other two, and hears nothing from them after that.
      AtomicBoolean voted = new AtomicBoolean();
      world
          .network()
          .dropIf(
              (from, to, topic, message) -> {
                voted.compareAndSet(false, from == cast.stayer && grantsVote(topic, message));
                return voted.get() && to == cast.stayer && from != cast.leader;
              });
      world.runUntil(voted::get, 3_000);
      world.runFor(20);
      cluster.keepBusy(5);
      world.runFor(20);
      world.network().heal(cast.leader, cast.stayer);
      world.network().heal(cast.stayer, cast.leader);
      world.runFor(1_500);

      world.network().dropIf((_, _, _, _) -> false);
      assertThat(finish(cluster)).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void twoOfFourVotersCommitNothingAndServeNoRead() {
    SimCluster cluster = new SimCluster(1, 2_000);
    Cast cast = beginChange(cluster, false);
    World world = cluster.world;

    assertThat(world.runUntil(() -> voters(cluster, cast.leader) == 4, 10_000)).isTrue();
    cluster.place(List.of(0, 1, 2, NEWCOMER));
    world.runFor(1_000);
    assertThat(voters(cluster, cast.leader)).isEqualTo(4);

    split(world, cast.leader, NEWCOMER);
    int acknowledged = cluster.acknowledged;
    cluster.propose(cast.leader);
    cluster.read(cast.leader);
    world.runFor(2_000);
    assertThat(cluster.acknowledged).isEqualTo(acknowledged);
    assertThat(cluster.readsServed).isZero();
  }

  @Test
  void anyOneMachineMayFailAtAnyStepAndCommitsGoOn() {
    List<String> failed = new ArrayList<>();
    for (int node = 0; node <= NEWCOMER; node++) {
      int victim = node;
      atEveryStep(
          failed,
          "node " + victim + " is cut off",
          (cluster, _) -> {
            cluster.world.network().isolate(victim);
            int before = cluster.acknowledged;
            cluster.world.runFor(1_000);
            int afterFailover = cluster.acknowledged;
            cluster.world.runFor(500);
            cluster.check(
                cluster.acknowledged > Math.max(before, afterFailover), "commits stopped");
          });
      atEveryStep(
          failed,
          "node " + victim + " loses its disk",
          (cluster, _) -> {
            cluster.world.machine(victim).disk().wipe();
            cluster.world.machine(victim).restart();
          });
    }
    assertThat(failed).isEmpty();
  }

  @Test
  void theLeaderMayBeCutOffAtAnyStepAndTheRestSplitAnyWay() {
    List<String> failed = new ArrayList<>();
    for (int offset = 1; offset <= NEWCOMER; offset++) {
      int partner = offset;
      atEveryStep(
          failed,
          "the leader is left with the node " + partner + " after it",
          (cluster, cast) -> {
            World world = cluster.world;
            world.network().isolate(cast.leader);
            long term = cluster.group(cast.leader).status().term();
            world.runUntil(() -> highestTerm(cluster) > term, 1_000);
            world.network().heal();
            split(world, cast.leader, (cast.leader + partner) % 4);
            world.runFor(1_000);
          });
    }
    assertThat(failed).isEmpty();
  }

  /** A step is any change in who leads or votes, as any member sees it. */
  @Test
  void aLeaverThatIsOnlyALittleBehindStaysUntilItsSuccessorVotes() {
    for (long seed = 1; seed <= 10; seed++) {
      SimCluster cluster = new SimCluster(seed, 2_000);
      Cast cast = beginChange(cluster, true);
      cluster.keepBusy(5);
      World world = cluster.world;
      // It hands over, and its word that it is ready takes a while to reach the new leader.
      world
          .network()
          .dropIf((from, _, topic, message) -> from == cast.leaver && isReady(topic, message));
      world.runUntil(() -> !cluster.group(cast.leaver).leading(), 1_000);
      world.runUntil(
          () ->
              cluster.group(cast.stayer).leading()
                  || cluster.group((cast.stayer + 1) % 3).leading(),
          1_000);
      world.machine(cast.leaver).disk().holdSyncs(100);

      boolean tooFew =
          world.runUntil(() -> IntStream.range(0, 3).anyMatch(n -> voters(cluster, n) == 2), 600);

      assertThat(tooFew).as("seed %d", seed).isFalse();
      assertThat(finish(cluster)).isEmpty();
    }
  }

  private static boolean isReady(String topic, byte[] message) {
    ByteReader in = new ByteReader(message);
    return topic.equals("raft-g") && kindOf(in) == Channel.Kind.READY;
  }

  public static Channel.Kind kindOf(ByteReader in) {
    in.raw(1 + 2 * Long.BYTES);
    return in.choice(Channel.Kind.values());
  }

  private static void atEveryStep(
      List<String> failed, String name, BiConsumer<SimCluster, Cast> fault) {
    for (long seed = 1; seed <= 2L * SEEDS; seed++) {
      boolean ended = false;
      for (int step = 0; !ended; step++) {
        SimCluster cluster = new SimCluster(seed, 20);
        Cast cast = beginChange(cluster, seed % 2 == 0);
        cluster.keepBusy(25);
        for (int passed = 0; passed < step && !ended; passed++) {
          String seen = views(cluster);
          ended = !cluster.world.runUntil(() -> !views(cluster).equals(seen), 500);
        }
        fault.accept(cluster, cast);
        for (String broken : finish(cluster)) {
          failed.add("seed %d, step %d, %s: %s".formatted(seed, step, name, broken));
        }
        assertThat(!ended || step > 5).as("the change has several steps").isTrue();
      }
    }
  }

  private static Cast beginChange(SimCluster cluster, boolean leaderLeaves) {
    cluster.awaitLeader();
    cluster.world.runFor(500);
    int leader = cluster.leader();
    assertThat(cluster.commit(30)).isTrue();
    Cast cast = new Cast(leader, (leader + 1) % 3, leaderLeaves ? leader : (leader + 2) % 3);
    cluster.place(
        IntStream.rangeClosed(0, NEWCOMER).filter(n -> n != cast.leaver).boxed().toList());
    cluster.addMachine();
    return cast;
  }

  /** Heals the network, and returns the invariants that broke. */
  private static List<String> finish(SimCluster cluster) {
    cluster.world.network().heal();
    List<Integer> wanted = cluster.placement.members();
    int target = cluster.agreedCount() + 3;
    cluster.check(
        cluster.world.runUntil(
            () ->
                cluster.allCaughtUp(target)
                    && wanted.stream()
                        .allMatch(node -> cluster.group(node).status().voters().equals(wanted)),
            10_000),
        "the change did not end");
    return cluster.broken;
  }

  private static void split(World world, int one, int partner) {
    for (int other = 0; other <= NEWCOMER; other++) {
      if (other != one && other != partner) {
        for (int node : List.of(one, partner)) {
          world.network().cut(node, other);
          world.network().cut(other, node);
        }
      }
    }
  }

  private static String views(SimCluster cluster) {
    return IntStream.rangeClosed(0, NEWCOMER)
        .mapToObj(node -> cluster.group(node).status())
        .map(status -> List.of(status.serving(), status.leader(), status.voters()))
        .toList()
        .toString();
  }

  private static long highestTerm(SimCluster cluster) {
    return IntStream.rangeClosed(0, NEWCOMER)
        .mapToLong(node -> cluster.group(node).status().term())
        .max()
        .orElseThrow();
  }

  private static int voters(SimCluster cluster, int node) {
    return cluster.group(node).status().voters().size();
  }

  private static boolean grantsVote(String topic, byte[] message) {
    if (!topic.equals("raft-g")) {
      return false;
    }
    ByteReader in = new ByteReader(message);
    return kindOf(in) == Channel.Kind.RAFT
        && new MessageCodec("g").read(0, in) instanceof VoteResponse vote
        && vote.isGranted();
  }
}
