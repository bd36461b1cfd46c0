package jigsaw.decide.region;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Fact;
import jigsaw.core.rule.Rulebook;
import jigsaw.decide.archive.Archive;
import jigsaw.decide.archive.PageIndex;
import jigsaw.decide.region.state.ExportPosition;

/**
 * All that a shard has ever had for other regions, in order. The latest items are in memory and the
 * rest in the archive. There it is trimmed of the facts that their places archive anyway. All can
 * be found again, so it keeps no account of its readers: one that was cut off for days, or restored
 * from any backup, says what it has and is sent the rest.
 */
public final class ExportLog {
  static final int PAGE_ITEMS = 1024;

  /** A reader that last heard an older history is sent everything again. */
  private static final int REMEMBERED_HISTORIES = 1024;

  private final Archive archive;
  private final PageIndex pages = new PageIndex();
  private final Deque<ExportItems> recent = new ArrayDeque<>();

  /** Where each earlier history ended, oldest first. */
  private final Deque<ExportPosition> ends = new ArrayDeque<>();

  private int recentItems;
  private long archivedThrough;
  private ExportPosition end = ExportPosition.START;

  ExportLog(Archive archive) {
    this.archive = archive;
  }

  public ExportPosition end() {
    return end;
  }

  /** The number through which a reader at that position has this log's items. */
  public long sharedWith(ExportPosition reader) {
    return Stream.concat(Stream.of(end), ends.stream())
        .filter(own -> own.history() == reader.history())
        .mapToLong(own -> Math.min(own.number(), reader.number()))
        .findFirst()
        .orElse(0);
  }

  public boolean isInMemoryAfter(long number) {
    return number >= archivedThrough;
  }

  /** What memory holds after that number. */
  public ExportItems after(long number) {
    Deque<ExportItems> later = new ArrayDeque<>();
    for (ExportItems items : recent.reversed()) {
      if (items.through() <= number) {
        break;
      }
      later.addFirst(items);
    }
    return ExportItems.joined(end.number(), later);
  }

  /**
   * For a number that is no longer in memory: a task that reads the page with the next items. Any
   * thread may run it, with a way to read the archive.
   */
  public Function<LongFunction<byte[]>, ExportItems> pageAfter(long number, Rulebook rules) {
    List<PageIndex.Entry> index = pages.entries();
    return read -> {
      List<byte[]> found = new ArrayList<>();
      PageIndex.load(index, number, number + 1, read, found::add);
      return ExportItems.read(rules, new ByteReader(found.getFirst()));
    };
  }

  void beginHistory(long history) {
    if (history != end.history()) {
      ends.add(end);
      end = new ExportPosition(history, end.number());
    }
    if (ends.size() > REMEMBERED_HISTORIES) {
      ends.remove();
    }
  }

  /** Takes what one input gave, which bears the next number. */
  void append(ExportItems items) {
    end = new ExportPosition(end.history(), items.through());
    if (items.size() > 0) {
      recent.add(items);
      recentItems += items.size();
    }
  }

  /** It leaves about a page in memory, so a reader that keeps up never waits for the disk. */
  void archiveOldest(Predicate<Fact> isKeptElsewhere) {
    while (recentItems >= 2 * PAGE_ITEMS && recent.size() > 1) {
      List<ExportItems> oldest = new ArrayList<>();
      for (int left = recentItems - PAGE_ITEMS; recentItems > left && recent.size() > 1; ) {
        oldest.add(recent.remove());
        recentItems -= oldest.getLast().size();
      }
      long through = oldest.getLast().through();
      ByteWriter page = new ByteWriter();
      ExportItems.joined(through, oldest).omitting(isKeptElsewhere).write(page);
      pages.add(archivedThrough, through, page.toBytes(), archive);
      archivedThrough = through;
    }
  }

  void write(ByteWriter out) {
    end.write(out.varint(archivedThrough));
    pages.write(out.list(ends, ExportPosition::write).list(recent, ExportItems::write));
  }

  void restore(Rulebook rules, ByteReader in) {
    archivedThrough = in.varint();
    end = ExportPosition.read(in);
    ends.addAll(in.list(ExportPosition::read));
    recent.addAll(in.list(from -> ExportItems.read(rules, from)));
    recentItems = recent.stream().mapToInt(ExportItems::size).sum();
    pages.restore(in);
  }
}
