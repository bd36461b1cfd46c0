package jigsaw.client.admin;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;
import jigsaw.client.NodeFolder;
import jigsaw.core.bytes.MalformedException;
import jigsaw.files.text.InputException;
import jigsaw.net.FileDisk;

/**
 * Says whether a node runs, and as which process. The kernel drops the lock when the process dies,
 * so a pid file is believed only while it is true, and never names an unrelated process.
 */
public final class NodeLock implements AutoCloseable {
  private static final String LOCK = "lock";
  private static final String PID = "pid";

  // Two bytes of the lock file. Onlookers try only the second, so they never make a start fail.
  private static final long RUNNING = 0;
  private static final long PID_WRITTEN = 1;

  private final FileChannel file;

  private NodeLock(FileChannel file) {
    this.file = file;
  }

  /** Claims the folder for this process, and writes its pid file. */
  public static NodeLock acquire(NodeFolder folder) throws IOException {
    FileChannel file = claim(folder.path());
    folder.write(PID, ProcessHandle.current().pid() + "\n");
    file.lock(PID_WRITTEN, 1, false);
    return new NodeLock(file);
  }

  /** Claims the node's data, which may be a link that another node's folder has too. */
  public static NodeLock acquireData(NodeFolder folder) throws IOException {
    FileDisk.makeDurable(folder.data());
    return new NodeLock(claim(folder.data()));
  }

  /** The process that runs the node. The node's own process must not ask. */
  public static synchronized OptionalLong holder(NodeFolder folder) {
    try (FileChannel file = FileChannel.open(folder.path().resolve(LOCK), StandardOpenOption.READ);
        FileLock free = file.tryLock(PID_WRITTEN, 1, true)) {
      return free == null
          ? OptionalLong.of(folder.readText(PID, NodeLock::parsePid))
          : OptionalLong.empty();
    } catch (NoSuchFileException e) {
      return OptionalLong.empty();
    } catch (IOException e) {
      throw InputException.of(folder.path().resolve(LOCK).toString(), e);
    }
  }

  /** Removes the pid file of a node that has stopped. */
  public static void removeStalePid(NodeFolder folder) {
    if (holder(folder).isEmpty()) {
      new FileDisk(folder.path()).delete(PID);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static FileChannel claim(Path folder) throws IOException {
    FileChannel file =
        FileChannel.open(folder.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (file.tryLock(RUNNING, 1, false) == null) {
      file.close();
      throw new InputException(folder.toString(), 0, "is in use by a node that is running");
    }
    return file;
  }

  private static long parsePid(String text) {
    try {
      return Long.parseLong(text.strip());
    } catch (NumberFormatException e) {
      throw new MalformedException("not a process id");
    }
  }
}
