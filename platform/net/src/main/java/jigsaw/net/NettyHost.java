package jigsaw.net;

import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.WallClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A real machine. Its threads are daemons. */
public final class NettyHost implements Host, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyHost.class);
  private static final int HALT_STATUS = 70;
  private static final int STOP_WAIT_MS = 5_000;

  static {
    StampFile.openIfAsked();
  }

  private final Path dataFolder;
  private final Consumer<Throwable> onFailure;
  private final List<NettyLoop> loops = new CopyOnWriteArrayList<>();
  private final WallClock clock;
  private final NameLookups names;
  private final SecureRandom seeds = new SecureRandom();

  /** A failed sync, or a task that throws, halts the process. */
  public NettyHost(Path dataFolder) {
    this(dataFolder, NettyHost::halt);
  }

  /** The same, with another reading of the machine's clock. */
  public static NettyHost withClock(Path dataFolder, LongSupplier machineMs) {
    return withClock(dataFolder, machineMs, NettyHost::halt);
  }

  /** The same for a program that must outlive such a failure. */
  public static NettyHost withClock(
      Path dataFolder, LongSupplier machineMs, Consumer<Throwable> onFailure) {
    return new NettyHost(dataFolder, onFailure, InetAddress::getAllByName, machineMs);
  }

  /** For a program that must outlive such a failure. It must stop using the host. */
  public NettyHost(Path dataFolder, Consumer<Throwable> onFailure) {
    this(dataFolder, onFailure, InetAddress::getAllByName);
  }

  NettyHost(Path dataFolder, Consumer<Throwable> onFailure, NameLookups.Resolver resolver) {
    this(dataFolder, onFailure, resolver, System::currentTimeMillis);
  }

  private NettyHost(
      Path dataFolder,
      Consumer<Throwable> onFailure,
      NameLookups.Resolver resolver,
      LongSupplier machineMs) {
    this.clock = new WallClock(machineMs, System::nanoTime);
    this.names = new NameLookups(resolver);
    this.dataFolder = dataFolder;
    this.onFailure = onFailure;
  }

  @Override
  public Loop newLoop(String name) {
    return prompt(start(name, true));
  }

  @Override
  public Loop newWorker(String name) {
    return prompt(start(name, false));
  }

  private static Loop prompt(Loop loop) {
    loop.execute(TimeSlices::shorten);
    return loop;
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // Only the waits depend on it.
  public Loop newBackgroundWorker(String name) {
    Loop worker = start(name, false);
    worker.execute(() -> Thread.currentThread().setPriority(Thread.MIN_PRIORITY));
    return worker;
  }

  static boolean isInBackground() {
    return Thread.currentThread().getPriority() == Thread.MIN_PRIORITY;
  }

  @Override
  public Disk disk(String folder) {
    return new FileDisk(dataFolder.resolve(folder), onFailure);
  }

  @Override
  public WallClock clock() {
    return clock;
  }

  @Override
  public RandomGenerator newRandom() {
    return new SplittableRandom(seeds.nextLong());
  }

  /** Stops every loop and closes every socket. Files stay open until their owners close them. */
  @Override
  public void close() {
    List<Future<?>> stopping = loops.stream().<Future<?>>map(NettyLoop::stop).toList();
    if (NettyLoop.current() == null) {
      stopping.forEach(loop -> loop.awaitUninterruptibly(STOP_WAIT_MS));
    }
  }

  private NettyLoop start(String name, boolean carriesSockets) {
    NettyLoop loop = new NettyLoop(name, carriesSockets, clock, names, onFailure);
    loops.add(loop);
    return loop;
  }

  /** No shutdown hook runs: nothing may be written or acknowledged from a state in doubt. */
  private static void halt(Throwable cause) {
    try {
      LOG.error("Halting, because {} failed", Thread.currentThread().getName(), cause);
    } finally {
      Runtime.getRuntime().halt(HALT_STATUS);
    }
  }
}
