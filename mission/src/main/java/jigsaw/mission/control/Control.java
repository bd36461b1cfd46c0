package jigsaw.mission.control;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import jigsaw.consensus.Checksummed;
import jigsaw.consensus.Group;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's link to the control group. Every node has one, and any thread may call it.
 *
 * <p>Each node keeps the latest configuration that it has seen on disk, and regularly tells others
 * its revision. That is its sign of life, and whoever knows a later revision answers with it. Only
 * committed configurations ever get into this exchange, so it needs no leader.
 */
public final class Control implements Administration {
  private static final Logger LOG = LoggerFactory.getLogger(Control.class);
  public static final String NAME = "control";
  private static final String FILE = "configuration";
  private static final int FORMAT = 2;
  private static final int MAX_OPEN_QUESTIONS = 4096;

  private enum Kind {
    ALIVE,
    CONFIGURATION,
    PROPOSAL,
    VERSION_QUESTION,
    VERSION_ANSWER
  }

  private final Host host;
  private final Peers peers;
  private final Configuration first;
  private final ControlSettings settings;
  private final Loop loop;
  private final Disk disk;
  private final Liveness liveness;
  private volatile boolean reconciled;
  private final List<Runnable> notices = new ArrayList<>();
  private final List<Commitment> commitments = new ArrayList<>();
  private final SequencedMap<Long, LongConsumer> questions = new LinkedHashMap<>();
  private volatile Configuration current;
  private volatile @Nullable Group member;
  private int lastTold;

  /**
   * Reads this node's last known configuration from disk. A damaged copy counts as none.
   *
   * @param first the configuration that the cluster was created with, the same on every node
   */
  public Control(Host host, Peers peers, Configuration first, ControlSettings settings) {
    this.host = host;
    this.peers = peers;
    this.first = first;
    this.settings = settings;
    loop = host.newWorker(NAME);
    disk = host.disk(NAME);
    liveness = new Liveness(settings.replaceAfterMs());
    List<ByteReader> stored = Checksummed.readAll(disk.readAll(FILE));
    current = stored.isEmpty() ? first : first.orLater(stored.getFirst());
    Group.whenSummoned(peers, NAME, loop, this::openMember);
    updateMember();
  }

  /** Says whether all this node's replicas are known to have caught up since it started. */
  public void setReconciled(boolean all) {
    reconciled = all;
  }

  /** Starts to follow the control group. */
  public void start() {
    peers.listen(NAME, loop, (node, _, message) -> receive(node, new ByteReader(message)));
    loop.execute(this::tick);
  }

  @Override
  public Configuration current() {
    return current;
  }

  @Override
  public CompletableFuture<AuditEntry> commit(Order order, Change change) {
    Commitment commitment = new Commitment(order, change, loop, this::current, this::forward);
    loop.execute(
        () -> {
          commitments.removeIf(earlier -> earlier.result().isDone());
          commitments.add(commitment);
          commitment.start();
        });
    return commitment.result();
  }

  /** Gives the listener, on its loop, the current configuration and then later ones, in order. */
  public void subscribe(Loop listenerLoop, Consumer<Configuration> listener) {
    Runnable notice =
        () -> {
          Configuration latest = current;
          listenerLoop.execute(() -> listener.accept(latest));
        };
    loop.execute(
        () -> {
          notices.add(notice);
          notice.run();
        });
  }

  /**
   * Asks the leader for the placement's version, by a linearizable read. Without a leader there is
   * no answer, so the caller must ask again.
   */
  public void askPlacementVersion(LongConsumer answer) {
    loop.execute(
        () -> {
          // Random, so that an answer to an earlier run of this node matches nothing.
          long id = host.newRandom().nextLong();
          questions.put(id, answer);
          if (questions.size() > MAX_OPEN_QUESTIONS) {
            questions.pollFirstEntry();
          }
          byte[] question = message(Kind.VERSION_QUESTION).int64(id).toBytes();
          current.placement().controlMembers().forEach(node -> peers.send(node, NAME, question));
        });
  }

  /** This node's member of the control group, for its status and the gate's override. */
  public Optional<Group> member() {
    return Optional.ofNullable(member);
  }

