package jigsaw.regions.image;

import jigsaw.core.log.RangeSet;

/**
 * How a file differs from its image. It names bytes and holds none, so a file that is written for
 * days costs as much as one that is written once.
 *
 * @param anew whether the image's content is void. If the file is absent, it has been deleted
 * @param bytes offsets, which may pass the file's end
 */
record FileChange(boolean anew, RangeSet bytes) {
  static final long NO_END = Long.MAX_VALUE / 2;

  static FileChange whole() {
    return new FileChange(true, RangeSet.of(0, NO_END));
  }

  /** It may change this one. */
  FileChange then(FileChange later) {
    if (later.anew) {
      return later;
    }
    bytes.addAll(later.bytes);
    return this;
  }

  /** Whether somebody who read those bytes meanwhile may have seen some of this. */
  boolean touches(RangeSet read) {
    return anew || !bytes.sharedWith(read).isEmpty();
  }
}
