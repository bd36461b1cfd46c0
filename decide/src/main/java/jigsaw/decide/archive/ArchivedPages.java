package jigsaw.decide.archive;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.decide.gaps.GapBook;
import jigsaw.decide.gaps.LostSpans;
import org.jspecify.annotations.Nullable;

/**
 * One place's pages in the archive, and the one archive read that it may have under way. A page
 * holds either facts, or results: which windows were found broken, which are blocked by lost
 * evidence, and its {@link GapBook}. Both only grow, so a page is never rewritten, and what comes
 * late gets its own.
 */
public final class ArchivedPages {
  private static final int FACTS = 1;
  private static final int RESULTS = 2;

  private static final int GAPS = 4;

  private static final int FACTS_IN_A_PAGE = 8192;

  /**
   * The windows {@code [from, to)} of an archive read, and those of them that are to be judged
   * again.
   */
  public record Slice(long from, long to, RangeSet judged) {}

  /**
   * What an archive read has brought, apart from facts.
   *
   * @param clear the abandoned windows that the ledger has as Clear
   */
  public record Results(
      Slice slice, RangeSet broken, LostSpans lost, RangeSet clear, GapBook gaps) {}

  private Rulebook rulebook;
  private Mission mission;
  private Rule rule;
  private final int place;
  private final Archive archive;
  private final PageIndex facts = new PageIndex();
  private final PageIndex results = new PageIndex();

  /** See {@link #ask}. */
  private long archiveReadNumber;

  private @Nullable Slice asked;
  private int partsHeard;
  private boolean answered;
  private final List<byte[]> resultsHeard = new ArrayList<>(0);

  public ArchivedPages(Rulebook rulebook, Rule rule, int place, Archive archive) {
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.rule = rule;
    this.place = place;
    this.archive = archive;
  }

  public void follow(Rulebook next) {
    rulebook = next;
    mission = next.mission();
    rule = next.rules().get(rule.index());
  }

  /** Whatever of them lasts from the given window on is still in memory, and is saved later. */
  public void saveFacts(List<Fact> saved, long beforeWindow) {
    requireNoArchiveRead();
    for (int i = 0; i < saved.size(); i += FACTS_IN_A_PAGE) {
      List<Fact> some = saved.subList(i, Math.min(saved.size(), i + FACTS_IN_A_PAGE));
      ByteWriter page = new ByteWriter().u8(FACTS);
      Report.of(some).write(page);
      long from = mission.windowOf(some.stream().mapToLong(Fact::fromMs).min().orElseThrow());
      long last = mission.windowOf(some.stream().mapToLong(Fact::throughMs).max().orElseThrow());
      facts.add(from, Math.max(from, Math.min(last, beforeWindow)) + 1, page.toBytes(), archive);
    }
  }

  public void saveResults(RangeSet broken, LostSpans lost) {
    requireNoArchiveRead();
    RangeSet windows = lost.windows();
    windows.addAll(broken);
    if (!windows.isEmpty()) {
      ByteWriter page = new ByteWriter().u8(RESULTS);
      broken.write(page);
      lost.write(page);
      results.add(windows.first(0), windows.max() + 1, page.toBytes(), archive);
    }
  }

  public void saveGaps(GapBook book, long beforeWindow) {
    requireNoArchiveRead();
    RangeSet windows = book.windows(rule).within(0, beforeWindow - 1);
    if (!windows.isEmpty()) {
      ByteWriter page = new ByteWriter().u8(GAPS);
      book.write(page);
      results.add(windows.first(0), windows.max() + 1, page.toBytes(), archive);
    }
  }

  public boolean hasFacts() {
    return !facts.entries().isEmpty();
  }

  /** At least the windows that have results in the archive. */
  public RangeSet windowsWithResults() {
    return results.windows();
  }

  /** Reads at least those seconds' facts. See {@code PlaceDecider.factsOf}. */
  public Function<LongFunction<byte[]>, Stream<Fact>> factsOf(RangeSet seconds) {
    List<PageIndex.Entry> index = facts.entries();
    Rulebook rules = rulebook;
    RangeSet windows = new RangeSet();
    for (int i = 0; i < seconds.rangeCount(); i++) {
      windows.add(
          mission.windowOf(1000 * seconds.first(i)), mission.windowOf(1000 * seconds.last(i)));
    }
    return read -> {
      Map<ByteBuffer, byte[]> pages = new LinkedHashMap<>();
      for (int i = 0; i < windows.rangeCount(); i++) {
        PageIndex.load(
            index,
            windows.first(i),
            windows.last(i) + 1,
            read,
            page -> pages.put(ByteBuffer.wrap(page), page));
      }
      return pages.values().stream()
          .flatMap(
              page ->
                  Report.read(rules, new ByteReader(page, 1, page.length - 1)).facts().stream());
    };
  }

