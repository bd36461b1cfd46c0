package jigsaw.regions.image;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import jigsaw.core.bytes.Sha256;
import jigsaw.host.DiskFile;

/** Short digests by which two machines find out where their files differ. */
final class FileDigests {
  static final int PAGE_BYTES = 256 << 10;
  static final int END_BYTES = 4 << 10;

  private FileDigests() {}

  static long ofEnd(DiskFile file) {
    return of(file, Math.max(0, file.size() - END_BYTES), END_BYTES);
  }

  /** The page at the offset, as far as it lies within {@code sizeBytes}. */
  static long ofPage(DiskFile file, long offset, long sizeBytes) {
    return of(file, offset, Math.clamp(sizeBytes - offset, 0, PAGE_BYTES));
  }

  private static long of(DiskFile file, long offset, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    file.read(offset, bytes);
    MessageDigest digest = Sha256.newDigest();
    digest.update(bytes.flip());
    return ByteBuffer.wrap(digest.digest()).getLong();
  }
}
