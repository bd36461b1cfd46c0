package jigsaw.operator.incident;

import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Verdict;

/**
 * The evidence that an incident holds, by which a record is told to be news. It is never changed.
 *
 * @param timesByMatter the milliseconds of its records, for each thing that can go wrong in it: the
 *     rule, one of an agent's limits, or one place's Clears
 * @param agents all whose events its records name
 */
public record Covered(Map<String, RangeSet> timesByMatter, RangeSet agents) {
  static final Covered NOTHING = new Covered(Map.of(), new RangeSet());

  static Covered of(String matter, Verdict record) {
    RangeSet agents = new RangeSet();
    record.events().forEach(range -> agents.add(range.agent(), range.agent()));
    return new Covered(Map.of(matter, RangeSet.of(record.fromMs(), record.toMs() - 1)), agents);
  }

  RangeSet times() {
    RangeSet all = new RangeSet();
    timesByMatter.values().forEach(all::addAll);
    return all;
  }

  boolean hasMattersOf(Covered other) {
    return timesByMatter.keySet().containsAll(other.timesByMatter.keySet());
  }

  boolean hasTimesOf(Covered other) {
    return other.timesByMatter.entrySet().stream()
        .allMatch(
            entry ->
                entry
                    .getValue()
                    .minus(timesByMatter.getOrDefault(entry.getKey(), new RangeSet()))
                    .isEmpty());
  }

  boolean hasAgentsOf(Covered other) {
    return other.agents.minus(agents).isEmpty();
  }

  boolean sharesAgentsWith(Covered other) {
    return !agents.sharedWith(other.agents).isEmpty();
  }

  Covered plus(Covered other) {
    if (hasTimesOf(other) && hasAgentsOf(other)) {
      return this;
    }
    Map<String, RangeSet> times = new TreeMap<>(timesByMatter);
    other.timesByMatter.forEach((matter, more) -> times.merge(matter, more, Covered::union));
    return new Covered(times, union(agents, other.agents));
  }

  Covered within(long fromMs, long toMs) {
    Map<String, RangeSet> times = new TreeMap<>(timesByMatter);
    times.replaceAll((_, all) -> all.within(fromMs, toMs - 1));
    return new Covered(times, agents);
  }

  private static RangeSet union(RangeSet one, RangeSet other) {
    RangeSet both = one.copy();
    both.addAll(other);
    return both;
  }

  void write(ByteWriter out) {
    out.list(
        timesByMatter.entrySet(), (entry, to) -> entry.getValue().write(to.text(entry.getKey())));
    agents.write(out);
  }

  static Covered read(ByteReader in) {
    Map<String, RangeSet> times = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      times.put(in.text(), RangeSet.read(in));
    }
    return new Covered(times, RangeSet.read(in));
  }
}
