package jigsaw.consensus;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Pulls one peer's history from its {@link GateResponder}, a chunk at a time. */
final class Fetch {
  private static final int RETRY_TICKS = 4;
  private static final int GIVE_UP_TICKS = 40;

  private final Channel channel;
  private final int node;
  private final long id;
  private final RaftSnapshot known;
  private final ByteWriter received = new ByteWriter();
  private int checksum;
  private int idleTicks;

  /** The peer leaves out what the {@code known} snapshot covers. */
  Fetch(Channel channel, int node, long id, RaftSnapshot known) {
    this.channel = channel;
    this.node = node;
    this.id = id;
    this.known = known;
  }

  int node() {
    return node;
  }

  void request() {
    channel.send(
        node,
        Channel.Kind.FETCH,
        out -> out.int64(id).varint(known.index()).varint(known.term()).varint(received.size()));
  }

  /** Asks again if need be, and returns false once the peer has been silent for too long. */
  boolean tick() {
    if (++idleTicks % RETRY_TICKS == 0) {
      request();
    }
    return idleTicks < GIVE_UP_TICKS;
  }

  /** Takes a chunk, and returns the history once it is whole. */
  @Nullable RaftHistory accept(ByteReader chunk) {
    long chunkId = chunk.int64();
    int wholeChecksum = chunk.int32();
    int wholeBytes = chunk.index();
    int offset = chunk.index();
    if (chunkId != id || offset != received.size() || (offset > 0 && wholeChecksum != checksum)) {
      return null;
    }
    checksum = wholeChecksum;
    idleTicks = 0;
    received.raw(chunk.raw(chunk.remaining()));
    if (received.size() < wholeBytes) {
      request();
      return null;
    }
    return RaftHistory.read(known, new ByteReader(received.array(), 0, received.size()));
  }
}
