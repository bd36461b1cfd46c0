package jigsaw.consensus;

import jigsaw.consensus.log.Channel;
import jigsaw.consensus.log.RaftSnapshot;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Pulls one peer's history from its {@link GateResponder}, a chunk at a time. While a chunk is
 * overdue it asks for no bytes, and that answer comes first only if the chunk is lost. So a slow
 * link carries nothing twice.
 */
final class Fetch {
  private static final int RETRY_TICKS = 4;
  private static final int SILENT_TICKS = 40;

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
    ask(Channel.CHUNK_BYTES);
  }

  private void ask(int bytes) {
    channel.send(
        node,
        Channel.Kind.FETCH,
        out ->
            out.int64(id)
                .varint(known.index())
                .varint(known.term())
                .varint(received.size())
                .varint(bytes));
  }

  /** Probes if need be, and returns false while the peer has been silent for long. */
  boolean tick() {
    if (++idleTicks % RETRY_TICKS == 0) {
      ask(0);
    }
    return isHeard();
  }

  boolean isHeard() {
    return idleTicks < SILENT_TICKS;
  }

  /** Takes a chunk, and returns the history once it is whole. */
  @Nullable RaftHistory accept(ByteReader chunk) {
    long chunkId = chunk.int64();
    int wholeChecksum = chunk.int32();
    int wholeBytes = chunk.index();
    int offset = chunk.index();
    if (chunkId != id || (received.size() > 0 && wholeChecksum != checksum)) {
      return null;
    }
    idleTicks = 0;
    if (offset != received.size()) {
      return null;
    }
    checksum = wholeChecksum;
    received.raw(chunk.raw(chunk.remaining()));
    if (received.size() < wholeBytes) {
      request();
      return null;
    }
    return RaftHistory.read(known, new ByteReader(received.array(), 0, received.size()));
  }
}
