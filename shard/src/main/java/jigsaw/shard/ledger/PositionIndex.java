package jigsaw.shard.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** Finds a position of the feed in the file. It thins itself, so its size has a bound. */
final class PositionIndex {
  private static final int MAX_MARKS = 4096;

  private record Mark(long position, long offset) {}

  private List<Mark> marks = new ArrayList<>(List.of(new Mark(0, 0)));
  private long strideBytes = 64 << 10;

  void note(long position, long offset) {
    if (offset - marks.getLast().offset >= strideBytes) {
      marks.add(new Mark(position, offset));
    }
    if (marks.size() > MAX_MARKS) {
      List<Mark> all = marks;
      marks = new ArrayList<>();
      for (int i = 0; i < all.size(); i += 2) {
        marks.add(all.get(i));
      }
      strideBytes *= 2;
    }
  }

  /** The offset of a block at or before the one that holds the position. */
  long offsetBefore(long position) {
    int found =
        Collections.binarySearch(
            marks, new Mark(position, 0), Comparator.comparingLong(Mark::position));
    return marks.get(found >= 0 ? found : -found - 2).offset;
  }

  void write(ByteWriter out) {
    out.varint(strideBytes).list(marks, (mark, to) -> to.varint(mark.position).varint(mark.offset));
  }

  void restore(ByteReader in) {
    strideBytes = in.varint();
    marks = in.list(from -> new Mark(from.varint(), from.varint()));
  }
}
