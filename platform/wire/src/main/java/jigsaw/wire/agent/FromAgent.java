package jigsaw.wire.agent;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.Marker;
import jigsaw.wire.HistoryStamp;
import org.jspecify.annotations.Nullable;

/** A frame that an agent sends. The first on a link is {@link Hello}; the rest follow Welcome. */
public sealed interface FromAgent {
  /** The newest version. Its markers may list their {@link Marker#reported} actions. */
  int VERSION = 7;

  /** From this version on, an agent may repeat an off, and mark windows after the mission's end. */
  int REPEATING_VERSION = 6;

  /** That of release 0.6.0, and of the traces that 0.7.0 plays. */
  int OLDEST_VERSION = 5;

  /** A Hello of this version is read only so that the node can name the agent that it refuses. */
  int OLDEST_READ_HELLO = 4;

  int HELLO = 0x01;
  int PING = 0x02;
  int ASK = 0x03;
  int TIMED_PING = 0x0A;
  int POLLING = 0x0B;
  int URGENT_MARKERS = 0x0C;
  int INQUIRY = 0x0D;
  int SEEK = 0x0F;
  int FOLLOW = 0x34;

  /** The lowest bit of this tag says replay lane, and the next says urgent. */
  int EVENTS = 0x04;

  /** The lowest bit of this tag says replay lane. */
  int MARKERS = 0x08;

  byte[] encode();

  /** Reads a version of the protocol, and refuses one that this code does not speak. */
  static int readVersion(ByteReader in) {
    return readVersion(in, OLDEST_VERSION);
  }

  private static int readVersion(ByteReader in, int oldest) {
    int version = in.u8();
    if (version < oldest || version > VERSION) {
      throw new MalformedException(whyNotServed(version));
    }
    return version;
  }

  /** Agents read the newest version from these words. */
  static String whyNotServed(int version) {
    return "the agent protocol has version %d, not %d to %d"
            .formatted(version, OLDEST_VERSION, VERSION)
        + (version < OLDEST_VERSION
            ? ". Agents of release 0.5.0 and earlier are no longer served: upgrade this agent, and start it on the same spool"
            : "");
  }

  /** Whether frames with this tag hold events or markers. */
  static boolean needsCredit(int tag) {
    return (tag >= EVENTS && tag <= MARKERS + 1) || tag == URGENT_MARKERS;
  }

  /** Whether the frame holds urgent events or markers, without reading them. */
  static boolean isUrgent(byte[] frame) {
    return frame.length > 0 && isUrgent(frame[0]);
  }

  /** The same, from the frame's tag. */
  static boolean isUrgent(int tag) {
    return (tag & ~1) == EVENTS + 2 || tag == URGENT_MARKERS;
  }

  /** The time of the frame's first event, without reading the rest; 0 if it has no such event. */
  static long firstTimeMs(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    try {
      if ((in.u8() & ~3) != EVENTS) {
        return 0;
      }
      long firstSeq = in.varint();
      in.count();
      return EventCodec.read(firstSeq, EventCodec.ORIGIN, in).timeMs();
    } catch (MalformedException e) {
      return 0;
    }
  }

  /**
   * Reads a frame.
   *
   * @param agent who has proved its key on this link; anything before that
   * @throws MalformedException if it is no frame of this version
   */
  static FromAgent decode(int agent, byte[] frame) {
    ByteReader in = new ByteReader(frame);
    int tag = in.u8();
    Lane lane = (tag & 1) == 0 ? Lane.LIVE : Lane.REPLAY;
    FromAgent message =
        switch (tag) {
          case HELLO ->
              new Hello(
                  readVersion(in, OLDEST_READ_HELLO),
                  in.text(),
                  in.text(),
                  in.varint(),
                  in.raw(Marker.SIGNATURE_BYTES),
                  in.remaining() == 0 ? null : HistoryStamp.read(in),
                  in.remaining() == 0 ? HistoryStamp.NONE : HistoryStamp.read(in));
          case PING -> new Ping(ToAgent.Pong.NO_TIME);
          case TIMED_PING -> new Ping(in.varint());
          case ASK -> new Ask(in.index(), in.index());
          case EVENTS, EVENTS + 1, EVENTS + 2, EVENTS + 3 ->
              new Events(lane, (tag & 2) != 0, EventBatch.read(agent, in));
          case INQUIRY -> new Inquiry();
          case SEEK -> new Seek(in.text(), in.text());
          case POLLING -> new Polling(in.bool());
          case FOLLOW ->
              new Follow(in.index(), in.int32(), in.int32(), in.index(), in.index(), in.bool());
          case MARKERS, MARKERS + 1, URGENT_MARKERS ->
              new Markers(lane, tag == URGENT_MARKERS, in.list(from -> Marker.read(agent, from)));
          default -> throw new MalformedException("an agent's frame has the unknown tag " + tag);
        };
    if (in.remaining() > 0) {
      throw new MalformedException(in.remaining() + " bytes follow a frame with tag " + tag);
    }
    return message;
  }

