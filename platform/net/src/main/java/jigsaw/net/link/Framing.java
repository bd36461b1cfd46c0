package jigsaw.net.link;

import java.nio.ByteBuffer;
import jigsaw.core.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/** Frames on a stream: the length as a varint, then the bytes. One object reads one stream. */
final class Framing {
  static final int MAX_HEADER_BYTES = 4;

  /** Takes the frames of a stream. */
  interface Sink {
    boolean isOpen();

    /** It may change with each frame. */
    int maxFrameBytes();

    /** With {@code shared}, the bytes are overwritten once the call has returned. */
    void take(byte[] bytes, int offset, int length, boolean shared);
  }

  private int length;
  private int lengthBytes;

  /** Only a frame that spans records is gathered in an array of its own. */
  private byte @Nullable [] gathered;

  private int filled;

  static void writeHeader(int frameBytes, ByteBuffer out) {
    int rest = frameBytes;
    for (; rest >= 0x80; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  /** Takes the stream's next bytes, and passes on each frame that they complete. */
  void read(byte[] bytes, int end, Sink sink) {
    for (int at = 0; at < end && sink.isOpen(); ) {
      if (gathered != null) {
        at += gather(gathered, bytes, at, end, sink);
      } else if (readHeaderByte(bytes[at++], sink.maxFrameBytes())) {
        int frameBytes = length;
        length = 0;
        lengthBytes = 0;
        if (frameBytes <= end - at) {
          sink.take(bytes, at, frameBytes, true);
          at += frameBytes;
        } else {
          gathered = new byte[frameBytes];
        }
      }
    }
  }

  /** Says whether the length is now complete. */
  private boolean readHeaderByte(byte next, int maxFrameBytes) {
    length |= (next & 0x7F) << (7 * lengthBytes++);
    boolean more = next < 0;
    if (length > maxFrameBytes || (more && lengthBytes == MAX_HEADER_BYTES)) {
      throw new MalformedException("a frame is longer than " + maxFrameBytes + " bytes");
    }
    return !more;
  }

  private int gather(byte[] frame, byte[] bytes, int at, int end, Sink sink) {
    int count = Math.min(end - at, frame.length - filled);
    System.arraycopy(bytes, at, frame, filled, count);
    filled += count;
    if (filled == frame.length) {
      gathered = null;
      filled = 0;
      sink.take(frame, 0, frame.length, false);
    }
    return count;
  }
}
