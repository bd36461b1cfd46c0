package jigsaw.shard.answer;

import java.util.List;
import jigsaw.api.feed.RecordCodec;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * One shard's verdicts for some places, and where the next page begins, if there is one.
 *
 * @param fenced whether a change of the mission may be on its way to the shard
 */
public record ScanPage(boolean fenced, List<Verdict> verdicts, @Nullable Resume next) {
  /** An index into {@code Selector.chosen}, and a time before which that place is done. */
  public record Resume(int index, long fromMs) {
    public static final Resume START = new Resume(0, 0);

    void write(ByteWriter out) {
      out.varint(index).signed(fromMs);
    }

    static Resume read(ByteReader in) {
      return new Resume(in.index(), in.signed());
    }
  }

  public static void write(
      boolean fenced, RecordCodec verdicts, @Nullable Resume next, ByteWriter out) {
    verdicts.writeTo(out.bool(fenced));
    out.bool(next != null);
    if (next != null) {
      next.write(out);
    }
  }

  public static ScanPage read(ByteReader in) {
    return new ScanPage(in.bool(), RecordCodec.read(in), in.bool() ? Resume.read(in) : null);
  }
}
