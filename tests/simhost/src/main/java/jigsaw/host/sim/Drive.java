package jigsaw.host.sim;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A machine's disk, and the faults that a test can put into it. */
public final class Drive {
  /** A copy of all files, as from a backup. */
  public static final class Image {
    private final Map<String, Map<String, SparseBytes>> folders = new TreeMap<>();

    private Image() {}
  }

  private static final int SECTOR_BYTES = 4096;
  private static final long ROOMY_BYTES = 1L << 40;

  private final World world;
  private final Machine machine;
  private int replacements;
  private final SplittableRandom random;
  private final Map<String, SimFolder> folders = new TreeMap<>();
  private final Set<Inode> unreadable = Collections.newSetFromMap(new IdentityHashMap<>());
  private long reads;
  private long capacityBytes = ROOMY_BYTES;
  private int minSyncMicros = 200;
  private int maxSyncMicros = 400;
  private long readMicros;
  private long writeMicros;
  private long readingUntilMicros;
  private long heldUntilMicros;
  private long changesUntilCrash;
  private boolean failNextSync;
  private long syncs;

  Drive(World world, Machine machine, SplittableRandom random) {
    this.world = world;
    this.machine = machine;
    this.random = random;
  }

  public void syncTime(int minMicros, int maxMicros) {
    minSyncMicros = minMicros;
    maxSyncMicros = maxMicros;
  }

  /** Each read keeps its thread waiting for this long. */
  public void readTime(long micros) {
    readMicros = micros;
  }

  /** The same for each write. */
  public void writeTime(long micros) {
    writeMicros = micros;
  }

  void awaitWrite() {
    if (writeMicros > 0) {
      world.blockUntil(world.nowMicros() + writeMicros);
    }
  }

  /** Whether a thread now waits for such a read. */
  public boolean isReading() {
    return world.nowMicros() < readingUntilMicros;
  }

  /** Syncs that begin in the next {@code forMs} return only once that time is over. */
  public void holdSyncs(long forMs) {
    heldUntilMicros = world.nowMicros() + forMs * 1000;
  }

  /** The next sync throws. As on Linux, a later one succeeds without storing what it missed. */
  public void failNextSync() {
    failNextSync = true;
  }

  /** Cuts the power in mid-task, just before the given change or sync from now; 1 is the next. */
  public void crashAtOperation(long count) {
    changesUntilCrash = count;
  }

  /** Leaves this much room. A write that needs more throws. */
  public void leaveFree(long bytes) {
    capacityBytes = usedBytes() + bytes;
  }

  /** Ends a shortage of room, a hold, and any crash or failure that is still to come. */
  public void mend() {
    capacityBytes = ROOMY_BYTES;
    heldUntilMicros = 0;
    changesUntilCrash = 0;
    failNextSync = false;
  }

  /** Flips one bit of a file that has content, if there is one, and returns whether it did. */
  public boolean flipBit() {
    List<Inode> files = files().filter(file -> file.content().size() > 0).toList();
    if (files.isEmpty()) {
      return false;
    }
    Inode file = files.get(random.nextInt(files.size()));
    file.flipBit(random.nextLong(Math.max(1, file.content().writtenBytes())), random.nextInt(8));
    return true;
  }

  public void flipBit(String folder, String name, long offset) {
    Objects.requireNonNull(folder(folder).files().get(name), name).flipBit(offset, 0);
  }

  /** The first sector of each of the folder's files fails to read, until it is written again. */
  public void spoilFirstSectors(String folder) {
    unreadable.addAll(folder(folder).files().values());
  }

  /** All files as they are now, synced or not. */
  public Image image() {
    Image image = new Image();
    folders.forEach(
        (name, folder) -> {
          Map<String, SparseBytes> copies = new TreeMap<>();
          folder.files().forEach((file, inode) -> copies.put(file, inode.content().copy()));
          image.folders.put(name, copies);
        });
    return image;
  }

  /** Crashes the machine and gives it an old disk. */
  public void restore(Image image) {
    replacements++;
    machine.crash();
    folders.clear();
    image.folders.forEach((name, files) -> folder(name).load(files));
  }

  /** Crashes the machine and gives it an empty disk. */
  public void wipe() {
    restore(new Image());
  }

  /** The same, but for one folder, which stays as the crash has left it. */
  public void restoreBeside(String kept, Image image) {
    machine.crash();
    SimFolder folder = folder(kept);
    restore(image);
    folders.put(kept, folder);
  }

  public void wipeBeside(String kept) {
    restoreBeside(kept, new Image());
  }

  /** How often its contents have been replaced or wiped. */
  public int replacements() {
    return replacements;
  }

  public List<String> folderNames() {
    return List.copyOf(folders.keySet());
  }

  public List<String> fileNames(String folder) {
    return List.copyOf(folder(folder).files().keySet());
  }

  public long usedBytes() {
    return files().mapToLong(file -> file.content().size()).sum();
  }

  /** How many syncs of files and folders have begun. */
  public long syncs() {
    return syncs;
  }

  SimFolder folder(String name) {
    return folders.computeIfAbsent(name, _ -> new SimFolder(world));
  }

  long freeBytes() {
    return Math.max(0, capacityBytes - usedBytes());
  }

  void reserve(long moreBytes) {
    if (capacityBytes != ROOMY_BYTES && moreBytes > freeBytes()) {
      throw new DiskFault("No space left on device");
    }
  }

  /** Comes before every change and sync. */
  void operate(SimHost host) {
    if (host.alive() && changesUntilCrash > 0 && --changesUntilCrash == 0) {
      machine.crash();
    }
    if (!host.alive()) {
      throw new DiskFault("the machine has stopped");
    }
  }

  void written(Inode file, long offset) {
    if (offset == 0) {
      unreadable.remove(file);
    }
  }

  /** How many there have been. */
  public long reads() {
    return reads;
  }

  void read(Inode file, long offset) {
    reads++;
    if (offset < SECTOR_BYTES && unreadable.contains(file)) {
      throw new DiskFault("Input/output error");
    }
    if (readMicros > 0) {
      world.blockUntil(world.nowMicros() + readMicros);
      readingUntilMicros = Math.max(readingUntilMicros, world.nowMicros());
    }
  }

  void sync(Unsynced<?> changes) {
    syncs++;
    long startMicros = Math.max(world.nowMicros(), heldUntilMicros);
    world.blockUntil(startMicros + random.nextInt(minSyncMicros, maxSyncMicros + 1));
    if (failNextSync) {
      failNextSync = false;
      changes.forget();
      throw new DiskFault("Input/output error");
    }
    changes.synced();
  }

  void losePower() {
    folders.values().forEach(folder -> folder.losePower(random));
  }

  void loseProcess() {
    folders.values().forEach(SimFolder::loseProcess);
  }

  private Stream<Inode> files() {
    return folders.values().stream().flatMap(folder -> folder.files().values().stream());
  }
}
