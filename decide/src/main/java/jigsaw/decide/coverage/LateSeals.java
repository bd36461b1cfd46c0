package jigsaw.decide.coverage;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Mission;

/**
 * When agents' seals came, for those that came after their window was overdue. A marker does not
 * say when it was signed, so only this tells which ones a thief can have made.
 */
public final class LateSeals {
  /**
   * An agent's further lags are joined, which can only make it seem to have been further behind.
   */
  private static final int MOST_LAGS = 16;

  /** The agent was sealed no further than {@code sealedMs} until {@code untilMs}. */
  private record Lag(long sealedMs, long untilMs) {}

  private record Seal(int agent, long beyondMs) {}

  private Mission mission;
  private final NavigableMap<Integer, List<Lag>> lags = new TreeMap<>();

  /** An entry's reports are taken before its time is. */
  private final List<Seal> undated = new ArrayList<>();

  public LateSeals(Mission mission) {
    this.mission = mission;
  }

  public void follow(Mission next) {
    mission = next;
  }

  /** The agent, which was sealed through that time, is now sealed further. */
  public void sealedBeyond(int agent, long sealedMs) {
    undated.add(new Seal(agent, Math.max(sealedMs, mission.joinsMs(agent))));
  }

  public void arrivedBy(long nowMs) {
    long overdue = WindowProgress.at(mission, nowMs).overdue();
    for (Seal seal : undated) {
      if (mission.windowOf(seal.beyondMs) < overdue) {
        add(lags.computeIfAbsent(seal.agent, _ -> new ArrayList<>()), seal.beyondMs, nowMs);
      }
    }
    undated.clear();
  }

  /** Makes room where that misdates least for its age, since most thefts are found soon. */
  private static void add(List<Lag> held, long sealedMs, long nowMs) {
    held.add(new Lag(sealedMs, nowMs));
    if (held.size() <= MOST_LAGS) {
      return;
    }
    int best = 1;
    for (int i = 2; i < held.size(); i++) {
      best = costOfJoining(held, i, nowMs) < costOfJoining(held, best, nowMs) ? i : best;
    }
    Lag later = held.remove(best);
    held.set(
        best - 1, new Lag(Math.min(held.get(best - 1).sealedMs, later.sealedMs), later.untilMs));
  }

  private static double costOfJoining(List<Lag> held, int later, long nowMs) {
    long spanMs = held.get(later).untilMs - held.get(later - 1).untilMs;
    return (double) spanMs / (double) (nowMs - held.get(later).untilMs + 1);
  }

  /** The least from which a late seal went on at or after that time, if any did. */
  public long sealedMsAt(int agent, long timeMs) {
    return lags.getOrDefault(agent, List.of()).stream()
        .filter(lag -> lag.untilMs >= timeMs)
        .mapToLong(Lag::sealedMs)
        .reduce(Mission.NO_END, Math::min);
  }

  public void write(ByteWriter out) {
    out.list(
        lags.entrySet(),
        (entry, to) ->
            to.varint(entry.getKey())
                .list(
                    entry.getValue(),
                    (lag, next) -> next.varint(lag.sealedMs).varint(lag.untilMs)));
    out.list(undated, (seal, to) -> to.varint(seal.agent).varint(seal.beyondMs));
  }

  public void restore(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      lags.put(in.index(), new ArrayList<>(in.list(from -> new Lag(from.varint(), from.varint()))));
    }
    undated.addAll(in.list(from -> new Seal(from.index(), from.varint())));
  }
}
