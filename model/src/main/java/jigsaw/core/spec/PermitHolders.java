package jigsaw.core.spec;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.text.Unicode;

/** What the names in permits mean on one roster, where an agent and a squad may share one. */
public final class PermitHolders {
  private final Set<String> agents = new HashSet<>();
  private final Map<String, Set<String>> squads = new HashMap<>();

  public PermitHolders(List<AgentSpec> roster) {
    for (AgentSpec row : roster) {
      String name = Unicode.composed(row.name());
      agents.add(name);
      squads.computeIfAbsent(Unicode.composed(row.squad()), _ -> new HashSet<>()).add(name);
    }
  }

  public boolean isKnown(String name) {
    return meanings(name) > 0;
  }

  public boolean hasOneMeaning(String name) {
    return meanings(name) == 1;
  }

  /** Throws IllegalArgumentException if the name would excuse others than its writer meant. */
  public void refuseTwoMeanings(String name) {
    if (meanings(name) > 1) {
      throw new IllegalArgumentException(
          "'%1$s' names both an agent and a squad; in a permit, write agent:%1$s or squad:%1$s"
              .formatted(name));
    }
  }

  /** The same for each name that a change of the roster or the permits gives a second meaning. */
  public static void refuseNewTwoMeanings(Mission before, Mission after, long fromMs) {
    Set<String> names = namesFrom(after, fromMs);
    if (!names.isEmpty()) {
      PermitHolders was = new PermitHolders(before.agents());
      namesFrom(before, fromMs).stream()
          .filter(name -> was.meanings(name) > 1)
          .forEach(names::remove);
      names.forEach(new PermitHolders(after.agents())::refuseTwoMeanings);
    }
  }

  /** The names in the permits that cover any time from then on. */
  public static Set<String> namesFrom(Mission mission, long fromMs) {
    return mission.rules().stream()
        .flatMap(rule -> rule.places().stream())
        .filter(place -> place.span().toMs() > fromMs)
        .flatMap(place -> place.terms().permits().stream())
        .filter(permit -> permit.toMs() > fromMs)
        .flatMap(permit -> permit.agents().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** An agent that is alone in a squad of its own name is one meaning. */
  private long meanings(String written) {
    String name = Unicode.composed(written);
    return Stream.concat(
            Stream.of(name, Permit.without(Permit.AGENT, name))
                .filter(agents::contains)
                .map(Set::of),
            Stream.of(name, Permit.without(Permit.SQUAD, name))
                .distinct()
                .filter(squads::containsKey)
                .map(squads::get))
        .distinct()
        .count();
  }
}
