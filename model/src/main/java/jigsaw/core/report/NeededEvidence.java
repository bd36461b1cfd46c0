package jigsaw.core.report;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.EventRange;

/** The evidence that verdicts rest on, or may yet. It is filled by its maker and then only read. */
public final class NeededEvidence {
  private long fromMs = Mission.NO_END;
  private int changeNumber = Integer.MAX_VALUE;
  private long youngFromMs = Mission.NO_END;
  private final RangeSet seconds = new RangeSet();
  private final Map<Integer, RangeSet> named = new TreeMap<>();
  private final Map<Integer, Long> fromSeqs = new TreeMap<>();

  /** By agent, from when all of its squad is needed for now. */
  private final Map<Integer, Long> squadsFromMs = new TreeMap<>();

  /** It says nothing of what a later version of the mission needs. */
  public void limitTo(int missionChangeNumber) {
    changeNumber = Math.min(changeNumber, missionChangeNumber);
  }

  public boolean holdsFor(Mission mission) {
    return mission.changeNumber() <= changeNumber;
  }

  /** Of some agents or of all, what is dated from this time on is needed for now. */
  public long fromMs() {
    return squadsFromMs.values().stream().reduce(fromMs, Math::min);
  }

  /** The same for one agent. One that has ever strayed may have a piece anywhere. */
  public long fromMs(int agent, boolean hasStrayed) {
    return hasStrayed ? fromMs() : Math.min(fromMs, squadsFromMs.getOrDefault(agent, fromMs));
  }

  /** A squad's totals are counted from all its logs, so they expire together. */
  public void holdSquadFrom(List<Integer> members, long timeMs) {
    members.forEach(member -> holdSquadFrom(member, timeMs));
  }

  private void holdSquadFrom(int member, long timeMs) {
    if (timeMs < fromMs) {
      squadsFromMs.merge(member, Math.max(0, timeMs), Math::min);
    }
  }

  /** Another region knows only some members of a squad. */
  public NeededEvidence spreadOverSquads(Roster roster) {
    Map<Integer, Long> bySquad = new TreeMap<>();
    squadsFromMs.forEach((agent, ms) -> bySquad.merge(roster.squadOf(agent), ms, Math::min));
    bySquad.forEach((squad, ms) -> holdSquadFrom(roster.members(squad), ms));
    return this;
  }

  public void holdFrom(long timeMs) {
    fromMs = Math.clamp(timeMs, 0, fromMs);
  }

  /** All that is dated from this time on is too young to expire. */
  public long youngFromMs() {
    return youngFromMs;
  }

  /** Applies the setting. It is this node's own, so it is neither merged nor written. */
  public void retainFrom(long timeMs) {
    youngFromMs = timeMs;
  }

  /** The agent's log from this number on is needed for now. */
  public long fromSeq(int agent) {
    return fromSeqs.getOrDefault(agent, Long.MAX_VALUE);
  }

  public void holdFrom(int agent, long seq) {
    fromSeqs.merge(agent, seq, Math::min);
  }

  /** Every agent's events in that span stay for good. */
  public void keep(long firstMs, long lastMs) {
    seconds.add(Math.max(0, firstMs) / 1000, lastMs / 1000);
  }

  /** These events stay for good. */
  public void keep(EventRange range) {
    named.computeIfAbsent(range.agent(), _ -> new RangeSet()).add(range.first(), range.last());
  }

  /** Whether any of these events, which are dated within that span, stays for good. */
  public boolean keeps(EventRange range, long firstMs, long lastMs) {
    RangeSet own = named.get(range.agent());
    return seconds.intersects(firstMs / 1000, lastMs / 1000)
        || (own != null && own.intersects(range.first(), range.last()));
  }

  /** Whether it needs more of that agent than of any other. */
  public boolean singlesOut(int agent) {
    return named.containsKey(agent)
        || fromSeqs.containsKey(agent)
        || squadsFromMs.containsKey(agent);
  }

  /**
   * The same for any version of another mission, which has only these agents, by their numbers
   * here.
   */
  public NeededEvidence renumbered(Map<Integer, Integer> agents) {
    NeededEvidence theirs = new NeededEvidence();
    theirs.holdFrom(fromMs);
    theirs.seconds.addAll(seconds);
    agents.forEach(
        (here, there) -> {
          theirs
              .named
              .computeIfAbsent(there, _ -> new RangeSet())
              .addAll(named.getOrDefault(here, new RangeSet()));
          theirs.holdFrom(there, fromSeq(here));
          theirs.holdSquadFrom(there, fromMs(here, false));
        });
    return theirs;
  }

  /** Needs of every agent what the other needs of a delegate, whose events are seconds. */
  public void addThoseOfDelegate(NeededEvidence other, int delegate) {
    seconds.addAll(other.named.getOrDefault(delegate, new RangeSet()));
    holdFrom(other.fromMs(delegate, false));
  }

  public NeededEvidence addAll(NeededEvidence other) {
    holdFrom(other.fromMs);
    limitTo(other.changeNumber);
    seconds.addAll(other.seconds);
    other.named.forEach(
        (agent, numbers) -> named.computeIfAbsent(agent, _ -> new RangeSet()).addAll(numbers));
    other.fromSeqs.forEach(this::holdFrom);
    other.squadsFromMs.forEach(this::holdSquadFrom);
    return this;
  }

  public void write(ByteWriter out) {
    seconds.write(out.varint(fromMs).varint(changeNumber));
    out.list(named.entrySet(), (own, to) -> own.getValue().write(to.varint(own.getKey())));
    out.list(fromSeqs.entrySet(), (own, to) -> to.varint(own.getKey()).varint(own.getValue()));
    out.list(squadsFromMs.entrySet(), (own, to) -> to.varint(own.getKey()).varint(own.getValue()));
  }

  public static NeededEvidence read(ByteReader in) {
    NeededEvidence needs = new NeededEvidence();
    needs.holdFrom(in.varint());
    needs.limitTo((int) in.varint());
    needs.seconds.addAll(RangeSet.read(in));
    for (int left = in.count(); left > 0; left--) {
      needs.named.put(in.index(), RangeSet.read(in));
    }
    for (int left = in.count(); left > 0; left--) {
      needs.holdFrom(in.index(), in.varint());
    }
    for (int left = in.count(); left > 0; left--) {
      needs.holdSquadFrom(in.index(), in.varint());
    }
    return needs;
  }
}
