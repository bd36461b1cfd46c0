package jigsaw.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;

/** A folder of real files. */
public final class FileDisk implements Disk {
  private final Path folder;
  private final Consumer<Throwable> onFailedSync;

  /** Creates the folder, durably, if it is absent. */
  public FileDisk(Path folder) {
    this(folder, _ -> {});
  }

  FileDisk(Path folder, Consumer<Throwable> onFailedSync) {
    this.onFailedSync = onFailedSync;
    this.folder = folder.toAbsolutePath();
    if (!Files.isDirectory(this.folder)) {
      FileDisk parent = new FileDisk(Objects.requireNonNull(this.folder.getParent()), onFailedSync);
      attempt("create", () -> Files.createDirectories(this.folder));
      parent.syncFolder();
    }
  }

  /**
   * Creates the folder if it is absent, and syncs it and every folder above. Whoever made them, an
   * installer or a run that was killed, may not have.
   *
   * @return its real path
   */
  public static Path makeDurable(Path folder) throws IOException {
    Path real = Files.createDirectories(folder).toRealPath();
    // By both ways, since a link must last as well as what it leads to.
    for (Path end : new LinkedHashSet<>(List.of(real, folder.toAbsolutePath()))) {
      for (Path each = end; each != null; each = each.getParent()) {
        try (FileChannel entries = FileChannel.open(each, StandardOpenOption.READ)) {
          entries.force(true);
        } catch (IOException e) {
          // Others' folders may be closed to this user, or on a file system that is read-only.
          if (Files.isWritable(each) && Files.isReadable(each) && isOnSameStore(each, real)) {
            throw e;
          }
        }
      }
    }
    return real;
  }

  private static boolean isOnSameStore(Path one, Path other) throws IOException {
    return Files.getFileStore(one).equals(Files.getFileStore(other));
  }

  @Override
  public DiskFile open(String name) {
    return attempt(
        "open " + name + " in", () -> ChannelFile.open(folder.resolve(name), onFailedSync));
  }

  @Override
  public List<String> list() {
    return attempt(
        "list",
        () -> {
          try (Stream<Path> files = Files.list(folder)) {
            return files
                .filter(file -> !Files.isDirectory(file))
                .map(file -> file.getFileName().toString())
                .sorted()
                .toList();
          }
        });
  }

  @Override
  public boolean has(String name) {
    return Files.isRegularFile(folder.resolve(name));
  }

  @Override
  public void rename(String from, String to) {
    attempt(
        "rename " + from + " in",
        () -> Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void delete(String name) {
    attempt("delete " + name + " in", () -> Files.deleteIfExists(folder.resolve(name)));
  }

  @Override
  public void syncFolder() {
    try (DiskFile entries = attempt("open", () -> ChannelFile.openFolder(folder, onFailedSync))) {
      entries.sync();
    }
  }

  @Override
  public long freeBytes() {
    return folder.toFile().getUsableSpace();
  }

  private <T> T attempt(String verb, DiskTime.Call<T> call) {
    try {
      return DiskTime.count(call);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot " + verb + " " + folder + ": " + e, e);
    }
  }
}
