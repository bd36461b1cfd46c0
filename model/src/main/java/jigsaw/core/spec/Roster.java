package jigsaw.core.spec;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import jigsaw.core.text.Unicode;

/**
 * Finds a mission's agents and squads. Squads are numbered in order of first appearance, and an
 * agent belongs to its {@link Mission#homeSquad}.
 */
public final class Roster {
  private final Map<String, Integer> agentsByName = new HashMap<>();
  private final Map<String, Integer> agentsByComposedName = new HashMap<>();
  private final List<String> squadNames;
  private final List<List<Integer>> members = new ArrayList<>();
  private final int[] squadOfAgent;
  private final int[] slotOfAgent;

  public Roster(Mission mission) {
    Map<String, Integer> squads = new LinkedHashMap<>();
    squadOfAgent = new int[mission.agents().size()];
    slotOfAgent = new int[squadOfAgent.length];
    for (int agent = 0; agent < squadOfAgent.length; agent++) {
      AgentSpec spec = mission.agents().get(agent);
      agentsByName.put(spec.name(), agent);
      agentsByComposedName.put(Unicode.composed(spec.name()), agent);
      String home = mission.homeSquad(agent);
      if (squads.putIfAbsent(home, squads.size()) == null) {
        members.add(new ArrayList<>());
      }
      int squad = Objects.requireNonNull(squads.get(home));
      squadOfAgent[agent] = squad;
      slotOfAgent[agent] = members.get(squad).size();
      members.get(squad).add(agent);
    }
    squadNames = List.copyOf(squads.keySet());
  }

  /** The index of the latest log of that name, or -1 if it is not on the roster. */
  public int agentNamed(String name) {
    Integer asWritten = agentsByName.get(name);
    return asWritten != null
        ? asWritten
        : agentsByComposedName.getOrDefault(Unicode.composed(name), -1);
  }

  public int squadCount() {
    return squadNames.size();
  }

  public String squadName(int squad) {
    return squadNames.get(squad);
  }

  public int squadOf(int agent) {
    return squadOfAgent[agent];
  }

  /** The agent's position among the members of its squad. */
  public int slotOf(int agent) {
    return slotOfAgent[agent];
  }

  public List<Integer> members(int squad) {
    return members.get(squad);
  }
}
