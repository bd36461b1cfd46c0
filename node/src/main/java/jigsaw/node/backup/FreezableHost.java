package jigsaw.node.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.host.Forwarding;
import jigsaw.host.Host;
import org.jspecify.annotations.Nullable;

/** A host whose data can be backed up while the node works on. */
public final class FreezableHost extends Forwarding.ToHost {
  private final Path root;
  private final Set<Path> folders = ConcurrentHashMap.newKeySet();

  /** Changes share it. A freeze takes it alone, while it lists the files. */
  private final ReadWriteLock changes = new ReentrantReadWriteLock();

  private volatile @Nullable FrozenData frozen;

  /** {@code root} is the host's data folder. */
  public FreezableHost(Host host, Path root) {
    super(host);
    this.root = root;
  }

  /** The data as it is now, until that is closed. */
  public FrozenData freeze() throws IOException {
    Lock alone = changes.writeLock();
    alone.lock();
    try {
      requireNotFrozen();
      FrozenData data = new FrozenData(root, folders, () -> frozen = null);
      frozen = data;
      return data;
    } finally {
      alone.unlock();
    }
  }

  public void requireNotFrozen() {
    if (frozen != null) {
      throw new RefusedChangeException("another backup of this node is under way");
    }
  }

  @Override
  public Disk disk(String folder) {
    Path path = root.resolve(folder);
    folders.add(path);
    return new Folder(super.disk(folder), path);
  }

  private void change(Consumer<FrozenData> precaution, Runnable change) {
    Lock shared = changes.readLock();
    shared.lock();
    try {
      FrozenData data = frozen;
      if (data != null) {
        precaution.accept(data);
      }
      change.run();
    } finally {
      shared.unlock();
    }
  }

  private final class Folder extends Forwarding.ToDisk {
    private final Path path;

    Folder(Disk disk, Path path) {
      super(disk);
      this.path = path;
    }

    @Override
    public DiskFile open(String name) {
      DiskFile file = super.open(name);
      try {
        // An open file may be renamed, so it is known by its inode.
        return new File(
            file, Files.readAttributes(path.resolve(name), BasicFileAttributes.class).fileKey());
      } catch (NoSuchFileException _) {
        // Another thread has just deleted it, so no backup will find it.
        return file;
      } catch (IOException e) {
        file.close();
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void rename(String from, String to) {
      change(
          data -> List.of(from, to).forEach(name -> data.beforeUnlinking(path.resolve(name))),
          () -> super.rename(from, to));
    }

    @Override
    public void delete(String name) {
      change(data -> data.beforeUnlinking(path.resolve(name)), () -> super.delete(name));
    }
  }

  private final class File extends Forwarding.ToFile {
    private final Object key;

    File(DiskFile file, Object key) {
      super(file);
      this.key = key;
    }

    @Override
    public void write(long offset, ByteBuffer bytes) {
      change(
          data -> data.beforeChanging(key, offset, offset + bytes.remaining()),
          () -> super.write(offset, bytes));
    }

    @Override
    public void truncate(long size) {
      change(data -> data.beforeChanging(key, size, Long.MAX_VALUE), () -> super.truncate(size));
    }
  }
}
