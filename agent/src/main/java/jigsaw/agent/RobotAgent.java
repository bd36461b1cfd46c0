package jigsaw.agent;

import static jigsaw.agent.mission.EventChecks.e7;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.agent.clock.Boot;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.clock.SteadyClock;
import jigsaw.agent.link.Alarm;
import jigsaw.agent.mission.EventChecks;
import jigsaw.agent.mission.Member;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.scope.Briefing;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.host.Dialer;
import jigsaw.host.Loop;
import jigsaw.net.ClusterTrust;
import jigsaw.net.FileDisk;
import jigsaw.net.Kernel;
import jigsaw.net.NettyHost;
import jigsaw.net.RawClock;
import jigsaw.net.SpoolLock;
import jigsaw.net.link.TlsDialer;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.ToAgent;
import jigsaw.wire.keys.SigningKey;
import org.jspecify.annotations.Nullable;

/**
 * What a robot embeds: one agent on its own threads. Any thread but the listener's may call it. No
 * call waits for the disk or the radio, except those that say so.
 *
 * <p>Each recording call stamps the event with the cluster's time and returns its number, as in a
 * {@link Receipt}, or throws {@link NotRecordedException}. Degrees of 0, 0 or NaN mean that there
 * is no fix.
 */
public final class RobotAgent implements AutoCloseable {
  /** The spool's name within the robot's folder. */
  public static final String SPOOL = "spool";

  private static final Duration POLL = Duration.ofMillis(10);

  private static final long CLOSE_SECONDS = 60;

  /** Who the robot is, and for which cluster. */
  public record Enrolment(
      Mission mission,
      Placement placement,
      ClusterTrust trust,
      String name,
      SigningKey key,
      @Nullable InetSocketAddress relay,
      ToAgent.@Nullable Partner partner) {
    /** For an agent that learns only from its first link whom to ask if its region is lost. */
    public Enrolment(
        Mission mission,
        Placement placement,
        ClusterTrust trust,
        String name,
        SigningKey key,
        @Nullable InetSocketAddress relay) {
      this(mission, placement, trust, name, key, relay, null);
    }

    /** For an agent that reaches the nodes itself, with no relay. */
    public Enrolment(
        Mission mission, Placement placement, ClusterTrust trust, String name, SigningKey key) {
      this(mission, placement, trust, name, key, null);
    }

    /** The same with only what this robot needs, so that the rest can leave its memory. */
    public Enrolment briefed() {
      return briefed(new Roster(mission).agentNamed(name));
    }

    private Enrolment briefed(int log) {
      if (log < 0) {
        throw new IllegalArgumentException("the roster has no agent named " + name);
      }
      String own = key.publicBase64();
      if (!mission.agents().get(log).key().equals(own)
          && mission.agents().stream().anyMatch(other -> other.key().equals(own))) {
        throw new IllegalArgumentException("the roster has another key for " + name);
      }
      return new Enrolment(
          new Briefing(mission, log).mission(),
          placement.forAgent(new Roster(mission), log),
          trust,
          name,
          key,
          relay,
          partner);
    }
  }

  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final String name;
  private final Map<Long, CompletableFuture<?>> unanswered = new ConcurrentHashMap<>();
  private final AtomicLong calls = new AtomicLong();
  private final SpoolLock lock;
  private final SteadyClock clock;
  private final NettyHost host;
  private final Loop loop;
  private final AgentGroup group;
  private final Agent agent;
  private final Path folder;
  private final TimedActions actions;
  private final EventChecks checks;

