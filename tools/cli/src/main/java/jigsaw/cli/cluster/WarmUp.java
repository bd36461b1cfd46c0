package jigsaw.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import jigsaw.client.NodeFolder;
import jigsaw.client.reading.Polling;
import jigsaw.swarm.bench.machine.Folders;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the node of a large fleet does about cold code, once it serves: a {@link Rehearsal} for as
 * long as it is idle, and then a {@link ClassArchive} for its next start.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** Cold code keeps up with a smaller fleet. */
  private static final int LEAST_AGENTS = 1000;

  /** With fewer, a rehearsal would hold up agents' handshakes. */
  private static final int LEAST_CORES = 4;

  /** Agents that wait for their work still say that they are off. */
  private static final int IDLE_EVENTS_PER_AGENT = 2;

  /** After a restart, agents may take this long to bring their backlogs. */
  private static final Duration QUIET_AFTER_RESTART = Duration.ofSeconds(15);

  /** With no whole rehearsal, it takes the real load about this long to load most classes. */
  private static final Duration LOADING = Duration.ofSeconds(12);

  private final NodeFolder node;
  private final Path rehearsalFolder;
  private final Duration quiet;

  /** How much sooner than this fleet its nodes should start. */
  public static long leadMs(int agents) {
    return agents < LEAST_AGENTS ? 0 : 10_000;
  }

  /** Make it before the node starts. */
  WarmUp(NodeFolder node) {
    this.node = node;
    rehearsalFolder = node.path().resolve("rehearsal");
    quiet = Files.exists(node.data()) ? QUIET_AFTER_RESTART : Duration.ZERO;
  }

  /**
   * Returns at once. It is given a count of the events that the node has stored since its start.
   */
  void start(LongSupplier events) {
    if (node.mission().agents().size() >= LEAST_AGENTS) {
      Thread.ofPlatform().daemon().name("warm-up").start(() -> run(events));
    }
  }

  private void run(LongSupplier events) {
    long idleEvents = (long) IDLE_EVENTS_PER_AGENT * node.mission().agents().size();
    try {
      Folders.delete(rehearsalFolder);
      if (!rehearseUnless(() -> events.getAsLong() > idleEvents)) {
        Thread.sleep(LOADING);
      }
      if (ClassArchive.isWanted(node)) {
        ClassArchive.write(node);
        LOG.info("Wrote {}, which shortens the next start", node.classArchive().getFileName());
      }
    } catch (IOException e) {
      LOG.warn("No class archive was written, so the next start is slower: {}", e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether a rehearsal ran to its end. */
  private boolean rehearseUnless(BooleanSupplier busy) throws InterruptedException {
    if (Runtime.getRuntime().availableProcessors() < LEAST_CORES || Polling.until(quiet, busy)) {
      return false;
    }
    LOG.info("Warming up on a throwaway mission, unless evidence comes");
    try {
      boolean whole = Rehearsal.run(rehearsalFolder, busy);
      LOG.info(whole ? "Warmed up" : "The warm-up has ended early");
      return whole;
    } catch (ExecutionException e) {
      LOG.warn("The warm-up has failed, so the first minute is slower", e.getCause());
      return false;
    } finally {
      // Only a collection closes the files of nodes that have stopped.
      System.gc();
    }
  }
}
