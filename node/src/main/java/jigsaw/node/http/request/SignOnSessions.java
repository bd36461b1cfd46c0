package jigsaw.node.http.request;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.NavigableSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import jigsaw.host.Disk;
import jigsaw.net.FileDisk;

/**
 * The sessions that have signed on at this node and not signed out. Each is an empty file, so they
 * outlast a restart, and a loss or damage can only end one. They lie outside {@code data/}, where
 * no restore brings one back. Thread-safe.
 */
public final class SignOnSessions {
  private static final String FOLDER = "sessions";

  private final Path folder;
  private final LongSupplier clockMs;

  /** The files' names: the session, the second at which it expires, and its user. */
  private final NavigableSet<String> live = new ConcurrentSkipListSet<>();

  public SignOnSessions(Path node, LongSupplier clockMs) {
    this.clockMs = clockMs;
    folder = node.resolve(FOLDER);
    if (Files.isDirectory(folder)) {
      new FileDisk(folder)
          .list().stream()
              .filter(name -> name.matches("[^_]+_[0-9]{1,15}_[^_]+"))
              .forEach(live::add);
    }
  }

  /** {@code user} is as {@link SignOuts} knows one. */
  synchronized void begin(String session, Instant until, String user) {
    endIf(name -> 1000 * Long.parseLong(name.split("_", -1)[1]) < clockMs.getAsLong());
    Disk disk = new FileDisk(folder);
    disk.open(prefixOf(session, until) + user).close();
    disk.syncFolder();
    live.add(prefixOf(session, until) + user);
  }

  boolean goesOn(String session, Instant until) {
    String next = live.ceiling(prefixOf(session, until));
    return next != null && next.startsWith(prefixOf(session, until));
  }

  /** Ends that session, and the user's others. */
  synchronized void end(UUID session, String user) {
    endIf(name -> name.startsWith(session + "_") || name.endsWith("_" + user));
  }

  private void endIf(Predicate<String> isOver) {
    List<String> over = live.stream().filter(isOver).toList();
    if (!over.isEmpty()) {
      over.forEach(live::remove);
      Disk disk = new FileDisk(folder);
      over.forEach(disk::delete);
      disk.syncFolder();
    }
  }

  private static String prefixOf(String session, Instant until) {
    return session + "_" + until.getEpochSecond() + "_";
  }
}
