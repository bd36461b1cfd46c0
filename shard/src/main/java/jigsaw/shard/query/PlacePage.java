package jigsaw.shard.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import jigsaw.api.feed.RecordCodec;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;
import jigsaw.shard.ledger.HistorySink;

/** The records of as much of the start of one place's span as a page can hold and read. */
final class PlacePage implements HistorySink {
  /** Records, ranges of events and blockers. Twice as many may be held, and still fit a message. */
  static final int ITEMS = 1 << 16;

  private final Verdict.Subject span;
  private final boolean allEvents;
  private final long detailedFromMs;
  private final Function<Verdict, List<Verdict>> asShown;
  private final List<Verdict> records = new ArrayList<>();
  private long toMs;
  private long bytesLeft;
  private long room = 2L * ITEMS;

  /**
   * @param detailedFromMs a settled record that ends earlier is kept without events and blockers
   * @param asShown sees each record while it still has them
   */
  PlacePage(
      Verdict.Subject span,
      boolean allEvents,
      long detailedFromMs,
      long bytesLeft,
      Function<Verdict, List<Verdict>> asShown) {
    this.asShown = asShown;
    this.detailedFromMs = detailedFromMs;
    this.span = span;
    this.allEvents = allEvents;
    this.bytesLeft = bytesLeft;
    toMs = span.toMs();
  }

  static int itemsOf(Verdict record) {
    return 1 + record.events().size() + record.missing().size() + record.contradicts().size();
  }

  /** One range for each agent. */
  static List<EventRange> fewEventsOf(Verdict record) {
    Set<Integer> agents = new HashSet<>();
    return record.events().stream().filter(range -> agents.add(range.agent())).toList();
  }

  @Override
  public Verdict.Subject span() {
    return span;
  }

  @Override
  public long toMs() {
    return toMs;
  }

  @Override
  public void add(Verdict record) {
    asShown.apply(record).forEach(this::keep);
  }

  private void keep(Verdict record) {
    if (record.toMs() > span.fromMs() && record.fromMs() < toMs) {
      records.add(trimmed(record));
      room -= itemsOf(records.getLast());
      if (room < 0) {
        shorten();
      }
    }
  }

  @Override
  public void onRead(long bytes) {
    bytesLeft -= bytes;
  }

  @Override
  public void offerEnd(long endMs) {
    if (bytesLeft <= 0) {
      toMs = Math.min(toMs, endMs);
    }
  }

  /** How much more the page may read from the disk. */
  long bytesLeft() {
    return bytesLeft;
  }

  /** In the order added. They may reach past {@link #toMs}. */
  List<Verdict> records() {
    return records;
  }

  private Verdict trimmed(Verdict record) {
    if (record.settled() && record.toMs() < detailedFromMs) {
      return RecordCodec.withMissing(
          record.over(record.fromMs(), record.toMs(), List.of()), List.of());
    }
    return allEvents || record.events().size() < 2
        ? record
        : record.over(record.fromMs(), record.toMs(), fewEventsOf(record));
  }

  /** Keeps at least the first window, so that a scan always gets further. */
  private void shorten() {
    long items = 0;
    for (Verdict record :
        records.stream().sorted(Comparator.comparingLong(Verdict::fromMs)).toList()) {
      if (items >= ITEMS && record.fromMs() > span.fromMs()) {
        toMs = Math.min(toMs, record.fromMs());
        break;
      }
      items += itemsOf(record);
    }
    records.removeIf(record -> record.fromMs() >= toMs);
    room = ITEMS;
  }
}
