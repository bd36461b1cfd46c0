package jigsaw.host;

import java.nio.ByteBuffer;

/** An open file. Several threads may read while one writes. Unsynced writes may be lost or torn. */
public interface DiskFile extends AutoCloseable {
  /**
   * Writes all the remaining bytes. A background worker that writes over 128 KiB in one call syncs
   * and rests on the way, so that others' syncs do not queue behind it.
   */
  void write(long offset, ByteBuffer bytes);

  /** Fills the buffer as far as the file goes, and returns the number of bytes read. */
  int read(long offset, ByteBuffer into);

  long size();

  void truncate(long size);

  /** Earlier writes are durable on return. If it throws the file is in doubt: never retry. */
  void sync();

  @Override
  void close();
}
