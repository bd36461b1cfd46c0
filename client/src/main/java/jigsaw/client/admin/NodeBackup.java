package jigsaw.client.admin;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import jigsaw.api.configuration.RestoreMark;
import jigsaw.client.NodeFolder;
import jigsaw.files.text.InputException;
import jigsaw.host.Disk;
import jigsaw.net.FileDisk;
import jigsaw.wire.Placement;

/**
 * A copy of a node's data: the mission, the audit log, its shards' ledgers and its evidence. A node
 * recovers from any earlier state of its own disk, so restoring is copying back, with a {@link
 * RestoreMark}.
 */
public final class NodeBackup {
  /** In the format of sha256sum, and written last. */
  private static final String SUMS = "SHA256SUMS";

  private static final String FAILURE = "FAILURE";
  private static final String DATA = "data";

  /**
   * Whether copies of the first placement's nodes, taken one by one until the second, may all have
   * missed some squad or group. A node erases what has moved away from it.
   */
  public static boolean mayMissASet(Placement first, Placement last) {
    return first.shardCount() != last.shardCount()
        || anyHasLeft(first.squadReplicas(), last.squadReplicas())
        || anyHasLeft(first.shardMembers(), last.shardMembers())
        || Collections.disjoint(first.controlMembers(), last.controlMembers());
  }

  private static boolean anyHasLeft(List<List<Integer>> first, List<List<Integer>> last) {
    return IntStream.range(0, Math.min(first.size(), last.size()))
        .anyMatch(
            set ->
                !first.get(set).isEmpty() && Collections.disjoint(first.get(set), last.get(set)));
  }

  /** One file's bytes. */
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  /** A backup as it travels: a zip archive of its folder. */
  public static final class Archive {
    private final ZipOutputStream zip;
    private final Sums sums = new Sums();
    private int waits;

    public Archive(OutputStream out) {
      zip = new ZipOutputStream(out);
      zip.setLevel(Deflater.NO_COMPRESSION);
    }

    /** The name is relative to the node's data. */
    public void add(Path name, Content content) throws IOException {
      zip.putNextEntry(new ZipEntry(DATA + "/" + name));
      sums.copy(name, content, zip);
    }

    /** Shows the reader that the node still works on it. */
    public void keepAlive() throws IOException {
      zip.putNextEntry(new ZipEntry("wait-" + waits++ + "/"));
      zip.flush();
    }

    /** Ends it as no backup, with the cause for a person. */
    public void abandon(String cause) throws IOException {
      end(FAILURE, cause);
    }

    public void finish() throws IOException {
      end(SUMS, sums.text());
    }

    private void end(String name, String text) throws IOException {
      zip.putNextEntry(new ZipEntry(name));
      zip.write(text.getBytes(StandardCharsets.UTF_8));
      zip.finish();
    }
  }

  private static final class Sums {
    private final Map<Path, String> byName = new TreeMap<>();

    void copy(Path name, Content content, OutputStream out) throws IOException {
      try {
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        content.writeTo(new DigestOutputStream(out, digest));
        byName.put(name, HexFormat.of().formatHex(digest.digest()));
      } catch (NoSuchAlgorithmException e) {
        throw new AssertionError("every JVM has SHA-256", e);
      }
    }

    /** Writes a file under the folder, durably. */
    void store(Path name, Content content, Path folder) throws IOException {
      Path file = folder.resolve(name);
      FileDisk parent = new FileDisk(Objects.requireNonNull(file.getParent()));
      try (FileChannel channel =
          FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        copy(name, content, Channels.newOutputStream(channel));
        channel.force(true);
      }
      parent.syncFolder();
    }

    String text() {
      return byName.entrySet().stream()
          .map(sum -> sum.getValue() + "  " + DATA + "/" + sum.getKey() + "\n")
          .collect(Collectors.joining());
    }
  }

  private NodeBackup() {}

