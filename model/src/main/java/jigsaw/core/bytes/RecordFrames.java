package jigsaw.core.bytes;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stored records in a row, each as its length, its checksum and its content. No record is empty, so
 * space that is filled with zeros holds none.
 */
public final class RecordFrames {
  public static final int HEADER_BYTES = Integer.BYTES + Checksums.BYTES;

  private RecordFrames() {}

  /** Appends one record, whose content must not be empty. */
  public static ByteWriter append(ByteWriter out, Consumer<ByteWriter> content) {
    int start = out.size();
    content.accept(out.int64(0));
    int length = out.size() - start - HEADER_BYTES;
    int checksum = Checksums.of(out.array(), start + HEADER_BYTES, length);
    ByteBuffer.wrap(out.array()).putInt(start, length).putInt(start + Integer.BYTES, checksum);
    return out;
  }

  /** Appends one record whose checksum is known, and may be salted. */
  public static void append(ByteWriter out, byte[] content, int checksum) {
    out.int32(content.length).int32(checksum).raw(content);
  }

  /** The records before the first one that is missing, torn or damaged. */
  public static List<ByteReader> readAll(byte @Nullable [] file) {
    List<ByteReader> records = new ArrayList<>();
    int offset = 0;
    for (ByteReader record; file != null && (record = readAt(file, offset)) != null; ) {
      records.add(record);
      offset += HEADER_BYTES + record.remaining();
    }
    return records;
  }

  /** The content of the record at the offset, or null if no whole and sound one starts there. */
  public static @Nullable ByteReader readAt(byte[] file, int offset) {
    int length = lengthAt(ByteBuffer.wrap(file), offset, Checksums.NO_SALT);
    return length == 0 ? null : new ByteReader(file, offset + HEADER_BYTES, length);
  }

  /** The content's length, or 0 if no whole and sound record with this salt is at the offset. */
  public static int lengthAt(ByteBuffer bytes, int offset, byte[] salt) {
    int room = bytes.limit() - offset - HEADER_BYTES;
    int length = room < 0 ? 0 : bytes.getInt(offset);
    boolean sound =
        length > 0
            && length <= room
            && bytes.getInt(offset + Integer.BYTES)
                == Checksums.salted(salt, bytes.slice(offset + HEADER_BYTES, length));
    return sound ? length : 0;
  }
}
