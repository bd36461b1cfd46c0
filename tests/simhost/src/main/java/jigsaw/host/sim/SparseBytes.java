package jigsaw.host.sim;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A file's bytes. Pages of zeros take no memory, so preallocating a file is cheap. */
final class SparseBytes {
  private static final int PAGE_BYTES = 4096;
  private static final byte[] ZEROS = new byte[PAGE_BYTES];

  private final TreeMap<Long, byte[]> pages = new TreeMap<>();
  private long size;
  private long writtenBytes;

  static boolean allZero(ByteBuffer bytes) {
    for (int at = bytes.position(); at < bytes.limit(); at += PAGE_BYTES) {
      int length = Math.min(PAGE_BYTES, bytes.limit() - at);
      if (bytes.get(at) != 0
          || bytes.slice(at, length).mismatch(ByteBuffer.wrap(ZEROS, 0, length)) >= 0) {
        return false;
      }
    }
    return true;
  }

  long size() {
    return size;
  }

  /** Where the last write of anything but zeros ends. */
  long writtenBytes() {
    return writtenBytes;
  }

  /** Writes zeros if {@code source} is null. */
  void write(long offset, byte @Nullable [] source, int from, int length) {
    if (length == 0) {
      return;
    }
    size = Math.max(size, offset + length);
    if (source != null) {
      writtenBytes = Math.max(writtenBytes, offset + length);
    }
    for (int done = 0; done < length && offset + done < writtenBytes; ) {
      long index = (offset + done) / PAGE_BYTES;
      int inPage = (int) ((offset + done) % PAGE_BYTES);
      int count = Math.min(PAGE_BYTES - inPage, length - done);
      if (source != null) {
        System.arraycopy(source, from + done, page(index), inPage, count);
      } else if (pages.containsKey(index)) {
        Arrays.fill(page(index), inPage, inPage + count, (byte) 0);
      }
      done += count;
    }
  }

  int read(long offset, ByteBuffer into) {
    int length = Math.clamp(size - offset, 0, into.remaining());
    for (int done = 0; done < length; ) {
      int inPage = (int) ((offset + done) % PAGE_BYTES);
      int count = Math.min(PAGE_BYTES - inPage, length - done);
      into.put(pages.getOrDefault((offset + done) / PAGE_BYTES, ZEROS), inPage, count);
      done += count;
    }
    return length;
  }

  void truncate(long newSize) {
    pages.tailMap(newSize / PAGE_BYTES, false).clear();
    byte[] last = pages.get(newSize / PAGE_BYTES);
    if (last != null) {
      Arrays.fill(last, (int) (newSize % PAGE_BYTES), PAGE_BYTES, (byte) 0);
    }
    size = Math.min(size, newSize);
    writtenBytes = Math.min(writtenBytes, newSize);
  }

  void flipBit(long offset, int bit) {
    if (offset < size) {
      page(offset / PAGE_BYTES)[(int) (offset % PAGE_BYTES)] ^= (byte) (1 << bit);
      writtenBytes = Math.max(writtenBytes, offset + 1);
    }
  }

  SparseBytes copy() {
    SparseBytes copy = new SparseBytes();
    pages.forEach((index, page) -> copy.pages.put(index, page.clone()));
    copy.size = size;
    copy.writtenBytes = writtenBytes;
    return copy;
  }

  private byte[] page(long index) {
    return pages.computeIfAbsent(index, _ -> new byte[PAGE_BYTES]);
  }
}
