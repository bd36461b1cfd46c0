package jigsaw.node.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import jigsaw.client.admin.NodeBackup;
import jigsaw.regions.mirror.MirrorKeeper;
import org.jspecify.annotations.Nullable;

/**
 * A running node's data as a kill at one instant would have left it. Writers save the old bytes of
 * what they change until those are copied. They never fail for its sake: the copy does.
 */
public final class FrozenData implements AutoCloseable {
  private static final long MAX_SAVED_BYTES = 192 << 20;

  private record Found(FrozenFile file, FileTime changed) {}

  private interface Precaution {
    void take(FrozenFile file) throws IOException;
  }

  private final Path root;
  private final Runnable onClose;
  private final Map<Path, FrozenFile> byPath = new HashMap<>();
  private final Map<Object, FrozenFile> byFileKey = new HashMap<>();
  private final List<Found> found = new ArrayList<>();
  private final AtomicLong savedBytes = new AtomicLong();
  private volatile @Nullable IOException failure;

  /** Nothing in the watched folders may change meanwhile. Others' files are only ever replaced. */
  FrozenData(Path root, Set<Path> watched, Runnable onClose) throws IOException {
    this.root = root;
    this.onClose = onClose;
    Files.walkFileTree(
        root,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          // Other regions' images are no part of this node's data.
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
            return path.equals(root.resolve(MirrorKeeper.FOLDER))
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes)
              throws IOException {
            if (watched.contains(path.getParent())) {
              add(new FrozenFile(path, attributes.size()), attributes);
            } else if (!root.equals(path.getParent())) {
              // Never the lock file: closing any channel to it would release the node's lock.
              addUnwatched(path, attributes);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException e) throws IOException {
            return e instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(path, e);
          }
        });
  }

  /** The busiest files come first. */
  public void addTo(NodeBackup.Archive archive) throws IOException {
    found.sort(Comparator.comparing(Found::changed).reversed());
    for (Found next : found) {
      archive.add(root.relativize(next.file.path), next.file::copyTo);
      next.file.close();
      IOException failed = failure;
      if (failed != null) {
        throw new UncheckedIOException(failed);
      }
    }
  }

  @Override
  public void close() throws IOException {
    onClose.run();
    for (Found next : found) {
      next.file.close();
    }
  }

  void beforeUnlinking(Path path) {
    guard(byPath.get(path), FrozenFile::hold);
  }

  void beforeChanging(Object fileKey, long from, long to) {
    guard(
        byFileKey.get(fileKey),
        file -> {
          if (savedBytes.addAndGet(file.save(from, to)) > MAX_SAVED_BYTES) {
            throw new IOException("the backup is read too slowly to keep up with the node");
          }
        });
  }

  private void guard(@Nullable FrozenFile file, Precaution precaution) {
    try {
      if (file != null && failure == null) {
        precaution.take(file);
      }
    } catch (IOException e) {
      failure = e;
    }
  }

  private void add(FrozenFile file, BasicFileAttributes attributes) {
    byPath.put(file.path, file);
    byFileKey.put(attributes.fileKey(), file);
    found.add(new Found(file, attributes.lastModifiedTime()));
  }

  private void addUnwatched(Path path, BasicFileAttributes attributes) throws IOException {
    try {
      add(FrozenFile.held(path), attributes);
    } catch (NoSuchFileException _) {
      // A draft that has just taken its final name.
    }
  }
}
