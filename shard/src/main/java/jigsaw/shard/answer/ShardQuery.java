package jigsaw.shard.answer;

import jigsaw.api.feed.Selection;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * What a node's query service asks a shard's member. The message is the version, a call number and
 * the question; the reply is the version, the call number, whether it is answered, and the answer.
 * In place of an answer it says whether the member is only busy.
 */
public sealed interface ShardQuery {
  int FORMAT = 4;
  String REPLY_TOPIC = "shard-reply";

  /** The feed's answers go apart, so that they never queue behind a scan's. */
  String FEED_REPLY_TOPIC = "shard-feed";

  static String topic(int shard) {
    return "shard-query/" + shard;
  }

  /** Asks for the leader, the shard's time and the feed's length. */
  record Head() implements ShardQuery {}

  /** Subscribes to the feed from a position, or renews that. It may get any number of replies. */
  record Follow(long position) implements ShardQuery {}

  /** Asks for a {@link ScanPage}. Only a member at the same version of the mission answers. */
  record Scan(int changeNumber, Selection selection, Detail detail, ScanPage.Resume from)
      implements ShardQuery {}

  /** Asks for a {@link Fencing}. */
  record Fence(long revision, long fromMs) implements ShardQuery {}

  /** Asks for the shard's part of a {@link Situation}, with its own agents or with all. */
  record Look(int changeNumber, boolean everyAgent) implements ShardQuery {}

  /** The same with no agent. */
  record Warnings(int changeNumber) implements ShardQuery {}

  /** The same for one agent, and no place. */
  record LookAt(int changeNumber, int agent) implements ShardQuery {}

  /** Asks for the {@code ShardNeeds}. */
  record Needed() implements ShardQuery {}

  /** Asks for the {@code PlaceLoads}. */
  record Loads() implements ShardQuery {}

  /** Asks for the shard's part of the {@link MatchedRules}. */
  record Matched(int changeNumber) implements ShardQuery {}

  /** Asks an agent's own shard from when it was unsealed at that time. */
  record Unsealed(int agent, long timeMs) implements ShardQuery {}

  /** What a scan's records carry. */
  enum Detail {
    FULL,
    /** Each agent's limits also get a Clear as far as it is sealed, and an Unknown after that. */
    WITH_SEALS,
    /** With seals, and with few events. */
    FOR_STATUS,
    /** As for the status, but only of windows that have ended and are open. It reads no ledger. */
    OVERDUE,
    /** As for the status, but of a place only its latest and its open windows. */
    PRESENT
  }

  default void write(ByteWriter out) {
    switch (this) {
      case Head _ -> out.u8(0);
      case Loads _ -> out.u8(8);
      case Matched(int changeNumber) -> out.u8(9).varint(changeNumber);
      case Warnings(int changeNumber) -> out.u8(10).varint(changeNumber);
      case Needed _ -> out.u8(5);
      case LookAt(int changeNumber, int agent) -> out.u8(7).varint(changeNumber).varint(agent);
      case Unsealed(int agent, long timeMs) -> out.u8(6).varint(agent).signed(timeMs);
      case Look look -> out.u8(3).varint(look.changeNumber).bool(look.everyAgent);
      case Follow follow -> out.u8(1).signed(follow.position);
      case Fence(long revision, long fromMs) -> out.u8(4).varint(revision).varint(fromMs);
      case Scan(int changeNumber, Selection chosen, Detail detail, ScanPage.Resume from) -> {
        out.u8(2).varint(changeNumber).signed(chosen.rule()).text(chosen.place());
        from.write(
            out.signed(chosen.fromMs())
                .signed(chosen.toMs())
                .signed(chosen.blockersToMs())
                .choice(detail));
      }
    }
  }

  static ShardQuery read(ByteReader in) {
    return switch (in.index(11)) {
      case 10 -> new Warnings(in.index());
      case 9 -> new Matched(in.index());
      case 8 -> new Loads();
      case 7 -> new LookAt(in.index(), in.index());
      case 6 -> new Unsealed(in.index(), in.signed());
      case 3 -> new Look(in.index(), in.bool());
      case 0 -> new Head();
      case 5 -> new Needed();
      case 1 -> new Follow(Math.max(0, in.signed()));
      case 4 -> new Fence(in.varint(), in.varint());
      default ->
          new Scan(
              in.index(),
              new Selection((int) in.signed(), in.text(), in.signed(), in.signed(), in.signed()),
              in.choice(Detail.values()),
              ScanPage.Resume.read(in));
    };
  }
}
