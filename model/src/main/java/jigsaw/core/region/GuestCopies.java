package jigsaw.core.region;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.report.Exemption;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Revocation;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDown;
import jigsaw.core.spec.StandDowns;

/** A slice's roster, while its guests from one region are brought into line with a statement. */
final class GuestCopies {
  private static final String EITHER_SQUAD = "(changing squads)";

  /** What a log is called between regions. */
  private record Log(String agent, long joinsMs) {
    static Log of(Mission mission, int agent) {
      return new Log(mission.agents().get(agent).name(), mission.service(agent).joinsMs());
    }
  }

  /** A log as one of the statement's missions has it. */
  private record Told(Mission mission, int agent) {}

  final List<AgentSpec> agents;
  final List<PlaceSpec> areas;
  final Map<Integer, ServicePeriod> services;
  final Map<Integer, Revocation> revocations;
  final Map<String, String> squads;

  private final Mission slice;
  private final Roster roster;
  private final Set<String> knownSquads;
  private final HomeStatement statement;
  private final List<String> changes;
  private final Map<Log, Integer> copies = new LinkedHashMap<>();

  GuestCopies(Mission slice, HomeStatement statement, List<String> changes) {
    this.slice = slice;
    this.statement = statement;
    this.changes = changes;
    roster = new Roster(slice);
    knownSquads =
        IntStream.range(0, roster.squadCount())
            .mapToObj(roster::squadName)
            .collect(Collectors.toSet());
    agents = new ArrayList<>(slice.agents());
    areas = new ArrayList<>(slice.areas());
    services = new HashMap<>(slice.history().services());
    revocations = new HashMap<>(slice.history().revocations());
    squads = new HashMap<>(slice.homes().ofSquad());
    IntStream.range(0, agents.size())
        .filter(agent -> slice.homeOfAgent(agent).equals(statement.home()))
        .forEach(agent -> copies.put(Log.of(slice, agent), agent));
  }

  /** See {@link HomeStatement#copyInto}. */
  void update(OptionalInt heardChange) {
    Map<Log, List<Told>> accounts = new LinkedHashMap<>();
    addAccounts(statement.settled(), accounts);
    Set<Log> settled = Set.copyOf(accounts.keySet());
    statement.intents().forEach(intent -> addAccounts(intent.items(), accounts));
    accounts.forEach((log, told) -> update(log, told, settled.contains(log), heardChange));
    if (heardChange.isPresent() && !statement.inDoubt()) {
      copies.forEach(
          (log, copy) -> {
            if (!accounts.containsKey(log) && !isVoid(service(copy))) {
              services.put(copy, service(copy).leaving(slice.joinsMs(copy), false));
              changes.add("- guest " + log.agent + ": its order was not carried out");
            }
          });
    }
  }

