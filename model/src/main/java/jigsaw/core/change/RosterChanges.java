package jigsaw.core.change;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import jigsaw.core.geo.Geo;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.text.Unicode;

/** Adds, amends and retires agents so that the roster is the stated one. */
record RosterChanges(MissionDraft draft, long fromMs, long joinMs) {
  void apply(Mission stated) {
    int[] areas = indexesOf(stated.areas());
    Roster roster = new Roster(draft.current);
    BitSet listed = new BitSet();
    UnaryOperator<String> squads = spellingOf(AgentSpec::squad);
    UnaryOperator<String> regions = spellingOf(AgentSpec::region);
    for (int line = 0; line < stated.agents().size(); line++) {
      AgentSpec written = stated.agents().get(line);
      AgentSpec row =
          written.withGroups(squads.apply(written.squad()), regions.apply(written.region()));
      AgentSpec spec = row.area() == AgentSpec.NO_AREA ? row : row.withArea(areas[row.area()]);
      int agent = roster.agentNamed(spec.name());
      String squad = agent < 0 ? spec.squad() : draft.current.homeSquad(agent);
      if (draft.current.homes().isGuestSquad(squad)) {
        throw new IllegalArgumentException(
            "agent %s, of squad %s, is homed in %s"
                .formatted(spec.name(), squad, draft.current.homes().homeOfSquad(squad)));
      } else if (agent < 0) {
        draft.join(spec, joinMs, ServicePeriod.FIRST_LOG);
        if (stated.isStored(line)) {
          int added = draft.agents.size() - 1;
          draft.setService(added, draft.service(added).with(StandDowns.STORED));
        }
        draft.note(
            "+ agent "
                + spec.name()
                + " in squad "
                + spec.squad()
                + (stated.isStored(line) ? ", stored" : Amendment.laterThan(fromMs, joinMs)));
      } else {
        listed.set(agent);
        // A file that still lists a lost agent does not bring it back: only enrolling does.
        if (!draft.service(agent).isOverBy(fromMs)) {
          amend(agent, spec.speltAs(draft.agents.get(agent)));
        }
      }
    }
    for (int agent = 0; agent < draft.current.agents().size(); agent++) {
      ServicePeriod service = draft.service(agent);
      // An export leaves out an agent whose end is planned, and only an order moves that end.
      if (!listed.get(agent) && !service.leaves() && !draft.current.isGuest(agent)) {
        draft.setService(agent, service.leaving(Math.max(fromMs, service.joinsMs()), false));
        draft.endEarlierLogs(agent, fromMs);
        draft.note("- agent " + draft.agents.get(agent).name() + ": retired");
      }
    }
  }

  /** Gives a squad's or a region's name in the Unicode form that the mission already has. */
  private UnaryOperator<String> spellingOf(Function<AgentSpec, String> group) {
    Map<String, String> known = new HashMap<>();
    draft.current.agents().stream()
        .map(group)
        .distinct()
        .forEach(name -> known.putIfAbsent(Unicode.composed(name), name));
    return name -> known.getOrDefault(Unicode.composed(name), name);
  }

  /** Its first position and its key are history, which a later roster does not rewrite. */
  private void amend(int agent, AgentSpec stated) {
    AgentSpec held = draft.agents.get(agent);
    List<String> differences = new ArrayList<>();
    compare("squad", held.squad(), stated.squad(), differences);
    compare("region", held.region(), stated.region(), differences);
    compare("max_speed", held.maxSpeedMps(), stated.maxSpeedMps(), differences);
    compare("kinds", Unicode.composed(held.kinds()), Unicode.composed(stated.kinds()), differences);
    compare("sensor_range", held.sensorRangeM(), stated.sensorRangeM(), differences);
    compare("max_emit", emitLimit(held), emitLimit(stated), differences);
    compare("tags", Unicode.composed(held.tags()), Unicode.composed(stated.tags()), differences);
    compare("max_height", heightLimit(held), heightLimit(stated), differences);
    compare("gateway", gatewayOf(held), gatewayOf(stated), differences);
    if (held.area() != stated.area()) {
      differences.add("area " + areaName(held) + " -> " + areaName(stated));
    }
    if (!Objects.equals(held.rangeLimit(), stated.rangeLimit())) {
      differences.add("range " + rangeOf(held) + " -> " + rangeOf(stated));
    }
    if (!differences.isEmpty()) {
      for (int log : draft.logsFrom(agent, fromMs)) {
        AgentSpec own = draft.agents.get(log);
        // Each log has a base of its own.
        RangeLimit rangeLimit =
            FieldMerge.ofRangeLimit(
                new Versions<>(held, stated, own).of(row -> Optional.ofNullable(row.rangeLimit())));
        draft.setService(log, draft.service(log).after(new ServicePeriod.Row(own, fromMs)));
        draft.agents.set(
            log, stated.withRangeLimit(rangeLimit).withStart(own.start()).withKey(own.key()));
      }
      draft.note("~ agent " + held.name() + ": " + String.join(", ", differences));
    }
  }

  /** Adds those that the mission lacks. */
  private int[] indexesOf(List<PlaceSpec> stated) {
    UnaryOperator<PlaceSpec> plain =
        area -> new PlaceSpec(Unicode.composed(area.name()), area.shape(), 0);
    Map<PlaceSpec, Integer> held = new HashMap<>();
    for (int area = 0; area < draft.areas.size(); area++) {
      held.putIfAbsent(plain.apply(draft.areas.get(area)), area);
    }
    return stated.stream()
        .mapToInt(
            area ->
                held.computeIfAbsent(
                    plain.apply(area),
                    _ -> {
                      draft.areas.add(area);
                      return draft.areas.size() - 1;
                    }))
        .toArray();
  }

  private String areaName(AgentSpec agent) {
    return agent.area() == AgentSpec.NO_AREA ? "none" : draft.areas.get(agent.area()).name();
  }

  private static String rangeOf(AgentSpec agent) {
    RangeLimit rangeLimit = agent.rangeLimit();
    return rangeLimit == null
        ? "none"
        : "%s m from %s, %s"
            .formatted(
                rangeLimit.rangeM(),
                rangeLimit.baseLatE7() / Geo.DEGREE,
                rangeLimit.baseLonE7() / Geo.DEGREE);
  }

  private static String gatewayOf(AgentSpec agent) {
    return agent.hasGateway() ? agent.gateway() : "none";
  }

  private static String heightLimit(AgentSpec agent) {
    return agent.maxHeightM() == AgentSpec.ANY_HEIGHT
        ? "none"
        : Double.toString(agent.maxHeightM());
  }

  private static String emitLimit(AgentSpec agent) {
    return agent.maxEmit() == AgentSpec.UNLIMITED ? "none" : Long.toString(agent.maxEmit());
  }

  private static void compare(String column, Object held, Object stated, List<String> out) {
    if (!held.equals(stated)) {
      out.add(column + " " + held + " -> " + stated);
    }
  }
}
