package jigsaw.swarm.bench.machine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.host.Forwarding;
import jigsaw.host.Host;
import jigsaw.host.Loop;

/**
 * A node's host whose disk the benchmark can slow down or fill, from outside the process, by
 * writing the file that the system property {@link #PROPERTY} names. It only ever makes a disk
 * worse.
 */
public final class FaultyHost {
  public static final String PROPERTY = "jigsaw.diskFaults";

  private static final Duration LOOK_EVERY = Duration.ofMillis(50);

  /** The state of the disk. */
  public enum State {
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

    public void writeTo(Path file) throws IOException {
      Path draft = Files.writeString(file.resolveSibling(file.getFileName() + ".draft"), name());
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private volatile State state = State.HEALTHY;

  private FaultyHost() {}

  /** The host itself, unless the benchmark has asked for disk faults. */
  public static Host ifAskedFor(Host host) {
    String file = System.getProperty(PROPERTY);
    if (file == null) {
      return host;
    }
    FaultyHost faulty = new FaultyHost();
    faulty.follow(Path.of(file), host.newWorker("disk-faults"));
    return Forwarding.withDisks(host, disk -> faulty.new FaultyDisk(disk));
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

  private final class FaultyDisk extends Forwarding.ToDisk {
    FaultyDisk(Disk disk) {
      super(disk);
    }

    @Override
    public DiskFile open(String name) {
      return new FaultyFile(super.open(name));
    }

    @Override
    public void syncFolder() {
      delaySync();
      super.syncFolder();
    }

    @Override
    public long freeBytes() {
      return Math.min(state.freeBytes, super.freeBytes());
    }
  }

  private final class FaultyFile extends Forwarding.ToFile {
    FaultyFile(DiskFile file) {
      super(file);
    }

    @Override
    public void write(long offset, ByteBuffer bytes) {
      if (state == State.FULL && offset + bytes.remaining() > size()) {
        throw new UncheckedIOException(new IOException("No space left on device"));
      }
      super.write(offset, bytes);
    }

    @Override
    public void sync() {
      delaySync();
      super.sync();
    }
  }
}
