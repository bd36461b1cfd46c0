package jigsaw.evidence.store.format;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.host.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * Where each agent's entries lie in an index file. The file starts with one copy and ends with
 * another, each beside its length, so that one bad sector cannot hide every agent.
 *
 * @param agents in ascending order
 * @param offsets where each agent's entries start, and then where the last agent's end
 * @param maxTimeMs the latest event time in any block
 */
record IndexDirectory(int[] agents, int[] offsets, long maxTimeMs) {
  private static final int FORMAT = 1;

  /** The bytes that the leading copy takes. */
  static int leadingBytes(int agentCount) {
    return 1 + Long.BYTES + Integer.BYTES * (2 * agentCount + 3) + Checksums.BYTES;
  }

  void write(DiskFile file) {
    ByteWriter copy = new ByteWriter().u8(FORMAT).int64(maxTimeMs).int32(agents.length);
    IntStream.concat(IntStream.of(agents), IntStream.of(offsets)).forEach(copy::int32);
    byte[] sealed = Checksums.seal(copy, 0).toBytes();
    file.write(0, ByteBuffer.wrap(new ByteWriter().int32(sealed.length).raw(sealed).toBytes()));
    file.write(offsets[agents.length], ByteBuffer.wrap(copy.int32(sealed.length).toBytes()));
  }

  /** Null if both copies are damaged. */
  static @Nullable IndexDirectory read(DiskFile file) {
    ByteReader in = DiskReads.sealed(file, Integer.BYTES, lengthAt(file, 0));
    if (in == null) {
      long end = file.size() - Integer.BYTES;
      int length = lengthAt(file, end);
      in = DiskReads.sealed(file, end - length, length);
    }
    if (in == null) {
      return null;
    }
    in.version(FORMAT, "an index of the evidence store");
    long maxTimeMs = in.int64();
    int count = in.int32();
    return new IndexDirectory(readInts(in, count), readInts(in, count + 1), maxTimeMs);
  }

  private static int[] readInts(ByteReader in, int count) {
    return IntStream.generate(in::int32).limit(count).toArray();
  }

  private static int lengthAt(DiskFile file, long offset) {
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES);
    int length = DiskReads.fill(file, offset, bytes) ? bytes.getInt(0) : 0;
    return length > 0 && length < file.size() ? length : 0;
  }
}
