package jigsaw.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.files.InputException;
import jigsaw.net.FileDisk;

/**
 * A copy of a stopped node's data: the mission, the audit log, its shards' ledgers and its
 * evidence. A node recovers from any earlier state of its own disk, so restoring is copying back.
 */
public final class NodeBackup {
  /** In the format of sha256sum, and written last. */
  private static final String SUMS = "SHA256SUMS";

  private static final String DATA = "data";

  private NodeBackup() {}

  /** Copies into a new folder that only its owner can read. The node cannot start meanwhile. */
  public static void take(NodeFolder node, Path backup) throws IOException {
    if (Files.exists(backup) || backup.toAbsolutePath().normalize().startsWith(node.data())) {
      throw new InputException(backup.toString(), 0, "give a new folder, outside the node's data");
    }
    try (NodeLock _ = NodeLock.acquire(node)) {
      String sums = copy(node.data(), privateFolder(backup).resolve(DATA));
      new FileDisk(backup).replace(SUMS, sums.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Checks the copy and makes it the node's data. It never overwrites any. */
  public static void restore(Path backup, NodeFolder node) throws IOException {
    if (!Files.exists(backup.resolve(SUMS))) {
      throw new InputException(backup.toString(), 0, "is not a finished backup: it has no " + SUMS);
    }
    try (NodeLock _ = NodeLock.acquire(node)) {
      if (Files.exists(node.data())) {
        throw new InputException(node.data().toString(), 0, "is in the way; move it aside first");
      }
      Path draft = Files.createTempDirectory(node.path(), "restoring");
      if (!copy(backup.resolve(DATA), draft).equals(Files.readString(backup.resolve(SUMS)))) {
        throw new InputException(
            backup.toString(), 0, "differs from its %s; delete %s".formatted(SUMS, draft));
      }
      Files.move(draft, node.data());
      sync(node.path());
    }
  }

  private static Path privateFolder(Path folder) throws IOException {
    return Files.setPosixFilePermissions(
        Files.createDirectories(folder), PosixFilePermissions.fromString("rwx------"));
  }

  /** Returns the checksums of what it has copied and synced. */
  private static String copy(Path from, Path to) throws IOException {
    List<Path> paths;
    try (Stream<Path> walk = Files.walk(from.toRealPath())) {
      paths = walk.sorted().toList();
    }
    StringBuilder sums = new StringBuilder();
    List<Path> made = new ArrayList<>();
    for (Path source : paths) {
      Path name = paths.getFirst().relativize(source);
      Path target = to.resolve(name);
      made.add(target);
      if (Files.isDirectory(source)) {
        Files.createDirectories(target);
      } else {
        sums.append(copyFile(source, target)).append("  " + DATA + "/").append(name).append('\n');
      }
    }
    for (Path path : made) {
      sync(path);
    }
    return sums.toString();
  }

  private static String copyFile(Path source, Path target) throws IOException {
    try (InputStream in = Files.newInputStream(source);
        OutputStream file = Files.newOutputStream(target);
        DigestOutputStream out =
            new DigestOutputStream(file, MessageDigest.getInstance("SHA-256"))) {
      in.transferTo(out);
      return HexFormat.of().formatHex(out.getMessageDigest().digest());
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
