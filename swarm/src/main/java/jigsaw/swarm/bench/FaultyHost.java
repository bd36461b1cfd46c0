package jigsaw.swarm.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.host.Host;
import jigsaw.host.Loop;

/**
 * A node's host whose disk the benchmark can slow down or fill, from outside the process, by
 * writing the file that the system property {@link #PROPERTY} names. It only ever makes a disk
 * worse.
 */
public final class FaultyHost implements Host {
  static final String PROPERTY = "jigsaw.diskFaults";

  private static final Duration LOOK_EVERY = Duration.ofMillis(50);

  /** The state of the disk. */
  enum State {
    HEALTHY(0, Long.MAX_VALUE),
    SLOW(500, Long.MAX_VALUE),
    /** Less is free than a node keeps in reserve, but writes succeed. */
    LOW(0, 100 << 20),
    FULL(0, 0);

    private final Duration syncDelay;
    private final long freeBytes;

    State(long syncDelayMs, long freeBytes) {
      this.syncDelay = Duration.ofMillis(syncDelayMs);
      this.freeBytes = freeBytes;
    }

    void writeTo(Path file) throws IOException {
      Path draft = Files.writeString(file.resolveSibling(file.getFileName() + ".draft"), name());
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private final Host host;
  private volatile State state = State.HEALTHY;

  private FaultyHost(Host host) {
    this.host = host;
  }

  /** The host itself, unless the benchmark has asked for disk faults. */
  public static Host ifAskedFor(Host host) {
    String file = System.getProperty(PROPERTY);
    if (file == null) {
      return host;
    }
    FaultyHost faulty = new FaultyHost(host);
    faulty.follow(Path.of(file), host.newWorker("disk-faults"));
    return faulty;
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
  public RandomGenerator newRandom() {
    return host.newRandom();
  }

  @Override
  public Disk disk(String folder) {
    return new FaultyDisk(host.disk(folder));
  }

  private void follow(Path file, Loop worker) {
    try {
      state = State.valueOf(Files.readString(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    worker.schedule(LOOK_EVERY.toNanos() / 1000, () -> follow(file, worker));
  }

  private void delaySync() {
    long untilNanos = System.nanoTime() + state.syncDelay.toNanos();
    for (long left; (left = untilNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
  }

  private final class FaultyDisk implements Disk {
    private final Disk disk;

    FaultyDisk(Disk disk) {
      this.disk = disk;
    }

    @Override
    public DiskFile open(String name) {
      return new FaultyFile(disk.open(name));
    }

    @Override
    public List<String> list() {
      return disk.list();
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
      delaySync();
      disk.syncFolder();
    }

    @Override
    public long freeBytes() {
      return Math.min(state.freeBytes, disk.freeBytes());
    }
  }

  private final class FaultyFile implements DiskFile {
    private final DiskFile file;

    FaultyFile(DiskFile file) {
      this.file = file;
    }

    @Override
    public void write(long offset, ByteBuffer bytes) {
      if (state == State.FULL && offset + bytes.remaining() > file.size()) {
        throw new UncheckedIOException(new IOException("No space left on device"));
      }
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
      delaySync();
      file.sync();
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
