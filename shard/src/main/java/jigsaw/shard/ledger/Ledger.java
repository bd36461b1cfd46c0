package jigsaw.shard.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.api.feed.FeedBlock;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.DeferredWriter;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.archive.Archive;
import jigsaw.host.Disk;

/**
 * A shard's records, in the order decided, and between them its archive of old state. The file's
 * bytes depend only on the records appended, so every member has the same file and a replay after a
 * restart rewrites it unchanged.
 *
 * <p>Call it on the loop of the shard's state. A read that needs the disk is returned as a task for
 * a worker; it sees the ledger as it was at the call, and may throw {@link DamagedLedgerException}.
 */
public final class Ledger implements Archive {

  /** The first byte of the payload of a block that holds a page of the archive. */
  private static final int ARCHIVED = 0x31;

  private static final int USUAL_ARCHIVED_BYTES = 1024;

  private static final int BUNDLE_BLOCKS = 32;
  static final int PAGE_BYTES = 512 << 10;
  static final int PAGE_RECORDS = 8192;

  private final LedgerFile file;
  private final Executor timer;
  private final PositionIndex positions = new PositionIndex();
  private final NavigableMap<Long, PlaceHistory> histories = new TreeMap<>();

  private final List<LedgerBlock> unwritten = new ArrayList<>();

  private HistoryReader reader;

  private Extent extent = Extent.EMPTY;
  private long records;
  private FeedBundle.Base base = FeedBundle.Base.NONE;

  /** The histories that the last snapshot has yet to encode, numbered as their keys are. */
  private DeferredWriter.Pieces unsaved = DeferredWriter.Pieces.none();

  private List<Long> savedKeys = List.of();

  public Ledger(Disk disk) {
    this(disk, Runnable::run);
  }

  /** {@code timer} must run each write of new blocks at once. */
  public Ledger(Disk disk, Executor timer) {
    this(new LedgerFile(disk), timer);
  }

  private Ledger(LedgerFile file, Executor timer) {
    this.timer = timer;
    this.file = file;
    reader = new HistoryReader(file);
  }

  public static String folderOf(int shard) {
    return "ledger-" + shard;
  }

  /** The position after the last record: their number, unless the feed has skipped. */
  public long records() {
    return records;
  }

  /** A copy that writes nothing, and only tells where pages would go. */
  public Ledger draft() {
    Ledger draft = new Ledger(file, _ -> {});
    draft.extent = extent;
    draft.records = records;
    draft.base = base;
    histories.forEach((key, history) -> draft.histories.put(key, history.copy()));
    return draft;
  }

  public long sizeBytes() {
    return extent.bytes();
  }

  /** Writes without a sync: the Raft log has the records until the next snapshot. */
  public void append(List<Verdict> decided, long decidedMs) {
    append(EncodedRecords.of(decided), decidedMs);
    flush();
  }

  /** Returns the feed's new blocks. Call {@link #flush} soon. */
  public List<FeedBlock> append(EncodedRecords packed, long decidedMs) {
    long start = records;
    List<FeedBlock> blocks = packed.numbered(start, decidedMs);

    List<Verdict> decided = packed.records();
    records += decided.size();
    for (int i = 0; i < blocks.size(); i += BUNDLE_BLOCKS) {
      List<FeedBlock> some = blocks.subList(i, Math.min(blocks.size(), i + BUNDLE_BLOCKS));
      long first = some.getFirst().firstPosition();
      List<Verdict> theirs =
          decided.subList((int) (first - start), (int) (some.getLast().endPosition() - start));
      if (FeedBundle.suits(theirs)) {
        FeedBundle bundle = FeedBundle.of(first, decidedMs, theirs, base);
        if (bundle.baseOffset() == FeedBundle.NO_BASE) {
          base = FeedBundle.Base.of(extent.bytes(), bundle.blockers());
        }
        store(first, bundle.payload());
      } else {
        some.forEach(block -> store(block.firstPosition(), block.payload()));
      }
    }
    for (Verdict verdict : decided) {
      if (verdict.settled()) {
        long key = key(verdict.rule(), verdict.place());
        unsaved.keep(Collections.binarySearch(savedKeys, key));
        PlaceHistory history = histories.computeIfAbsent(key, _ -> new PlaceHistory());
        history.add(verdict);
        if (history.isFull()) {
          extend(history.spill(extent.bytes()));
        }
      }
    }
    return blocks;
  }

  /** Writes all that has been appended, without a sync. */
  public void flush() {
    if (!unwritten.isEmpty()) {
      timer.execute(() -> file.write(unwritten));
      unwritten.clear();
    }
  }

  /** Goes on from this position, if it is later. Returns the feed's new blocks. */
  public List<FeedBlock> skipTo(long position, long decidedMs) {
    if (position <= records) {
      return List.of();
    }
    FeedBlock skip = FeedBlock.skip(records, position, decidedMs);
    records = position;
    store(skip.firstPosition(), skip.payload());
    return List.of(skip);
  }

  private void store(long firstPosition, byte[] payload) {
    positions.note(firstPosition, extent.bytes());
    extend(LedgerBlock.at(extent.bytes(), payload));
  }

