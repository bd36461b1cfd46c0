package jigsaw.host;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Bases for hosts, disks and files that watch or disturb a few calls and pass on the rest. */
public final class Forwarding {
  private Forwarding() {}

  /** A host whose disks are wrapped. */
  public static Host withDisks(Host host, UnaryOperator<Disk> wrap) {
    return new ToHost(host) {
      @Override
      public Disk disk(String folder) {
        return wrap.apply(super.disk(folder));
      }
    };
  }

  /** Passes every call to another host. */
  public abstract static class ToHost implements Host {
    private final Host host;

    public ToHost(Host host) {
      this.host = host;
    }

    @Override
    public Loop newLoop(String name) {
      return host.newLoop(name);
    }

    @Override
    public Loop newWorker(String name) {
      return host.newWorker(name);
    }

    @Override
    public Loop newBackgroundWorker(String name) {
      return host.newBackgroundWorker(name);
    }

    @Override
    public Disk disk(String folder) {
      return host.disk(folder);
    }

    @Override
    public WallClock clock() {
      return host.clock();
    }

    @Override
    public RandomGenerator newRandom() {
      return host.newRandom();
    }
  }

  /** Passes every call to another disk. */
  public abstract static class ToDisk implements Disk {
    private final Disk disk;

    public ToDisk(Disk disk) {
      this.disk = disk;
    }

    @Override
    public DiskFile open(String name) {
      return disk.open(name);
    }

    @Override
    public List<String> list() {
      return disk.list();
    }

    @Override
    public boolean has(String name) {
      return disk.has(name);
    }

    @Override
    public void rename(String from, String to) {
      disk.rename(from, to);
    }

    @Override
    public void delete(String name) {
      disk.delete(name);
    }

    @Override
    public void syncFolder() {
      disk.syncFolder();
    }

    @Override
    public long freeBytes() {
      return disk.freeBytes();
    }
  }

  /** Passes every call to another file. */
  public abstract static class ToFile implements DiskFile {
    private final DiskFile file;

    public ToFile(DiskFile file) {
      this.file = file;
    }

    @Override
    public void write(long offset, ByteBuffer bytes) {
      file.write(offset, bytes);
    }

    @Override
    public int read(long offset, ByteBuffer into) {
      return file.read(offset, into);
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public void truncate(long size) {
      file.truncate(size);
    }

    @Override
    public void sync() {
      file.sync();
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
