package jigsaw.regions.image;

import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.core.log.RangeSet;
import jigsaw.host.DiskFile;
import jigsaw.schema.image.ImageChange;
import jigsaw.schema.image.ImageChanges;
import jigsaw.schema.image.ListedFile;

/**
 * What an image lacks of the data. It is read without holding up any writer, so a part may be torn;
 * whatever tore it is then owed in turn. Once a part leaves nothing owed and is not torn, all that
 * has been read adds up to the data at the instant at which that part began.
 */
final class OwedBytes {
  static final int PART_BYTES = 2 << 20;

  /** What naming a file costs, so that a part of deletions is bounded too. */
  private static final int NAME_BYTES = 512;

  /** {@code packs} is false if it is mostly of sealed files, which are packed already. */
  record Part(ImageChanges changes, boolean packs, boolean endsCut) {}

  private final TrackedHost data;
  private final NavigableMap<DataFile, FileChange> owed = new TreeMap<>();

  /** Files that {@linkplain DataFile#mayLag may lag}, and when each was last seen to change. */
  private final Map<DataFile, Long> lagging = new TreeMap<>();

  /** Those that may not lag before the next cut, since the image has only some of their bytes. */
  private final Set<DataFile> begun = new HashSet<>();

  /** It owes everything, until {@link #credit} says otherwise. */
  OwedBytes(TrackedHost data) {
    this.data = data;
    data.track(true);
    data.files().forEach(file -> owed.put(file, FileChange.whole()));
  }

  /** Compares with what the image has of a file. The parts of a long one come in order. */
  void credit(ListedFile held) {
    DataFile name = DataFile.checked(held.getFolder(), held.getName());
    try (DiskFile file = data.read(name)) {
      if (file == null || file.size() < held.getSize()) {
        owed.put(name, FileChange.whole());
      } else if (!held.hasEndDigest()) {
        creditPages(name, file, held);
      } else if (file.size() == held.getSize() && FileDigests.ofEnd(file) == held.getEndDigest()) {
        owed.remove(name);
      }
    }
    noteBegun(name);
  }

  private void creditPages(DataFile name, DiskFile file, ListedFile held) {
    if (held.getOffset() == 0) {
      owed.put(name, new FileChange(false, RangeSet.of(0, FileChange.NO_END)));
    }
    FileChange change = owed.get(name);
    long offset = held.getOffset();
    for (long digest : held.getDigestsList()) {
      long end = Math.min(offset + FileDigests.PAGE_BYTES, held.getSize());
      if (change != null
          && !change.anew()
          && digest == FileDigests.ofPage(file, offset, held.getSize())) {
        change.bytes().remove(offset, end - 1);
      }
      offset = end;
    }
  }

  /**
   * Owes the files that may lag and have not changed since that time. Returns whether any is left.
   */
  boolean catchUpWith(long changedBeforeMs, long nowMs) {
    takeChanges(nowMs);
    lagging.forEach(
        (file, changedMs) -> {
          if (changedMs < changedBeforeMs) {
            owed.put(file, FileChange.whole());
          }
        });
    lagging.keySet().removeAll(owed.keySet());
    return !lagging.isEmpty();
  }

  Part read(long nowMs) {
    takeChanges(nowMs);
    ImageChanges.Builder changes = ImageChanges.newBuilder();
    Map<DataFile, RangeSet> read = new HashMap<>();
    long roomBytes = PART_BYTES;
    long sealedBytes = 0;
    while (roomBytes > 0 && !owed.isEmpty()) {
      Map.Entry<DataFile, FileChange> next = owed.pollFirstEntry();
      RangeSet bytes = read(next.getKey(), next.getValue(), roomBytes, changes);
      read.put(next.getKey(), bytes);
      roomBytes -= NAME_BYTES + bytes.size();
      sealedBytes += next.getKey().isSealed() ? bytes.size() : 0;
    }
    boolean endsCut =
        owed.isEmpty()
            && read.entrySet().stream()
                .allMatch(one -> data.isUntouched(one.getKey(), one.getValue()));
    if (endsCut) {
      begun.clear();
    }
    return new Part(changes.build(), sealedBytes < PART_BYTES * 3 / 4, endsCut);
  }

  private void takeChanges(long nowMs) {
    data.take()
        .forEach(
            (file, change) -> {
              if (file.mayLag() && !begun.contains(file) && !owed.containsKey(file)) {
                lagging.put(file, nowMs);
              } else {
                owed.merge(file, change, FileChange::then);
              }
            });
  }

  /** Returns the bytes that it has read, and owes the rest again. */
  private RangeSet read(
      DataFile name, FileChange change, long roomBytes, ImageChanges.Builder into) {
    ImageChange.Builder heading =
        ImageChange.newBuilder().setFolder(name.folder()).setName(name.name());
    RangeSet read = new RangeSet();
    noteBegun(name);
    try (DiskFile file = data.read(name)) {
      if (file == null) {
        into.addChanges(heading.setDelete(true));
        return read;
      }
      if (change.anew()) {
        into.addChanges(heading.setBegin(true));
      }
      RangeSet wanted = change.bytes().minus(RangeSet.of(file.size(), FileChange.NO_END));
      for (int range = 0; range < wanted.rangeCount() && roomBytes > 0; range++) {
        long offset = wanted.first(range);
        ByteBuffer bytes =
            ByteBuffer.allocate((int) Math.min(roomBytes, wanted.last(range) + 1 - offset));
        read.add(offset, offset + bytes.capacity() - 1);
        roomBytes -= bytes.capacity();
        file.read(offset, bytes);
        into.addChanges(
            heading.setOffset(offset).setWrite(UnsafeByteOperations.unsafeWrap(bytes.flip())));
      }
      wanted.removeAll(read);
      if (!wanted.isEmpty()) {
        owed.put(name, new FileChange(false, wanted));
      }
    }
    return read;
  }

  private void noteBegun(DataFile name) {
    if (name.mayLag()) {
      begun.add(name);
    }
  }
}
