package jigsaw.operator.incident;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.client.reading.Polling;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.Names;
import jigsaw.host.Disk;
import jigsaw.operator.SavedState;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.wire.Cursor;

/** Keeps this node's incident book up with the feed. Any thread may read it. */
public final class IncidentTracker {
  /** Nobody waits on these pages, so they are fetched seldom and full. */
  private static final long PAUSE_MS = 200;

  private static final int BACKLOG_RECORDS = 1000;
  private static final long SAVE_EVERY_MS = 30_000;

  private static final int LISTED_EACH_MS = 20;
  private static final long RANK_EVERY_MS = 2000;

  private final MissionQueries queries;
  private final Supplier<Mission> mission;
  private final Supplier<Names> names;
  private final Supplier<IncidentAcknowledgements> acknowledgements;
  private final LongSupplier clockMs;
  private final LongSupplier timedNewsFromMs;
  private final SavedState saved;
  private IncidentBook book = new IncidentBook();
  private List<Incident> listed = List.of();
  private long listedAtMs;
  private List<ToDo> ranked = List.of();
  private long rankedAtMs;
  private boolean listOutdated = true;
  private Map<String, String> homes;
  private volatile Cursor cursor;
  private volatile long caughtUpAtMs;
  private volatile long currentAtMs;

  /** As {@link #caughtUpAtMs}, but it never goes back, and stands still while no shard is heard. */
  private volatile long presentMs;

  /** By shard, when the book last had all its records. */
  private final Map<Integer, Long> heardAtMs = new ConcurrentHashMap<>();

  private volatile List<Integer> unavailable = List.of();
  private volatile long pagedAtMs;

  public IncidentTracker(
      MissionQueries queries,
      Supplier<Mission> mission,
      Supplier<Names> names,
      Supplier<IncidentAcknowledgements> acknowledgements,
      LongSupplier timedNewsFromMs,
      LongSupplier clockMs,
      Disk disk) {
    this.queries = queries;
    this.mission = mission;
    this.homes = mission.get().homes().ofRegion();
    this.names = names;
    this.acknowledgements = acknowledgements;
    this.timedNewsFromMs = timedNewsFromMs;
    this.clockMs = clockMs;
    this.saved = new SavedState(disk, "incidents");
    this.cursor = queries.start();
  }

  /** Whether the book held every shard's records a moment ago. */
  public boolean isCurrent() {
    return isRecent(currentAtMs);
  }

  /** The same for the shards that can be heard. */
  public boolean isCaughtUp() {
    return isRecent(caughtUpAtMs);
  }

  /** Whether the book has taken up the feed that far, before patience runs out. */
  public boolean awaitRecordsBefore(Cursor shown, Duration patience) {
    return Polling.until(patience, () -> cursor.covers(shown));
  }

  /** Whether the feed brings that shard's decisions now. */
  public boolean hears(int shard) {
    return isRecent(pagedAtMs) && !unavailable.contains(shard);
  }

  public List<Integer> unheardShards() {
    return IntStream.range(0, cursor.positions().size())
        .filter(shard -> !hears(shard))
        .boxed()
        .toList();
  }

  /** How far the book has taken up the feed. */
  public Cursor cursor() {
    return cursor;
  }

  /** Newest first, with those that have been merged into others. */
  public synchronized List<Incident> incidents() {
    if (listOutdated) {
      listed = book.incidents(presentMs, shard -> heardAtMs.getOrDefault(shard, 0L));
      listedAtMs = clockMs.getAsLong();
      listOutdated = false;
    }
    return listed;
  }

  /** The same, and older as the list gets longer, so that asking often costs a bounded share. */
  public synchronized List<Incident> recentIncidents() {
    Mission now = mission.get();
    if (!now.homes().ofRegion().equals(homes)) {
      // Neither side of a split may page what is now the other's.
      homes = now.homes().ofRegion();
      book.endOutOfForce(now, clockMs.getAsLong());
      listOutdated = true;
      return incidents();
    }
    return Math.abs(clockMs.getAsLong() - listedAtMs) < listed.size() / LISTED_EACH_MS
        ? listed
        : incidents();
  }

