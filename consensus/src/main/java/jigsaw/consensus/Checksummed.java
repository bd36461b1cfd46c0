package jigsaw.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Stored records, each with its length and a CRC-32C. */
public final class Checksummed {
  private static final int HEADER_BYTES = 8;

  private Checksummed() {}

  /** Appends one record, whose content must not be empty. */
  public static ByteWriter append(ByteWriter out, Consumer<ByteWriter> content) {
    int start = out.size();
    content.accept(out.int64(0));
    int length = out.size() - start - HEADER_BYTES;
    int checksum = crc(out.array(), start + HEADER_BYTES, length);
    ByteBuffer.wrap(out.array()).putInt(start, length).putInt(start + 4, checksum);
    return out;
  }

  /** The records before the first one that is missing, torn or damaged. */
  public static List<ByteReader> readAll(byte @Nullable [] file) {
    List<ByteReader> records = new ArrayList<>();
    int start = HEADER_BYTES;
    while (file != null && start < file.length) {
      ByteReader header = new ByteReader(file, start - HEADER_BYTES, HEADER_BYTES);
      int length = header.int32();
      if (length <= 0
          || length > file.length - start
          || header.int32() != crc(file, start, length)) {
        break;
      }
      records.add(new ByteReader(file, start, length));
      start += length + HEADER_BYTES;
    }
    return records;
  }

  static int crc(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
