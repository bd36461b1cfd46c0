package jigsaw.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Lineage;
import jigsaw.client.NodeFolder;
import jigsaw.client.folder.NodeHeap;
import jigsaw.control.Control;
import jigsaw.host.Loop;
import jigsaw.net.NettyHost;
import jigsaw.net.ResourceGuard;
import jigsaw.regions.mirror.TakeOverRoom;
import jigsaw.regions.takeover.StandInHost;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs stand-ins in a node's process. Each has a host and ports of its own, so one that fails is
 * started again and the node goes on.
 */
final class StandInThreads implements StandInHost, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StandInThreads.class);
  private static final Duration RESTART_PAUSE = Duration.ofSeconds(2);

  /** An estimate with a margin. A stand-in with one stripe opens about 170. */
  private static final long FILES_PER_STAND_IN = 300;

  private final NodeFolder own;
  private final Control control;
  private final LongSupplier machineMs;
  private final Loop starter;
  private final ProcessMeter meter = new ProcessMeter();
  private final Map<String, Thread> running = new ConcurrentHashMap<>();

  /**
   * {@code starter} must be no background worker. A thread has the priority of the one that made
   * it, and only root may raise that.
   */
  StandInThreads(NodeFolder own, Control control, LongSupplier machineMs, Loop starter) {
    this.starter = starter;
    this.control = control;
    this.own = own;
    this.machineMs = machineMs;
  }

  @Override
  public TakeOverRoom.Meter meter() {
    return meter;
  }

  @Override
  public boolean hasFreePorts(int firstPort) {
    return IntStream.range(firstPort, firstPort + 3).allMatch(this::isFree);
  }

  @Override
  public void run(String name, String folder, Lineage lineage) {
    NodeFolder standIn = own.standIn(own.data().resolve(folder), name, lineage);
    CompletableFuture.runAsync(() -> start(name, standIn, folder), starter).join();
  }

  private void start(String name, NodeFolder standIn, String folder) {
    Thread thread =
        Thread.ofPlatform().daemon().name(name).unstarted(() -> keepRunning(standIn, folder));
    running.put(folder, thread);
    useReservedHeap();
    ResourceGuard.start(
        thread,
        _ ->
            starter.schedule(
                RESTART_PAUSE.toNanos() / 1000,
                () -> {
                  if (thread.equals(running.get(folder))) {
                    start(name, standIn, folder);
                  }
                }));
  }

  @Override
  public void stop(String folder) {
    Thread thread = running.remove(folder);
    if (thread != null) {
      thread.interrupt();
      try {
        thread.join();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public void remove(String folder) {
    stop(folder);
    try {
      delete(own.data().resolve(folder));
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot delete {}: {}", own.data().resolve(folder), e.toString());
    }
  }

  boolean isIdle() {
    return running.isEmpty();
  }

  @Override
  public void close() {
    List<Thread> threads = List.copyOf(running.values());
    running.clear();
    threads.forEach(Thread::interrupt);
  }

  /** The collector would otherwise work without pause to keep both regions in the room of one. */
  private static void useReservedHeap() {
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption(
            "SoftMaxHeapSize", Long.toString(NodeHeap.usualOf(Runtime.getRuntime().maxMemory())));
  }

  private void keepRunning(NodeFolder standIn, String folder) {
    while (running.containsKey(folder)) {
      try {
        if (ResourceGuard.ofProcess().makeRoomFor(FILES_PER_STAND_IN)) {
          runOnce(standIn);
        } else {
          LOG.warn("{} cannot run until this node may open more files", standIn.name());
        }
        Thread.sleep(RESTART_PAUSE);
      } catch (InterruptedException _) {
        // The loop's condition tells whether it is to go on.
      }
    }
  }

  private void runOnce(NodeFolder standIn) {
    Thread runner = Thread.currentThread();
    AtomicReference<NettyHost> host = new AtomicReference<>();
    host.set(
        NettyHost.withClock(
            standIn.data(),
            machineMs,
            failure -> {
              // Nothing may be written or acknowledged from a state in doubt.
              Objects.requireNonNull(host.get()).close();
              LOG.error("{} has failed, and starts again", standIn.name(), failure);
              runner.interrupt();
            }));
    try {
      NodeProcess.runStandIn(standIn, Objects.requireNonNull(host.get()), control::current);
    } catch (InterruptedException _) {
      LOG.info("{} has stopped", standIn.name());
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} cannot run: {}", standIn.name(), e.toString());
    } catch (OutOfMemoryError noThread) {
      // A full heap ends the process, so this is a loop that the system has refused a thread.
      ResourceGuard.ofProcess().noteNoThread();
    }
  }

  /** A stopped node's files may still be open, and only emptying them frees their space. */
  private static void delete(Path folder) throws IOException {
    try (Stream<Path> walk = Files.walk(folder)) {
      for (Path file : walk.toList().reversed()) {
        if (Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
          Files.write(file, new byte[0]);
        }
        Files.delete(file);
      }
    }
  }

  private boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getByName(own.bindHost()))) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
