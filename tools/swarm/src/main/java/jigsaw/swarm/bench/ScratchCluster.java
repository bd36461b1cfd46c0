package jigsaw.swarm.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.InputException;
import jigsaw.local.Layout;
import jigsaw.local.LocalCluster;
import jigsaw.local.NewFolders;
import jigsaw.swarm.bench.machine.Folders;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * A folder and a local cluster that last for one run. Closing it, or ending the JVM as Ctrl-C does,
 * stops every process that this one started and, unless the folder is to be kept, deletes it.
 */
public final class ScratchCluster implements AutoCloseable {
  private final Path folder;
  private final boolean keep;
  private final Thread onExit = new Thread(this::cleanUp, "clean-up");
  private boolean closed;

  /**
   * @param keptFolder a new or empty folder to use and keep, or null for a temporary one
   */
  public ScratchCluster(@Nullable Path keptFolder) throws IOException {
    keep = keptFolder != null;
    folder =
        keptFolder == null
            ? Files.createTempDirectory("jigsaw-")
            : Files.createDirectories(keptFolder.toAbsolutePath());
    try (Stream<Path> entries = Files.list(folder)) {
      if (entries.findAny().isPresent()) {
        throw new InputException(folder.toString(), 0, "the folder is not empty");
      }
    }
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  public Path folder() {
    return folder;
  }

  /** Writes the cluster's folder, and starts nothing. */
  public synchronized LocalCluster create(Mission mission, int nodes, int basePort) {
    return LocalCluster.create(folder.resolve("cluster"), mission, nodes, basePort);
  }

  /** The same, with three nodes for each region. */
  public synchronized LocalCluster createRegions(Mission mission, int basePort) {
    List<String> regions = MissionSplit.regionsOf(mission);
    return new LocalCluster(
        NewFolders.ofCluster(
            folder.resolve("cluster"),
            mission,
            Layout.localRegions(regions, basePort),
            Layout.DEFAULT_STRIPES));
  }

  /** The same, with a placement of the caller's. */
  synchronized LocalCluster create(Mission mission, Placement placement) {
    return new LocalCluster(NewFolders.ofCluster(folder.resolve("cluster"), mission, placement));
  }

  @Override
  public void close() {
    cleanUp();
  }

  private synchronized void cleanUp() {
    if (closed) {
      return;
    }
    closed = true;
    // Twice, because the interrupted run may be starting a node at this very moment.
    for (int round = 0; round < 2; round++) {
      List<ProcessHandle> children = ProcessHandle.current().descendants().toList();
      children.forEach(ProcessHandle::destroyForcibly);
      children.forEach(
          child -> child.onExit().completeOnTimeout(child, 5, TimeUnit.SECONDS).join());
    }
    if (!keep) {
      Folders.delete(folder);
    }
  }
}
