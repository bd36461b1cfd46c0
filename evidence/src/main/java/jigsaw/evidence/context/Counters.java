package jigsaw.evidence.context;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** One stripe's totals since the node started. */
public final class Counters {
  /** Each is published under its name in lower case. */
  public enum Name {
    BYTES_FROM_AGENTS,
    BYTES_TO_PEERS,
    BYTES_TO_MISSION_TIER,
    URGENT_BYTES_TO_MISSION_TIER,
    COVERAGE_BYTES_TO_MISSION_TIER,
    TESTIMONY_BYTES_TO_MISSION_TIER,
    RESENT_BYTES_TO_MISSION_TIER,
    FACTS_REPORTED,
    BATCHES_FROM_AGENTS,
    DUPLICATE_BATCHES_FROM_AGENTS,
    URGENT_BATCHES_FROM_AGENTS,
    EVENTS_FROM_AGENTS,
    EVENTS_DURABLE,
    EVENTS_REPAIRED,
    EVENTS_RECONFIRMED,
    STREAM_REWINDS,
    BATCHES_DECLINED,
    BATCHES_LEFT_TO_REPAIR,
    LINKS_REFUSED,
    REPORTS,
    TAKEOVERS,
    EVENTS_REFOLDED,
    SNAPSHOT_BYTES_SHIPPED,
    SUSPICIONS,
    BEHIND_MS,
    REFOLDS,
    SQUADS_ERASED,
    BASES_ADOPTED,
    CHECKPOINTS,
    CHECKPOINT_BYTES
  }

  private final long[] totals = new long[Name.values().length];

  public void add(Name name, long amount) {
    totals[name.ordinal()] += amount;
  }

  public long get(Name name) {
    return totals[name.ordinal()];
  }

  public Map<String, Long> snapshot() {
    Map<String, Long> byName = new TreeMap<>();
    for (Name name : Name.values()) {
      byName.put(name.name().toLowerCase(Locale.ROOT), get(name));
    }
    return byName;
  }
}
