package jigsaw.swarm.play;

import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.host.Forwarding;

/** Times the spools' syncs, which share the machine's disk as those of real robots would not. */
final class TimedDisk extends Forwarding.ToDisk {
  private final long fromMs;
  private final Delays syncs;

  TimedDisk(Disk disk, long fromMs, Delays syncs) {
    super(disk);
    this.fromMs = fromMs;
    this.syncs = syncs;
  }

  @Override
  public DiskFile open(String name) {
    return new Forwarding.ToFile(super.open(name)) {
      @Override
      public void sync() {
        long startMs = SharedClock.nowMs();
        long startNanos = System.nanoTime();
        super.sync();
        if (startMs >= fromMs) {
          syncs.record(startMs, (System.nanoTime() - startNanos) / 1000, 1);
        }
      }
    };
  }
}
