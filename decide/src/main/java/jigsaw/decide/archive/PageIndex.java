package jigsaw.decide.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;

/**
 * Finds one place's archived pages by window. Each eight entries of a level go to the archive as
 * one entry of the next, so memory grows with the logarithm of the pages and adding reads nothing.
 */
public final class PageIndex {
  private static final int FAN_OUT = 8;
  private static final Entry ORIGIN = new Entry(0, 0, 0, 0);

  /** A page about the windows {@code [from, to)}, or above level 0 a list of entries. */
  public record Entry(int level, long from, long to, long address) {}

  /** Oldest first, and so with the highest level first. */
  private final List<Entry> entries = new ArrayList<>(0);

  public void add(long from, long to, byte[] page, Archive archive) {
    entries.add(new Entry(0, from, to, archive.append(page)));
    while (entries.size() >= FAN_OUT
        && entries.get(entries.size() - FAN_OUT).level() == entries.getLast().level()) {
      List<Entry> full = entries.subList(entries.size() - FAN_OUT, entries.size());
      Entry parent =
          new Entry(
              full.getLast().level() + 1,
              full.stream().mapToLong(Entry::from).min().orElseThrow(),
              full.stream().mapToLong(Entry::to).max().orElseThrow(),
              archive.append(write(full, new ByteWriter()).toBytes()));
      full.clear();
      entries.add(parent);
    }
  }

  /** At least the windows that any page is about. */
  RangeSet windows() {
    RangeSet windows = new RangeSet();
    entries.forEach(entry -> windows.add(entry.from(), entry.to() - 1));
    return windows;
  }

  /** The entries as they are now, for {@link #load} on any thread. */
  public List<Entry> entries() {
    return List.copyOf(entries);
  }

  /** Gives the pages about any of the windows {@code [from, to)}, oldest first. */
  public static void load(
      List<Entry> entries, long from, long to, LongFunction<byte[]> read, Consumer<byte[]> pages) {
    for (Entry entry : entries) {
      if (entry.from() < to && from < entry.to()) {
        byte[] bytes = read.apply(entry.address());
        if (entry.level() == 0) {
          pages.accept(bytes);
        } else {
          load(read(new ByteReader(bytes)), from, to, read, pages);
        }
      }
    }
  }

  public void write(ByteWriter out) {
    write(entries, out);
  }

  private static ByteWriter write(List<Entry> entries, ByteWriter out) {
    Entry before = ORIGIN;
    out.varint(entries.size());
    for (Entry entry : entries) {
      out.u8(entry.level()).signed(entry.from() - before.to()).varint(entry.to() - entry.from());
      out.varint(entry.address() - before.address());
      before = entry;
    }
    return out;
  }

  private static List<Entry> read(ByteReader in) {
    List<Entry> entries = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      Entry before = entries.isEmpty() ? ORIGIN : entries.getLast();
      int level = in.u8();
      long from = before.to() + in.signed();
      entries.add(new Entry(level, from, from + in.varint(), before.address() + in.varint()));
    }
    return entries;
  }

  public void restore(ByteReader in) {
    entries.addAll(read(in));
  }
}
