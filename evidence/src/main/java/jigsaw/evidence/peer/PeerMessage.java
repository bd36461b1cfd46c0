package jigsaw.evidence.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.ShippedBlock;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.schema.expiry.ExpiryAnswer;
import jigsaw.schema.expiry.ExpiryQuestion;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas of a squad say to each other. An id is chosen at random, so no answer meant for
 * an earlier run of a node matches a question of the present one.
 */
public sealed interface PeerMessage {
  void write(ByteWriter out);

  static PeerMessage read(ByteReader in) {
    return switch (in.index(15)) {
      case 0 -> Append.read(in);
      case 1 -> Ack.read(in);
      case 10 -> new Rewind(in.int64(), in.varint(), in.varint());
      case 2 -> Summary.readBody(in);
      case 3 -> new Fetch(in.int64(), in.list(Want::read), in.index());
      case 4 ->
          new FetchResponse(in.int64(), in.list(EncodedBatch::read), in.list(ShippedBlock::read));
      case 5 -> new RangesRequest(in.int64(), in.list(ByteReader::index));
      case 6 -> Roll.read(false, 0, in);
      case 14 -> Roll.read(in.bool(), in.varint(), in);
      case 8 ->
          new Status(
              in.bool(),
              in.signed(),
              in.signed(),
              in.varint(),
              in.varint(),
              in.varint(),
              RangeSet.read(in),
              RangeSet.read(in),
              RangeSet.read(in),
              RangeSet.read(in));
      case 11 -> new SnapshotPart(in.int64(), in.index(), in.bool(), in.blob());
      case 9 -> new NewBase(LogBase.read(in), in.index(), in.varint());
      case 12 -> new MayExpire(parse(ExpiryQuestion.parser(), in));
      case 13 -> new ExpiryVote(parse(ExpiryAnswer.parser(), in));
      default -> new Proof(EncodedBatch.read(in));
    };
  }

  private static <T> T parse(Parser<T> parser, ByteReader in) {
    try {
      return parser.parseFrom(in.blob());
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("a message from a squad replica: " + e.getMessage());
    }
  }

  /**
   * A block of a {@code ReplicationStream}: the receiver's share of the entries from one position
   * up to another. It may be empty.
   *
   * @param answered the sender wants no answer for earlier entries
   * @param synced the sender has synced all earlier entries
   * @param prompt sync at once
   * @param probe answer at once, and sync whatever waits
   * @param records shared with the datagram that it came in
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Append(
      long streamId,
      long attempt,
      long answered,
      long from,
      long through,
      long synced,
      boolean prompt,
      boolean probe,
      byte[] records,
      int offset,
      int length)
      implements PeerMessage {
    @Override
    public void write(ByteWriter out) {
      out.u8(0).int64(streamId).varint(length).raw(records, offset, length).varint(attempt);
      out.varint(answered).varint(from).varint(through).varint(synced).bool(prompt).bool(probe);
    }

    private static Append read(ByteReader in) {
      long streamId = in.int64();
      int length = in.count();
      int offset = in.position();
      in.skip(length);
      return new Append(
          streamId,
          in.varint(),
          in.varint(),
          in.varint(),
          in.varint(),
          in.varint(),
          in.bool(),
          in.bool(),
          in.array(),
          offset,
          length);
    }
  }

  /**
   * The entries before a position are durable at the sender, with two kinds of exception.
   *
   * @param idle whether it has answered all that it has received
   * @param declined the positions of the entries that it could not take
   * @param conflicts by position, the numbers of which it has another account
   */
  record Ack(
      long streamId, long through, boolean idle, RangeSet declined, Map<Long, RangeSet> conflicts)
      implements PeerMessage {
    public @Nullable RangeSet refusedAt(long position) {
      return conflicts.isEmpty() ? null : conflicts.get(position);
    }

    @Override
    public void write(ByteWriter out) {
      declined.write(out.u8(1).int64(streamId).varint(through).bool(idle));
      out.list(conflicts.entrySet(), (at, to) -> at.getValue().write(to.varint(at.getKey())));
    }

    private static Ack read(ByteReader in) {
      Ack ack = new Ack(in.int64(), in.varint(), in.bool(), RangeSet.read(in), new TreeMap<>());
      for (int left = in.count(); left > 0; left--) {
        ack.conflicts.put(in.varint(), RangeSet.read(in));
      }
      return ack;
    }
  }

  /** A block of that attempt has not come. The stream is to go on from this position. */
  record Rewind(long streamId, long attempt, long position) implements PeerMessage {
    @Override
    public void write(ByteWriter out) {
      out.u8(10).int64(streamId).varint(attempt).varint(position);
    }
  }

  /** All that the sender holds and knows to be durable of one agent, and its known disputes. */
  record Summary(int agent, EntryRanges durable, RangeSet disputes, long baseVersion)
      implements PeerMessage {
    @Override
    public void write(ByteWriter out) {
      writeBody(out.u8(2));
    }

    private void writeBody(ByteWriter out) {
      durable.write(out.varint(agent));
      disputes.write(out);
      out.varint(baseVersion);
    }

    private static Summary readBody(ByteReader in) {
      return new Summary(in.index(), EntryRanges.read(in), RangeSet.read(in), in.varint());
    }
  }

