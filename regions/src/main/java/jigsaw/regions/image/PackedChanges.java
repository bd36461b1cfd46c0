package jigsaw.regions.image;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import jigsaw.core.bytes.MalformedException;
import jigsaw.schema.image.ImageChanges;

/** Deflates changes. Logs grow by zeros, and those then cost the link nothing. */
final class PackedChanges {
  private PackedChanges() {}

  static ByteString pack(ImageChanges changes) {
    ByteString.Output packed = ByteString.newOutput();
    try (Deflater quick = new Deflater(Deflater.BEST_SPEED);
        OutputStream out = new DeflaterOutputStream(packed, quick, 16 << 10)) {
      changes.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteString();
  }

  static ImageChanges unpack(ByteString packed) {
    try (InputStream in = new InflaterInputStream(packed.newInput())) {
      return ImageChanges.parseFrom(in.readNBytes(2 * OwedBytes.PART_BYTES));
    } catch (IOException e) {
      throw new MalformedException("an image's changes: " + e.getMessage());
    }
  }
}
