package jigsaw.net;

import java.io.Closeable;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Notes on disk that a robot's action has overrun, in case its program is killed before it returns.
 * A note is an empty file, whose name says when the action began. Any thread may call it.
 */
public final class OverrunNotes implements Closeable {
  private static final Pattern NAME = Pattern.compile("overrun-(\\d{1,18})-.*");

  private final FileDisk disk;
  private final List<Matcher> left = new ArrayList<>();
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("jigsaw-overruns").daemon().factory());

  /** The caller must hold the folder's {@link SpoolLock}. */
  public OverrunNotes(Path folder) {
    disk = new FileDisk(folder);
    disk.list().stream().map(NAME::matcher).filter(Matcher::matches).forEach(left::add);
    timer.setRemoveOnCancelPolicy(true);
    timer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  /**
   * Hands over, by the system clock, when each action began that an earlier run left overdue. Its
   * note goes if the answer is that the doubt is stored.
   */
  public synchronized void settle(LongPredicate doubt) {
    for (Matcher note : left) {
      if (doubt.test(Long.parseLong(note.group(1)))) {
        delete(note.group());
      }
    }
    left.clear();
  }

  /** Watches an action that began so long ago. Run the result once it is over and accounted for. */
  public Runnable watch(long agoMs, long withinMs) {
    Note note = new Note(Math.max(0, System.currentTimeMillis() - agoMs));
    Future<?> due = timer.schedule(note::write, withinMs + 1 - agoMs, TimeUnit.MILLISECONDS);
    return () -> {
      due.cancel(false);
      note.withdraw();
    };
  }

  /** Notes that are written stay for the next run. */
  @Override
  public void close() {
    timer.close();
  }

  private void delete(String name) {
    try {
      disk.delete(name);
    } catch (UncheckedIOException _) {
      // A note that stays is only doubt in the next run.
    }
  }

  private final class Note {
    private final long beganMs;
    private String name = "";
    private boolean withdrawn;

    Note(long beganMs) {
      this.beganMs = beganMs;
    }

    /** After a failure, the action's return still records its doubt. */
    synchronized void write() {
      if (!withdrawn) {
        name = "overrun-" + beganMs + "-" + UUID.randomUUID();
        disk.open(name).close();
        disk.syncFolder();
      }
    }

    synchronized void withdraw() {
      withdrawn = true;
      if (!name.isEmpty()) {
        delete(name);
      }
    }
  }
}
