package jigsaw.swarm.generate.fleet;

import java.util.stream.Stream;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;

/** The named workloads. docs/internals/workloads.md gives every detail. */
public enum Preset {
  STANDARD(300_000, 6000, 20),
  LOSSY(300_000, 6000, 20),
  FIELD(300_000, 6000, 20),
  SHIFT(43_200_000, 6000, 20),
  REGIONS(300_000, 6000, 20),
  BUSIEST_REGION(300_000, 15_500, 20),
  TWO_REGIONS(300_000, 8200, 20),
  REGION_REPLAY(300_000, 6000, 20),
  FLAPPING(300_000, 6000, 20),
  RECONNECT(300_000, 6000, 20),
  RULES(300_000, 6000, 20),
  SEPARATION(300_000, 6000, 20),
  SEQUENCE(300_000, 6000, 20),
  SHORTFALL(300_000, 6000, 20),
  TENFOLD(300_000, 60_000, 20),
  DEMO(120_000, 48, 5),
  LONG(27_000_000, 48, 0.5);

  private final long durationMs;
  private final int agents;
  private final double eventsPerS;

  Preset(long durationMs, int agents, double eventsPerS) {
    this.durationMs = durationMs;
    this.agents = agents;
    this.eventsPerS = eventsPerS;
  }

  /**
   * The preset with this label.
   *
   * @throws IllegalArgumentException with a suggestion
   */
  public static Preset named(String label) {
    for (Preset preset : values()) {
      if (preset.label().equalsIgnoreCase(label)) {
        return preset;
      }
    }
    throw new IllegalArgumentException(
        Spelling.unknown("preset", label, Stream.of(values()).map(Preset::label).toList()));
  }

  /** Whether its robots have the faults of real ones, so that the logs differ from the truth. */
  public boolean hasFieldFaults() {
    return this == FIELD || this == SHIFT;
  }

  /** Whether each of its regions is meant to have nodes of its own. */
  public boolean isRegional() {
    return this == REGIONS || this == BUSIEST_REGION || this == TWO_REGIONS;
  }

  public boolean hasLossyLinks() {
    return this == LOSSY || isRegional() || hasFieldFaults();
  }

  public boolean hasRanges() {
    return this == SHIFT || isRegional();
  }

  public String label() {
    return Json.word(this).replace('_', '-');
  }

  /** The preset at its own size. */
  public Workload workload(long seed, long liveFromMs) {
    return new Workload(this, seed, liveFromMs, durationMs, agents, eventsPerS);
  }
}