  /** Checks that a backup may be written there. */
  public static void requireNew(Path backup) {
    if (Files.exists(backup)) {
      throw new InputException(backup.toString(), 0, "give a new folder");
    }
  }

  /** Checks an {@code Archive} and writes it into a new folder that only its owner can read. */
  public static void unpack(InputStream archive, Path backup) throws IOException {
    requireNew(backup);
    FileDisk.makeDurable(backup);
    Files.setPosixFilePermissions(backup, PosixFilePermissions.fromString("rwx------"));
    Sums sums = new Sums();
    ZipInputStream zip = new ZipInputStream(archive);
    for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
      Path name = Path.of(entry.getName()).normalize();
      if (name.startsWith(DATA)) {
        sums.store(Path.of(DATA).relativize(name), zip::transferTo, backup.resolve(DATA));
      } else if (entry.getName().equals(FAILURE)) {
        throw new IOException(new String(zip.readAllBytes(), StandardCharsets.UTF_8));
      } else if (!entry.isDirectory()) {
        byte[] stated = zip.readAllBytes();
        if (!new String(stated, StandardCharsets.UTF_8).equals(sums.text())) {
          throw new IOException("what it sent differs from its own checksums");
        }
        new FileDisk(backup).replace(SUMS, stated);
        return;
      }
    }
    throw new IOException("its answer was cut short");
  }

  /**
   * Checks the copy and makes it the node's data. It never overwrites any.
   *
   * @param fit may change the checked copy, whose folders it is given by name
   */
  public static void restore(Path backup, NodeFolder node, Consumer<Function<String, Disk>> fit)
      throws IOException {
    restore(backup, node, node.data(), fit);
  }

  /** The same for the data of a stand-in, which lies within its host's. */
  public static void restore(
      Path backup, NodeFolder node, Path data, Consumer<Function<String, Disk>> fit)
      throws IOException {
    requireFinished(backup);
    try (NodeLock _ = NodeLock.acquire(node)) {
      if (Files.exists(data)) {
        throw new InputException(data.toString(), 0, "is in the way; move it aside first");
      }
      Path draft = Files.createTempDirectory(node.path(), "restoring");
      if (!copy(backup.resolve(DATA), draft).equals(Files.readString(backup.resolve(SUMS)))) {
        throw new InputException(
            backup.toString(), 0, "differs from its %s; delete %s".formatted(SUMS, draft));
      }
      try {
        fit.accept(name -> new FileDisk(draft.resolve(name)));
      } catch (InputException refused) {
        delete(draft);
        throw refused;
      }
      RestoreMark.put(
          new FileDisk(draft.resolve(RestoreMark.FOLDER)), new SecureRandom().nextLong());
      new FileDisk(draft).syncFolder();
      FileDisk parent = new FileDisk(Objects.requireNonNull(data.getParent()));
      Files.move(draft, data);
      parent.syncFolder();
    }
  }

  /** One of a backup's folders, unchecked, if it has that. */
  public static Optional<Disk> peek(Path backup, String name) {
    requireFinished(backup);
    return Optional.of(backup.resolve(DATA).resolve(name))
        .filter(Files::isDirectory)
        .map(FileDisk::new);
  }

  private static void requireFinished(Path backup) {
    if (!Files.exists(backup.resolve(SUMS))) {
      throw new InputException(backup.toString(), 0, "is not a finished backup: it has no " + SUMS);
    }
  }

  private static void delete(Path folder) throws IOException {
    try (Stream<Path> walk = Files.walk(folder)) {
      for (Path file : walk.toList().reversed()) {
        Files.delete(file);
      }
    }
  }

  /** Returns the checksums of what it has copied and synced. */
  private static String copy(Path from, Path to) throws IOException {
    Path root = from.toRealPath();
    Sums sums = new Sums();
    try (Stream<Path> walk = Files.walk(root)) {
      for (Path file : walk.filter(Files::isRegularFile).toList()) {
        sums.store(root.relativize(file), out -> Files.copy(file, out), to);
      }
    }
    return sums.text();
  }
}
