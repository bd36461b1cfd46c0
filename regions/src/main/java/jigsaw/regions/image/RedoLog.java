package jigsaw.regions.image;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.RecordFrames;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.schema.image.ImageChanges;

/** Changes to an image's own files, kept aside until their cut is whole. */
final class RedoLog {
  private static final String FILE = "redo";

  private final Disk disk;

  RedoLog(Disk disk) {
    this.disk = disk;
  }

  void append(ImageChanges changes) {
    ByteWriter record =
        RecordFrames.append(new ByteWriter(), out -> out.raw(changes.toByteArray()));
    try (DiskFile file = disk.open(FILE)) {
      file.write(file.size(), ByteBuffer.wrap(record.array(), 0, record.size()));
      file.sync();
    }
  }

  /** Gives the changes in order, and returns false if it had to stop at damage. */
  boolean replay(Consumer<ImageChanges> reader) {
    try (DiskFile file = disk.open(FILE)) {
      for (long offset = 0; offset < file.size(); ) {
        ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
        file.read(offset, length);
        byte[] record =
            new byte
                [RecordFrames.HEADER_BYTES
                    + Math.clamp(length.getInt(0), 0, 2 * OwedBytes.PART_BYTES)];
        offset += file.read(offset, ByteBuffer.wrap(record));
        ByteReader content = RecordFrames.readAt(record, 0);
        if (content == null) {
          return false;
        }
        reader.accept(ImageChanges.parseFrom(content.raw(content.remaining())));
      }
      return true;
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  /** It is durable on return. */
  void clear() {
    try (DiskFile file = disk.open(FILE)) {
      file.truncate(0);
      file.sync();
    }
  }
}
