package jigsaw.swarm.generate.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.text.Durations;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Everything that a scenario depends on: equal workloads give equal traces, on any machine.
 *
 * @param liveFromMs when the whole fleet starts work, rounded up to a window's edge; the mission
 *     may start earlier, to hold a dark squad's backlog
 * @param durationMs the length of the live part, rounded up to whole windows
 * @param eventsPerS for each agent
 */
public record Workload(
    Preset preset, long seed, long liveFromMs, long durationMs, int agents, double eventsPerS) {
  public static final String FILE_NAME = "workload.json";
  public static final long WINDOW_MS = 10_000;

  private static final int AGENTS_PER_SQUARE = 500;
  private static final int MOST_HOMES = 12;
  private static final double DENSE_EVENTS_PER_S = 100;
  private static final int DENSE_BURST_MS = 50;

  /** Changes whenever the same workload would give another trace. */
  private static final int VERSION = 1;

  /** Throws IllegalArgumentException, with the cause, for a size that cannot be generated. */
  public Workload {
    require(agents >= 24 && agents <= 600_000, "a fleet has 24 to 600,000 agents");
    require(eventsPerS >= 0.1 && eventsPerS <= 1000, "the rate is 0.1 to 1,000 events a second");
    require(durationMs >= WINDOW_MS && durationMs <= 172_800_000, "the duration is 10s to 48h");
    require(
        liveFromMs >= 3_600_000 && liveFromMs < Event.MAX_TIME_MS / 2, "the start is out of range");
    liveFromMs = Math.ceilDiv(liveFromMs, WINDOW_MS) * WINDOW_MS;
    durationMs = Math.ceilDiv(durationMs, WINDOW_MS) * WINDOW_MS;
  }

  /**
   * How much of its log an agent is handed at once, at the end of that time. Dense logs come in
   * bursts, as from a sensor's buffer; the delay counts in every wait.
   */
  public int burstMs() {
    return eventsPerS >= DENSE_EVENTS_PER_S ? DENSE_BURST_MS : 1;
  }

  /** The default, but that a slow fleet may be silent for as long as its events are apart. */
  public Tolerance tolerance() {
    Tolerance usual = Tolerance.DEFAULT;
    long longestGapMs = 1000 * (long) Math.ceil(1.5 / eventsPerS);
    return new Tolerance(usual.clockMs(), usual.fixM(), Math.max(usual.silenceMs(), longestGapMs));
  }

  /** How many regions its roster has. */
  public int regions() {
    int most = preset == Preset.REGIONS ? MOST_HOMES : 2;
    return preset.isRegional() ? Math.min(most, squares()) : squares();
  }

  /** The squares of its map. Each is a region, unless that would make too many. */
  int squares() {
    int least = preset.isRegional() ? Math.min(3, agents / 24) : 1;
    return Math.max(least, Math.round((float) agents / AGENTS_PER_SQUARE));
  }

  public long endsMs() {
    return liveFromMs + durationMs;
  }

  public Workload withLiveFromMs(long newLiveFromMs) {
    return new Workload(preset, seed, newLiveFromMs, durationMs, agents, eventsPerS);
  }

  /** The same, back-dated so that it ends with the last window before this time. */
  public Workload endedBy(long timeMs) {
    return withLiveFromMs(Math.floorDiv(timeMs, WINDOW_MS) * WINDOW_MS - durationMs);
  }

  public Workload withDurationMs(long newDurationMs) {
    return new Workload(preset, seed, liveFromMs, newDurationMs, agents, eventsPerS);
  }

  public Workload withAgents(int newAgents) {
    return new Workload(preset, seed, liveFromMs, durationMs, newAgents, eventsPerS);
  }

  public Workload withEventsPerS(double newEventsPerS) {
    return new Workload(preset, seed, liveFromMs, durationMs, agents, newEventsPerS);
  }

  public void write(Path file) {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("version", VERSION)
            .put("preset", preset.label())
            .put("seed", seed)
            .put("live_from", Times.format(liveFromMs))
            .put("duration", Durations.format(durationMs))
            .put("agents", agents)
            .put("rate", eventsPerS);
    try {
      Files.writeString(file, json.toPrettyString() + "\n");
    } catch (IOException e) {
      throw InputException.of(file.toString(), e);
    }
  }

  public static Workload read(Path file) {
    try {
      JsonNode json = Json.MAPPER.readTree(Files.readString(file));
      require(json.path("version").asInt(0) == VERSION, "not a workload of version " + VERSION);
      return new Workload(
          Preset.named(json.required("preset").asString()),
          json.required("seed").asLong(),
          Times.parse(json.required("live_from").asString()),
          Durations.parse(json.required("duration").asString()),
          json.required("agents").asInt(),
          json.required("rate").asDouble());
    } catch (IOException e) {
      throw InputException.of(file.toString(), e);
    } catch (JacksonException | IllegalArgumentException e) {
      throw new InputException(file.toString(), 0, String.valueOf(e.getMessage()));
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