  @Override
  public long append(byte[] page) {
    long offset = extent.bytes();
    extend(
        LedgerBlock.at(offset, new ByteWriter(page.length + 1).u8(ARCHIVED).raw(page).toBytes()));
    return offset;
  }

  /** Reads a page that was appended before the last {@link #flush}, on any thread. */
  public byte[] archived(long address) {
    byte[] payload = file.require(address, USUAL_ARCHIVED_BYTES).getFirst().payload();
    new ByteReader(payload).version(ARCHIVED, "a page of a shard's archive");
    return Arrays.copyOfRange(payload, 1, payload.length);
  }

  /** Reads a page of the feed from the block that holds the position, which must exist. */
  public Supplier<List<FeedBlock>> feedFrom(long position) {
    long startOffset = positions.offsetBefore(position);
    long endOffset = extent.bytes();
    return () -> {
      List<FeedBlock> page = new ArrayList<>();
      // Thousands of short bundles can share a base that names the whole fleet.
      Map<Long, List<Missing>> bases = new HashMap<>();
      long bytes = 0;
      for (long offset = startOffset; page.isEmpty(); ) {
        for (LedgerBlock block : file.require(offset, PAGE_BYTES)) {
          offset = block.end();
          if (offset > endOffset) {
            continue;
          }
          for (FeedBlock found : feedIn(block.payload(), position, bases)) {
            if (bytes >= PAGE_BYTES || found.firstPosition() - position >= PAGE_RECORDS) {
              return page;
            }
            page.add(found);
            bytes += found.payload().length;
          }
        }
      }
      return page;
    };
  }

  /** What a stored block has of the feed, from the feed block that holds the position. */
  private List<FeedBlock> feedIn(byte[] stored, long position, Map<Long, List<Missing>> bases) {
    List<FeedBlock> blocks = FeedBlock.isOne(stored) ? List.of(FeedBlock.parse(stored)) : List.of();
    if (FeedBundle.isOne(stored)) {
      FeedBundle bundle = FeedBundle.parse(stored);
      if (bundle.endPosition() > position) {
        List<Missing> ofBase =
            bases.computeIfAbsent(bundle.baseOffset(), at -> FeedBundle.blockersAt(at, file));
        blocks =
            EncodedRecords.of(bundle.records(ofBase))
                .numbered(bundle.firstPosition(), bundle.decidedMs());
      }
    }
    return blocks.stream().filter(block -> block.endPosition() > position).toList();
  }

  /** Reads a place's settled records into a sink, which must be for that place. */
  public Consumer<HistorySink> history(int rule, int place) {
    PlaceHistory history = histories.get(key(rule, place));
    if (history == null) {
      return _ -> {};
    }
    PlaceHistory fixed = history.copy();
    HistoryReader present = reader;
    return sink -> present.read(fixed, sink);
  }

  public boolean hasHistory(int rule, int place) {
    return histories.containsKey(key(rule, place));
  }

  /** Reads the settled records that overlap a short span, each after those that it replaces. */
  public Supplier<List<Verdict>> settled(Verdict.Subject span) {
    Consumer<HistorySink> history = history(span.rule(), span.place());
    return () -> {
      Overlapping found = new Overlapping(span, new ArrayList<>());
      history.accept(found);
      return found.records();
    };
  }

  private record Overlapping(Verdict.Subject span, List<Verdict> records) implements HistorySink {
    @Override
    public long toMs() {
      return span.toMs();
    }

    @Override
    public void add(Verdict record) {
      if (record.toMs() > span.fromMs() && record.fromMs() < span.toMs()) {
        records.add(record);
      }
    }
  }

  /** Writes the part that belongs in a snapshot. Its size does not grow with the mission's age. */
  public void write(DeferredWriter out) {
    unsaved.keepAll();
    positions.write(out.now().varint(records).varint(extent.bytes()).int64(extent.chain()));
    base.write(out.now());
    List<Long> keys = List.copyOf(histories.keySet());
    List<PlaceHistory> saved = List.copyOf(histories.values());
    savedKeys = keys;
    out.now().varint(keys.size());
    unsaved = out.later(keys.size(), (to, i) -> saved.get(i).write(to.signed(keys.get(i))));
  }

  /** Takes a snapshot's part. The file may lack what it describes: see {@link LedgerRepair}. */
  public void restore(ByteReader in) {
    records = in.varint();
    extent = new Extent(in.varint(), in.int64());
    positions.restore(in);
    base = FeedBundle.Base.read(in);
    histories.clear();
    reader = new HistoryReader(file);
    for (int left = in.count(); left > 0; left--) {
      histories.put(in.signed(), PlaceHistory.read(in));
    }
  }

  /**
   * Writes blocks that a migration has made. The {@link #restore} of its state makes them count.
   */
  public void writeMigrated(long offset, ByteBuffer blocks) {
    file.write(offset, blocks);
  }

  /** Makes what is appended durable. Any thread may call this. */
  public void sync() {
    file.sync();
  }

  LedgerFile file() {
    return file;
  }

  Extent extent() {
    return extent;
  }

  private void extend(LedgerBlock block) {
    unwritten.add(block);
    extent = extent.plus(block);
  }

  private static long key(int rule, int place) {
    return (long) rule << 32 | place;
  }
}
