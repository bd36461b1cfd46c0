package jigsaw.wire.report;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.report.HotPlaces;

/**
 * What a stripe of a node sends to a shard's leader, on {@link #topic}. Any member may be tried:
 * one that does not lead answers with {@link FromShard.Leader}, and passes on what is {@link
 * Relayed}.
 */
public sealed interface ToShard {
  int FORMAT = 3;

  /** Stands for no stream. Streams have any other random number, and never reuse one. */
  long NO_STREAM = 0;

  /** The most bytes of one report or event response. */
  int MAX_BODY_BYTES = 1 << 20;

  static String topic(int shard) {
    return "shard-in/" + shard;
  }

  /** For each {@link Urgent}, {@link Answer} and {@link Claim}, so that none waits for reports. */
  static String urgentTopic(int shard) {
    return "shard-in-urgent/" + shard;
  }

  /** Whether every node listens to {@link #urgentTopic}, and can read an {@link Urgent}. */
  static boolean hasUrgentTopic() {
    return FormatChange.REPORT_CREDIT.isInUse();
  }

  /** Any message on it says that the sender's reports are held up on their way to the leader. */
  static String complaintTopic(int shard) {
    return "shard-late/" + shard;
  }

  /** The sender's stripe, which is where answers go. */
  int stripe();

  /** The version that it is written for, if that matters. A shard takes any up to its own. */
  default int missionVersion() {
    return 0;
  }

  /**
   * One report of a stream. The shard applies a stream's reports in order and once each. The sender
   * keeps a report and resends it, unchanged, until it is acknowledged.
   *
   * @param replaces the stream that the shard holds for this node and stripe, as {@link
   *     FromShard.UnknownStream} told it, or at first {@link #NO_STREAM}. Report 1 opens the stream
   *     only while that is true, so no late message can reopen an old stream. Once a report is
   *     acknowledged, later ones give {@link #NO_STREAM}.
   * @param prerequisites what other streams had committed, and this one builds on and will not
   *     repeat. A shard that lacks any of it ignores the report, and a {@link Claim} finds out why.
   * @param number from 1
   * @param report the bytes of core's Report
   * @param wantsCredit whether more reports would have followed it at once, given the credit
   */
  record Numbered(
      int stripe,
      long stream,
      long replaces,
      List<Prerequisite> prerequisites,
      long number,
      int missionVersion,
      byte[] report,
      boolean wantsCredit)
      implements ToShard {
    /** One that has had all the credit it needs. */
    public Numbered(
        int stripe,
        long stream,
        long replaces,
        List<Prerequisite> prerequisites,
        long number,
        int missionVersion,
        byte[] report) {
      this(stripe, stream, replaces, prerequisites, number, missionVersion, report, false);
    }
  }

  /**
   * Facts and breaches that may prove a Violation. They count once and in any order, and the stream
   * brings them again, so this is neither numbered nor acknowledged.
   *
   * @param prerequisites all that the stripe takes the shard to have committed. A shard that lacks
   *     any of it ignores the message, since it must learn of its loss before it decides anything.
   * @param report the bytes of core's Report
   */
  record Urgent(int stripe, List<Prerequisite> prerequisites, int missionVersion, byte[] report)
      implements ToShard {}

  /** A position in a stream of the same stripe, on this node or another. */
  record Prerequisite(int node, StreamPosition position) {
    public void write(ByteWriter out) {
      position.write(out.varint(node));
    }

    public static Prerequisite read(ByteReader in) {
      return new Prerequisite(in.index(), StreamPosition.read(in));
    }
  }

  /**
   * The answer to a {@link FromShard.Ask}. It is not acknowledged: the shard asks again.
   *
   * @param eventResponse the bytes of core's EventResponse
   */
  record Answer(int stripe, int missionVersion, byte[] eventResponse) implements ToShard {}

  /**
   * The shard has acknowledged this much. If it no longer has that, it answers with {@link
   * FromShard.Forgotten}, and otherwise not at all.
   */
  record Claim(int stripe, Prerequisite committed) implements ToShard {}

  /**
   * A message of that node's stripe, which cannot reach the leader. A member passes it on, and the
   * leader then answers through that member.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Relayed(int stripe, int node, byte[] toShard) implements ToShard {}

  /** The leader's message to that node's stripe, for a member to pass back. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Returned(int stripe, int node, byte[] fromShard) implements ToShard {}

  /** Any member answers it at once and directly, with a {@link FromShard.Echo}. */
  record Echo(int stripe, long sentMs) implements ToShard {}

  /**
   * Asks for {@link FromShard.News} for the next few seconds. A leader that has not heard this
   * subscription's number from the stripe begins with all that it has.
   *
   * @param asked the zones that are near an agent which may ask before it acts
   */
  record FollowNews(int stripe, long subscription, HotPlaces asked) implements ToShard {}

  default byte[] toBytes() {
    ByteWriter out = new ByteWriter().u8(FORMAT).varint(stripe());
    switch (this) {
      case Numbered m -> {
        // Most reports are a few dozen bytes, and need neither.
        boolean plain = m.replaces == NO_STREAM && m.prerequisites.isEmpty();
        boolean wants = m.wantsCredit && FormatChange.REPORT_CREDIT.isInUse();
        out.u8((plain ? 3 : 0) + (wants ? 8 : 0)).int64(m.stream);
        if (!plain) {
          out.varint(m.replaces).list(m.prerequisites, Prerequisite::write);
        }
        out.varint(m.number).varint(m.missionVersion).blob(m.report);
      }
      case Urgent m ->
          out.u8(7)
              .list(m.prerequisites, Prerequisite::write)
              .varint(m.missionVersion)
              .blob(m.report);
      case Relayed m -> out.u8(4).varint(m.node).blob(m.toShard);
      case Returned m -> out.u8(5).varint(m.node).blob(m.fromShard);
      case Echo m -> out.u8(6).int64(m.sentMs);
      case FollowNews m -> m.asked.write(out.u8(9).int64(m.subscription));
      case Claim m -> m.committed.write(out.u8(2));
      case Answer m -> out.u8(1).varint(m.missionVersion).blob(m.eventResponse);
    }
    return out.toBytes();
  }

  static ToShard read(byte[] message) {
    ByteReader in = new ByteReader(message);
    in.version(FORMAT, "a message to a shard");
    int stripe = in.index();
    int kind = in.index(12);
    boolean plain = kind % 8 == 3;
    return switch (kind) {
      case 0, 3, 8, 11 ->
          new Numbered(
              stripe,
              in.int64(),
              plain ? NO_STREAM : in.varint(),
              plain ? List.of() : in.list(Prerequisite::read),
              in.varint(),
              in.index(),
              in.blob(),
              kind >= 8);
      case 7 -> new Urgent(stripe, in.list(Prerequisite::read), in.index(), in.blob());
      case 1 -> new Answer(stripe, in.index(), in.blob());
      case 4 -> new Relayed(stripe, in.index(), in.blob());
      case 5 -> new Returned(stripe, in.index(), in.blob());
      case 6 -> new Echo(stripe, in.int64());
      case 9 -> new FollowNews(stripe, in.int64(), HotPlaces.read(in));
      case 2 -> new Claim(stripe, Prerequisite.read(in));
      default -> throw new MalformedException("a message to a shard is of no known kind");
    };
  }
}