  /**
   * Recovers the spool in the folder, or makes one, and starts to connect.
   *
   * @throws MalformedException if the spool is damaged, or is another mission's or agent's
   */
  public RobotAgent(
      Enrolment enrolment, Path folder, AgentSettings settings, GroupListener listener)
      throws IOException {
    this(
        enrolment.briefed(),
        folder,
        settings.fitting(Runtime.getRuntime().maxMemory()),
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
        new AgentSettings(AgentSettings.MAX_SPOOL_BYTES, AgentSettings.DEFAULT.silenceMs())
            .fitting(Runtime.getRuntime().maxMemory());
    RobotAgent agent = new RobotAgent(enrolment.briefed(log), folder, roomy, listener, leavesMs);
    agent.tell(Line.of(Line.Kind.FINAL, 0).onArrival());
    return agent;
  }

  private RobotAgent(
      Enrolment enrolment,
      Path folder,
      AgentSettings settings,
      GroupListener listener,
      long stopsMs)
      throws IOException {
    name = enrolment.name();
    checks = new EventChecks(enrolment.mission());
    Rulebook rulebook = new Rulebook(enrolment.mission());
    int index = enrolment.mission().agents().size() - 1;
    // A log that has begun may have had its key rotated. Only the cluster knows, and is asked.
    if (!enrolment.mission().agents().get(index).key().equals(enrolment.key().publicBase64())
        && !Files.isDirectory(folder.resolve(SPOOL))) {
      throw new IllegalArgumentException("the roster has another key for " + name);
    }
    this.folder = folder;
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
      Loop own = loop;
      clock = new SteadyClock(own::wallMs, () -> Alarm.nowMs(own), RawClock::nowMs, boot());
      RobotClock robotClock = new RobotClock(clock, enrolment.mission().tolerance());
      TlsDialer direct = new TlsDialer(enrolment.trust(), enrolment.placement().nodes());
      Dialer dialer = enrolment.relay() == null ? direct : direct.via(enrolment.relay());
      group =
          new AgentGroup(
              host,
              loop,
              SPOOL,
              new AgentGroup.Setup(
                  rulebook,
                  enrolment.placement(),
                  settings,
                  () -> Math.min(robotClock.nowMs(), stopsMs),
                  Mission.NO_END,
                  enrolment.partner()),
              List.of(new Member(index, enrolment.key(), dialer)),
              listener,
              robotClock);
    } catch (RuntimeException e) {
      host.close();
      lock.close();
      throw e;
    }
    agent = group.agents().getFirst();
    actions = new TimedActions(clock, this::store);
    var _ = stopped.whenComplete((_, _) -> unanswered.values().forEach(this::abandon));
    loop.execute(() -> group.start(0));
  }

  /** The latest {@link Briefing} that it has had. Its own row is the last. */
  public Mission mission() {
    return agent.mission();
  }

  public long position(Position at) {
    return recordNow(at, (latE7, lonE7) -> Event.position(0, latE7, lonE7));
  }

  public long position(double lat, double lon) {
    return position(new Position(lat, lon));
  }

  /** A collection of one kind of data. An empty {@code site} means all within sensor range. */
  public long collect(Position at, String kind, String site) {
    return recordNow(at, (latE7, lonE7) -> Event.collect(0, latE7, lonE7, kind, site));
  }

  public long collect(double lat, double lon, String kind, String site) {
    return collect(new Position(lat, lon), kind, site);
  }

  public long emit(Position at, long amount) {
    return recordNow(at, (latE7, lonE7) -> Event.emit(0, latE7, lonE7, amount));
  }

  public long emit(double lat, double lon, long amount) {
    return emit(new Position(lat, lon), amount);
  }

  /** Promises to stay here and do nothing until then. Keep running until this window is marked. */
  public long off(Position at, Instant until) {
    return recordNow(at, (latE7, lonE7) -> Event.off(0, latE7, lonE7, until.toEpochMilli()));
  }

  public long off(double lat, double lon, Instant until) {
    return off(new Position(lat, lon), until);
  }

  /** Promises to stay here and do nothing until the next event, also after {@link #close}. */
  public long off(Position at) {
    return recordNow(at, (latE7, lonE7) -> Event.off(0, latE7, lonE7, Event.NO_UNTIL));
  }

  public long off(double lat, double lon) {
    return off(new Position(lat, lon));
  }

  /** Any event, with its own time by the system clock. */
  public long record(Event event) {
    return seqOf(tell(Line.of(event)));
  }

  /** Says that the robot has not moved and had nothing to record. Call it every idle second. */
  public void alive() {
    tell(actions.promising(Line.of(Line.Kind.ALIVE, 0).onArrival()));
  }

  /**
   * Promises that the robot does every action through {@link #act}, so that no crash or restart
   * between them puts one in doubt. Call it before all else in each run.
   */
  public void recordFirst() {
    OldOverrunNotes.settle(new FileDisk(folder), this::doubtSince);
    actions.promiseToRecordFirst();
    seqOf(join(submit(Line.of(Line.Kind.VOUCH, 0).onArrival().recordingFirst())));
  }

  /**
   * Records the event as of now, waits for its sync, and then runs the action. If the sync has
   * taken longer than the mission's clock tolerance, the action is not run, though the event
   * counts. If the action still runs after the tolerance, its time is recorded as doubt. So is the
   * time until the next run, if the program is killed or closed before this returns.
   *
   * @return whether it has run
   */
  public boolean act(Event event, Runnable action) {
    return act(event, action, false);
  }

  /**
   * With {@code unlessBreach} and after {@link #recordFirst}, an action that would break a rule is
   * neither recorded nor run. {@link NotRecordedException#wouldBreak} then says which.
   */
  public boolean act(Event event, Runnable action, boolean unlessBreach) {
    Line record = Line.of(event).onArrival();
    try {
      record = checked(unlessBreach ? record.unlessBreach() : record).onSteadyClock(clock);
    } catch (IllegalArgumentException e) {
      throw new NotRecordedException(name + ": " + join(refuse(e)).refusal());
    }
    return actions.run(record, OpenActions.allowedMs(mission().tolerance()), action);
  }