  /** Entries of one agent that the sender of a {@code Fetch} lacks. */
  record Want(int agent, EntryRanges entries) {
    private void write(ByteWriter out) {
      entries.write(out.varint(agent));
    }

    private static Want read(ByteReader in) {
      return new Want(in.index(), EntryRanges.read(in));
    }
  }

  /**
   * Asks for one {@link FetchResponse}.
   *
   * @param blockBytes about how much may come as stored blocks, or 0
   */
  record Fetch(long id, List<Want> wants, int blockBytes) implements PeerMessage {
    @Override
    public void write(ByteWriter out) {
      out.u8(3).int64(id).list(wants, Want::write).varint(blockBytes);
    }
  }

  /** Durable content: as much of what was wanted as fits one answer. */
  record FetchResponse(long id, List<EncodedBatch> batches, List<ShippedBlock> blocks)
      implements PeerMessage {
    @Override
    public void write(ByteWriter out) {
      out.u8(4)
          .int64(id)
          .list(batches, EncodedBatch::writeRecord)
          .list(blocks, ShippedBlock::write);
    }
  }

  /** Asks for a {@link Roll} of these agents of one squad. */
  record RangesRequest(long id, List<Integer> agents) implements PeerMessage {
    @Override
    public void write(ByteWriter out) {
      out.u8(5).int64(id).list(agents, (agent, to) -> to.varint(agent));
    }
  }

  /**
   * Summaries that include everything on the sender's disk that it has ever confirmed. It has
   * synced the epoch, and confirms nothing more under an earlier one.
   *
   * @param refilling whether the sender has lost data of the squad, and has yet to fetch it again
   * @param lostMs when two of the squad's replicas last did so at once, or 0
   */
  record Roll(
      long id,
      long epoch,
      boolean reconciled,
      boolean holdsAll,
      int squadSize,
      List<Summary> summaries,
      boolean refilling,
      long lostMs)
      implements PeerMessage {
    private static Roll read(boolean refilling, long lostMs, ByteReader in) {
      return new Roll(
          in.int64(),
          in.varint(),
          in.bool(),
          in.bool(),
          in.index(),
          in.list(Summary::readBody),
          refilling,
          lostMs);
    }

    @Override
    public void write(ByteWriter out) {
      if (FormatChange.LOST_REPLICAS.isInUse()) {
        out.u8(14).bool(refilling).varint(lostMs);
      } else {
        out.u8(6);
      }
      out.int64(id)
          .varint(epoch)
          .bool(reconciled)
          .bool(holdsAll)
          .varint(squadSize)
          .list(summaries, Summary::writeBody);
    }
  }

  /**
   * What a standby needs to know of the sender.
   *
   * @param sentMs by the sender's clock
   * @param echoedMs that of the last status which it has had from the receiver
   * @param syncWaitMs the longest that its disk has lately kept it waiting. Huge if that is full
   * @param lagMs the furthest that it has lately been behind its agents
   * @param commitWaitMs how long its oldest report has waited for a shard
   * @param stalledShards those that have acknowledged none of its waiting reports for a while
   * @param silentShards those of them of which it hears no member at all
   * @param active the squads that it folds and reports
   * @param incomplete the squads of which it may lack evidence
   */
  record Status(
      boolean hearsYou,
      long sentMs,
      long echoedMs,
      long syncWaitMs,
      long lagMs,
      long commitWaitMs,
      RangeSet stalledShards,
      RangeSet silentShards,
      RangeSet active,
      RangeSet incomplete)
      implements PeerMessage {
    @Override
    public void write(ByteWriter out) {
      out.u8(8).bool(hearsYou).signed(sentMs).signed(echoedMs);
      out.varint(syncWaitMs).varint(lagMs).varint(commitWaitMs);
      stalledShards.write(out);
      silentShards.write(out);
      active.write(out);
      incomplete.write(out);
    }
  }

  /** Some bytes of the {@code FoldSnapshotCodec} that the sender took together. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record SnapshotPart(long id, int offset, boolean last, byte[] bytes) implements PeerMessage {
    @Override
    public void write(ByteWriter out) {
      out.u8(11).int64(id).varint(offset).bool(last).blob(bytes);
    }
  }

  /** An account that contradicts the one that the sender stores. */
  record Proof(EncodedBatch other) implements PeerMessage {
    @Override
    public void write(ByteWriter out) {
      other.writeRecord(out.u8(7));
    }
  }

  /** Asks for an {@link ExpiryVote}. */
  record MayExpire(ExpiryQuestion question) implements PeerMessage {
    @Override
    public void write(ByteWriter out) {
      out.u8(12).blob(question.toByteArray());
    }
  }

  /** The events of a {@link MayExpire} may. */
  record ExpiryVote(ExpiryAnswer answer) implements PeerMessage {
    @Override
    public void write(ByteWriter out) {
      out.u8(13).blob(answer.toByteArray());
    }
  }

  /** The sender's base, which is new, or later than the one in the receiver's {@code Summary}. */
  record NewBase(LogBase base, int changeNumber, long unawareSeq) implements PeerMessage {
    @Override
    public void write(ByteWriter out) {
      base.write(out.u8(9));
      out.varint(changeNumber).varint(unawareSeq);
    }
  }
}
