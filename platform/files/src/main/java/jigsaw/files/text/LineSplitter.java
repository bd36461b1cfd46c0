package jigsaw.files.text;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Cuts a plain or gzipped stream into lines of bytes, without copying or decoding them. */
public final class LineSplitter {
  public static final int MAX_LINE_BYTES = 4 << 20;
  private static final int CHUNK_BYTES = 1 << 16;
  private static final byte[] UTF8_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final InputStream in;
  private byte[] buffer;
  private int filled;
  private int start;
  private int end;
  private int next;
  private long number;

  public LineSplitter(InputStream raw) throws IOException {
    PushbackInputStream peeked =
        new PushbackInputStream(Compression.unpacked(raw), UTF8_MARK.length);
    byte[] head = peek(peeked);
    if (Arrays.equals(head, UTF8_MARK)) {
      peeked.skipNBytes(UTF8_MARK.length);
    } else if (head.length > 1 && (head[0] & head[1] & 0xFE) == 0xFE) {
      throw new IOException("it is saved as UTF-16; save it as UTF-8");
    }
    in = peeked;
    buffer = new byte[CHUNK_BYTES];
  }

  private LineSplitter(byte[] block) {
    in = InputStream.nullInputStream();
    buffer = block;
    filled = block.length;
  }

  /**
   * In place of {@link #advance}: the next whole lines, for any thread to go through, or null at
   * the end. They are numbered from 1.
   */
  public @Nullable LineSplitter takeBlock() throws IOException {
    if (!cut()) {
      return null;
    }
    int last = filled;
    while (last > next && buffer[last - 1] != '\n') {
      last--;
    }
    next = last;
    return new LineSplitter(Arrays.copyOfRange(buffer, start, last));
  }

  /** Moves to the next line that is not blank, or returns false at the end. */
  public boolean advance() throws IOException {
    do {
      if (!cut()) {
        return false;
      }
      while (start < end
          && (buffer[start] == ' ' || buffer[start] == '\t' || buffer[start] == '\r')) {
        start++;
      }
    } while (start == end);
    return true;
  }

  public byte[] bytes() {
    return buffer;
  }

  public int start() {
    return start;
  }

  public int length() {
    return end - start;
  }

  public long number() {
    return number;
  }

  public void close() throws IOException {
    in.close();
  }

  private boolean cut() throws IOException {
    start = next;
    end = next;
    number++;
    while (true) {
      while (end < filled && buffer[end] != '\n') {
        end++;
      }
      if (end < filled) {
        next = end + 1;
        return true;
      }
      if (!refill()) {
        next = end;
        return end > start;
      }
    }
  }

  private boolean refill() throws IOException {
    filled -= start;
    System.arraycopy(buffer, start, buffer, 0, filled);
    end -= start;
    start = 0;
    if (filled == buffer.length) {
      if (filled >= MAX_LINE_BYTES) {
        throw new IOException("the line is longer than " + (MAX_LINE_BYTES >> 20) + " MiB");
      }
      buffer = Arrays.copyOf(buffer, 2 * filled);
    }
    int count = in.read(buffer, filled, buffer.length - filled);
    filled += Math.max(count, 0);
    return count >= 0;
  }

  private static byte[] peek(PushbackInputStream in) throws IOException {
    byte[] head = in.readNBytes(UTF8_MARK.length);
    in.unread(head);
    return head;
  }
}