  /**
   * Says who is calling. The signature covers both names and the link's binding.
   *
   * @param wallMs the agent's clock, for operators to see; it decides nothing
   * @param known the latest stamp that it has been given; null if it keeps none, and is sent none
   * @param progressToken the latest that it has been given, or {@link HistoryStamp#NONE}
   */
  record Hello(
      int version,
      String mission,
      String agent,
      long wallMs,
      byte[] signature,
      @Nullable HistoryStamp known,
      HistoryStamp progressToken)
      implements FromAgent {
    public Hello(int version, String mission, String agent, long wallMs, byte[] signature) {
      this(version, mission, agent, wallMs, signature, null, HistoryStamp.NONE);
    }

    public Hello offering(int other) {
      return new Hello(other, mission, agent, wallMs, signature, known, progressToken);
    }

    public Hello knowing(HistoryStamp stamp) {
      return new Hello(version, mission, agent, wallMs, signature, stamp, progressToken);
    }

    public Hello withProgressToken(HistoryStamp latest) {
      return new Hello(version, mission, agent, wallMs, signature, known, latest);
    }

    @Override
    public byte[] encode() {
      ByteWriter out =
          new ByteWriter()
              .u8(HELLO)
              .u8(version)
              .text(mission)
              .text(agent)
              .varint(wallMs)
              .raw(signature);
      if (known != null) {
        known.write(out);
      }
      return (known == null || progressToken.equals(HistoryStamp.NONE)
              ? out
              : progressToken.write(out))
          .toBytes();
    }
  }

  /**
   * Asks for a {@link ToAgent.Pong} at once. It needs no credit.
   *
   * @param wallMs the machine's own clock, or {@link ToAgent.Pong#NO_TIME}
   */
  record Ping(long wallMs) implements FromAgent {
    @Override
    public byte[] encode() {
      return wallMs == ToAgent.Pong.NO_TIME
          ? new byte[] {PING}
          : new ByteWriter(8).u8(TIMED_PING).varint(wallMs).toBytes();
    }
  }

  /**
   * Asks for a {@link ToAgent.Page} of how the mission has changed. It needs no credit.
   *
   * @param changeNumber how many changes the agent knows
   * @param offset how many bytes of the mission update it has
   */
  record Ask(int changeNumber, int offset) implements FromAgent {
    @Override
    public byte[] encode() {
      return new ByteWriter().u8(ASK).varint(changeNumber).varint(offset).toBytes();
    }
  }

  /**
   * In place of a Hello, asks any node for a region's {@link ToAgent.Nodes}. The link then ends.
   */
  record Seek(String mission, String region) implements FromAgent {
    @Override
    public byte[] encode() {
      return new ByteWriter().u8(SEEK).text(mission).text(region).toBytes();
    }
  }

  /** Asks the cluster for its {@link ToAgent.Holdings}. It needs no credit. */
  record Inquiry() implements FromAgent {
    @Override
    public byte[] encode() {
      return new byte[] {INQUIRY};
    }
  }

  /**
   * Says whether the node may read this link only on its tick, as urgent frames take another. It
   * needs no credit.
   */
  record Polling(boolean allowed) implements FromAgent {
    @Override
    public byte[] encode() {
      return new ByteWriter(2).u8(POLLING).bool(allowed).toBytes();
    }
  }

  /**
   * Asks for the {@link ToAgent.News} of the places around a point, in place of what it has asked
   * for before. It needs version 7, and no credit. The node adds the agent's sensor range to both
   * distances.
   *
   * @param edition another than before says that the agent has dropped what it was told. It is 0 to
   *     ask for nothing
   * @param nearM news of the places within so many metres comes within a second
   * @param farM that of the further places within so many comes bit by bit
   * @param prompt whether urgent news of the near places is to come at once
   */
  record Follow(int edition, int latE7, int lonE7, int nearM, int farM, boolean prompt)
      implements FromAgent {
    public static final Follow NOTHING = new Follow(0, 0, 0, 0, 0, false);

    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter(24).u8(FOLLOW).varint(edition);
      return out.int32(latE7).int32(lonE7).varint(nearM).varint(farM).bool(prompt).toBytes();
    }
  }

  /**
   * Events, in any order and perhaps sent before.
   *
   * @param urgent acknowledge at once; the acknowledgement of others may be held
   */
  record Events(Lane lane, boolean urgent, EventBatch batch) implements FromAgent {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter(32 + 10 * batch.events().size());
      batch.write(out.u8(EVENTS + lane.ordinal() + (urgent ? 2 : 0)));
      return out.toBytes();
    }
  }

  /**
   * Markers, in any order, perhaps sent before and perhaps ahead of their events.
   *
   * @param urgent they may prove a crowd; only for the live lane
   */
  record Markers(Lane lane, boolean urgent, List<Marker> markers) implements FromAgent {
    public Markers(Lane lane, List<Marker> markers) {
      this(lane, false, markers);
    }

    @Override
    public byte[] encode() {
      return new ByteWriter(128)
          .u8(urgent && lane == Lane.LIVE ? URGENT_MARKERS : MARKERS + lane.ordinal())
          .list(markers, Marker::write)
          .toBytes();
    }
  }
}
