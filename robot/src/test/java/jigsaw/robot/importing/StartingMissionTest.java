package jigsaw.robot.importing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import jigsaw.check.TraceCheck;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.FileProblem;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartingMissionTest {
  private static final long START_MS = 1_800_000_000_000L;

  private final List<FileProblem> notes = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 59})
  void aStrayFixIsNamedAndSetsNoLimit(int stray, @TempDir Path folder) throws IOException {
    Mission mission =
        write(
            track(
                i ->
                    Event.position(
                        START_MS + i * 1000L,
                        470_000_001 + i * 900 + (i == stray ? 2_700_000 : 0),
                        1)),
            folder);
    assertThat(mission.agents().getFirst().maxSpeedMps()).isEqualTo(1000);
    assertThat(notes)
        .anyMatch(note -> note.cause().matches("agent 'a' jumps 30\\d{3} m in 1s at 2027.*"));
  }

  @Test
  void aLogDoubtsEachActionOfALaterRosterButItsOwnKind(@TempDir Path folder) throws IOException {
    TrackFiles files = new TrackFiles();
    Tracks heard = track(i -> Event.position(START_MS + i * 1000L, 470_000_001, 1));
    files.addLog(Path.of("a.tlog"), heard.byAgent(), "imagery");
    write(files.tracks(null, notes::add), folder);
    Files.writeString(
        folder.resolve("roster.csv"),
        "agent,squad,region,max_speed,kinds\na,s,r,20,imagery radio\n");
    Mission later = MissionFiles.read(folder.resolve(StartingMission.MISSION), notes::add);

    try (TraceReader trace = TraceReader.open(folder.resolve(StartingMission.TRACE), later)) {
      Event blind = ((TraceLine.Recorded) Objects.requireNonNull(trace.next())).event();
      assertThat(blind.label()).isEqualTo("collect:radio emit");
      assertThat(blind.value()).isGreaterThan(heard.lastMs());
    }
  }

  @Test
  void aShortDashIsNoJump(@TempDir Path folder) throws IOException {
    Mission mission =
        write(
            track(
                i ->
                    Event.position(
                        START_MS + i * 1001L, 470_000_001 + Math.clamp(i - 30, 0, 3) * 5400, 1)),
            folder);
    assertThat(mission.agents().getFirst().maxSpeedMps()).isGreaterThan(60);
    assertThat(mission.tolerance()).isEqualTo(new Tolerance(250, 5, 4000));
    assertThat(notes).isEmpty();
  }

  @Test
  void theToleranceAllowsForRareAndRoundedFixes(@TempDir Path folder) throws IOException {
    Mission mission =
        write(
            track(i -> Event.position(START_MS + i * 20_000L, 470_000_000 + i * 1000, 1000)),
            folder);
    assertThat(mission.tolerance()).isEqualTo(new Tolerance(1000, 12, 60_000));
  }

  /** It has five fixes to a stamp, 10 m apart. */
  @Test
  void fixesThatShareAStampAreAllowedFor(@TempDir Path folder) throws IOException {
    Mission mission =
        write(
            track(i -> Event.position(START_MS + i / 5 * 1000L, 470_000_001 + i * 900, 1)), folder);

    assertThat(notes).isEmpty();
    try (TraceReader trace = TraceReader.open(folder.resolve(StartingMission.TRACE), mission)) {
      assertThat(TraceCheck.verdicts(mission, trace, _ -> {}))
          .isNotEmpty()
          .noneMatch(verdict -> verdict.answer() == Answer.VIOLATION);
    }
  }

  @Test
  void aJumpWithinOneInstantIsNamed(@TempDir Path folder) throws IOException {
    write(
        track(i -> Event.position(START_MS + i / 2 * 1000L, i == 9 ? 471_000_001 : 470_000_001, 1)),
        folder);

    assertThat(notes).singleElement().matches(note -> note.cause().contains("jumps"));
  }

  @Test
  void limitsThatTracksDoNotShowAreLeftUnbounded(@TempDir Path folder) throws IOException {
    AgentSpec agent =
        write(
                track(i -> Event.collect(START_MS + i * 1000L, 470_000_001, 1, "imagery", "")),
                folder)
            .agents()
            .getFirst();

    assertThat(agent.maxEmit()).isEqualTo(AgentSpec.UNLIMITED);
    assertThat(agent.sensorRangeM()).isGreaterThan(2e7);
    assertThat(agent.maxSpeedMps()).isEqualTo(1000);
  }

  private static Tracks track(IntFunction<Event> fix) {
    Tracks tracks = new Tracks();
    tracks.addAll(Map.of("a", IntStream.range(0, 60).mapToObj(fix).toList()));
    return tracks;
  }

  private Mission write(Tracks tracks, Path folder) throws IOException {
    new StartingMission(
            null,
            Map.of(),
            3,
            false,
            StartingTolerance.of(tracks, OptionalLong.empty(), 0),
            StartingMission.UNBOUNDED_MPS)
        .write(tracks, folder, notes::add, _ -> {});
    return MissionFiles.read(folder.resolve(StartingMission.MISSION));
  }
}
