package jigsaw.shard.ledger;

import java.util.ArrayList;
import java.util.List;
import jigsaw.api.feed.RecordCodec;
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

  /** The newest of some blocks, and a time past which none of them reaches; 0 if there are none. */
  record Link(long offset, long toMs) {}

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
    for (Verdict other : others.subList(0, spillable())) {
      items += 1 + other.events().size() + other.missing().size() + other.contradicts().size();
    }
    return items > MAX_ITEMS_IN_MEMORY;
  }

  /** A run that may go on stays in memory, however large. */
  private int spillable() {
    boolean mayGoOn = !others.isEmpty() && clearSeconds.max() < others.getLast().toMs() / 1000;
    return others.size() - (mayGoOn ? 1 : 0);
  }

  /** Moves what is in memory into a block for that offset. */
  LedgerBlock spill(long offset) {
    List<Verdict> latest = others.subList(spillable(), others.size());
    List<Verdict> kept = new ArrayList<>(latest);
    latest.clear();
    ByteWriter out = new ByteWriter().u8(FORMAT);
    write(out);
    earlierOffset = offset;
    earlierToMs = Math.max(earlierToMs, (clearSeconds.max() + 1) * 1000);
    others.forEach(other -> earlierToMs = Math.max(earlierToMs, other.toMs()));
    clearSeconds = new RangeSet();
    others = kept;
    return LedgerBlock.at(offset, out.toBytes());
  }

  PlaceHistory copy() {
    PlaceHistory copy = new PlaceHistory();
    copy.earlierOffset = earlierOffset;
    copy.earlierToMs = earlierToMs;
    copy.clearSeconds = clearSeconds.copy();
    copy.others = new ArrayList<>(others);
    return copy;
  }

  Link earlier() {
    return new Link(earlierOffset, earlierToMs);
  }

  /** Without those of the earlier blocks. Each comes after those that it replaces. */
  List<Verdict> records(int rule, int place) {
    List<Verdict> verdicts = new ArrayList<>();
    for (int i = 0; i < clearSeconds.rangeCount(); i++) {
      long toMs = (clearSeconds.last(i) + 1) * 1000;
      verdicts.add(
          Verdict.clear(
              new Verdict.Subject(rule, place, clearSeconds.first(i) * 1000, toMs), false));
    }
    verdicts.addAll(others);
    return verdicts;
  }

  static PlaceHistory parse(byte[] payload) {
    ByteReader in = new ByteReader(payload);
    in.version(FORMAT, "a block of a place's history");
    return read(in);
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
