package jigsaw.host;

import java.util.random.RandomGenerator;

/** A machine, real or simulated. Logic gets all its threads, files and randomness here. */
public interface Host {
  /** A loop that may also carry sockets, which wait while a task of it blocks. */
  Loop newLoop(String name);

  /** A loop for tasks that block or run long: syncs, compaction, signature checks. */
  Loop newWorker(String name);

  /** A worker that no Violation waits for. It gives way at the cores and at the disk. */
  default Loop newBackgroundWorker(String name) {
    return newWorker(name);
  }

  /** The named folder under this machine's data folder, created if absent. */
  Disk disk(String folder);

  /** What {@link Loop#wallMs} reads, on every loop of this host. */
  WallClock clock();

  /** A fresh generator for one loop's use. Not for keys. */
  RandomGenerator newRandom();
}
