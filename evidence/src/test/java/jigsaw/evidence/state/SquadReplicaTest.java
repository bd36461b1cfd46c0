package jigsaw.evidence.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.lang.reflect.Modifier;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.store.DiskStore;
import jigsaw.host.Loop;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.summary.SquadFold;
import jigsaw.wire.Membership;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SquadReplicaTest {
  private static final Membership FIRST = Membership.first(List.of(0, 1, 2));

  private final Rulebook rulebook = new Rulebook(Field.mission(Field.agent("a", 0)));
  private final SimHost host = new World(1).addMachine().host();
  private final Loop loop = host.newLoop("stripe");
  private final SquadFold fold =
      new SquadFold(rulebook, 0, DiskStore.open(host, loop, "store"), new ReportOutbox());
  private final StripeContext stripe =
      new StripeContext(
          0,
          loop,
          host.clock(),
          host.peers(),
          _ -> {},
          new AtomicReference<>(rulebook),
          host.newRandom(),
          new Scheduler(loop),
          new Counters());

  /** A row takes a replica to a role, and gives the role after each step from there. */
  @ParameterizedTest
  @CsvSource({
    // activate, foldWith, caughtUp, standBy, drop
    "standBy, LOADING - - STANDBY DROPPED",
    "activate, - CATCHING_UP - STANDBY -",
    "activate foldWith, - CATCHING_UP FOLDING STANDBY -",
    "activate foldWith caughtUp, - CATCHING_UP - STANDBY -",
    "drop, - - - - -"
  })
  void onlyTheListedRolesFollowEachOther(String path, String outcomes) {
    assertThat(Stream.of("activate", "foldWith", "caughtUp", "standBy", "drop"))
        .map(step -> roleAfter(path + " " + step))
        .containsExactly(outcomes.split(" ", -1));
  }

  @Test
  void anEpochNeverGoesBackAndOnlyAMoveIsCaughtUpFor() {
    SquadReplica squad = new SquadReplica(stripe, 0);
    PeerChannels channels = new PeerChannels(stripe);
    squad.enter(FIRST, 1, channels::peer);
    assertThatIllegalStateException().isThrownBy(squad::catchUpForMove);

    squad.enter(FIRST.begin(2, 3), 1, channels::peer);
    squad.catchUpForMove();
    assertThat(squad.isReconciled()).as("only a learner is reconciled by that").isFalse();
    assertThatIllegalStateException().isThrownBy(() -> squad.enter(FIRST, 1, channels::peer));
  }

  @Test
  void allThatCanBeAssignedIsPrivate() {
    assertThat(Stream.of(SquadReplica.class, AgentReplica.class))
        .flatMap(type -> List.of(type.getDeclaredFields()))
        .allMatch(field -> (field.getModifiers() & (Modifier.PRIVATE | Modifier.FINAL)) != 0);
  }

  private String roleAfter(String steps) {
    SquadReplica squad = new SquadReplica(stripe, 0);
    try {
      for (String step : steps.split(" ", -1)) {
        switch (step) {
          case "activate" -> squad.activate();
          case "foldWith" -> squad.foldWith(fold);
          case "caughtUp" -> squad.caughtUp();
          case "standBy" -> squad.standBy();
          default -> squad.drop();
        }
      }
      return squad.role().name();
    } catch (IllegalStateException refused) {
      return "-";
    }
  }
}
