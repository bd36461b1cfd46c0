package jigsaw.shard.query;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.shard.answer.ShardQuery;
import jigsaw.wire.Placement;

/**
 * Puts questions to shards, on one loop. It asks the member that last answered (at first this node,
 * if it is one), moves on at a refusal or a silence, and takes the first answer. A member that is
 * only busy is waited for. Asking the others too would triple a busy shard's work, so only one call
 * at a time does that, in case they are idle.
 */
final class ShardCalls {

  static final long SILENCE_MICROS = 350_000;
  private static final long PAUSE_MICROS = 30_000;

  private final Loop loop;
  private final Peers peers;
  private final Outages outages;
  private final Supplier<Placement> placement;
  private final Map<Long, Call<?>> calls = new HashMap<>();
  private final Map<Integer, Integer> lastAnswered = new HashMap<>();

  /** By shard, the number of the call that does not wait for a busy member. */
  private final Map<Integer, Long> impatient = new HashMap<>();

  private long nextNumber;

  /** {@code firstNumber} is random, so that a reply to an earlier run of this node fits no call. */
  ShardCalls(
      Loop loop, Peers peers, Supplier<Placement> placement, Outages outages, long firstNumber) {
    this.outages = outages;
    this.loop = loop;
    this.peers = peers;
    this.placement = placement;
    this.nextNumber = firstNumber;
    peers.listen(
        ShardQuery.REPLY_TOPIC,
        loop,
        (node, incarnation, message) -> receive(node, new ByteReader(message)));
  }

  /**
   * {@code outcome} gets the answer, or nothing if no member gives one in time or is at work on it,
   * or if the question has become obsolete.
   */
  <T> void ask(
      int shard,
      ShardQuery question,
      long patienceMs,
      BooleanSupplier obsolete,
      Function<ByteReader, T> readAnswer,
      Consumer<Optional<T>> outcome) {
    long number = nextNumber++;
    ByteWriter out = new ByteWriter().u8(ShardQuery.FORMAT).int64(number);
    question.write(out);
    Call<T> call =
        new Call<>(
            number, shard, out.toBytes(), patienceMs * 1_000_000, obsolete, readAnswer, outcome);
    calls.put(number, call);
    call.attempt(firstChoice(shard));
  }

  /** How long a reader's question is worth waiting for. */
  long patienceMs(int shard) {
    return outages.patienceMs(shard);
  }

  /** Asks for a shard's health, which is also the cheapest way to learn that it is away. */
  void askHead(int shard, long patienceMs, Consumer<MissionStatus.Shard> outcome) {
    ask(
        shard,
        new ShardQuery.Head(),
        patienceMs,
        () -> false,
        in -> new MissionStatus.Shard(shard, true, (int) in.signed(), in.varint(), in.varint()),
        answer -> outcome.accept(answer.orElse(MissionStatus.Shard.away(shard))));
  }

  /** This node's own member is nearest, so it gets another chance whenever another has answered. */
  private int firstChoice(int shard) {
    List<Integer> members = membersOf(shard);
    Integer last = lastAnswered.get(shard);
    if (last != null
        && members.contains(last)
        && (nextNumber % 32 != 0 || !members.contains(peers.self()))) {
      return last;
    }
    return members.contains(peers.self())
        ? peers.self()
        : members.get(peers.self() % members.size());
  }

  private List<Integer> membersOf(int shard) {
    return placement.get().shardMembers().get(shard);
  }

  private void receive(int node, ByteReader in) {
    in.version(ShardQuery.FORMAT, "a shard's reply");
    Call<?> call = calls.get(in.int64());
    if (call == null) {
      return;
    }
    if (in.bool()) {
      call.onAnswer(node, in);
    } else if (in.bool()) {
      call.onBusy(node);
    } else if (node == call.asked) {
      call.retryAfter(PAUSE_MICROS);
    }
  }

  private final class Call<T> {
    private final long number;
    private final int shard;
    private final byte[] message;

    private final BooleanSupplier obsolete;
    private final Function<ByteReader, T> readAnswer;
    private final Consumer<Optional<T>> outcome;
    private Loop.Timer retry = () -> {};
    private int asked;
    private long deadlineNanos;

    Call(
        long number,
        int shard,
        byte[] message,
        long patienceNanos,
        BooleanSupplier obsolete,
        Function<ByteReader, T> readAnswer,
        Consumer<Optional<T>> outcome) {
      this.number = number;
      this.shard = shard;
      this.message = message;

      this.obsolete = obsolete;
      this.deadlineNanos = loop.monotonicNanos() + patienceNanos;
      this.readAnswer = readAnswer;
      this.outcome = outcome;
    }

    void attempt(int node) {
      asked = node;
      retryAfter(
          peers.send(node, ShardQuery.topic(shard), message) ? SILENCE_MICROS : PAUSE_MICROS);
    }

    void retryAfter(long delayMicros) {
      retry.cancel();
      long leftMicros = Math.ceilDiv(deadlineNanos - loop.monotonicNanos(), 1000);
      retry = loop.schedule(Math.clamp(leftMicros, 0, delayMicros), this::tryNextMember);
    }

    void onBusy(int node) {
      deadlineNanos = loop.monotonicNanos() + Outages.PATIENCE_MS * 1_000_000;
      if (node == asked && impatient.computeIfAbsent(shard, _ -> number) != number) {
        retryAfter(SILENCE_MICROS);
      }
    }

    void onAnswer(int node, ByteReader in) {
      T answer = readAnswer.apply(in);
      lastAnswered.put(shard, node);
      finish(Optional.of(answer));
    }

    private void tryNextMember() {
      if (loop.monotonicNanos() - deadlineNanos >= 0 || obsolete.getAsBoolean()) {
        finish(Optional.empty());
        return;
      }
      List<Integer> members = membersOf(shard);
      attempt(members.get((members.indexOf(asked) + 1) % members.size()));
    }

    private void finish(Optional<T> answer) {
      retry.cancel();
      impatient.remove(shard, number);
      if (calls.remove(number) != null) {
        outcome.accept(answer);
      }
    }
  }
}
