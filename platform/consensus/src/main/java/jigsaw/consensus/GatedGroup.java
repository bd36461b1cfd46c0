package jigsaw.consensus;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import jigsaw.consensus.log.Channel;
import jigsaw.consensus.log.Committed;
import jigsaw.consensus.log.GateAnswer;
import jigsaw.consensus.log.Leader;
import jigsaw.consensus.log.RaftSnapshot;
import jigsaw.consensus.log.Standing;
import jigsaw.consensus.log.TargetMembers;
import jigsaw.consensus.log.Witness;
import jigsaw.consensus.timing.Echoes;
import jigsaw.core.probe.RareBranch;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.host.Slices;
import jigsaw.wire.GroupSettings;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's life: it reads its disk, waits at the {@link Gate}, and runs as a {@link RaftMember}.
 */
final class GatedGroup implements Group {
  private static final Logger LOG = LoggerFactory.getLogger(GatedGroup.class);

  private final String name;
  private final List<Integer> founders;
  private final List<Integer> remembered;
  private final Loop loop;
  private final RaftMember.Parts parts;
  private @Nullable StateMachine machine;
  private @Nullable Gate gate;
  private @Nullable RaftMember member;
  private final Set<Integer> revoked = new TreeSet<>();
  private TargetMembers wanted = TargetMembers.NONE;
  private BooleanSupplier unused = () -> false;
  private int nodeCount;
  private boolean overridden;
  private boolean closed;
  private volatile boolean leading;
  private volatile GroupStatus status;

  GatedGroup(
      Host host,
      Peers peers,
      String name,
      List<Integer> members,
      GroupSettings settings,
      @Nullable Disk witnesses) {
    this.name = name;
    remembered = peers.rememberedMembers(name);
    founders = members.stream().sorted().toList();
    String label = labelOf(name);
    loop = host.newLoop(label);
    RandomGenerator random = host.newRandom();
    Loop watcher = host.newLoop(label + "-alive");
    Channel channel = new Channel(peers, label, loop, random);
    HistoryStore store =
        new HistoryStore(
            host.disk(label),
            new Witness(witnesses, label),
            loop,
            host.newWorker(label + "-syncs"));
    parts =
        new RaftMember.Parts(
            name,
            settings,
            loop,
            new Slices(loop),
            host.newWorker(label + "-snapshots"),
            random,
            channel,
            new KeepAlive(peers, label + "-alive", watcher, settings.heartbeatMs()),
            new Echoes(peers, label + "-echo", watcher),
            new Pairing(
                channel, store, settings, node -> Objects.requireNonNull(machine).onRejoined(node)),
            store);
    status = idle(name, founders, List.of(), "is reading its disk");
  }

