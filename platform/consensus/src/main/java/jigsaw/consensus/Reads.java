package jigsaw.consensus;

import io.microraft.QueryPolicy;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.statemachine.NoOp;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import jigsaw.consensus.log.Channel;
import jigsaw.consensus.log.Endpoint;
import jigsaw.consensus.log.Leader;
import jigsaw.consensus.timing.RaftTasks;
import jigsaw.core.bytes.ByteReader;

/**
 * Linearizable reads on any member. The leader confirms with a quorum that it still leads and names
 * the end of its log; the reader then waits until it has applied that much.
 */
final class Reads {
  private static final int GIVE_UP_TICKS = 30;
  private static final int MAX_PENDING = 10_000;
  private static final long UNKNOWN = Long.MAX_VALUE;

  private static final class Read {
    final Consumer<Boolean> current;
    long index = UNKNOWN;
    int ticks;

    Read(Consumer<Boolean> current) {
      this.current = current;
    }
  }

  private final RaftNodeImpl node;
  private final Channel channel;
  private final RaftTasks tasks;
  private final Map<Long, Read> pending = new LinkedHashMap<>();
  private long nextId;

  Reads(RaftNodeImpl node, Channel channel, RaftTasks tasks, RandomGenerator random) {
    // An answer to an earlier run's read can be sent to this run, so ids must not repeat.
    nextId = random.nextLong(Long.MAX_VALUE / 2);
    this.node = node;
    this.channel = channel;
    this.tasks = tasks;
  }

  void start() {
    channel.on(Channel.Kind.READ, this::answer);
    channel.on(Channel.Kind.READ_INDEX, (from, in) -> learn(in.varint(), in.varint()));
  }

  void read(Consumer<Boolean> current) {
    if (pending.size() >= MAX_PENDING) {
      tasks.execute(() -> current.accept(false));
      return;
    }
    pending.put(nextId, new Read(current));
    ask(nextId++);
  }

  void onApplied(long appliedIndex) {
    finish(read -> read.index <= appliedIndex, true);
  }

  /** Asks again, since the message may be lost or the leader new. */
  void tick() {
    finish(read -> ++read.ticks > GIVE_UP_TICKS, false);
    pending.forEach(
        (id, read) -> {
          if (read.index == UNKNOWN) {
            ask(id);
          }
        });
  }

  void failAll() {
    finish(read -> true, false);
  }

  private void finish(Predicate<Read> due, boolean outcome) {
    if (pending.isEmpty()) {
      return;
    }
    List<Read> finished = new ArrayList<>();
    pending.values().removeIf(read -> due.test(read) && finished.add(read));
    finished.forEach(read -> read.current.accept(outcome));
  }

  private void ask(long id) {
    int leader = Endpoint.nodeOf(node.getTerm().getLeaderEndpoint());
    if (leader == channel.self()) {
      confirm(index -> learn(id, index));
    } else if (leader != Leader.NONE) {
      channel.send(leader, Channel.Kind.READ, out -> out.varint(id));
    }
  }

  private void answer(int from, ByteReader request) {
    long id = request.varint();
    confirm(index -> channel.send(from, Channel.Kind.READ_INDEX, o -> o.varint(id).varint(index)));
  }

  /** The commit index would not do: a follower may know of a commit before the leader does. */
  private void confirm(LongConsumer index) {
    long lastIndex = node.state().log().lastLogOrSnapshotIndex();
    RaftMember.whenDone(
        node.query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()),
        tasks,
        commitIndex -> index.accept(Math.max(commitIndex, lastIndex)),
        () -> {});
  }

  private void learn(long id, long index) {
    tasks.execute(
        () -> {
          Read read = pending.get(id);
          if (read != null) {
            read.index = Math.min(read.index, index);
          }
        });
  }
}
