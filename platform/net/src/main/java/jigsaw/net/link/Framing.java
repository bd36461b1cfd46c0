package jigsaw.net.link;

import io.netty.buffer.ByteBuf;
import jigsaw.core.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/** Frames on a stream: the length as a varint, then the bytes. One object reads one stream. */
final class Framing {
  static final int MAX_HEADER_BYTES = 4;

  private int length;
  private int lengthBytes;
  private byte @Nullable [] frame;
  private int filled;

  static void write(byte[] frame, ByteBuf out) {
    int rest = frame.length;
    for (; rest >= 0x80; rest >>>= 7) {
      out.writeByte(rest | 0x80);
    }
    out.writeByte(rest).writeBytes(frame);
  }

  /** The next whole frame, or null after taking all of {@code in} towards it. */
  byte @Nullable [] read(ByteBuf in, int maxFrameBytes) {
    while (frame == null) {
      if (!in.isReadable()) {
        return null;
      }
      int next = in.readUnsignedByte();
      length |= (next & 0x7F) << (7 * lengthBytes++);
      boolean more = next >= 0x80;
      if (length > maxFrameBytes || (more && lengthBytes == MAX_HEADER_BYTES)) {
        throw new MalformedException("a frame is longer than " + maxFrameBytes + " bytes");
      }
      if (!more) {
        frame = new byte[length];
      }
    }
    int count = Math.min(in.readableBytes(), length - filled);
    in.readBytes(frame, filled, count);
    filled += count;
    if (filled < length) {
      return null;
    }
    byte[] whole = frame;
    frame = null;
    length = 0;
    lengthBytes = 0;
    filled = 0;
    return whole;
  }
}
