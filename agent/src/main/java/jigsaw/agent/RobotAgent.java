package jigsaw.agent;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.host.Dialer;
import jigsaw.host.Loop;
import jigsaw.net.ClusterTrust;
import jigsaw.net.NettyHost;
import jigsaw.net.TlsDialer;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.SigningKey;

/**
 * What a robot embeds: one agent on its own threads. Any thread but the listener's may call it. No
 * call waits for the disk or the radio, except {@link #awaitAcknowledged} and {@link #close}.
 *
 * <p>Each recording call stamps the event with the clock and returns its number, or throws {@link
 * NotRecordedException}. Degrees of 0, 0 mean that there is no fix.
 */
public final class RobotAgent implements AutoCloseable {
  /** The spool's name within the robot's folder. */
  public static final String SPOOL = "spool";

  private static final Duration POLL = Duration.ofMillis(10);

  /** Who the robot is, and for which cluster. */
  public record Enrolment(
      Mission mission, Placement placement, ClusterTrust trust, String name, SigningKey key) {}

  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final String name;
  private final FileChannel lock;
  private final NettyHost host;
  private final Loop loop;
  private final AgentGroup group;
  private final Agent agent;

  /**
   * Recovers the spool in the folder, or makes one, and starts to connect.
   *
   * @throws MalformedException if the spool is damaged, or is another mission's or agent's
   */
  public RobotAgent(
      Enrolment enrolment, Path folder, AgentSettings settings, GroupListener listener)
      throws IOException {
    this(
        enrolment,
        new Roster(enrolment.mission()).agentNamed(enrolment.name()),
        folder,
        settings,
        listener,
        wallMs -> wallMs);
  }

  /**
   * Opens the spool of a log whose service has ended, only to deliver it. Its clock stands at that
   * end; any time before it that the spool does not vouch for is recorded as blind.
   */
  public static RobotAgent recovered(
      Enrolment enrolment, int log, Path folder, GroupListener listener) throws IOException {
    long leavesMs = enrolment.mission().service(log).leavesMs();
    AgentSettings roomy =
        new AgentSettings(AgentSettings.MAX_SPOOL_BYTES, AgentSettings.DEFAULT.silenceMs());
    return new RobotAgent(
        enrolment, log, folder, roomy, listener, wallMs -> Math.min(wallMs, leavesMs));
  }

  private RobotAgent(
      Enrolment enrolment,
      int index,
      Path folder,
      AgentSettings settings,
      GroupListener listener,
      LongUnaryOperator clock)
      throws IOException {
    name = enrolment.name();
    Rulebook rulebook = new Rulebook(enrolment.mission());
    if (index < 0) {
      throw new IllegalArgumentException("the roster has no agent named " + name);
    }
    if (!enrolment.mission().agents().get(index).key().equals(enrolment.key().publicBase64())) {
      throw new IllegalArgumentException("the roster has another key for " + name);
    }
    lock = lock(folder);
    host =
        new NettyHost(
            folder,
            cause -> {
              stopped.completeExceptionally(cause);
              listener.trouble(new Trouble(Trouble.Kind.FAILED, index, name + ": " + cause));
            });
    try {
      loop = host.newLoop("jigsaw-agent");
      Dialer dialer = new TlsDialer(enrolment.trust(), enrolment.placement().nodes());
      group =
          new AgentGroup(
              host,
              loop,
              SPOOL,
              new AgentGroup.Setup(
                  rulebook,
                  enrolment.placement(),
                  settings,
                  () -> clock.applyAsLong(loop.wallMs())),
              List.of(new Member(index, enrolment.key(), dialer)),
              listener);
    } catch (RuntimeException e) {
      host.close();
      lock.close();
      throw e;
    }
    agent = group.agents().getFirst();
    loop.execute(() -> group.start(0));
  }

  public long position(double lat, double lon) {
    return record(Event.position(loop.wallMs(), e7(lat), e7(lon)));
  }

  /** A collection of one kind of data. An empty {@code site} means all within sensor range. */
  public long collect(double lat, double lon, String kind, String site) {
    return record(Event.collect(loop.wallMs(), e7(lat), e7(lon), kind, site));
  }

  public long emit(double lat, double lon, long amount) {
    return record(Event.emit(loop.wallMs(), e7(lat), e7(lon), amount));
  }

  /** Promises to stay here and do nothing until then. Keep running until this window is marked. */
  public long off(double lat, double lon, Instant until) {
    return record(Event.off(loop.wallMs(), e7(lat), e7(lon), until.toEpochMilli()));
  }

  /** Any event, with its own time; see {@link Agent#record}. */
  public long record(Event event) {
    String defect = event.defect();
    if (defect != null) {
      throw new IllegalArgumentException(name + " cannot record an event: " + defect);
    }
    return ask(() -> Optional.ofNullable(agent.record(event)))
        .orElseThrow(() -> new NotRecordedException(name + ": the spool is full or has failed"))
        .seq();
  }

  /** Says that the sensors work and had nothing to record. An idle robot calls it every second. */
  public void alive() {
    ask(
        () -> {
          agent.alive();
          return true;
        });
  }

  /** Sends what has gathered, and returns whether everything was acknowledged within the time. */
  public boolean awaitAcknowledged(Duration patience) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (!ask(this::flushAndCheck)) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }

  /** Stores what is unacknowledged for the next start, and stops. */
  @Override
  public void close() throws IOException {
    if (closed.compareAndSet(false, true)) {
      try (lock;
          host) {
        loop.execute(() -> group.close(() -> stopped.complete(null)));
        stopped.join();
      } catch (CompletionException e) {
        throw new IOException(name + " had failed", e.getCause());
      }
    }
  }

  private boolean flushAndCheck() {
    agent.flush();
    return agent.unacknowledgedEvents() == 0 && agent.unacknowledgedMarkers() == 0;
  }

  private <T> T ask(Supplier<T> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    try {
      if (!stopped.isDone()) {
        loop.execute(() -> answer.complete(question.get()));
      }
      CompletableFuture.anyOf(answer, stopped).join();
    } catch (CompletionException e) {
      throw new NotRecordedException(name + " has failed: " + e.getCause());
    }
    if (!answer.isDone()) {
      throw new NotRecordedException(name + " is closed");
    }
    return answer.join();
  }

  private static int e7(double degrees) {
    if (!(Math.abs(degrees) <= 180)) {
      throw new IllegalArgumentException(degrees + " is not a latitude or longitude");
    }
    return (int) Math.round(degrees * 1e7);
  }

  /** Two processes on one spool would give two accounts of the same numbers. */
  private static FileChannel lock(Path folder) throws IOException {
    Path file = Files.createDirectories(folder).resolve("lock");
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() != null) {
        return channel;
      }
    } catch (OverlappingFileLockException e) {
      // Closing any channel to the file would release this process's lock, so it stays open.
      throw new IOException(folder + " is in use by another agent of this process", e);
    }
    channel.close();
    throw new IOException(folder + " is in use by another agent");
  }
}
