package jigsaw.shard.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import jigsaw.consensus.Group;
import jigsaw.consensus.StateMachine;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.decide.TaskScope;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.shard.PostedFleet;
import jigsaw.shard.ledger.Ledger;
import jigsaw.shard.state.Entry;
import jigsaw.shard.state.ShardConfig;
import jigsaw.shard.state.ShardHead;
import jigsaw.shard.state.ShardState;
import jigsaw.shard.state.StateLoop;
import jigsaw.wire.GroupSettings;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When what was read from a draft may leave its member, in a group of one. */
class ProposerTest {
  private final World world = new World(1);
  private final SimHost host = world.addMachine().host();
  private final Group group =
      Group.open(host, host.peers(), "shard", List.of(0), new GroupSettings(50, 1000));
  private final ShardState state = emptyState();
  private final ShardHead head = new ShardHead(state.head());
  private final StateLoop stateLoop = new StateLoop(group.loop(), host.newWorker("state"), state);
  private final Proposer proposer =
      new Proposer(0, group, head, stateLoop, host.peers(), () -> false, () -> {});
  private final List<String> sent = new ArrayList<>();

  @BeforeEach
  void lead() {
    group.start(new Machine());
    assertThat(world.runUntil(group::leading, 10_000)).isTrue();
    openDraft();
  }

  @Test
  void aLetterWaitsForWhatWasDecidedBeforeIt() {
    onLoop(
        () -> {
          decideWithoutSending();
          proposer.onceCommitted().execute(() -> sent.add("letter"));
        });
    assertThat(sent).isEmpty();

    onLoop(proposer::send);
    assertThat(sent).containsExactly("letter");
  }

  @Test
  void aLetterFromADroppedDraftDoesNotLeaveUnderTheNext() {
    Executor former = proposer.onceCommitted();
    onLoop(
        () -> {
          decideWithoutSending();
          proposer.dropDraft();
        });
    openDraft();

    onLoop(
        () -> {
          former.execute(() -> sent.add("of the dropped draft"));
          proposer.onceCommitted().execute(() -> sent.add("of the next"));
        });

    assertThat(sent).containsExactly("of the next");
  }

  private void openDraft() {
    onLoop(proposer::followRole);
    assertThat(proposer.hasDraft()).isTrue();
  }

  private void decideWithoutSending() {
    proposer.hold(
        new Entry(
            world.wallMs(),
            Entry.NOTHING_URGENT,
            List.of(),
            List.of(),
            List.of(),
            0,
            TaskScope.ALL),
        _ -> {});
  }

  private void onLoop(Runnable task) {
    group.loop().execute(task);
    world.runFor(500);
  }

  private ShardState emptyState() {
    PostedFleet fleet = new PostedFleet(World.START_MS, 6);
    List<Placement.Node> nodes =
        Collections.nCopies(3, new Placement.Node("n", "site", "host", 1, 2, 3));
    ShardConfig config =
        new ShardConfig(1, fleet.rules, PlacementPlanner.plan(fleet.mission(), nodes, 1));
    return new ShardState(0, config, () -> config, new Ledger(host.disk("ledger")));
  }

  private final class Machine implements StateMachine {
    @Override
    public void apply(long index, byte[] entry) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void apply(long index, byte[] entry, Runnable applied) {
      stateLoop.follow(head, entry, () -> {}, applied);
    }

    @Override
    public Image snapshot() {
      return state.snapshot()::toBytes;
    }

    @Override
    public void restore(byte[] snapshot, Runnable complete) {
      throw new UnsupportedOperationException();
    }
  }
}