  /** Any line of any source, with times by the system clock. A refusal is in the receipt. */
  public Receipt tell(Line line) {
    return join(take(line, false));
  }

  /**
   * The same without waiting. An event is answered once it is synced. If the agent stops first, the
   * answer is a {@link NotRecordedException}.
   */
  public CompletableFuture<Receipt> submit(Line line) {
    return take(line, true);
  }

  /**
   * Logs the record's collects that the log lacks, and that it now holds all of those spans, which
   * lifts the doubt about them once it is sealed. It is the caller's word for every sensor of that
   * kind.
   *
   * @return how many it lacked, or nothing if it needs the cluster's time first and should be
   *     called again
   * @throws NotRecordedException if the record contradicts the log, or goes on past it
   */
  public OptionalLong recover(SensorRecord record) {
    return ask(agent::isSettled)
        ? OptionalLong.of(seqOf(join(post(answer -> agent.recover(record, answer)))))
        : OptionalLong.empty();
  }

  /** The cluster's present time, unless the agent is not sure of it. */
  public OptionalLong clusterMs() {
    return ask(agent::clusterMs);
  }

  /**
   * Says that the next lines hold only if the robot's own clock, which is {@link #steadyMs} plus
   * {@link #sleptMs}, is that near to the cluster's time. Unless a pong shows that it was, in this
   * run or a later one, the time until then is blind.
   */
  public void relyOnOwnClock(long mostErrorMs) {
    loop.execute(() -> agent.relyOnOwnClock(mostErrorMs));
  }

  /** No source will speak again in this run. One that holds up the others is blind at once. */
  public void endInput() {
    loop.execute(agent::endInput);
  }

  /** A clock that never steps, for a source that holds events back for a while. */
  public long steadyMs() {
    return clock.nowMs();
  }

  /**
   * How long the machine has slept in this run, on Linux. {@link #steadyMs} does not count that, so
   * a time that was taken before a sleep is that much earlier after it.
   */
  public long sleptMs() {
    return clock.sleptMs();
  }

  /** An event whose times are by {@link #steadyMs}. */
  public long recordSteady(Event event) {
    return seqOf(tellSteady(Line.of(event)));
  }

  /** The same for any line. A refusal is in the receipt. */
  public Receipt tellSteady(Line line) {
    return join(take(() -> checked(line), false));
  }

  /** Says that nothing went unrecorded up to that time by {@link #steadyMs}. */
  public void vouchSteady(long throughMs) {
    join(take(() -> checked(Line.of(Line.Kind.VOUCH, throughMs)), false));
  }

  /**
   * If the robot has said off with an until, waits for the marker without which that excuses
   * nothing. It returns at once if the window does not end well within the time.
   */
  public void awaitOffSealed(Duration patience) throws InterruptedException {
    long withinMs = ask(agent::offSealedWithinMs);
    if (withinMs > 0 && withinMs <= patience.toMillis()) {
      awaitOffSealedFor(Duration.ofMillis(withinMs));
      // A source that has not passed the off by now was shut down before it.
      if (ask(agent::releaseOff)) {
        awaitOffSealedFor(Duration.ofMillis(Agent.SEAL_MS));
      }
    }
  }