  /** The archive read under way. Nothing is saved meanwhile, so its answer lacks nothing. */
  public @Nullable Slice asked() {
    return asked;
  }

  /**
   * An archive read's number is a hash of all that it asks, so that the answer to the archive read
   * of a leader that decides otherwise is never taken for this one's.
   */
  public void ask(Slice slice) {
    requireNoArchiveRead();
    asked = slice;
    ByteWriter question = new ByteWriter().varint(archiveReadNumber).varint(slice.from());
    slice.judged().write(question.varint(slice.to()));
    facts.write(question);
    results.write(question);
    for (byte next : question.toBytes()) {
      archiveReadNumber = (Long.rotateLeft(archiveReadNumber, 23) + next) * 0x9E3779B97F4A7C15L;
    }
    archiveReadNumber >>>= 1;
  }

  /** What is still to be read, if anything. */
  public @Nullable ArchiveRead archiveRead(RangeSet abandoned) {
    if (asked == null || answered) {
      return null;
    }
    List<ArchiveRead.Search> searches = new ArrayList<>();
    if (!asked.judged().isEmpty()) {
      // A window more on each side holds the name that stands for a window's small emissions.
      long lookback = Math.ceilDiv(rule.lookbackMs(), mission.windowMs());
      searches.add(
          new ArchiveRead.Search(facts.entries(), asked.from() - lookback - 1, asked.to() + 1));
    }
    searches.add(new ArchiveRead.Search(results.entries(), asked.from(), asked.to()));
    return new ArchiveRead(
        new ArchiveRead.Id(rule.index(), place, archiveReadNumber),
        searches,
        mission,
        abandoned.within(asked.from(), asked.to() - 1));
  }

  /** Across leaders the log can repeat a part or skip one, so only the next one counts. */
  public void accept(ArchiveRead.Part part, Consumer<Fact> readBack) {
    if (asked == null || part.archiveRead() != archiveReadNumber || part.index() != partsHeard) {
      return;
    }
    answered = ++partsHeard == part.count();
    for (byte[] page : part.pages()) {
      ByteReader in = new ByteReader(page);
      if (in.u8() == FACTS) {
        Report.read(rulebook, in).facts().forEach(readBack);
      } else {
        resultsHeard.add(page);
      }
    }
  }

  /** Ends the archive read, if all of its answer has come. */
  public @Nullable Results takeAnswer() {
    if (asked == null || !answered) {
      return null;
    }
    Results answer =
        new Results(asked, new RangeSet(), new LostSpans(), new RangeSet(), new GapBook());
    for (byte[] page : resultsHeard) {
      ByteReader in = new ByteReader(page, 1, page.length - 1);
      if (page[0] == ArchiveRead.CLEARS) {
        answer.clear().addAll(RangeSet.read(in));
      } else if (page[0] == GAPS) {
        answer.gaps().restore(in);
      } else {
        answer.broken().addAll(RangeSet.read(in));
        answer.lost().restore(in);
      }
    }
    resultsHeard.clear();
    asked = null;
    answered = false;
    partsHeard = 0;
    return answer;
  }

  private void requireNoArchiveRead() {
    if (asked != null) {
      throw new IllegalStateException("a recall is under way");
    }
  }

  public void write(ByteWriter out) {
    facts.write(out);
    results.write(out);
    out.varint(archiveReadNumber).bool(asked != null);
    if (asked != null) {
      asked.judged().write(out.varint(asked.from()).varint(asked.to()));
      out.varint(partsHeard).bool(answered).list(resultsHeard, (page, to) -> to.blob(page));
    }
  }

  public void restore(ByteReader in) {
    facts.restore(in);
    results.restore(in);
    archiveReadNumber = in.varint();
    if (in.bool()) {
      asked = new Slice(in.varint(), in.varint(), RangeSet.read(in));
      partsHeard = in.index();
      answered = in.bool();
      resultsHeard.addAll(in.list(ByteReader::blob));
    }
  }
}
