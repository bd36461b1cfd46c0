package jigsaw.evidence.replication;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.evidence.store.format.EncodedBatch;

/**
 * The entries of a stream that some peer has yet to answer, by position, with their records. It
 * allocates only to grow.
 */
final class StreamBuffer {
  private StreamEntry[] ring = {new StreamEntry()};
  private ByteWriter records = new ByteWriter();
  private ByteWriter spare = new ByteWriter();

  /** The offset of the first byte in {@link #records}. */
  private long recordsOffset;

  private long start;
  private long end;

  /** The position of the oldest entry. */
  long start() {
    return start;
  }

  /** The position that the next entry gets. */
  long end() {
    return end;
  }

  StreamEntry at(long position) {
    return ring[(int) position & (ring.length - 1)];
  }

  /** The bytes of the entries from one position up to another. */
  long bytesBetween(long from, long to) {
    return offsetOf(to) - offsetOf(from);
  }

  private long offsetOf(long position) {
    return position == end ? recordsOffset + records.size() : at(position).offset;
  }

  /** Copies the batch, and returns its entry for the caller to fill in. */
  StreamEntry append(EncodedBatch batch) {
    if (end - start == ring.length) {
      grow();
    }
    long offset = offsetOf(end);
    batch.writeRecord(records);
    StreamEntry entry = at(end++);
    entry.offset = offset;
    entry.length = (int) (offsetOf(end) - offset);
    return entry;
  }

  /** Points the view at the entry's batch, until the next append or trim. */
  EncodedBatch view(StreamEntry entry, EncodedBatch view) {
    byte[] bytes = records.array();
    return view.readRecord(bytes, new ByteReader(bytes, indexOf(entry), entry.length));
  }

  void copyRecord(StreamEntry entry, ByteWriter out) {
    out.raw(records.array(), indexOf(entry), entry.length);
  }

  /** Forgets the entries before the position. */
  void trim(long position) {
    start = position;
    int deadBytes = (int) (offsetOf(start) - recordsOffset);
    // Moving no more than is freed keeps the cost for each byte constant.
    if (2L * deadBytes > records.size()) {
      ByteWriter old = records;
      spare.clear();
      records = spare.raw(old.array(), deadBytes, old.size() - deadBytes);
      spare = old;
      recordsOffset += deadBytes;
    }
  }

  private int indexOf(StreamEntry entry) {
    return (int) (entry.offset - recordsOffset);
  }

  private void grow() {
    StreamEntry[] larger = new StreamEntry[2 * ring.length];
    for (long position = start; position < start + larger.length; position++) {
      larger[(int) position & (larger.length - 1)] =
          position < end ? at(position) : new StreamEntry();
    }
    ring = larger;
  }
}
