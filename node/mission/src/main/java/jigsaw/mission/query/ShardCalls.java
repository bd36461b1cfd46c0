package jigsaw.mission.query;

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
import jigsaw.wire.Placement;

/**
 * Puts questions to shards, on one loop. It asks the member that last answered (at first this node,
 * if it is one), moves on at a refusal or a silence, and takes the first answer.
 */
final class ShardCalls {
  private static final long PAUSE_MICROS = 30_000;
  private static final long SILENCE_MICROS = 350_000;

  private final Loop loop;
  private final Peers peers;
  private final Supplier<Placement> placement;
  private final Map<Long, Call<?>> calls = new HashMap<>();
  private final Map<Integer, Integer> lastAnswered = new HashMap<>();
  private long nextNumber;

  /** {@code firstNumber} is random, so that a reply to an earlier run of this node fits no call. */
  ShardCalls(Loop loop, Peers peers, Supplier<Placement> placement, long firstNumber) {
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
   * {@code outcome} gets the answer, or nothing if no member gave one in time, or before the
   * question became obsolete.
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
    long deadlineNanos = loop.monotonicNanos() + patienceMs * 1_000_000;
    Call<T> call =
        new Call<>(
            number,
            shard,
            out.toBytes(),
            () -> loop.monotonicNanos() - deadlineNanos >= 0 || obsolete.getAsBoolean(),
            readAnswer,
            outcome);
    calls.put(number, call);
    call.attempt(firstChoice(shard));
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
    } else if (node == call.asked) {
      call.retryAfter(PAUSE_MICROS);
    }
  }

  private final class Call<T> {
    private final long number;
    private final int shard;
    private final byte[] message;
    private final BooleanSupplier givenUp;
    private final Function<ByteReader, T> readAnswer;
    private final Consumer<Optional<T>> outcome;
    private Loop.Timer retry = () -> {};
    private int asked;

    Call(
        long number,
        int shard,
        byte[] message,
        BooleanSupplier givenUp,
        Function<ByteReader, T> readAnswer,
        Consumer<Optional<T>> outcome) {
      this.number = number;
      this.shard = shard;
      this.message = message;
      this.givenUp = givenUp;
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
      retry = loop.schedule(delayMicros, this::tryNextMember);
    }

    void onAnswer(int node, ByteReader in) {
      T answer = readAnswer.apply(in);
      lastAnswered.put(shard, node);
      finish(Optional.of(answer));
    }

    private void tryNextMember() {
      if (givenUp.getAsBoolean()) {
        finish(Optional.empty());
        return;
      }
      List<Integer> members = membersOf(shard);
      attempt(members.get((members.indexOf(asked) + 1) % members.size()));
    }

    private void finish(Optional<T> answer) {
      retry.cancel();
      if (calls.remove(number) != null) {
        outcome.accept(answer);
      }
    }
  }
}
