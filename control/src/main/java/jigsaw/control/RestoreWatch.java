package jigsaw.control;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RestoreMark;
import jigsaw.control.placement.LaterState;
import jigsaw.control.placement.Restores;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.schema.configuration.NodeWord;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.Placement;

/**
 * Tells the control group's leader whether its log may have come from backups. One loop owns it.
 *
 * <p>The log is whole if a majority of the members ran on. Otherwise one restored node is enough to
 * begin a new history. So is, at any time, word of a state that the cluster lacks.
 */
final class RestoreWatch {
  /** For the word of a node that may be down. One that runs speaks at least once a second. */
  private static final long PATIENCE_NANOS = 3_000_000_000L;

  private static final long NEVER = Long.MIN_VALUE;

  /**
   * What a node says of itself.
   *
   * @param mark its {@link RestoreMark}
   * @param atGate whether its member of the control group has yet to learn if the log is whole
   * @param shardsRun whether its members of shards have passed their gates
   * @param lacked what it has been shown and could not account for
   */
  record Word(
      long mark,
      boolean atGate,
      boolean confirmed,
      boolean shardsRun,
      long revision,
      LaterState lacked) {
    ByteWriter write(ByteWriter out) {
      return out.blob(
          NodeWord.newBuilder()
              .setMark(mark)
              .setAtGate(atGate)
              .setConfirmed(confirmed)
              .setShardsRun(shardsRun)
              .setRevision(revision)
              .setLackedHistory(lacked.stamp().history())
              .setLackedRevision(lacked.stamp().revision())
              .setLackedSecond(lacked.stamp().second())
              .build()
              .toByteArray());
    }

    static Word read(ByteReader in) {
      try {
        NodeWord word = NodeWord.parseFrom(in.blob());
        return new Word(
            word.getMark(),
            word.getAtGate(),
            word.getConfirmed(),
            word.getShardsRun(),
            word.getRevision(),
            new LaterState(
                new HistoryStamp(
                    word.getLackedHistory(), word.getLackedRevision(), word.getLackedSecond(), 0)));
      } catch (InvalidProtocolBufferException e) {
        throw new MalformedException("a node's word: " + e.getMessage());
      }
    }
  }

  enum Finding {
    /** The leader may confirm its configuration and take orders. */
    WHOLE,
    NOT_YET_KNOWN,
    /** Nodes that may know of later orders are still to be heard. */
    GATHERING,
    RESTORED
  }

  private record Heard(Word word, long atNanos) {}

  private final LongSupplier nanos;
  private final Map<Integer, Heard> heard = new TreeMap<>();
  private long waitingSinceNanos = NEVER;
  private long gatheringSinceNanos = NEVER;
  private long allRestartedNanos = NEVER;

  RestoreWatch(LongSupplier nanos) {
    this.nanos = nanos;
  }

  void hear(int node, Word word) {
    heard.put(node, new Heard(word, nanos.getAsLong()));
  }

  /** What a node said before it started again may not hold for the disk that it has now. */
  void forget(int node) {
    heard.computeIfPresent(node, (_, last) -> last.word.mark == RestoreMark.NONE ? null : last);
    waitingSinceNanos = NEVER;
  }

  List<Long> marks() {
    return heard.values().stream()
        .map(one -> one.word.mark)
        .filter(mark -> mark != RestoreMark.NONE)
        .toList();
  }

  /** The latest state that a node has been shown and this configuration does not account for. */
  LaterState lost(Configuration current) {
    return heard.values().stream()
        .map(one -> one.word.lacked)
        .filter(known -> known.isLackedBy(current))
        .map(known -> known.beyond(current))
        .reduce(LaterState.NONE, LaterState::and);
  }

  Finding find(Configuration current) {
    if (!lost(current).equals(LaterState.NONE)) {
      return hasHeardEnough(current) ? Finding.RESTORED : Finding.GATHERING;
    }
    List<Integer> members = current.placement().controlMembers();
    if (count(members, Word::confirmed) > members.size() / 2) {
      waitingSinceNanos = NEVER;
      gatheringSinceNanos = NEVER;
      return Finding.WHOLE;
    }
    List<Integer> nodes = IntStream.range(0, current.placement().nodes().size()).boxed().toList();
    if (count(nodes, word -> isNewlyRestored(word, current)) > 0) {
      return hasHeardEnough(current) ? Finding.RESTORED : Finding.GATHERING;
    }
    waitingSinceNanos = waitingSinceNanos == NEVER ? nanos.getAsLong() : waitingSinceNanos;
    if (count(members, Word::confirmed) == 0) {
      allRestartedNanos = nanos.getAsLong();
    }
    return haveSpoken(nodes, current.placement()) || isOld(waitingSinceNanos)
        ? Finding.WHOLE
        : Finding.NOT_YET_KNOWN;
  }

  /** Whether, until a moment ago, no member of the control group had run on. */
  boolean haveAllRestarted() {
    return allRestartedNanos != NEVER && !isOld(allRestartedNanos);
  }

  private static boolean isNewlyRestored(Word word, Configuration current) {
    return word.mark != RestoreMark.NONE && !Restores.hasTakenUp(current, word.mark);
  }

  /**
   * A shard's log cannot go back, so the new history must continue what every shard has followed.
   */
  private boolean hasHeardEnough(Configuration current) {
    Placement placement = current.placement();
    if (placement.shardMembers().stream().anyMatch(shard -> count(shard, Word::shardsRun) == 0)
        || heard.values().stream()
            .anyMatch(one -> one.word.revision > current.revision() && !isOld(one.atNanos))) {
      return false;
    }
    gatheringSinceNanos = gatheringSinceNanos == NEVER ? nanos.getAsLong() : gatheringSinceNanos;
    return haveSpoken(IntStream.range(0, placement.nodes().size()).boxed().toList(), placement)
        || isOld(gatheringSinceNanos);
  }

  private boolean haveSpoken(List<Integer> nodes, Placement placement) {
    return nodes.stream()
        .allMatch(
            node ->
                count(List.of(node), word -> !word.atGate) > 0
                    || placement.nodes().get(node).isRevoked());
  }

  private long count(List<Integer> nodes, Predicate<Word> test) {
    return nodes.stream().map(heard::get).filter(one -> one != null && test.test(one.word)).count();
  }

  private boolean isOld(long thenNanos) {
    return nanos.getAsLong() - thenNanos > PATIENCE_NANOS;
  }
}