  static String labelOf(String name) {
    return "raft-" + name;
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public Slices slices() {
    return parts.slices();
  }

  @Override
  public void admitNewcomerWhile(BooleanSupplier hasHadNoWork) {
    unused = hasHadNoWork;
  }

  @Override
  public void start(StateMachine started) {
    loop.execute(() -> recover(started));
    // Not on the loop, where a closed member could take the topic back from its successor.
    parts.channel().listen();
  }

  @Override
  public void propose(byte[] entry, Consumer<Boolean> committed) {
    if (member == null) {
      loop.execute(() -> committed.accept(false));
    } else {
      member.propose(entry, committed);
    }
  }

  @Override
  public void read(Consumer<Boolean> current) {
    if (member == null || !member.serving()) {
      loop.execute(() -> current.accept(false));
    } else {
      member.read(current);
    }
  }

  @Override
  public void handOver() {
    loop.execute(
        () -> {
          if (member != null) {
            member.handOver();
          }
        });
  }

  @Override
  public void stepDown() {
    if (member != null) {
      member.stepDown();
    }
  }

  @Override
  public int leader() {
    return status.leader();
  }

  @Override
  public boolean leading() {
    return leading;
  }

  @Override
  public boolean serving() {
    return status.serving();
  }

  @Override
  public GroupStatus status() {
    return status;
  }

  @Override
  public void moveTo(
      long placementVersion, List<Integer> members, int nodes, Set<Integer> nowRevoked) {
    TargetMembers goal = new TargetMembers(placementVersion, List.copyOf(members));
    loop.execute(
        () -> {
          wanted = wanted.orNewer(goal);
          nodeCount = Math.max(nodeCount, nodes);
          shutOut(nowRevoked);
        });
  }

  @Override
  public void overrideGate(Consumer<String> outcome) {
    loop.execute(
        () -> {
          String result =
              "This member of group %s %s."
                  .formatted(name, gate == null ? overridePairing() : gate.override());
          RareBranch.GATE_IS_OVERRIDDEN.reached();
          LOG.warn("An operator overrode the gate. {}", result);
          outcome.accept(result);
        });
  }

  private String overridePairing() {
    List<Integer> awaited = parts.pairing().awaited();
    if (member == null || awaited.isEmpty()) {
      return "is not at the gate, so nothing was done";
    }
    parts.pairing().override();
    return ("goes on without %s, and holds all that the two committed. If that node is in fact"
            + " running, restart it before any other")
        .formatted(parts.channel().nameOf(awaited.getFirst()));
  }

  /** Its {@link GateResponder} goes on answering, since others may still count it as a voter. */
  @Override
  public void close() {
    loop.execute(
        () -> {
          RaftMember stopped = member;
          closed = true;
          member = null;
          if (gate != null) {
            gate.end();
            gate = null;
          }
          publish(idle(name, List.of(), List.of(), "has left the group"), false);
          if (stopped != null) {
            stopped.stop();
          }
          parts.channel().on(Channel.Kind.RAFT, (node, message) -> {});
          parts.store().close();
        });
  }

  private void recover(StateMachine started) {
    if (closed) {
      return;
    }
    machine = started;
    parts.channel().onNewRun(this::onNewRun);
    parts.store().recover(name);
    Set<Integer> shutOutOnDisk = parts.store().shutOutNodes();
    shutOut(shutOutOnDisk);
    GateResponder responder =
        new GateResponder(
            parts.channel(),
            loop,
            parts.store(),
            () -> GateAnswer.ofNothing(founders, wanted.members()),
            asker ->
                new Standing(
                    member != null,
                    overridden,
                    wanted.placementVersion(),
                    nodeCount,
                    parts.store().witnessed(),
                    parts.pairing().heldOf(asker)));
    RaftHistory own =
        Objects.requireNonNullElse(
            parts.store().history(),
            new RaftHistory(0, RaftSnapshot.founding(founders), List.of(), Committed.NOTHING));
    gate =
        new Gate(
            parts.channel(),
            parts.settings().heartbeatMs(),
            parts.random(),
            own,
            responder,
            shutOutOnDisk,
            parts.store()::beginWitness,
            this::pass);
    gate.alsoAsk(founders);
    gate.remember(remembered);
    gate.start();
    responder.start();
    parts.pairing().listen();
    tick();
  }

  private void onNewRun(int node) {
    parts.pairing().onNewRun(node);
    if (gate != null) {
      gate.onNewRun(node);
    }
    Objects.requireNonNull(machine).onNewRun(node);
  }

  /** The vote for itself stands in for any that it cast in this term and has forgotten. */
  private void pass(Gate.Passage passage) {
    RaftHistory history = passage.history();
    overridden = passage.overridden();
    if (passage.mayLackCommits()) {
      RareBranch.GATE_OPENS_ON_POSSIBLE_LOSS.reached();
      LOG.warn("Two members of group {} may have lost entries that no other has", name);
      Objects.requireNonNull(machine).onCommitsInDoubt();
    }
    if (overridden || passage.mostHeldNothing()) {
      Objects.requireNonNull(machine).onStartFromMinority(overridden);
    }
    parts.store().adopt(history, parts.channel().self(), passage.mayLackCommits());
    parts.pairing().start(passage);
    gate = null;
    member = new RaftMember(parts, history, Objects.requireNonNull(machine), this::noticeRole);
    revoked.forEach(parts.store()::shutOut);
    member.start();
    if (passage.fromRunningMembers()) {
      machine.onRejoined(parts.channel().self());
    }
  }

  /** A disk that has not passed the gate may be old, and so is not told. */
  private void shutOut(Set<Integer> nodes) {
    revoked.addAll(nodes);
    revoked.forEach(parts.channel()::shutOut);
    if (member != null) {
      revoked.forEach(parts.store()::shutOut);
    }
  }

  private void tick() {
    if (gate != null) {
      gate.alsoAsk(wanted.members());
      gate.tick(unused.getAsBoolean());
    }
    if (member != null) {
      member.tick(wanted);
    }
    if (gate != null) {
      publish(idle(name, gate.voters(), gate.awaited(), gate.waitingFor()), false);
    } else if (member != null) {
      publish(member.status(name), member.leading());
    }
    if (!closed) {
      loop.schedule(parts.settings().heartbeatMs() * 1000L, this::tick);
    }
  }

  private void noticeRole() {
    if (member != null && differs(member.leader(), member.serving(), member.leading())) {
      publish(member.status(name), member.leading());
    }
  }

  private boolean differs(int nowLeader, boolean nowServing, boolean nowLeading) {
    return nowLeader != leader() || nowServing != serving() || nowLeading != leading;
  }

  private void publish(GroupStatus next, boolean nowLeading) {
    boolean changed = differs(next.leader(), next.serving(), nowLeading);
    if (nowLeading && !leading) {
      LOG.info("This node leads group {} in term {}", name, next.term());
    }
    status = next;
    leading = nowLeading;
    if (changed && machine != null) {
      machine.onRoleChange();
    }
  }

  private static GroupStatus idle(
      String name, List<Integer> voters, List<Integer> awaited, String waitingFor) {
    return new GroupStatus(
        name, false, Leader.NONE, 0, 0, voters, awaited, waitingFor, false, List.of());
  }
}
