package jigsaw.regions.image;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import jigsaw.core.log.RangeSet;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.host.Forwarding;
import jigsaw.host.Host;
import org.jspecify.annotations.Nullable;

/**
 * A host that notes which bytes of its data change. Writers copy nothing and never wait for a
 * reader. Each change is noted both before and after it is made: the first note shows a reader that
 * it may have seen some of it, and the second makes sure that it is read once it is whole.
 */
public final class TrackedHost extends Forwarding.ToHost {
  private final Predicate<String> tracks;
  private final Map<String, Folder> folders = new ConcurrentSkipListMap<>();
  private Map<DataFile, FileChange> changes = new HashMap<>();
  private volatile boolean tracking;

  /** {@code untracked} names the folders that are no part of the data. */
  public TrackedHost(Host host, Set<String> untracked) {
    this(host, name -> !untracked.contains(name));
  }

  /** {@code tracks} says which folders are part of the data. */
  public TrackedHost(Host host, Predicate<String> tracks) {
    super(host);
    this.tracks = tracks;
  }

  @Override
  public Disk disk(String name) {
    if (!tracks.test(name)) {
      return super.disk(name);
    }
    synchronized (folders) {
      Folder folder = folders.get(name);
      if (folder == null) {
        folder = new Folder(name, super.disk(name));
        folders.put(name, folder);
        if (tracking) {
          folder.list().forEach(file -> noteWhole(new DataFile(name, file)));
        }
      }
      return folder;
    }
  }

  /** Forgets all changes, and says whether to note later ones. */
  synchronized void track(boolean on) {
    tracking = on;
    changes = new HashMap<>();
  }

  /** The files of every folder that this run has used. Other folders are no part of the data. */
  List<DataFile> files() {
    return folders.values().stream()
        .flatMap(folder -> folder.list().stream().map(file -> new DataFile(folder.name, file)))
        .filter(DataFile::isNeeded)
        .toList();
  }

  /** Null if it is absent. */
  @Nullable DiskFile read(DataFile file) {
    Folder folder = folders.get(file.folder());
    return folder == null ? null : folder.openIfPresent(file.name());
  }

  /** What has changed since the last call. */
  synchronized Map<DataFile, FileChange> take() {
    Map<DataFile, FileChange> taken = changes;
    changes = new HashMap<>();
    return taken;
  }

  /** Whether these bytes are as they were at the last {@link #take}. */
  synchronized boolean isUntouched(DataFile file, RangeSet read) {
    FileChange since = changes.get(file);
    return since == null || !since.touches(read);
  }

  private void noteWhole(DataFile file) {
    if (file.isNeeded()) {
      note(file, FileChange.whole());
    }
  }

  private synchronized void note(DataFile file, FileChange change) {
    if (tracking) {
      changes.merge(file, change, FileChange::then);
    }
  }

  private static void between(Runnable note, Runnable change) {
    note.run();
    try {
      change.run();
    } finally {
      note.run();
    }
  }

  private final class Folder extends Forwarding.ToDisk {
    private final String name;
    private final Set<File> open = ConcurrentHashMap.newKeySet();

    Folder(String name, Disk disk) {
      super(disk);
      this.name = name;
    }

    @Override
    public DiskFile open(String file) {
      File opened = new File(super.open(file), this, new DataFile(name, file));
      open.add(opened);
      return opened;
    }

    /** Opening makes a file that is absent, so it must not overlap the loss of a name. */
    synchronized @Nullable DiskFile openIfPresent(String file) {
      return has(file) ? super.open(file) : null;
    }

    @Override
    public synchronized void rename(String from, String to) {
      DataFile source = new DataFile(name, from);
      DataFile target = new DataFile(name, to);
      between(
          () -> {
            noteWhole(source);
            if (target.isJournal()) {
              note(target, new FileChange(true, new RangeSet()));
            } else {
              noteWhole(target);
            }
          },
          () -> super.rename(from, to));
      open.stream().filter(file -> file.name.equals(source)).forEach(file -> file.call(target));
    }

    @Override
    public synchronized void delete(String file) {
      between(() -> noteWhole(new DataFile(name, file)), () -> super.delete(file));
    }
  }

  private final class File extends Forwarding.ToFile {
    private final Folder folder;
    private volatile DataFile name;
    private volatile boolean needed;

    File(DiskFile file, Folder folder, DataFile name) {
      super(file);
      this.folder = folder;
      this.name = name;
      needed = name.isNeeded();
    }

    void call(DataFile other) {
      name = other;
      needed = other.isNeeded();
    }

    @Override
    public void write(long offset, ByteBuffer bytes) {
      long last = offset + bytes.remaining() - 1;
      noteWritten(offset, last);
      try {
        super.write(offset, bytes);
      } finally {
        noteWritten(offset, last);
      }
    }

    @Override
    public void truncate(long size) {
      between(() -> noteWhole(name), () -> super.truncate(size));
    }

    @Override
    public void close() {
      folder.open.remove(this);
      super.close();
    }

    private void noteWritten(long first, long last) {
      if (tracking && needed && first <= last) {
        note(name, new FileChange(false, RangeSet.of(first, last)));
      }
    }
  }
}