  public synchronized long clearedToMs(String rule, String place) {
    return book.clearedToMs(rule, place);
  }

  /** See {@link IncidentBook#clearedByOwner}. */
  public synchronized void clearedByOwner(Incident breach, long toMs) {
    book.clearedByOwner(mission.get(), breach, toMs, clockMs.getAsLong());
    listOutdated = true;
  }

  public IncidentAcknowledgements acknowledgements() {
    return acknowledgements.get();
  }

  public List<Incident> open() {
    return incidents().stream().filter(acknowledgements()::isOpen).toList();
  }

  /** Best first. Consoles ask often, and the counts change only with each window. */
  public synchronized List<ToDo> toDo() {
    long nowMs = clockMs.getAsLong();
    if (Math.abs(nowMs - rankedAtMs) >= RANK_EVERY_MS) {
      ranked = book.toDo(open(), mission.get().windowMs(), presentMs);
      rankedAtMs = nowMs;
    }
    IncidentAcknowledgements notes = acknowledgements();
    return ranked.stream().filter(one -> notes.isOpen(one.incident())).toList();
  }

  public List<Incident> pending() {
    return incidents().stream().filter(acknowledgements()::isPending).toList();
  }

  /** Runs until the thread is interrupted. The listener gets the records that are news. */
  public void follow(Consumer<Feed.Item> listener) throws InterruptedException, ExecutionException {
    saved.load(this::restore);
    Feed feed = queries.feed(cursor);
    long savedAtMs = clockMs.getAsLong();
    FeedProgress progress = new FeedProgress(cursor.positions().size(), savedAtMs);
    while (true) {
      Feed.Page page = feed.next().get();
      boolean recent = progress.reachesThePresent(page, clockMs.getAsLong());
      if (!recent && !isCurrent()) {
        // A shard that was not heard brings its history, in which old breaches are open.
        caughtUpAtMs = 0;
      }
      List<Feed.Item> items = accept(page);
      long nowMs = clockMs.getAsLong();
      unavailable = page.unavailableShards();
      pagedAtMs = nowMs;
      if (recent) {
        for (int shard = 0; shard < page.cursor().positions().size(); shard++) {
          if (hears(shard)) {
            heardAtMs.put(shard, nowMs);
            presentMs = nowMs;
          }
        }
        items.forEach(listener);
        caughtUpAtMs = nowMs;
        currentAtMs = page.unavailableShards().isEmpty() ? nowMs : currentAtMs;
      }
      if (nowMs - savedAtMs > SAVE_EVERY_MS) {
        saved.save(tidyAndSnapshot());
        savedAtMs = nowMs;
      }
      if (recent && items.size() < BACKLOG_RECORDS) {
        Thread.sleep(PAUSE_MS);
      }
    }
  }

  private boolean isRecent(long timeMs) {
    return clockMs.getAsLong() - timeMs < FeedProgress.STALE_AFTER_MS;
  }

  /** Returns the page's records. */
  private synchronized List<Feed.Item> accept(Feed.Page page) {
    book.follow(mission.get());
    book.numberByTimeFrom(timedNewsFromMs.getAsLong());
    List<Feed.Item> items = new ArrayList<>();
    for (Feed.Part part : page.parts()) {
      for (Feed.Item item : part.items().toList()) {
        book.accept(mission.get(), names.get(), part.shard(), item.verdict(), item.decidedMs());
        items.add(item);
      }
    }
    cursor = page.cursor();
    listOutdated = true;
    return items;
  }

  private synchronized ByteWriter tidyAndSnapshot() {
    book.tidy(mission.get(), acknowledgements()::isPending, presentMs);
    ByteWriter out = new ByteWriter();
    book.write(out);
    return out.text(cursor.text());
  }

  private synchronized void restore(ByteReader in) {
    IncidentBook.read(in)
        .ifPresent(
            read -> {
              cursor = Cursor.parse(in.text());
              book = read;
            });
  }
}