  private void awaitOffSealedFor(Duration patience) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (!ask(() -> flushAndCheck() && agent.offSealedWithinMs() == 0)
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL);
    }
  }

  /**
   * Sends what has gathered, and returns whether everything was acknowledged within the time. What
   * is left of that goes to {@link #awaitOffSealed}.
   */
  public boolean awaitAcknowledged(Duration patience) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    if (!awaitAcknowledgedBy(deadlineNanos)) {
      return false;
    }
    if (ask(agent::offSealedWithinMs) == 0) {
      return true;
    }
    awaitOffSealed(Duration.ofNanos(deadlineNanos - System.nanoTime()));
    return awaitAcknowledgedBy(deadlineNanos);
  }

  private boolean awaitAcknowledgedBy(long deadlineNanos) throws InterruptedException {
    while (!ask(this::flushAndCheck)) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }

  /**
   * Stores what is unacknowledged for the next start, and stops.
   *
   * @throws IOException if the spool cannot be written, so that the next start finds a crash
   */
  @Override
  public void close() throws IOException {
    if (closed.compareAndSet(false, true)) {
      try (lock;
          host) {
        loop.execute(() -> group.close(this::finish));
        stopped.orTimeout(CLOSE_SECONDS, TimeUnit.SECONDS).join();
      } catch (CompletionException e) {
        throw new IOException(name + " did not stop cleanly: " + e.getCause(), e.getCause());
      }
    }
  }

  private boolean doubtSince(long fromMs) {
    long nowMs = loop.wallMs();
    Event blind = Event.blind(Math.min(fromMs, nowMs), 0, 0, nowMs + 1);
    return join(submit(Line.of(blind))).refusal() == null;
  }

  private void finish() {
    UncheckedIOException failure = group.failure();
    if (failure == null) {
      stopped.complete(null);
    } else {
      stopped.completeExceptionally(failure);
    }
  }

  private long recordNow(Position at, BiFunction<Integer, Integer, Event> make) {
    boolean fixed = !Double.isNaN(at.lat()) && !Double.isNaN(at.lon());
    Supplier<Line> line =
        () -> {
          Event event = fixed ? make.apply(e7(at.lat()), e7(at.lon())) : make.apply(0, 0);
          return checked(Line.of(event.at(at.height())).onArrival()).onSteadyClock(clock);
        };
    return seqOf(join(take(line, false)));
  }

  private CompletableFuture<Receipt> take(Line line, boolean durably) {
    return take(
        () -> {
          long nowMs = loop.wallMs();
          try {
            return checked(line).onSteadyClock(clock);
          } catch (IllegalArgumentException e) {
            if (line.ownTime()
                && line.timeMs() > 0
                && line.timeMs() < nowMs - RobotClock.SLACK_MS) {
              // What it may have told of happened at its own time.
              var _ = take(Line.of(Line.Kind.LOST, line.timeMs()), false);
            }
            throw e;
          }
        },
        durably);
  }

  private CompletableFuture<Receipt> take(Supplier<Line> steady, boolean durably) {
    Line line;
    try {
      line = steady.get();
    } catch (RuntimeException e) {
      return refuse(e);
    }
    return post(
        durably
            ? answer -> agent.takeDurably(actions.stamp(line), answer)
            : answer -> answer.accept(agent.take(actions.stamp(line))));
  }

  /** The line may have told of an action, so no later marker may say that the log is whole. */
  private CompletableFuture<Receipt> refuse(RuntimeException cause) {
    Line lost = Line.of(Line.Kind.LOST, 0).onArrival().onSteadyClock(clock);
    return post(
        answer -> {
          agent.take(lost);
          answer.accept(Receipt.refused(String.valueOf(cause.getMessage())));
        });
  }

  /** Makes lines on the loop, takes them in one task, and waits until the first is synced. */
  private void store(Supplier<List<Line>> making) {
    CompletableFuture<Receipt> first =
        post(
            answer -> {
              List<Line> lines = making.get();
              agent.takeDurably(lines.getFirst(), answer);
              lines.stream().skip(1).forEach(agent::take);
            });
    seqOf(join(first));
  }

  /** Throws IllegalArgumentException with the cause. */
  private Line checked(Line line) {
    checks.require(line.event(), mission());
    return line;
  }

  private long seqOf(Receipt receipt) {
    if (receipt.refusal() != null) {
      throw new NotRecordedException(name + ": " + receipt.refusal(), receipt.wouldBreak());
    }
    return receipt.seq();
  }

  /** A marker that is due counts too, or a robot that stops now would leave its window open. */
  private boolean flushAndCheck() {
    agent.markVouchedWindows();
    agent.flush();
    return !agent.hasStagedLines()
        && agent.unacknowledgedEvents() == 0
        && agent.unacknowledgedMarkers() == 0;
  }

  private <T> T ask(Supplier<T> question) {
    return join(post(answer -> answer.accept(question.get())));
  }

  /** The result always completes, also if the agent stops first. */
  private <T> CompletableFuture<T> post(Consumer<Consumer<T>> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    long call = calls.incrementAndGet();
    unanswered.put(call, answer);
    var _ = answer.whenComplete((_, _) -> unanswered.remove(call));
    if (stopped.isDone()) {
      abandon(answer);
    } else {
      loop.execute(() -> question.accept(answer::complete));
    }
    return answer;
  }

  private void abandon(CompletableFuture<?> answer) {
    String cause =
        stopped.isCompletedExceptionally()
            ? " has failed: " + stopped.exceptionNow()
            : " is closed";
    answer.completeExceptionally(new NotRecordedException(name + cause));
  }

  private static <T> T join(CompletableFuture<T> answer) {
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof NotRecordedException cause ? cause : e;
    }
  }

  public static Boot boot() {
    // Its first reading is slow, and must not fall between those of two other clocks.
    var _ = RawClock.nowMs();
    boolean virtual = Kernel.isVirtual();
    return new Boot(
        Kernel.bootId().orElse(Boot.UNNAMED),
        () -> Kernel.sleptMs().orElse(Boot.UNTOLD),
        virtual,
        () -> virtual ? Kernel.hardwareLeadMs().orElse(Boot.UNTOLD) : Boot.UNTOLD,
        Kernel.clockUnsetSinceMs().orElse(Boot.UNTOLD),
        RawClock::settingMicros);
  }
}
