package jigsaw.cli.agent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.NotRecordedException;
import jigsaw.agent.RobotAgent;
import jigsaw.agent.SensorRecord;
import jigsaw.cli.io.MavlinkOptions;
import jigsaw.cli.io.Notes;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterFolder;
import jigsaw.client.UnreachableException;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.files.mission.Names;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import jigsaw.files.trace.TrackCsv;
import jigsaw.files.trace.TrackTimes;
import jigsaw.robot.importing.SensorFiles;
import jigsaw.robot.mavlink.Tlog;
import jigsaw.robot.mavlink.packet.Signing;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The part of {@code agent import} that takes a sensor's own record into an agent's log. */
final class SensorImport {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(50);

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "From then on, the files hold all that the robot collected of that kind.")
  private @Nullable String from;

  @Option(names = "--until", paramLabel = "TIME", description = "And up to then.")
  private @Nullable String until;

  @Option(names = "--kind", paramLabel = "KIND", description = "Default: imagery.")
  private String kind = "imagery";

  @Option(
      names = "--spool",
      paramLabel = "DIR",
      description = "As for 'agent run', which must not be running.")
  private @Nullable Path spool;

  @Option(names = "--time-zone", paramLabel = "ZONE", description = "As for 'jigsaw import'.")
  private @Nullable ZoneId timeZone;

  @Option(names = "--date-order", paramLabel = "dmy|mdy", description = "The same.")
  private TrackTimes.@Nullable DateOrder dateOrder;

  @Option(names = "--column", paramLabel = "ROLE=HEADING", description = "The same.")
  private Map<String, String> headings = new LinkedHashMap<>();

  @Option(names = "--ignore", paramLabel = "HEADING|title", description = "The same.")
  private List<String> ignored = new ArrayList<>();

  @Option(
      names = "--system",
      paramLabel = "ID",
      description = "The vehicle's MAVLink system id in a .tlog.")
  private int system;

  @Option(names = "--true-times", description = "You have checked that the files' times are right.")
  private boolean trueTimes;

  @Mixin private MavlinkOptions vehicle = new MavlinkOptions();

  /** Reads the files, which are .tlog files or tables with a row for each collect. */
  SensorRecord read(List<Path> files, RobotAgent.Enrolment robot, ClusterFolder folder)
      throws IOException {
    if (!Names.kindsOf(robot.mission()).contains(kind)) {
      throw new InputException(
          "--kind", 0, Spelling.unknown("kind", kind, Names.kindsOf(robot.mission())));
    }
    Notes notes = new Notes();
    Set<String> roster =
        Stream.concat(robot.mission().agents().stream(), folder.latestMission().agents().stream())
            .map(AgentSpec::name)
            .collect(Collectors.toSet());
    try {
      SensorFiles all =
          new SensorFiles(
              kind,
              from == null ? 0 : Times.parseRecent(from),
              until == null ? Event.MAX_TIME_MS : Times.parseRecent(until));
      for (Path file : files) {
        if (Tlog.isNamedAsOne(file)) {
          all.addLog(track(file, notes));
        } else if (from == null || until == null) {
          throw new InputException(
              file.toString(),
              0,
              "a table does not say for which time it is complete; add --from and --until");
        } else {
          all.addTable(
              file,
              new TrackCsv(headings, ignored, timeZone, dateOrder, null),
              robot.name(),
              roster::contains,
              notes);
        }
      }
      SensorRecord record = all.record();
      return new SensorRecord(record.collects(), record.spans(), trueTimes);
    } catch (IllegalArgumentException e) {
      throw new InputException(files.getFirst().toString(), 0, String.valueOf(e.getMessage()));
    }
  }

  /** Logs what the agent's spool lacks, and waits until the cluster has it. */
  void deliver(SensorRecord record, RobotAgent.Enrolment robot, ClusterFolder folder)
      throws IOException, InterruptedException {
    Path home = spool != null ? spool : folder.defaultSpool(robot.name());
    if (!Files.isDirectory(home.resolve(RobotAgent.SPOOL))) {
      throw new InputException(
          home.toString(), 0, "it holds no log; run this on the robot, or give --spool");
    }
    try (RobotAgent agent =
        new RobotAgent(
            robot,
            home,
            AgentSettings.DEFAULT,
            trouble -> System.err.println(Output.printable(trouble.message())))) {
      agent.endInput();
      OptionalLong added = recover(agent, record);
      for (long left = PATIENCE.dividedBy(POLL); added.isEmpty() && left > 0; left--) {
        Thread.sleep(POLL);
        added = recover(agent, record);
      }
      if (added.isEmpty() || !agent.awaitAcknowledged(PATIENCE)) {
        throw new UnreachableException("the cluster has not taken it; run this again");
      }
      System.err.printf(
          Locale.ROOT,
          "The log lacked %d of %d collects. The doubt about them is lifted once the agent runs again.%n",
          added.getAsLong(),
          record.collects().size());
    } catch (MalformedException | IllegalArgumentException | NotRecordedException e) {
      throw new InputException("the record", 0, String.valueOf(e.getMessage()));
    }
  }

  /** Empty until the agent is ready. A file does not say by which clock it was written. */
  private OptionalLong recover(RobotAgent agent, SensorRecord record) {
    OptionalLong clusterMs = agent.clusterMs();
    if (clusterMs.isEmpty()) {
      return clusterMs;
    }
    long aheadMs = InstantSource.system().millis() - clusterMs.getAsLong();
    if (!trueTimes && Math.abs(aheadMs) > SensorRecord.slackMs(agent.mission())) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "this robot's clock is %.1f s %s. If the files' times are by that clock, correct them. Once they are right, add --true-times",
              Math.abs(aheadMs) / 1000.0,
              aheadMs > 0 ? "fast" : "slow"));
    }
    return agent.recover(record);
  }

  private List<Event> track(Path file, Notes notes) throws IOException {
    Signing signing =
        vehicle.signing(note -> notes.accept(new FileProblem(file.toString(), 0, note)));
    Map<String, List<Event>> tracks =
        Tlog.tracks(file, kind, vehicle.cameras(), signing, notes, _ -> {});
    List<Event> track = tracks.getOrDefault("mav-" + system, List.of());
    if (track.isEmpty()) {
      throw new InputException(
          file.toString(),
          0,
          "which vehicle is it? Add --system with the number of one of " + tracks.keySet());
    }
    return track;
  }
}
