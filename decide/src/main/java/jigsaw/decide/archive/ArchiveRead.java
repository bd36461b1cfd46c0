package jigsaw.decide.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;

/**
 * A place's request for archived pages. The leader reads them and passes them through the log, so
 * no member reads its disk while it decides, and a damaged disk stops none. Immutable.
 */
public final class ArchiveRead {
  /** Is never stored: an archive read makes it from the ledger's records. */
  public static final int CLEARS = 3;

  private static final int PART_BYTES = 64 << 10;

  /** One part of the answer. Every reader of the same archive read gives the same parts. */
  public record Part(
      int rule, int place, long archiveRead, int index, int count, List<byte[]> pages) {
    public int sizeBytes() {
      return pages.stream().mapToInt(page -> page.length).sum();
    }

    public void write(ByteWriter out) {
      out.varint(rule).varint(place).varint(archiveRead).varint(index).varint(count);
      out.list(pages, (page, to) -> to.blob(page));
    }

    public static Part read(ByteReader in) {
      return new Part(
          in.index(), in.index(), in.varint(), in.index(), in.index(), in.list(ByteReader::blob));
    }
  }

  /** Tells an archive read from all others of its shard. */
  public record Id(int rule, int place, long number) {}

  /** The pages of an index that are about the windows {@code [from, to)}. */
  record Search(List<PageIndex.Entry> index, long from, long to) {}

  private final Id id;
  private final List<Search> searches;

  private final Mission mission;

  /** The windows whose answers are wanted from the ledger, since a former release kept none. */
  private final RangeSet abandoned;

  ArchiveRead(Id id, List<Search> searches, Mission mission, RangeSet abandoned) {
    this.mission = mission;
    this.abandoned = abandoned;
    this.id = id;
    this.searches = searches;
  }

  public Id id() {
    return id;
  }

  /** The span of which it needs the place's settled records. Mostly it is empty. */
  public Verdict.Subject settledSpan() {
    long fromMs = abandoned.isEmpty() ? Mission.NO_END : mission.startOf(abandoned.first(0));
    long toMs = abandoned.isEmpty() ? Mission.NO_END : mission.endOf(abandoned.max());
    return new Verdict.Subject(id.rule(), id.place(), fromMs, toMs);
  }

  /**
   * Any thread may call this.
   *
   * @param archive gives the page at an address
   * @param settled gives those records, each after those that it replaces
   */
  public List<Part> read(LongFunction<byte[]> archive, Supplier<List<Verdict>> settled) {
    List<byte[]> pages = new ArrayList<>();
    for (Search search : searches) {
      PageIndex.load(search.index(), search.from(), search.to(), archive, pages::add);
    }
    List<List<byte[]>> groups = new ArrayList<>(List.of(new ArrayList<>()));
    int bytes = 0;
    for (byte[] page : pages) {
      if (bytes >= PART_BYTES) {
        groups.add(new ArrayList<>());
        bytes = 0;
      }
      groups.getLast().add(page);
      bytes += page.length;
    }
    if (!abandoned.isEmpty()) {
      groups.getLast().add(pageOfClears(settled.get()));
    }
    List<Part> parts = new ArrayList<>();
    for (List<byte[]> group : groups) {
      parts.add(new Part(id.rule(), id.place(), id.number(), parts.size(), groups.size(), group));
    }
    return parts;
  }

  private byte[] pageOfClears(List<Verdict> settled) {
    RangeSet others = abandoned.copy();
    for (Verdict record : settled) {
      long first = mission.windowOf(record.fromMs());
      long last = mission.windowOf(record.toMs() - 1);
      if (record.isAllClear()) {
        others.remove(first, last);
      } else {
        others.add(first, last);
      }
    }
    ByteWriter page = new ByteWriter().u8(ArchiveRead.CLEARS);
    abandoned.minus(others).write(page);
    return page.toBytes();
  }
}
