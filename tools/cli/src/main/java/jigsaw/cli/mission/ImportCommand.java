package jigsaw.cli.mission;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.DoubleAccumulator;
import jigsaw.cli.io.MavlinkOptions;
import jigsaw.cli.io.Notes;
import jigsaw.cli.io.ProgressLine;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.text.Durations;
import jigsaw.files.text.FileProblem;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Times;
import jigsaw.files.trace.RowOrder;
import jigsaw.files.trace.TrackCsv;
import jigsaw.files.trace.TrackTimes;
import jigsaw.robot.importing.Silences;
import jigsaw.robot.importing.StartingMission;
import jigsaw.robot.importing.StartingTolerance;
import jigsaw.robot.importing.TrackFiles;
import jigsaw.robot.importing.Tracks;
import jigsaw.robot.mavlink.Tlog;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "import",
    description = "Turns CSV tracks or .tlog files into a trace, a roster and a mission.")
public final class ImportCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "FILE", description = "CSV files or .tlog files.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = {"-o", "--out"},
      paramLabel = "DIR",
      required = true,
      description = "The folder to write.")
  private Path folder = Path.of("");

  @Option(
      names = "--zones",
      paramLabel = "FILE",
      description = "GeoJSON, ED-318 or ED-269 places. By default, a grid over the tracks.")
  private @Nullable Path zones;

  @Option(
      names = "--rule-key",
      paramLabel = "KEY=VALUE",
      description = "Answers a question about the zones, such as heights=ignore.")
  private Map<String, String> ruleKeys = new LinkedHashMap<>();

  @Option(
      names = "--at-most",
      paramLabel = "N",
      description = "Agents allowed in one place. By default 0 in zones, and 3 in the grid.")
  private @Nullable Integer atMost;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "For times that state none: UTC, Europe/London, +01:00.")
  private @Nullable ZoneId timeZone;

  @Option(
      names = "--date-order",
      paramLabel = "dmy|mdy",
      description = "For dates such as 03/04/2027.")
  private TrackTimes.@Nullable DateOrder dateOrder;

  @Option(
      names = "--column",
      paramLabel = "ROLE=HEADING",
      description =
          "Names the column for agent, time, date, lat, lon, agl, amsl, ns, ew or fix. A suffix says how to read it, as in amsl=alt:ft, lon=x:W or time=t:Europe/London. With agent=none the file is one agent, and with fix=none every row is a fix.")
  private Map<String, String> headings = new LinkedHashMap<>();

  @Option(
      names = "--ignore",
      paramLabel = "HEADING|title",
      description = "Passes over what that heading, its column or the title says. May be repeated.")
  private List<String> ignored = new ArrayList<>();

  @Option(
      names = "--row-order",
      paramLabel = "oldest-first|newest-first",
      converter = RowOrders.class,
      description = "How an agent's rows that share a time are listed. By default, as the others.")
  private @Nullable RowOrder rowOrder;

  @Option(
      names = "--same-name",
      paramLabel = "join|split",
      description =
          "Whether one name in several files is one agent. By default it asks, if they cover the"
              + " same time. Split agents are NAME@1, NAME@2, in their files' order.")
  private TrackFiles.@Nullable SameName sameName;

  @Option(
      names = "--max-gap",
      paramLabel = "LENGTH|none",
      description =
          "A longer silence is blind. By default 3s for .tlog files; for CSV it asks, if a track"
              + " has an unusual one.")
  private @Nullable String maxGap;

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description = "What a camera capture collects. Default: imagery.")
  private String kind = "imagery";

  @Option(
      names = "--live",
      description = "Moves the tracks to now and gives the mission no end, for a cluster.")
  private boolean live;

  @Option(
      names = "--max-speed",
      paramLabel = "M/S",
      description = "The speed that no vehicle can pass. Without it, little can be Clear.")
  private long maxSpeedMps = StartingMission.UNBOUNDED_MPS;

  @Mixin private MavlinkOptions vehicles = new MavlinkOptions();

  @Override
  public Integer call() throws IOException {
    if (maxSpeedMps < 0 || maxSpeedMps > StartingMission.UNBOUNDED_MPS) {
      throw new InputException("--max-speed", 0, "give whole metres a second, from 0 to 1000");
    }
    Notes notes = new Notes();
    TrackFiles recorded = new TrackFiles();
    PrintWriter err = new PrintWriter(System.err, true, Charset.defaultCharset());
    ProgressLine read = new ProgressLine(err, "records read");
    TrackCsv csv = new TrackCsv(headings, ignored, timeZone, dateOrder, rowOrder);
    DoubleAccumulator errorM = new DoubleAccumulator(Math::max, 0);
    for (Path file : files) {
      Map<String, List<Event>> found =
          Tlog.isNamedAsOne(file)
              ? Tlog.tracks(
                  file,
                  kind,
                  vehicles.cameras(),
                  vehicles.signing(note -> notes.accept(new FileProblem(file.toString(), 0, note))),
                  notes,
                  read)
              : csv.read(file, notes, read, errorM::accumulate);
      if (found.values().stream().allMatch(List::isEmpty)) {
        throw new InputException(file.toString(), 0, "it holds no positions");
      }
      if (Tlog.isNamedAsOne(file)) {
        recorded.addLog(file, found, kind);
      } else {
        recorded.add(file, found);
      }
    }
    Tracks tracks = recorded.tracks(sameName, notes);
    OptionalLong maxGapMs = maxGapMs(tracks);
    Tolerance tolerance =
        "none".equals(maxGap)
            ? Tolerance.NONE
            : StartingTolerance.of(tracks, maxGapMs, errorM.get());
    maxGapMs.ifPresent(tracks::doubtSilences);
    if (live) {
      tracks.beginAt(InstantSource.system().millis());
    }
    new StartingMission(
            zones,
            ruleKeys,
            Objects.requireNonNullElse(atMost, zones == null ? 3 : 0),
            live,
            tolerance,
            maxSpeedMps)
        .write(tracks, folder, notes, new ProgressLine(err, "events written"));
    System.err.printf(
        Locale.ROOT,
        """
        Agents: %,d. Events: %,d, from %s to %s.
        %sClear rests on the tolerance in mission.yaml.
        Next: jigsaw check %s %s
        """,
        tracks.byAgent().size(),
        tracks.events().count(),
        Times.format(tracks.firstMs()),
        Times.format(tracks.lastMs()),
        maxSpeedMps < StartingMission.UNBOUNDED_MPS
            ? ""
            : "Tracks do not show how fast a vehicle can go, so little can be Clear until you give --max-speed, or each max_speed in roster.csv.\n",
        folder.resolve(StartingMission.MISSION),
        folder.resolve(StartingMission.TRACE));
    return 0;
  }

  static final class RowOrders implements ITypeConverter<RowOrder> {
    @Override
    public RowOrder convert(String word) {
      return switch (word) {
        case "oldest-first" -> RowOrder.OLDEST_FIRST;
        case "newest-first" -> RowOrder.NEWEST_FIRST;
        default -> throw new TypeConversionException("expected oldest-first or newest-first");
      };
    }
  }

  private OptionalLong maxGapMs(Tracks tracks) {
    if (maxGap == null) {
      if (files.stream().anyMatch(Tlog::isNamedAsOne)) {
        return OptionalLong.of(Tolerance.DEFAULT.silenceMs());
      }
      Silences.askAboutUnusual(tracks);
      return OptionalLong.empty();
    }
    if (maxGap.equals("none")) {
      return OptionalLong.empty();
    }
    try {
      return OptionalLong.of(Durations.parse(maxGap));
    } catch (IllegalArgumentException e) {
      throw new InputException("--max-gap", 0, String.valueOf(e.getMessage()));
    }
  }
}
