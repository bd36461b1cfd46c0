package jigsaw.mission.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Verdict;

/**
 * The settled verdicts of one rule and place. The newest few are in memory; the rest are a chain of
 * blocks in the ledger, each pointing to the one before. Clear windows are ranges, so a place that
 * is always Clear never needs a block.
 */
final class PlaceHistory {
  /** The first byte of the payload: this kind of block, in its first version. */
  private static final int FORMAT = 0x21;

  private static final int MAX_ITEMS_IN_MEMORY = 64;
  private static final int USUAL_BLOCK_BYTES = 1024;

  private long earlierOffset;

  /** No verdict in the earlier blocks reaches past this time; 0 if there are no such blocks. */
  private long earlierToMs;

  private RangeSet clearSeconds = new RangeSet();
  private List<Verdict> others = new ArrayList<>();

  void add(Verdict settled) {
    // The ranges are read before the rest, so a Clear that replaces a lost verdict cannot join
    // them.
    if (RecordCodec.isPlainClear(settled)
        && others.stream().noneMatch(other -> other.toMs() > settled.fromMs())) {
      clearSeconds.add(settled.fromMs() / 1000, settled.toMs() / 1000 - 1);
      return;
    }
    Verdict last = others.isEmpty() ? null : others.getLast();
    if (last != null && last.over(last.toMs(), settled.toMs(), last.events()).equals(settled)) {
      others.set(others.size() - 1, last.over(last.fromMs(), settled.toMs(), last.events()));
    } else {
      others.add(settled);
    }
  }

  boolean isFull() {
    int items = clearSeconds.rangeCount();
    for (Verdict other : others) {
      items += 1 + other.events().size() + other.missing().size() + other.contradicts().size();
    }
    return items > MAX_ITEMS_IN_MEMORY;
  }

  /** Moves what is in memory into a block for that offset. */
  LedgerBlock spill(long offset) {
    ByteWriter out = new ByteWriter().u8(FORMAT);
    write(out);
    earlierOffset = offset;
    earlierToMs = Math.max(earlierToMs, (clearSeconds.max() + 1) * 1000);
    others.forEach(other -> earlierToMs = Math.max(earlierToMs, other.toMs()));
    clearSeconds = new RangeSet();
    others = new ArrayList<>();
    return LedgerBlock.at(offset, out.toBytes());
  }

  PlaceHistory copy() {
    PlaceHistory copy = new PlaceHistory();
    copy.earlierOffset = earlierOffset;
    copy.earlierToMs = earlierToMs;
    copy.clearSeconds = clearSeconds.copy();
    copy.others = List.copyOf(others);
    return copy;
  }

  /** At least the verdicts that reach past the time, each after those that it replaces. */
  List<Verdict> load(LedgerFile file, int rule, int place, long fromMs) {
    Deque<PlaceHistory> parts = new ArrayDeque<>(List.of(this));
    while (parts.getFirst().earlierToMs > Math.max(0, fromMs)) {
      LedgerBlock block =
          file.require(parts.getFirst().earlierOffset, USUAL_BLOCK_BYTES).getFirst();
      ByteReader in = new ByteReader(block.payload());
      in.version(FORMAT, "a block of a place's history");
      parts.addFirst(read(in));
    }
    List<Verdict> verdicts = new ArrayList<>();
    for (PlaceHistory part : parts) {
      RangeSet clear = part.clearSeconds;
      for (int i = 0; i < clear.rangeCount(); i++) {
        verdicts.add(
            Verdict.clear(
                new Verdict.Subject(rule, place, clear.first(i) * 1000, (clear.last(i) + 1) * 1000),
                false));
      }
      verdicts.addAll(part.others);
    }
    return verdicts;
  }

  void write(ByteWriter out) {
    clearSeconds.write(out.varint(earlierOffset).varint(earlierToMs));
    RecordCodec.write(others, out);
  }

  static PlaceHistory read(ByteReader in) {
    PlaceHistory history = new PlaceHistory();
    history.earlierOffset = in.varint();
    history.earlierToMs = in.varint();
    history.clearSeconds = RangeSet.read(in);
    history.others = RecordCodec.read(in);
    return history;
  }
}
