package jigsaw.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Y restarts while Z is silent and X stays up. */
class PairingTest {
  private static final int WITHIN_MS = 15_000;

  private final SimCluster cluster = new SimCluster(1, 25);
  private final World world = cluster.world;
  private final int x = cluster.awaitLeader();
  private final int y = (x + 1) % 3;
  private final int z = (x + 2) % 3;

  @AfterEach
  void nothingIsLost() {
    assertThat(cluster.broken).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"OWN, false", "OLD, false", "EMPTY, false", "OWN, true", "OLD, true", "EMPTY, true"})
  void eachOfAPairRestartsInTurnWithAnyDisk(String disk, boolean leaderFirst) {
    List<Drive.Image> old = world.machines().stream().map(one -> one.disk().image()).toList();
    assertThat(cluster.commit(30)).isTrue();
    world.machine(z).crash();
    for (int node : leaderFirst ? List.of(x, y, x) : List.of(y, y, x)) {
      awaitPair(x, y);
      assertThat(cluster.commit(30)).isTrue();
      world.machine(node).crash();
      switch (disk) {
        case "OLD" -> world.machine(node).disk().restore(old.get(node));
        case "EMPTY" -> world.machine(node).disk().wipe();
        default -> {}
      }
      world.runFor(2000);
      world.machine(node).restart();
      assertThat(cluster.commit(1)).isTrue();
    }
    world.machine(z).restart();
    assertThat(world.runUntil(() -> cluster.allCaughtUp(123), 5000)).isTrue();
  }

  @Test
  void itGrowsAgainSoThatTheThirdCanStandInForEither() {
    pairUp();
    world.network().heal();
    world.runFor(300);
    world.machine(x).crash();
    assertThat(cluster.commit(5)).isTrue();
  }

  /** Otherwise Y would forget those commits, and X would vouch for it all the same. */
  @Test
  void aPromisedMemberCommitsNothingWithTheThirdEvenAfterARestart() {
    pairUp();
    restartY();
    assertThat(cluster.commit(1)).isTrue();
    world.network().heal();
    world.network().isolate(x);
    assertThat(cluster.commit(1)).isFalse();
    assertThat(cluster.group(y).status().awaited()).containsExactly(x);

    world.machine(z).crash();
    world.machine(y).disk().wipe();
    world.machine(y).restart();
    world.network().heal();
    assertThat(cluster.commit(5)).isTrue();
  }

  @Test
  void aPromiseBindsARunWhoseGateHeardEverybody() {
    pairUp();
    world.network().heal();
    world.machine(y).crash();
    world.network().dropIf((from, to, topic, _) -> topic.endsWith("-calls") && from + to == x + y);
    world.machine(y).restart();
    assertThat(world.runUntil(() -> cluster.group(y).serving(), 5000)).isTrue();
    world.network().isolate(x);
    assertThat(cluster.commit(1)).isFalse();
  }

  @Test
  void twoDisksFromTheTimeOfThePairDoNotOutvoteTheThird() {
    pairUp();
    Drive.Image ofX = world.machine(x).disk().image();
    Drive.Image ofY = world.machine(y).disk().image();
    world.network().heal();
    assertThat(cluster.commit(10)).isTrue();
    assertThat(world.runUntil(() -> cluster.allCaughtUp(15), 5000)).isTrue();

    world.network().isolate(z);
    world.machine(x).disk().restore(ofX);
    world.machine(y).disk().restore(ofY);
    world.machine(x).restart();
    world.machine(y).restart();
    world.runFor(WITHIN_MS);
    assertThat(cluster.group(x).status().awaited()).containsExactly(z);
    world.network().heal();
    assertThat(cluster.commit(1)).isTrue();
  }

  @Test
  void nobodyVouchesWhoLacksWhatTheOthersCommitted() {
    world.network().dropIf((_, to, topic, _) -> to == x && !topic.endsWith("-calls"));
    world.runFor(2000);
    assertThat(cluster.commit(5)).isTrue();
    world.machine(z).crash();
    world.runFor(WITHIN_MS);
    assertThat(cluster.group(x).status().vouchesFor()).isEmpty();

    world.machine(y).disk().wipe();
    world.machine(y).restart();
    world.network().dropIf((_, _, _, _) -> false);
    assertThat(cluster.commit(1)).isFalse();
    world.machine(z).restart();
    assertThat(cluster.commit(1)).isTrue();
  }

  /** Four voters could remove X unawares, and Y then pass its next gate without X. */
  @Test
  void aMemberThatMayHaveBeenRemovedVouchesNoMore() {
    world.network().cut(y, z);
    assertThat(world.runUntil(() -> vouches(x, y), WITHIN_MS)).isTrue();
    world.network().dropIf((from, _, topic, _) -> from == y && topic.endsWith("-calls"));
    world.network().heal();
    cluster.addMachine();
    cluster.place(List.of(x, y, 3));
    assertThat(world.runUntil(() -> cluster.group(x).status().voters().contains(3), 5000)).isTrue();
    assertThat(vouches(x, y)).isFalse();
  }

  @Test
  void aPartnerThatFailsBeforeTheTimeIsUpGetsNoPromise() {
    assertThat(world.runUntil(() -> cluster.allCaughtUp(0), 5000)).isTrue();
    world.network().isolate(z);
    world.runFor(9000);
    world.machine(x).crash();
    world.runFor(WITHIN_MS);
    world.network().heal();
    assertThat(cluster.commit(1)).isTrue();
  }

  @Test
  void aPartnerThatRestartsHasForgottenThePromise() {
    pairUp();
    world.machine(x).crash();
    world.network().heal();
    assertThat(cluster.commit(1)).isFalse();
    world.machine(x).restart();
    assertThat(cluster.commit(1)).isTrue();
  }

  @Test
  void theOverrideFreesAMemberWhosePartnerIsGoneAndLosesNothing() {
    pairUp();
    world.machine(x).crash();
    world.network().heal();
    world.runFor(2000);
    assertThat(cluster.group(y).status().waitingFor()).contains("n" + (x + 1), "loses nothing");
    List<String> said = new ArrayList<>();
    cluster.group(y).overrideGate(said::add);
    assertThat(cluster.commit(1)).isTrue();
    assertThat(said).singleElement().asString().contains("goes on without n" + (x + 1));
  }

  @Test
  void aPairTakesInASpareAndRestartsMeanwhile() {
    pairUp();
    cluster.place(List.of(x, y, 3));
    assertThat(world.runUntil(() -> cluster.group(y).status().voters().size() == 2, 5000)).isTrue();
    world.machine(y).disk().wipe();
    restartY();
    assertThat(cluster.commit(1)).isTrue();
    cluster.addMachine();
    assertThat(world.runUntil(() -> cluster.group(3).status().voters().contains(3), WITHIN_MS))
        .isTrue();
    world.runFor(500);
    world.machine(x).crash();
    assertThat(cluster.commit(1)).isTrue();
  }

  /**
   * The leader sends it nothing more, not even that change, and its node keeps it while it votes.
   */
  @Test
  void aRemovedMemberLearnsOfThatFromItsCalls() {
    cluster.addMachine();
    cluster.place(List.of(x, y, 3));
    world.runFor(5000);
    assertThat(cluster.group(z).status().voters()).doesNotContain(z);

    cluster.place(List.of(x, y, z));
    world.runFor(5000);
    assertThat(cluster.group(z).status().voters()).containsExactlyInAnyOrder(x, y, z);
  }

  /** Bound to Y, it could not take Y's place. */
  @Test
  void aRemovedMemberThatHearsOnlyOneOtherPromisesItNothing() {
    assertThat(world.runUntil(() -> cluster.allCaughtUp(0), 5000)).isTrue();
    world.network().isolate(z);
    cluster.addMachine();
    cluster.place(List.of(x, y, 3));
    world.runFor(WITHIN_MS);
    world.network().heal();
    world.network().cut(x, z);
    world.runFor(WITHIN_MS);

    world.machine(y).crash();
    world.network().heal();
    cluster.place(List.of(x, z, 3));
    assertThat(world.runUntil(() -> cluster.group(x).status().voters().contains(z), WITHIN_MS))
        .isTrue();
  }

  @Test
  void aRevokedPartnerThatRunsOnDoesNotUndoWhatTheOthersCommitted() {
    assertThat(brokenAfterForgettingARevocation(true)).isEmpty();
  }

  @Test
  void norIfTheThirdIsSilentToo() {
    assertThat(brokenAfterForgettingARevocation(false)).isEmpty();
  }

  @Test
  void aRevocationIsNoWordThatThePartnerHasStopped() {
    pairUp();
    world.machine(x).crash();
    world.network().heal();
    for (int node : List.of(y, z)) {
      cluster.group(node).moveTo(1, SimCluster.FOUNDERS, 3, Set.of(x));
    }
    world.runFor(2000);
    assertThat(cluster.group(y).status().waitingFor()).contains("n" + (x + 1), "override-gate");
    cluster.group(y).overrideGate(_ -> {});
    assertThat(cluster.commit(1)).isTrue();
  }

  /** X is cut off and revoked, but runs on. Y's whole machine then goes back to before that. */
  private List<String> brokenAfterForgettingARevocation(boolean thirdAnswers) {
    pairUp();
    Drive.Image before = world.machine(y).disk().image();
    world.network().heal();
    world.network().isolate(x);
    for (int node : List.of(y, z)) {
      cluster.group(node).moveTo(1, SimCluster.FOUNDERS, 3, Set.of(x));
    }
    world.runFor(2000);
    if (thirdAnswers) {
      // Even the operator's false word that X has stopped must do no harm then.
      cluster.group(y).overrideGate(_ -> {});
    }
    boolean committed = cluster.commit(5);
    assertThat(committed || !thirdAnswers).isTrue();

    world.machine(y).disk().restore(before);
    world.network().heal();
    if (!thirdAnswers) {
      world.network().isolate(z);
    }
    world.machine(y).restart();
    world.runFor(2000);
    cluster.check(cluster.commit(1), "nothing commits");
    List<String> broken = List.copyOf(cluster.broken);
    cluster.broken.clear();
    return broken;
  }

  /** What X takes as leader meanwhile is refused when it steps down, so wait with proposals. */
  private void restartY() {
    world.machine(y).restart();
    world.runFor(100);
    assertThat(world.runUntil(() -> cluster.group(y).serving(), 2000)).isTrue();
  }

  private void pairUp() {
    assertThat(world.runUntil(() -> cluster.allCaughtUp(0), 5000)).isTrue();
    world.network().isolate(z);
    awaitPair(x, y);
    assertThat(cluster.commit(5)).isTrue();
  }

  private void awaitPair(int one, int other) {
    assertThat(world.runUntil(() -> vouches(one, other) && vouches(other, one), WITHIN_MS))
        .isTrue();
  }

  private boolean vouches(int voucher, int node) {
    return cluster.group(voucher).status().vouchesFor().contains(node);
  }
}