  private void tick() {
    updateMember();
    Placement placement = current.placement();
    // One more node in turn, in case every member that this node knows of has been replaced.
    lastTold = (lastTold + 1) % placement.nodes().size();
    byte[] alive = alive();
    IntStream.concat(placement.controlMembers().stream().mapToInt(n -> n), IntStream.of(lastTold))
        .distinct()
        .forEach(node -> peers.send(node, NAME, alive));

    Group group = member;
    liveness.tick(group != null && group.leading());
    if (group != null && group.leading()) {
      Steward.next(current, liveness).ifPresent(this::take);
    }
    loop.schedule(liveness.tickMs() * 1000, this::tick);
  }

  private byte[] alive() {
    return message(Kind.ALIVE).varint(current.revision()).bool(reconciled).toBytes();
  }

  /** Should this not commit, the next tick proposes it again. */
  private void take(Steward.Step step) {
    LOG.warn("{}: {}", step.order().action(), step.order().reason());
    Outcome outcome = step.outcome();
    propose(outcome.next().audited(loop.wallMs(), step.order(), outcome.changes()).changes());
  }

  /** Gets the entry to the leader, whichever member that is. */
  private void forward(byte[] entry) {
    byte[] proposal = message(Kind.PROPOSAL).blob(entry).toBytes();
    current.placement().controlMembers().forEach(node -> peers.send(node, NAME, proposal));
  }

  private void propose(byte[] entry) {
    Group group = member;
    if (group != null && group.leading()) {
      group.loop().execute(() -> group.propose(entry, _ -> {}));
    }
  }

  private void receive(int node, ByteReader in) {
    in.version(FORMAT, "a control message");
    liveness.heard(node);
    switch (in.choice(Kind.values())) {
      case ALIVE -> {
        long revision = in.varint();
        liveness.setReconciled(node, in.bool());
        if (revision < current.revision()) {
          sendCurrent(node);
        } else if (revision > current.revision()) {
          // A new node may know of no node that still runs, so it asks whoever calls.
          peers.send(node, NAME, alive());
        }
      }
      case CONFIGURATION -> learn(current.orLater(in));
      case PROPOSAL -> propose(in.blob());
      case VERSION_QUESTION -> answerIfLeading(node, in.int64());
      case VERSION_ANSWER -> {
        LongConsumer answer = questions.remove(in.int64());
        if (answer != null) {
          answer.accept(in.varint());
        }
      }
    }
  }

  private void answerIfLeading(int node, long id) {
    Group group = member;
    if (group != null && group.leading()) {
      Consumer<Boolean> onRead =
          fresh -> {
            if (fresh) {
              // All that the group has applied is ahead of this task in the loop's queue.
              loop.execute(() -> sendVersion(node, id));
            }
          };
      group.loop().execute(() -> group.read(onRead));
    }
  }

  private void sendVersion(int node, long id) {
    long version = current.placement().version();
    peers.send(node, NAME, message(Kind.VERSION_ANSWER).int64(id).varint(version).toBytes());
  }

  private void onCommitted(Configuration committed) {
    if (learn(committed)) {
      IntStream.range(0, committed.placement().nodes().size()).forEach(this::sendCurrent);
    }
  }

  private boolean learn(Configuration next) {
    if (next.revision() <= current.revision()) {
      return false;
    }
    disk.replace(FILE, Checksummed.append(new ByteWriter(), next::writeChanges).toBytes());
    current = next;
    LOG.info(
        "Following mission version {} and placement {}",
        next.mission().version(),
        next.placement().version());
    notices.forEach(Runnable::run);
    commitments.forEach(Commitment::advance);
    return true;
  }

  private synchronized void openMember() {
    if (member == null) {
      Group group =
          Group.open(host, peers, NAME, first.placement().controlMembers(), settings.group());
      group.moveTo(current.placement().version(), current.placement().controlMembers());
      group.start(new ControlMachine(first, next -> loop.execute(() -> onCommitted(next))));
      member = group;
    }
  }

  /** A dropped member stays for as long as it is a voter: the change may need its vote. */
  private void updateMember() {
    Placement placement = current.placement();
    boolean placed = placement.controlMembers().contains(peers.self());
    if (placed) {
      openMember();
    }
    Group group = member;
    if (group == null) {
      return;
    }
    group.moveTo(placement.version(), placement.controlMembers());
    if (!placed && !group.status().voters().contains(peers.self())) {
      group.close();
      member = null;
    }
  }

  private void sendCurrent(int node) {
    peers.send(node, NAME, message(Kind.CONFIGURATION).raw(current.changes()).toBytes());
  }

  private static ByteWriter message(Kind kind) {
    return new ByteWriter().u8(FORMAT).choice(kind);
  }
}
