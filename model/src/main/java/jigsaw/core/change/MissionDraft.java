package jigsaw.core.change;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.FarSite;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Revocation;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.text.Unicode;

/** The next version of a mission, while it is being put together. */
final class MissionDraft {
  final Mission current;
  final List<AgentSpec> agents;
  final List<PlaceSpec> areas;
  final List<RuleSpec> rules;
  private final Map<Integer, ServicePeriod> services;
  private final Map<Integer, Revocation> revocations;
  private final List<String> changes = new ArrayList<>();

  private Homes homes;
  private long endsMs;

  MissionDraft(Mission current) {
    endsMs = current.endsMs();
    this.current = current;
    homes = current.homes();
    agents = new ArrayList<>(current.agents());
    areas = new ArrayList<>(current.areas());
    rules = new ArrayList<>(current.rules());
    services = new HashMap<>(current.history().services());
    revocations = new HashMap<>(current.history().revocations());
  }

  ServicePeriod service(int agent) {
    return services.getOrDefault(agent, ServicePeriod.WHOLE);
  }

  /** That log, and each earlier one of its agent that still serves at that time. */
  List<Integer> logsFrom(int latest, long timeMs) {
    return Stream.iterate(
            latest, log -> log != ServicePeriod.FIRST_LOG, log -> service(log).earlierLog())
        .filter(log -> log == latest || !service(log).isOverBy(timeMs))
        .toList();
  }

  /** Logs that were to serve until a later one begins end at that time. They stay lost. */
  void endEarlierLogs(int latest, long timeMs) {
    for (int log : logsFrom(latest, timeMs)) {
      ServicePeriod service = service(log);
      if (log != latest) {
        setService(log, service.leaving(Math.max(timeMs, current.joinsMs(log)), service.lost()));
      }
    }
  }

  void setService(int agent, ServicePeriod service) {
    services.put(agent, service);
  }

  void revoke(int agent, long stolenMs) {
    revocations.merge(agent, new Revocation(current.changeNumber() + 1, stolenMs), Revocation::and);
  }

  /** Starts a log whose roster position, if it has one, holds at that time. */
  void join(AgentSpec spec, long joinsMs, int earlierLog) {
    if (spec.key().isEmpty()) {
      throw new IllegalArgumentException("the new agent " + spec.name() + " needs a key");
    }
    Fix at = spec.start();
    long fromMs = Math.max(joinsMs, current.startsMs());
    setService(agents.size(), ServicePeriod.joining(joinsMs, earlierLog));
    agents.add(spec.withStart(at == null ? null : new Fix(fromMs, at.latE7(), at.lonE7())));
  }

  /** The geofence of this one's name that agents in service have, or else this one. */
  int asNowDrawn(int area) {
    for (int agent = 0; agent < agents.size() && area != AgentSpec.NO_AREA; agent++) {
      int held = agents.get(agent).area();
      if (held != AgentSpec.NO_AREA
          && !service(agent).leaves()
          && Unicode.same(areas.get(held).name(), areas.get(area).name())) {
        return held;
      }
    }
    return area;
  }

  /**
   * Keeps the {@link FarSite.Turn}s of the same order in other regions, if it has added a site
   * here.
   */
  void turn(List<FarSite> stated, long edgeMs) {
    if (homes.isSlice()
        && rules.stream()
            .filter(RuleSpec::hasSites)
            .flatMap(rule -> rule.places().stream())
            .anyMatch(site -> site.span().changeNumber() > current.changeNumber())) {
      Stream<FarSite> turns =
          stated.stream().filter(FarSite::isTurn).map(one -> one.turnedAt(edgeMs));
      homes = homes.withFarSites(Stream.concat(homes.farSites().stream(), turns).toList());
    }
  }

  void endAt(long newEndsMs) {
    if (newEndsMs != endsMs) {
      note("~ ends: " + endWord(endsMs) + " -> " + endWord(newEndsMs));
      endsMs = newEndsMs;
    }
  }

  private static String endWord(long ms) {
    return ms == Mission.NO_END ? "never" : Instant.ofEpochMilli(ms).toString();
  }

  void note(String change) {
    changes.add(change);
  }

  boolean isUnchanged() {
    return changes.isEmpty();
  }

  /** {@code fromMs} is as in {@link MissionHistory#changesFromMs}. */
  Amendment finish(long fromMs) {
    List<Long> times = new ArrayList<>(current.history().changesFromMs());
    times.add(fromMs);
    Mission next =
        new Mission(
            current.name(),
            current.version() + 1,
            current.startsMs(),
            endsMs,
            current.windowMs(),
            current.positionErrorM(),
            List.copyOf(agents),
            List.copyOf(areas),
            List.copyOf(rules),
            new MissionHistory(List.copyOf(times), Map.copyOf(services), Map.copyOf(revocations)),
            current.tolerance(),
            homes.withRegionsOf(agents));
    String from = fromMs == Mission.NO_END ? "" : " from " + Instant.ofEpochMilli(fromMs);
    changes.addFirst("version " + next.version() + from);
    return new Amendment(next, changes.stream().distinct().toList());
  }
}
