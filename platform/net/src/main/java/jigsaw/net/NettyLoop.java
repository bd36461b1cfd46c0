package jigsaw.net;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import jigsaw.host.Loop;
import jigsaw.host.WallClock;
import org.jspecify.annotations.Nullable;

/** A real thread. Netty would log a task's exception and carry on; this loop fails instead. */
public final class NettyLoop implements Loop {
  private static final ThreadLocal<NettyLoop> CURRENT = new ThreadLocal<>();

  /** About a tenth of a millisecond's work. */
  private static final int SOCKETS_PER_POLL = 16;

  private final String name;
  private final SingleThreadEventLoop events;
  private final WallClock clock;
  private final NameLookups names;
  private final Consumer<Throwable> onFailure;
  private final DiskTime diskTime = new DiskTime();
  private @Nullable ManualIoEventLoop polledEvents;
  private volatile boolean stopped;

  NettyLoop(
      String name,
      boolean carriesSockets,
      WallClock clock,
      NameLookups names,
      Consumer<Throwable> onFailure) {
    this.name = name;
    this.clock = clock;
    this.names = names;
    this.onFailure = onFailure;
    ThreadFactory threads =
        body -> {
          Thread thread = new FastThreadLocalThread(body, name);
          thread.setDaemon(true);
          return thread;
        };
    events =
        carriesSockets
            ? new SingleThreadIoEventLoop(null, threads, Transport.ioHandlers())
            : new DefaultEventLoop(threads);
    events.execute(() -> CURRENT.set(this));
  }

  /** The loop, if sockets can live on it. */
  public static Optional<NettyLoop> withSockets(@Nullable Loop loop) {
    return loop instanceof NettyLoop real && real.events instanceof IoEventLoop
        ? Optional.of(real)
        : Optional.empty();
  }

  public static NettyLoop requireSockets(Loop loop) {
    return withSockets(loop)
        .orElseThrow(() -> new IllegalArgumentException("sockets need NettyHost.newLoop"));
  }

  /** The loop of the calling thread, or null if it has none. */
  public static @Nullable NettyLoop current() {
    return CURRENT.get();
  }

  public String name() {
    return name;
  }

  public NameLookups names() {
    return names;
  }

  public EventLoop events() {
    return events;
  }

  /** A second set of sockets on the same thread, which never waits for them. Only for it. */
  public EventLoop polledEvents() {
    if (polledEvents == null) {
      ManualIoEventLoop created =
          new ManualIoEventLoop(Thread.currentThread(), Transport.ioHandlers(SOCKETS_PER_POLL));
      events.addShutdownHook(
          () -> {
            Future<?> stopping = created.shutdownGracefully(0, 1, TimeUnit.SECONDS);
            while (!stopping.isDone()) {
              created.runNow();
            }
          });
      polledEvents = created;
    }
    return polledEvents;
  }

  @Override
  public boolean pollLinks() {
    return polledEvents != null && polledEvents.runNow() >= SOCKETS_PER_POLL;
  }

  @Override
  public void execute(Runnable task) {
    try {
      events.execute(() -> run(task));
    } catch (RejectedExecutionException e) {
      rethrowUnlessStopped(e);
    }
  }

  @Override
  public Timer schedule(long delayMicros, Runnable task) {
    try {
      Future<?> timer = events.schedule(() -> run(task), delayMicros, TimeUnit.MICROSECONDS);
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException e) {
      rethrowUnlessStopped(e);
      return () -> {};
    }
  }

  @Override
  public long wallMs() {
    return clock.nowMs();
  }

  @Override
  public long monotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long diskNanos() {
    return diskTime.nanos();
  }

  DiskTime diskTime() {
    return diskTime;
  }

  /** Runs the task now, on this loop's thread, under the rule that it must not throw. */
  public void run(Runnable task) {
    if (stopped) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  public void fail(Throwable cause) {
    if (!stopped) {
      onFailure.accept(cause);
    }
  }

  /** Drops the tasks that have not begun, and closes the loop's sockets. */
  Future<?> stop() {
    stopped = true;
    return events.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private void rethrowUnlessStopped(RejectedExecutionException refusal) {
    if (!stopped) {
      throw refusal;
    }
  }
}
