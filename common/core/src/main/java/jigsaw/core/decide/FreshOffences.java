package jigsaw.core.decide;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Mission;

/**
 * The agents whose breach of their limits came only after its window had ended, so that Clears may
 * have ruled out their pieces. Once such an agent is sealed, those pieces soon show all that they
 * contradict. Whatever is contradicted after that has another cause.
 */
final class FreshOffences {
  /** The promised time from the last piece of a violation to its record. */
  private static final long PROOF_MS = 5000;

  /** Of the windows {@code [from, to)}. It lapses at {@link Mission#NO_END} while unsealed. */
  private record Offence(long from, long to, long lapsesMs) {}

  private final Mission mission;
  private final NavigableMap<Integer, Offence> byAgent = new TreeMap<>();

  FreshOffences(Mission mission) {
    this.mission = mission;
  }

  /** The agent's breach in that window came when the windows before {@code endedTo} had ended. */
  void add(int agent, long window, long endedTo) {
    if (window < endedTo) {
      Offence held = byAgent.get(agent);
      long from = held == null ? window : Math.min(window, held.from());
      byAgent.put(agent, new Offence(from, endedTo, Mission.NO_END));
    }
  }

  boolean reachInto(int agent, long fromMs, long toMs) {
    Offence offence = byAgent.get(agent);
    return offence != null
        && mission.startOf(offence.from()) < toMs
        && fromMs < mission.startOf(offence.to());
  }

  /** {@code markedEndMs} gives how far an agent's markers have sealed it. */
  void age(long nowMs, IntToLongFunction markedEndMs) {
    byAgent.values().removeIf(offence -> offence.lapsesMs() < nowMs);
    byAgent.replaceAll(
        (agent, offence) ->
            offence.lapsesMs() == Mission.NO_END
                    && markedEndMs.applyAsLong(agent) >= mission.startOf(offence.to())
                ? new Offence(offence.from(), offence.to(), nowMs + PROOF_MS)
                : offence);
  }

  void write(ByteWriter out) {
    out.list(
        byAgent.entrySet(),
        (entry, to) ->
            to.varint(entry.getKey())
                .varint(entry.getValue().from())
                .varint(entry.getValue().to())
                .varint(entry.getValue().lapsesMs()));
  }

  void restore(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      byAgent.put(in.index(), new Offence(in.varint(), in.varint(), in.varint()));
    }
  }
}
