package jigsaw.regions.image;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.bytes.MalformedException;
import jigsaw.schema.image.ImageChanges;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compresses changes. Logs grow by zeros, and those then cost the link nothing. */
final class PackedChanges {
  private static final Logger LOG = LoggerFactory.getLogger(PackedChanges.class);

  /** It packs a journal as tightly as Deflate's quickest level, in a quarter of the time. */
  private static final int ZSTD_LEVEL = 1;

  /** How every zstd frame begins, and no deflated stream can. */
  private static final ByteString ZSTD_MAGIC = ByteString.fromHex("28b52ffd");

  private static final int MOST_BYTES = 2 * OwedBytes.PART_BYTES;

  /** It is unpacked into the temporary folder, where some hosts let no program run. */
  private static final class ZstdLibrary {
    static final boolean IS_LOADED = load();

    private static boolean load() {
      try {
        Native.load();
        return true;
      } catch (LinkageError e) {
        LOG.info("Mirrors are deflated, which takes four times as long as zstd: {}", e.toString());
        return false;
      }
    }
  }

  private PackedChanges() {}

  /** Whether this node may send and take zstd frames. */
  static boolean usesZstd() {
    return FormatChange.ZSTD_MIRRORS.isInUse() && ZstdLibrary.IS_LOADED;
  }

  static ByteString pack(ImageChanges changes, boolean keeperTakesZstd) {
    if (keeperTakesZstd && usesZstd()) {
      return UnsafeByteOperations.unsafeWrap(Zstd.compress(changes.toByteArray(), ZSTD_LEVEL));
    }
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
    try {
      return ImageChanges.parseFrom(
          packed.startsWith(ZSTD_MAGIC) ? fromZstd(packed.toByteArray()) : inflate(packed));
    } catch (IOException | ZstdException e) {
      throw new MalformedException("an image's changes: " + e.getMessage());
    }
  }

  private static byte[] fromZstd(byte[] frame) throws IOException {
    long size = Zstd.getFrameContentSize(frame);
    if (size < 0 || size > MOST_BYTES) {
      throw new IOException("they claim a length of " + size + " bytes");
    }
    return Zstd.decompress(frame, (int) size);
  }

  private static byte[] inflate(ByteString packed) throws IOException {
    try (InputStream in = new InflaterInputStream(packed.newInput())) {
      return in.readNBytes(MOST_BYTES);
    }
  }
}
