package jigsaw.operator.incident;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Verdict;

/**
 * The evidence that an incident holds, by which a record is told to be news. It is never changed.
 *
 * @param timesByMatter the milliseconds of its records, for each thing that can go wrong in it: the
 *     rule, one of an agent's limits, or one place's Clears
 * @param agents all whose events its records name
 * @param findings for a breach, when each run of its windows was found
 */
public record Covered(
    Map<String, RangeSet> timesByMatter, RangeSet agents, List<Finding> findings) {
  static final Covered NOTHING = new Covered(Map.of(), new RangeSet(), List.of());

  /**
   * A Violation that did not carry on from a known one.
   *
   * @param id of the incident that it began, or empty. That id stays with it through any split
   */
  public record Finding(long fromMs, long foundMs, String id) {}

  static Covered of(String matter, Verdict record) {
    RangeSet agents = new RangeSet();
    record.events().forEach(range -> agents.add(range.agent(), range.agent()));
    return new Covered(
        Map.of(matter, RangeSet.of(record.fromMs(), record.toMs() - 1)), agents, List.of());
  }

  /** The same with that finding, in place of any other of its window. */
  Covered with(Finding finding) {
    List<Finding> all =
        Stream.concat(
                findings.stream().filter(one -> one.fromMs != finding.fromMs), Stream.of(finding))
            .toList();
    return new Covered(timesByMatter, agents, all);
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
    if (hasTimesOf(other) && hasAgentsOf(other) && other.findings.isEmpty()) {
      return this;
    }
    Map<String, RangeSet> times = new TreeMap<>(timesByMatter);
    other.timesByMatter.forEach((matter, more) -> times.merge(matter, more, Covered::union));
    List<Finding> all =
        other.findings.isEmpty()
            ? findings
            : Stream.concat(findings.stream(), other.findings.stream()).toList();
    return new Covered(times, union(agents, other.agents), all);
  }

  Covered without(long fromMs, long toMs) {
    Map<String, RangeSet> times = new TreeMap<>(timesByMatter);
    times.replaceAll((_, all) -> all.minus(RangeSet.of(fromMs, toMs - 1)));
    return new Covered(times, agents, findings);
  }

  Covered within(long fromMs, long toMs) {
    Map<String, RangeSet> times = new TreeMap<>(timesByMatter);
    times.replaceAll((_, all) -> all.within(fromMs, toMs - 1));
    return new Covered(
        times,
        agents,
        findings.stream().filter(one -> fromMs <= one.fromMs && one.fromMs < toMs).toList());
  }

  private static RangeSet union(RangeSet one, RangeSet other) {
    RangeSet both = one.copy();
    both.addAll(other);
    return both;
  }
}
