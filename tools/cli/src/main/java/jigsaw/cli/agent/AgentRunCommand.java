package jigsaw.cli.agent;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.NotRecordedException;
import jigsaw.agent.RobotAgent;
import jigsaw.agent.Trouble;
import jigsaw.cli.cluster.NodeCommand;
import jigsaw.cli.io.ClusterOption;
import jigsaw.cli.io.MavlinkOptions;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterFolder;
import jigsaw.client.UnreachableException;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Durations;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;
import jigsaw.net.FileDisk;
import jigsaw.robot.LineInput;
import jigsaw.robot.LocalSocket;
import jigsaw.robot.MavlinkFeed;
import jigsaw.robot.mavlink.Camera;
import jigsaw.robot.mavlink.LiveVehicle;
import jigsaw.robot.mavlink.packet.Frame;
import jigsaw.robot.mavlink.packet.HeardStamps;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "run",
    description =
        "Runs one agent beside a robot's software. By default it records JSON lines from standard input.")
final class AgentRunCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** What a vehicle's feed has held back gets this long to reach the cluster at a signal. */
  private static final Duration LAST_WORDS = Duration.ofSeconds(1);

  private static final long LONGEST_START_MS = 600_000;
  private static final String LOOPBACK = "127.0.0.1";

  /** One feed only, because a second would hide the silence of the first. */
  static final class Feed {
    @Option(
        names = "--socket",
        paramLabel = "PATH",
        description = "Takes JSON lines on a Unix socket.")
    private @Nullable Path socket;

    @Option(
        names = "--udp",
        paramLabel = "[ADDRESS:]PORT",
        description = "Takes MAVLink, such as on 14550. The address is 127.0.0.1 unless given.")
    private @Nullable String udp;

    @Option(
        names = "--tlog",
        paramLabel = "FILE",
        description = "Plays a MAVLink log as if it happened now.")
    private @Nullable Path tlog;
  }

  @Mixin private ClusterOption cluster = new ClusterOption();
  @Mixin private HomeOption home = new HomeOption();

  @ArgGroup private Feed feed = new Feed();

  @Parameters(paramLabel = "AGENT", description = "Its name on the roster.")
  private String name = "";

  @Option(
      names = "--spool",
      paramLabel = "DIR",
      description = "Keeps its log between runs. By default robots/AGENT in the cluster's folder.")
  private @Nullable Path spool;

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description = "Holds the agent's private key, if the cluster's folder does not.")
  private @Nullable Path keyFile;

  @Option(
      names = "--via",
      paramLabel = "HOST:PORT",
      description = "Reaches the cluster through a 'jigsaw relay' there.")
  private @Nullable String via;

  @Option(
      names = "--system",
      paramLabel = "ID",
      description = "The vehicle's MAVLink system id. --udp and --tlog need it.")
  private int system;

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description = "What a camera capture collects. Default: imagery.")
  private @Nullable String kind;

  @Mixin private MavlinkOptions vehicle = new MavlinkOptions();

  @Option(
      names = "--link-delay",
      paramLabel = "LENGTH",
      description = "The delay that the MAVLink link always has. By default it is measured.")
  private @Nullable String linkDelay;

  @Option(
      names = "--speed",
      paramLabel = "X",
      description = "Plays the log this many times faster, and so moves the vehicle faster too.")
  private double speed = 1;

  @Override
  public Integer call() throws Exception {
    if (!(speed > 0)) {
      throw new InputException("--speed", 0, "it must be above 0");
    }
    MavlinkFeed.Link link = link();
    Set<Camera> named = vehicle.cameras();
    HeapKeeper.start();
    ClusterFolder folder = home.find(cluster.folder(), name);
    RobotAgent.Enrolment enrolment =
        new LocalEnrolment(
                name, keyFile, via == null ? null : Addresses.unresolved("--via", via, LOOPBACK))
            .from(folder);
    String gateway = enrolment.mission().agents().getLast().gateway();
    if (!gateway.isEmpty()) {
      throw new InputException(
          name, 0, "the roster gives it to the gateway " + gateway + ", which signs for it");
    }
    Path home = spool != null ? spool : folder.defaultSpool(enrolment.name());
    CompletableFuture<Boolean> healthy = new CompletableFuture<>();
    RobotAgent opened;
    try {
      opened = open(enrolment, home, healthy);
    } catch (UncheckedIOException e) {
      say("Stopping, because the spool cannot be written: " + e.getMessage());
      return NodeCommand.TRY_AGAIN;
    }
    try (RobotAgent agent = opened) {
      if (feed.udp != null && linkDelay != null && vehicle.hasKey()) {
        keep(link.signing().stamps(), home);
      }
      MavlinkFeed mavlink = mavlinkFeed(agent, link, cameras(agent, enrolment.mission(), named));
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(agent, mavlink)));
      // A feed may block in a read for ever, so a failed disk must not have to wait for it.
      Thread.ofPlatform().daemon().start(() -> deliver(agent, mavlink, home, healthy));
      if (!healthy.get()) {
        say("Stopping, because it can record nothing more until it is started again.");
        return NodeCommand.TRY_AGAIN;
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    } catch (IOException e) {
      say(String.valueOf(e.getMessage()));
      return NodeCommand.TRY_AGAIN;
    }
    say("All is acknowledged.");
    return 0;
  }

  private void deliver(
      RobotAgent agent, MavlinkFeed mavlink, Path home, CompletableFuture<Boolean> healthy) {
    try {
      follow(agent, mavlink);
      agent.endInput();
      if (!agent.awaitAcknowledged(PATIENCE)) {
        throw new UnreachableException(
            "not all is acknowledged; " + home + " keeps the rest for the next run");
      }
      healthy.complete(true);
    } catch (Throwable e) {
      healthy.completeExceptionally(e);
    }
  }

  private MavlinkFeed.Link link() {
    if ((feed.udp != null || feed.tlog != null) && (system < 1 || system > Frame.LAST_ID)) {
      throw new InputException(
          "--system",
          0,
          "give the vehicle's MAVLink system id, from 1 to 255. A link may carry several vehicles");
    }
    if (feed.udp != null
        && !address(feed.udp).getAddress().isLoopbackAddress()
        && !vehicle.hasKey()) {
      throw new InputException(
          "--udp",
          0,
          "whoever reaches that address could speak for the robot. Give --signing-key, or a loopback address");
    }
    try {
      // A log answers no question, and is dated by its station's clock.
      OptionalLong unstated = feed.tlog != null ? OptionalLong.of(0) : OptionalLong.empty();
      return new MavlinkFeed.Link(
          system,
          vehicle.signing(AgentRunCommand::say),
          linkDelay == null ? unstated : OptionalLong.of(Durations.parse(linkDelay)));
    } catch (IllegalArgumentException e) {
      throw new InputException("--link-delay", 0, String.valueOf(e.getMessage()));
    }
  }

  /** With a stated delay, nothing else tells a replay of an earlier run's packets. */
  private static void keep(HeardStamps stamps, Path home) {
    FileDisk disk = new FileDisk(home);
    try {
      stamps.recall(disk);
    } catch (MalformedException e) {
      throw new InputException(
          home.resolve(HeardStamps.FILE).toString(), 0, "it is damaged; delete it");
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stamps.store(disk)));
    var _ =
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
            .scheduleWithFixedDelay(() -> stamps.store(disk), 1, 1, TimeUnit.SECONDS);
  }

  private static MavlinkFeed mavlinkFeed(
      RobotAgent agent, MavlinkFeed.Link link, Supplier<LiveVehicle.Cameras> cameras) {
    return new MavlinkFeed(
        agent::tellSteady, agent::steadyMs, agent::sleptMs, link, cameras, AgentRunCommand::say);
  }

  private void follow(RobotAgent agent, MavlinkFeed mavlink)
      throws IOException, InterruptedException {
    LineInput lines = new LineInput(name, agent::mission, agent::steadyMs, agent::submit);
    if (feed.tlog != null) {
      mavlink.play(feed.tlog, speed);
    } else if (feed.udp != null) {
      try {
        mavlink.takeUtcFrom(agent::clusterMs, agent::relyOnOwnClock);
        mavlink.listen(address(feed.udp));
      } catch (BindException e) {
        throw InputException.of("--udp " + feed.udp, e);
      }
    } else if (feed.socket != null) {
      LocalSocket.serve(feed.socket, lines, AgentRunCommand::say);
    } else {
      lines.serve(System.in, System.out, inputAgeMs());
    }
  }

  /** Lines may have waited since this process began, which is known to about a second. */
  private static long inputAgeMs() {
    Instant began = ProcessHandle.current().info().startInstant().orElse(Instant.EPOCH);
    long ageMs = Duration.between(began, Instant.now()).plusSeconds(1).toMillis();
    return ageMs > 0 ? Math.min(ageMs, LONGEST_START_MS) : LONGEST_START_MS;
  }

  private Supplier<LiveVehicle.Cameras> cameras(
      RobotAgent agent, Mission first, Set<Camera> named) {
    Set<String> known = Names.kindsOf(agent.mission());
    if (kind != null && !known.contains(kind)) {
      throw new InputException("--kind", 0, Spelling.unknown("kind", kind, known));
    }
    int index = first.agents().size() - 1;
    return () ->
        LiveVehicle.Cameras.of(
            Objects.requireNonNullElse(kind, "imagery"),
            agent.mission(),
            index,
            System.currentTimeMillis(),
            named);
  }

  private static RobotAgent open(
      RobotAgent.Enrolment enrolment, Path home, CompletableFuture<Boolean> healthy)
      throws IOException {
    try {
      return new RobotAgent(
          enrolment,
          home,
          AgentSettings.DEFAULT.aloneIn(Runtime.getRuntime().maxMemory()),
          trouble -> {
            say(trouble.message());
            if (trouble.kind() == Trouble.Kind.FAILED) {
              healthy.complete(false);
            }
          });
    } catch (MalformedException | IllegalArgumentException e) {
      throw new InputException(home.toString(), 0, String.valueOf(e.getMessage()));
    }
  }

  private static InetSocketAddress address(String text) {
    return Addresses.resolved("--udp", text, LOOPBACK);
  }

  private void stop(RobotAgent agent, MavlinkFeed mavlink) {
    try (agent) {
      // An agent that hangs must still be closed.
      var _ = Thread.ofPlatform().daemon().start(() -> windUp(agent, mavlink)).join(PATIENCE);
    } catch (IOException | InterruptedException e) {
      say(String.valueOf(e.getMessage()));
    }
  }

  private void windUp(RobotAgent agent, MavlinkFeed mavlink) {
    try {
      if (feed.udp != null || feed.tlog != null) {
        mavlink.stop();
        var _ = agent.awaitAcknowledged(LAST_WORDS);
      }
      agent.awaitOffSealed(PATIENCE);
    } catch (NotRecordedException | InterruptedException _) {
      // It is closed already, or has failed and said so.
    }
  }

  private static void say(String message) {
    System.err.println(Output.printable(message));
  }
}
