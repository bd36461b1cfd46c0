package jigsaw.operator.incident;

import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Mission;
import jigsaw.files.Names;
import jigsaw.host.Disk;
import jigsaw.mission.query.Feed;
import jigsaw.mission.query.MissionQueries;
import jigsaw.operator.SavedState;
import jigsaw.wire.Cursor;

/** Keeps this node's incident book up with the feed. Any thread may read it. */
public final class IncidentDesk {
  /** Nobody waits on these pages, so they are fetched seldom and full. */
  private static final long PAUSE_MS = 100;

  private static final int BACKLOG_RECORDS = 1000;
  private static final long SAVE_EVERY_MS = 30_000;
  private static final long STALE_AFTER_MS = 5000;

  private final MissionQueries queries;
  private final Supplier<Mission> mission;
  private final Supplier<Names> names;
  private final SavedState saved;
  private IncidentBook book = new IncidentBook();
  private Cursor cursor;
  private volatile long currentAtMs;

  public IncidentDesk(
      MissionQueries queries, Supplier<Mission> mission, Supplier<Names> names, Disk disk) {
    this.queries = queries;
    this.mission = mission;
    this.names = names;
    this.saved = new SavedState(disk, "incidents");
    this.cursor = queries.start();
  }

  /** Whether the book held every shard's records a moment ago. */
  public boolean isCurrent() {
    return System.currentTimeMillis() - currentAtMs < STALE_AFTER_MS;
  }

  public synchronized List<Incident> incidents() {
    // A book that has stopped hearing cannot know that a wait goes on.
    return book.incidents(currentAtMs);
  }

  /** Runs until the thread is interrupted. */
  public void follow() throws InterruptedException, ExecutionException {
    saved.load(this::restore);
    Feed feed = queries.feed(cursor);
    long savedAtMs = System.currentTimeMillis();
    while (true) {
      Feed.Page page = feed.next().get();
      List<Feed.Item> items = page.items();
      accept(items, page.cursor());
      long nowMs = System.currentTimeMillis();
      boolean recent = items.isEmpty() || nowMs - items.getLast().decidedMs() < STALE_AFTER_MS;
      if (recent && page.unavailableShards().isEmpty()) {
        currentAtMs = nowMs;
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

  private synchronized void accept(List<Feed.Item> items, Cursor after) {
    for (Feed.Item item : items) {
      book.accept(mission.get(), names.get(), item.verdict(), item.decidedMs());
    }
    cursor = after;
  }

  private synchronized ByteWriter tidyAndSnapshot() {
    book.endRemoved(mission.get(), currentAtMs);
    ByteWriter out = new ByteWriter();
    book.write(out);
    return out.text(cursor.text());
  }

  private synchronized void restore(ByteReader in) {
    IncidentBook read = IncidentBook.read(in);
    cursor = Cursor.parse(in.text());
    book = read;
  }
}
