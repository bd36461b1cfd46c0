package jigsaw.host.sim;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A folder's names: those that the process sees, and those that a power loss would leave. */
final class SimFolder {
  /** A create, a delete or, with both names, a rename. */
  private record Change(@Nullable String from, @Nullable String to, Inode file) {
    void applyTo(Map<String, Inode> names) {
      if (from != null) {
        names.remove(from, file);
      }
      if (to != null) {
        names.values().remove(file); // An earlier rename of it may have been lost.
        names.put(to, file);
      }
    }
  }

  private final World world;
  private final Map<String, Inode> files = new TreeMap<>();
  private final Map<String, Inode> durable = new TreeMap<>();
  private final Unsynced<Change> unsynced;

  SimFolder(World world) {
    this.world = world;
    unsynced = new Unsynced<>(world, change -> change.applyTo(durable));
  }

  Map<String, Inode> files() {
    return files;
  }

  Unsynced<?> unsynced() {
    return unsynced;
  }

  Inode create(String name) {
    Inode file = new Inode(world, new SparseBytes());
    change(new Change(null, name, file));
    return file;
  }

  void rename(String from, String to) {
    Inode file = files.get(from);
    if (file == null) {
      throw new UncheckedIOException(new java.nio.file.NoSuchFileException(from));
    }
    change(new Change(from, to, file));
  }

  void delete(String name) {
    Inode file = files.get(name);
    if (file != null) {
      change(new Change(name, null, file));
    }
  }

  void load(Map<String, SparseBytes> contents) {
    contents.forEach((name, content) -> durable.put(name, new Inode(world, content)));
    files.putAll(durable);
  }

  void losePower(RandomGenerator random) {
    unsynced.losePower(random, lost -> {});
    files.clear();
    files.putAll(durable);
    files.values().forEach(file -> file.losePower(random));
  }

  void loseProcess() {
    List<Change> made = unsynced.interrupt();
    files.clear();
    files.putAll(durable);
    durable.values().forEach(Inode::loseProcess);
    made.forEach(change -> change.applyTo(files));
    made.forEach(change -> change.file.loseProcess());
  }

  private void change(Change change) {
    change.applyTo(files);
    unsynced.add(change);
  }
}