  private static void addAccounts(Mission mission, Map<Log, List<Told>> accounts) {
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      Log log = Log.of(mission, agent);
      // A name that was enrolled twice for one window goes by its later log.
      List<Told> known = accounts.computeIfAbsent(log, _ -> new ArrayList<>());
      int earlier = mission.service(agent).earlierLog();
      if (earlier != ServicePeriod.FIRST_LOG && Log.of(mission, earlier).equals(log)) {
        known.removeLast();
      }
      known.add(new Told(mission, agent));
    }
  }

  private void update(Log log, List<Told> accounts, boolean isSettled, OptionalInt heardChange) {
    Integer held = copies.get(log);
    List<RosterHistory> histories =
        new ArrayList<>(accounts.stream().map(this::translated).toList());
    if (held != null && statement.inDoubt()) {
      // This copy may be later than what its home has been restored to.
      if (isSettled) {
        histories.removeFirst();
      }
      histories.addFirst(new RosterHistory(agents.get(held), service(held)));
    }
    RosterHistory wanted = histories.stream().reduce(this::wider).orElseThrow();
    boolean isNew = held == null || (isVoid(service(held)) && !isVoid(wanted.service()));
    int copy = held == null || isNew ? agents.size() : held;
    if (isNew) {
      admit(log, accounts.getFirst());
      agents.add(wanted.latest());
    }
    if (isNew || !wanted.equals(new RosterHistory(agents.get(copy), service(copy)))) {
      agents.set(copy, wanted.latest());
      services.put(copy, wanted.service());
      changes.add((isNew ? "+ guest " : "~ guest ") + log.agent);
    }
    Told first = accounts.getFirst();
    Revocation revoked = first.mission.history().revocations().get(first.agent);
    if (revoked != null && (isNew || heardChange.isPresent())) {
      revoke(copy, revoked, heardChange.orElse(0));
    }
  }

  private void admit(Log log, Told told) {
    String squad = told.mission.homeSquad(told.agent);
    int namesake = roster.agentNamed(log.agent);
    if (namesake >= 0) {
      requireOneHome("an agent named " + log.agent, slice.homeOfAgent(namesake));
    }
    if (knownSquads.contains(squad)) {
      requireOneHome("a squad named " + squad, slice.homes().homeOfSquad(squad));
    }
    squads.put(squad, statement.home());
    copies.put(log, agents.size());
  }

  private void requireOneHome(String what, String knownHome) {
    if (!knownHome.equals(statement.home())) {
      throw new IllegalArgumentException(
          "%s and %s both have %s".formatted(knownHome, statement.home(), what));
    }
  }

  /** The times are the home's, and the change numbers this slice's. */
  private void revoke(int copy, Revocation told, int heardChange) {
    Revocation held = revocations.get(copy);
    if (held != null
        && (told.earlierChangeNumber() == 0 || told.changeNumber() <= heardChange)
        && held.stolenMs() <= told.stolenMs()
        && held.lastStolenMs() == told.lastStolenMs()) {
      return;
    }
    int number = slice.changeNumber() + 1;
    // If more than one revocation is news, the earliest theft is.
    int earlier =
        held != null && told.earlierChangeNumber() <= heardChange ? held.changeNumber() : number;
    long stolenMs = held == null ? told.stolenMs() : Math.min(held.stolenMs(), told.stolenMs());
    revocations.put(copy, new Revocation(number, stolenMs, earlier, told.lastStolenMs()));
    changes.add("~ guest " + agents.get(copy).name() + ": its key is revoked");
  }

  private RosterHistory translated(Told told) {
    UnaryOperator<AgentSpec> withOwnArea =
        row -> {
          if (row.area() == AgentSpec.NO_AREA) {
            return row;
          }
          PlaceSpec area = told.mission.areas().get(row.area());
          if (!areas.contains(area)) {
            areas.add(area);
          }
          return row.withArea(areas.indexOf(area));
        };
    ServicePeriod service = told.mission.service(told.agent);
    int earlier = earlierCopyOf(told.mission, told.agent);
    return new RosterHistory(
        withOwnArea.apply(told.mission.agents().get(told.agent)),
        service.withRows(withOwnArea).following(earlier));
  }

  private int earlierCopyOf(Mission mission, int agent) {
    return KeyTheft.logsOf(mission, agent).stream()
        .map(log -> Log.of(mission, log))
        .filter(log -> !log.equals(Log.of(mission, agent)))
        .findFirst()
        .map(copies::get)
        .orElse(ServicePeriod.FIRST_LOG);
  }

  /** The first, but that at each time it can reach whatever either can. */
  private RosterHistory wider(RosterHistory one, RosterHistory other) {
    long[] changesMs =
        Stream.concat(one.service().earlierRows().stream(), other.service().earlierRows().stream())
            .mapToLong(ServicePeriod.Row::untilMs)
            .distinct()
            .sorted()
            .toArray();
    List<ServicePeriod.Row> rows = new ArrayList<>();
    AgentSpec row = one.statedAt(Long.MIN_VALUE).spec();
    for (long fromMs : changesMs) {
      AgentSpec next = wider(one.statedAt(fromMs).spec(), other.statedAt(fromMs).spec());
      if (!next.equals(row)) {
        rows.add(new ServicePeriod.Row(row, fromMs));
        row = next;
      }
    }
    ServicePeriod service = one.service();
    return new RosterHistory(
        row,
        new ServicePeriod(
            service.joinsMs(),
            service.leavesMs(),
            service.lost(),
            service.earlierLog(),
            List.copyOf(rows),
            wider(service.standDowns(), other.service().standDowns())));
  }

  private static StandDowns wider(StandDowns one, StandDowns other) {
    int shared = one.sharedWith(other);
    List<StandDown> rest =
        Stream.concat(one.all().stream().skip(shared), other.all().stream().skip(shared))
            .sorted(Comparator.comparingLong(StandDown::untilMs))
            .toList();
    if (rest.size() == 2
        && rest.getFirst().fromMs() == rest.getLast().fromMs()
        && !rest.getLast().isResumed()) {
      return one.continued(shared, List.of(rest.getFirst()));
    }
    // They differ by more than a resume. So it may serve throughout, and be anywhere at each one.
    return one.continued(
        shared,
        rest.stream()
            .filter(StandDown::isResumed)
            .map(each -> new StandDown(each.untilMs(), each.untilMs(), null))
            .distinct()
            .toList());
  }

  private AgentSpec wider(AgentSpec one, AgentSpec other) {
    if (!one.squad().equals(other.squad())) {
      // Neither squad's permit may excuse it. Its home leaves out the stays that the right one
      // covers.
      return wider(
          one.withGroups(EITHER_SQUAD, one.region()),
          other.withGroups(EITHER_SQUAD, other.region()));
    }
    if (Exemption.allCover(one, other, areas)) {
      return one;
    }
    return Exemption.allCover(other, one, areas) ? other : RosterHistory.looser(one, other);
  }

  private ServicePeriod service(int copy) {
    return services.getOrDefault(copy, ServicePeriod.WHOLE);
  }

  /** Whether the log ended before it began. */
  private boolean isVoid(ServicePeriod service) {
    return service.isOverBy(Math.max(service.joinsMs(), slice.startOf(slice.firstWindow())));
  }
}
