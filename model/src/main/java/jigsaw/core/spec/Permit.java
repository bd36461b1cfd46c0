package jigsaw.core.spec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.text.Unicode;

/**
 * Leave for some agents at one place: what they do there in {@code [fromMs, toMs)} never counts
 * against its rule.
 *
 * @param agents names of agents or squads, sorted. {@code agent:} or {@code squad:} before one says
 *     which it is
 */
public record Permit(String name, List<String> agents, long fromMs, long toMs) {
  static final String AGENT = "agent:";
  static final String SQUAD = "squad:";

  public Permit {
    agents = List.copyOf(Unicode.composed(agents));
  }

  /** The names that a permit can give to mean some of these agents. */
  public static Set<String> namesIn(List<AgentSpec> roster) {
    return Unicode.composed(
        roster.stream().flatMap(row -> Stream.of(row.name(), row.squad())).toList());
  }

  /** Whether that name says if it is an agent's or a squad's. */
  public static boolean isQualified(String name) {
    return name.startsWith(AGENT) || name.startsWith(SQUAD);
  }

  static String without(String prefix, String name) {
    return name.startsWith(prefix) ? name.substring(prefix.length()) : name;
  }

  public Permit onlyFor(Set<String> names) {
    Predicate<String> isAmong =
        one -> Stream.of(one, without(AGENT, one), without(SQUAD, one)).anyMatch(names::contains);
    return new Permit(name, agents.stream().filter(isAmong).toList(), fromMs, toMs);
  }

  public boolean covers(AgentSpec row) {
    return names(row.name())
        || names(row.squad())
        || names(AGENT + row.name())
        || names(SQUAD + row.squad());
  }

  public boolean names(String agentOrSquad) {
    return Collections.binarySearch(agents, Unicode.composed(agentOrSquad)) >= 0;
  }

  public boolean overlaps(long firstMs, long endMs) {
    return fromMs < endMs && firstMs < toMs;
  }

  /** What is left of it in those times, if anything. */
  public Optional<Permit> cutTo(long firstMs, long endMs) {
    Permit cut = new Permit(name, agents, Math.max(fromMs, firstMs), Math.min(toMs, endMs));
    return cut.fromMs < cut.toMs ? Optional.of(cut) : Optional.empty();
  }

  /** In one order, with those joined that differ only in times which meet. */
  public static List<Permit> joined(List<Permit> permits) {
    List<Permit> sorted = new ArrayList<>(permits);
    sorted.sort(
        Comparator.comparing(Permit::name)
            .thenComparing(permit -> permit.agents.toString())
            .thenComparingLong(Permit::fromMs));
    List<Permit> joined = new ArrayList<>();
    for (Permit next : sorted) {
      Permit last = joined.isEmpty() ? null : joined.getLast();
      if (last != null
          && last.name.equals(next.name)
          && last.agents.equals(next.agents)
          && next.fromMs <= last.toMs) {
        joined.set(
            joined.size() - 1,
            new Permit(last.name, last.agents, last.fromMs, Math.max(last.toMs, next.toMs)));
      } else {
        joined.add(next);
      }
    }
    return List.copyOf(joined);
  }

  void write(ByteWriter out) {
    out.text(name).list(agents, (agent, to) -> to.text(agent)).varint(fromMs).varint(toMs);
  }

  static Permit read(ByteReader in) {
    return new Permit(in.text(), in.list(ByteReader::text), in.varint(), in.varint());
  }
}
