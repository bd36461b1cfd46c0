package jigsaw.wire.report;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.NewsUpdate;

/** What a shard's member sends to a stripe of a node, on {@link #topic}. */
public sealed interface FromShard {
  int FORMAT = 3;

  static String topic(int stripe) {
    return "shard-out/" + stripe;
  }

  int shard();

  /**
   * The stream's reports from 1 through this number are committed.
   *
   * @param queued how many more the leader holds for now. They are not safe, and another leader
   *     will lack them
   * @param credit the {@code Report.weight} that the stream may have sent beyond those
   */
  record Ack(int shard, long stream, long through, int queued, int credit) implements FromShard {
    /** What a stream may have in flight in a cluster that is too old to give credit. */
    public static final int FIXED_CREDIT = 4096;

    public Ack(int shard, long stream, long through) {
      this(shard, stream, through, 0, FIXED_CREDIT);
    }
  }

  /**
   * The shard does not hold the stream and will not open it. If it is still the stripe's stream,
   * the stripe opens a new one that replaces {@code held}, and sends on it everything not yet
   * acknowledged before all of its coverage.
   */
  record UnknownStream(int shard, long stream, long held) implements FromShard {}

  /**
   * The shard has lost reports that it had acknowledged, as after a restore from backup. The stripe
   * must report all its evidence again before any more coverage.
   */
  record Forgotten(int shard, StreamPosition claimed) implements FromShard {}

  /**
   * Who leads. A new leader announces itself to every stripe, and repeats that every second; a
   * member that does not lead answers with the leader that it knows. A stripe ignores a term below
   * one that it heard in the last few seconds. When the node or term is new, it resends at once
   * what is not acknowledged. A stripe that hears nothing tries the members in turn.
   *
   * @param node the leader, or {@link #NOBODY} during an election
   */
  record Leader(int shard, long term, int node) implements FromShard {
    public static final int NOBODY = -1;
  }

  /**
   * Asks the stripe for one {@link ToShard.Answer} for each of its squads that the event request
   * names. The answers go to the sender of this message.
   *
   * @param eventRequest the bytes of core's EventRequest
   */
  record Ask(int shard, int missionVersion, byte[] eventRequest) implements FromShard {}

  /**
   * This shard's hot places, in place of its earlier ones. Sent to the near squads on each change,
   * and to all ten times a second.
   *
   * @param places the bytes of core's Demands
   * @param full those of core's HotPlaces, for the places that one more agent would break
   * @param nearSquads those of which it needs each agent's coverage, and not only an outline
   * @param unhintedRules a bit for each rule for which agents cannot count on a prompt hint
   */
  record Hot(
      int shard,
      int missionVersion,
      byte[] places,
      byte[] full,
      RangeSet nearSquads,
      long unhintedRules)
      implements FromShard {}

  /**
   * What has been added to the news of the shard's places since the last such message. One also
   * answers each {@link ToShard.FollowNews}, so that a loss shows within a second.
   *
   * @param number counts a subscription's messages from 1
   */
  record News(int shard, long subscription, long number, int changeNumber, List<NewsUpdate> updates)
      implements FromShard {}

  /** The answer to a {@link ToShard.Echo}. */
  record Echo(int shard, long sentMs) implements FromShard {}

  default byte[] toBytes() {
    ByteWriter out = new ByteWriter().u8(FORMAT).varint(shard());
    switch (this) {
      case Ack m when FormatChange.REPORT_CREDIT.isInUse() ->
          out.u8(7).int64(m.stream).varint(m.through).varint(m.queued).varint(m.credit);
      case Ack m -> out.u8(0).int64(m.stream).varint(m.through);
      case UnknownStream m -> out.u8(1).int64(m.stream).int64(m.held);
      case Forgotten m -> m.claimed.write(out.u8(5));
      case News m ->
          out.u8(8)
              .int64(m.subscription)
              .varint(m.number)
              .varint(m.changeNumber)
              .list(m.updates, NewsUpdate::write);
      case Echo m -> out.u8(6).int64(m.sentMs);
      case Leader m -> out.u8(2).varint(m.term).signed(m.node);
      case Ask m -> out.u8(3).varint(m.missionVersion).blob(m.eventRequest);
      case Hot m -> {
        m.nearSquads.write(out.u8(4).varint(m.missionVersion).blob(m.places).blob(m.full));
        out.signed(m.unhintedRules);
      }
    }
    return out.toBytes();
  }

  static FromShard read(byte[] message) {
    ByteReader in = new ByteReader(message);
    in.version(FORMAT, "a message from a shard");
    int shard = in.index();
    return switch (in.index(9)) {
      case 0 -> new Ack(shard, in.int64(), in.varint());
      case 7 -> new Ack(shard, in.int64(), in.varint(), in.index(), in.index());
      case 1 -> new UnknownStream(shard, in.int64(), in.int64());
      case 2 -> new Leader(shard, in.varint(), (int) in.signed());
      case 3 -> new Ask(shard, in.index(), in.blob());
      case 5 -> new Forgotten(shard, StreamPosition.read(in));
      case 8 -> new News(shard, in.int64(), in.varint(), in.index(), in.list(NewsUpdate::read));
      case 6 -> new Echo(shard, in.int64());
      default -> new Hot(shard, in.index(), in.blob(), in.blob(), RangeSet.read(in), in.signed());
    };
  }
}
