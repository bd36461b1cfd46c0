package jigsaw.regions.image;

import java.util.ArrayDeque;
import java.util.Deque;
import jigsaw.host.DiskFile;
import jigsaw.schema.image.ImageListing;
import jigsaw.schema.image.ListedFile;

/** Lists an image's files with their digests, in parts that each take a short while to read. */
final class ImageLister {
  private static final long PART_BYTES = 32 << 20;

  /** What opening a file counts as. */
  private static final int FILE_BYTES = 32 << 10;

  private final DataImage image;
  private final Deque<DataFile> left;
  private long offset;

  ImageLister(DataImage image) {
    this.image = image;
    left = new ArrayDeque<>(image.beginSession());
  }

  ImageListing next() {
    ImageListing.Builder listing = ImageListing.newBuilder();
    for (long roomBytes = PART_BYTES; roomBytes > 0 && !left.isEmpty(); ) {
      ListedFile listed = list(left.getFirst(), roomBytes);
      listing.addFiles(listed);
      roomBytes -= FILE_BYTES + (long) listed.getDigestsCount() * FileDigests.PAGE_BYTES;
      if (listed.hasEndDigest() || offset >= listed.getSize()) {
        left.removeFirst();
        offset = 0;
      }
    }
    return listing.setLast(left.isEmpty()).build();
  }

  private ListedFile list(DataFile name, long roomBytes) {
    try (DiskFile file = image.open(name)) {
      long sizeBytes = file.size();
      ListedFile.Builder listed =
          ListedFile.newBuilder()
              .setFolder(name.folder())
              .setName(name.name())
              .setSize(sizeBytes)
              .setOffset(offset);
      // A staged file may have been torn by a power loss, whatever its end says.
      if (name.isSealed() && !image.isStaged(name) && image.stamp().isPresent()) {
        return listed.setEndDigest(FileDigests.ofEnd(file)).build();
      }
      for (long end = Math.min(sizeBytes, offset + roomBytes);
          offset < end;
          offset += FileDigests.PAGE_BYTES) {
        listed.addDigests(FileDigests.ofPage(file, offset, sizeBytes));
      }
      return listed.build();
    }
  }
}
