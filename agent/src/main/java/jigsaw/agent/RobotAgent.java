package jigsaw.agent;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.mission.Names;
import jigsaw.files.trace.ActionLookalikes;
import jigsaw.host.Dialer;
import jigsaw.host.Loop;
import jigsaw.net.ClusterTrust;
import jigsaw.net.NettyHost;
import jigsaw.net.SpoolLock;
import jigsaw.net.TlsDialer;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.SigningKey;

/**
 * What a robot embeds: one agent on its own threads. Any thread but the listener's may call it. No
 * call waits for the disk or the radio, except {@link #awaitAcknowledged} and {@link #close}.
 *
 * <p>Each recording call stamps the event with the cluster's time and returns its number, as in a
 * {@link Receipt}, or throws {@link NotRecordedException}. Degrees of 0, 0 mean that there is no
 * fix.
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
  private final Set<String> kinds;
  private final SpoolLock lock;
  private final RobotClock clock;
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
        Mission.NO_END);
  }

  /**
   * Opens the spool of a log whose service has ended, only to deliver it. Its clock stands at that
   * end; any time before it for which the spool is not complete is recorded as blind.
   */
  public static RobotAgent recovered(
      Enrolment enrolment, int log, Path folder, GroupListener listener) throws IOException {
    long leavesMs = enrolment.mission().service(log).leavesMs();
    AgentSettings roomy =
        new AgentSettings(AgentSettings.MAX_SPOOL_BYTES, AgentSettings.DEFAULT.silenceMs());
    RobotAgent agent = new RobotAgent(enrolment, log, folder, roomy, listener, leavesMs);
    agent.take(Line.of(Line.Kind.LOST, 0).onArrival());
    return agent;
  }

  private RobotAgent(
      Enrolment enrolment,
      int index,
      Path folder,
      AgentSettings settings,
      GroupListener listener,
      long stopsMs)
      throws IOException {
    name = enrolment.name();
    kinds = Names.kindsOf(enrolment.mission());
    Rulebook rulebook = new Rulebook(enrolment.mission());
    if (index < 0) {
      throw new IllegalArgumentException("the roster has no agent named " + name);
    }
    if (!enrolment.mission().agents().get(index).key().equals(enrolment.key().publicBase64())) {
      throw new IllegalArgumentException("the roster has another key for " + name);
    }
    lock = new SpoolLock(folder);
    host =
        new NettyHost(
            folder,
            cause -> {
              stopped.completeExceptionally(cause);
              listener.trouble(new Trouble(Trouble.Kind.FAILED, index, name + ": " + cause));
            });
    try {
      loop = host.newLoop("jigsaw-agent");
      RobotClock robotClock = new RobotClock(loop, enrolment.mission().tolerance());
      clock = robotClock;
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
                  () -> Math.min(robotClock.nowMs(), stopsMs)),
              List.of(new Member(index, enrolment.key(), dialer)),
              listener,
              robotClock);
    } catch (RuntimeException e) {
      host.close();
      lock.close();
      throw e;
    }
    agent = group.agents().getFirst();
    loop.execute(() -> group.start(0));
  }

  public long position(double lat, double lon) {
    return recordNow(Event.position(0, e7(lat), e7(lon)));
  }

  /** A collection of one kind of data. An empty {@code site} means all within sensor range. */
  public long collect(double lat, double lon, String kind, String site) {
    return recordNow(Event.collect(0, e7(lat), e7(lon), kind, site));
  }

  public long emit(double lat, double lon, long amount) {
    return recordNow(Event.emit(0, e7(lat), e7(lon), amount));
  }

  /** Promises to stay here and do nothing until then. Keep running until this window is marked. */
  public long off(double lat, double lon, Instant until) {
    return recordNow(Event.off(0, e7(lat), e7(lon), until.toEpochMilli()));
  }

  /** Promises to stay here and do nothing until the next event, even across a restart. */
  public long off(double lat, double lon) {
    return recordNow(Event.off(0, e7(lat), e7(lon), Event.NO_UNTIL));
  }

  /** Any event, with its own time by the system clock. */
  public long record(Event event) {
    return seqOf(tell(Line.of(event)));
  }

  /** Says that the robot has not moved and had nothing to record. Call it every idle second. */
  public void alive() {
    tell(Line.of(Line.Kind.ALIVE, 0).onArrival());
  }

  /** Any line of any feed, with times by the system clock. A refusal is in the receipt. */
  public Receipt tell(Line line) {
    return take(line.shifted(clock.steadyMinusSystemMs()));
  }

  /** A clock that never steps, for a feed that holds events back for a while. */
  public long steadyMs() {
    return clock.steadyMs();
  }

  /** An event whose times are by {@link #steadyMs}. */
  public long recordSteady(Event event) {
    return seqOf(take(Line.of(event)));
  }

  /** Says that nothing went unrecorded up to that time by {@link #steadyMs}. */
  public void vouchSteady(long throughMs) {
    take(Line.of(Line.Kind.VOUCH, throughMs));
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

  private long recordNow(Event event) {
    return seqOf(take(Line.of(event).shifted(clock.steadyMinusSystemMs()).at(clock.steadyMs())));
  }

  private Receipt take(Line line) {
    try {
      ActionLookalikes.refuse(line.event(), kinds);
    } catch (IllegalArgumentException e) {
      // It may have told of an action, so no later marker may say that the log is whole.
      take(Line.of(Line.Kind.LOST, 0).onArrival());
      return Receipt.refused(String.valueOf(e.getMessage()));
    }
    return await(answer -> agent.take(line, answer));
  }

  private long seqOf(Receipt receipt) {
    if (receipt.refusal() != null) {
      throw new NotRecordedException(name + ": " + receipt.refusal());
    }
    return receipt.seq();
  }

  private boolean flushAndCheck() {
    agent.flush();
    return !agent.hasStagedLines()
        && agent.unacknowledgedEvents() == 0
        && agent.unacknowledgedMarkers() == 0;
  }

  private <T> T ask(Supplier<T> question) {
    return await(answer -> answer.accept(question.get()));
  }

  private <T> T await(Consumer<Consumer<T>> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    try {
      if (!stopped.isDone()) {
        loop.execute(() -> question.accept(answer::complete));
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
}
