package jigsaw.rules.shared.presence;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Demands;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.rule.Outlook;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.verdict.EventRange;
import org.jspecify.annotations.Nullable;

/** Every agent's stays in one cell. Only their proved parts can break its rule. */
final class CellState implements PlaceState, Outlook {
  private Rule rule;
  private Mission mission;
  private final int cell;
  private final long atMost;

  /** Each agent's stays, in order of their ends. */
  private final NavigableMap<Integer, List<Stay>> agents = new TreeMap<>();

  /** At least the agents that have a stay with a promise. Most cells have none. */
  private final Set<Integer> parked = new TreeSet<>();

  record Visit(int agent, Stay stay) {}

  /** Whether its stays are only possible. */
  private final boolean near;

  private long revision;

  CellState(Rule rule, int cell, boolean near) {
    this.near = near;
    this.rule = rule;
    this.mission = rule.mission();
    this.cell = cell;
    this.atMost = rule.bound(cell).most();
  }

  @Override
  public void follow(Rule next) {
    rule = next;
    mission = next.mission();
    revision++;
  }

  @Override
  public void merge(Fact fact, Span changed) {
    Presence presence = (Presence) fact;
    for (Stay reported : inServingPeriods(presence.agent(), presence.stays())) {
      Stay stay = inService(presence.agent(), reported);
      List<Stay> held = agents.computeIfAbsent(presence.agent(), _ -> new ArrayList<>());
      if (!covered(held, stay)) {
        if (stay.open() && !held.isEmpty() && held.getLast().toMs() == stay.toMs()) {
          // Or an agent that comes and goes within one instant would pile up stays.
          held.removeIf(stay::eclipses);
        }
        changed.accept(
            Math.min(newFromMs(held, stay), newlyProvedFromMs(presence.agent(), stay)),
            stay.toMs() - 1);
        Stay.addTo(held, stay);
        if (stay.hasPromise()) {
          parked.add(presence.agent());
        }
        revision++;
      }
    }
  }

  @Override
  public boolean knows(Fact fact) {
    Presence presence = (Presence) fact;
    List<Stay> held = agents.get(presence.agent());
    return held != null
        && inServingPeriods(presence.agent(), presence.stays()).stream()
            .allMatch(stay -> covered(held, inService(presence.agent(), stay)));
  }

  @Override
  public boolean knowsForGood(Fact fact) {
    return !rule.narrowing().narrows(cell) && knows(fact);
  }

  @Override
  public void findPromisesSettledBy(Fact fact, Span ended, Span proved) {
    Presence presence = (Presence) fact;
    for (Stay held : promisesOf(presence.agent())) {
      held.findPromiseSettledBy(presence.stays(), ended, proved);
    }
  }

  @Override
  public void endPromises(IntToLongFunction sealedSeqs, Span ended) {
    for (Visit visit : promises()) {
      Stay stay = visit.stay();
      if (stay.lastSeq() < sealedSeqs.applyAsLong(visit.agent())) {
        List<Stay> held = Objects.requireNonNull(agents.get(visit.agent()));
        held.remove(stay);
        Stay.addTo(held, stay.proved());
        revision++;
        ended.accept(stay.provedToMs(), stay.toMs() - 1);
      }
    }
    parked.removeIf(agent -> promisesOf(agent).isEmpty());
  }

  /** The whole stays that have a promise. */
  List<Visit> promises() {
    return parked.isEmpty()
        ? List.of()
        : parked.stream()
            .flatMap(agent -> promisesOf(agent).stream().map(stay -> new Visit(agent, stay)))
            .toList();
  }

  private List<Stay> promisesOf(int agent) {
    return parked.contains(agent)
        ? agents.getOrDefault(agent, List.of()).stream().filter(Stay::hasPromise).toList()
        : List.of();
  }

  @Override
  public boolean withdraw(LaterOrders laterOrders, int changeNumber) {
    revision++;
    boolean amended = rule.narrowing().narrows(cell) && withdrawAmended(laterOrders, changeNumber);
    return shorten(
            mission.history().revocations()::containsKey,
            (agent, stay) -> stay.standing(agent, laterOrders))
        || amended;
  }

  /** An agent's squad reports its stays again under its new roster row. */
  private boolean withdrawAmended(LaterOrders laterOrders, int changeNumber) {
    boolean withdrawn = false;
    for (Map.Entry<Integer, List<Stay>> entry : agents.entrySet()) {
      long amendedMs = Presence.amendedFromMs(entry.getKey(), laterOrders, changeNumber);
      if (entry.getValue().getLast().toMs() > amendedMs) {
        entry.setValue(Stay.before(amendedMs, entry.getValue()));
        withdrawn = true;
      }
    }
    agents.values().removeIf(List::isEmpty);
    return withdrawn;
  }

  @Override
  public boolean endServices() {
    revision++;
    return shorten(agent -> mission.service(agent).isEverExcused(), this::inService);
  }

  private boolean shorten(IntPredicate concerned, BiFunction<Integer, Stay, Stay> left) {
    boolean shortened = false;
    for (Map.Entry<Integer, List<Stay>> entry : agents.entrySet()) {
      if (concerned.test(entry.getKey())) {
        List<Stay> stays = new ArrayList<>();
        List<Stay> serving = inServingPeriods(entry.getKey(), entry.getValue());
        shortened |= !serving.equals(entry.getValue());
        for (Stay held : serving) {
          Stay stay = left.apply(entry.getKey(), held);
          shortened |= !stay.equals(held);
          Stay.addTo(stays, stay);
        }
        entry.setValue(stays);
      }
    }
    agents.values().removeIf(List::isEmpty);
    return shortened;
  }

  @Override
  public void boundStays(IntFunction<Coverage> coverageOf) {
    revision++;
    agents.forEach(
        (agent, stays) -> {
          Coverage coverage = coverageOf.apply(agent);
          stays.replaceAll(stay -> stay.seenWithin(coverage));
        });
  }

  private Stay inService(int agent, Stay stay) {
    return stay.inService(mission, agent);
  }

  private List<Stay> inServingPeriods(int agent, List<Stay> stays) {
    StandDowns standDowns = mission.service(agent).standDowns();
    return standDowns.isEmpty()
        ? stays
        : stays.stream()
            .map(
                stay ->
                    stay.carried()
                        ? List.of(stay)
                        : near
                            ? stay.inEachServingPeriod(standDowns)
                            : stay.inFirstServingPeriod(standDowns))
            .flatMap(List::stream)
            .toList();
  }

  /** Whether the agent may still be inside after this stay. */
  private boolean isOpen(int agent, Stay stay) {
    return stay.open()
        && (stay.carried() || !mission.service(agent).standDowns().holds(stay.toMs()));
  }

  private int countInside() {
    int inside = 0;
    for (Map.Entry<Integer, List<Stay>> entry : agents.entrySet()) {
      inside += isOpen(entry.getKey(), entry.getValue().getLast()) ? 1 : 0;
    }
    return inside;
  }

  @Override
  public @Nullable Finding judge(long window) {
    List<Visit> crowd =
        agents.size() <= atMost
            ? List.of()
            : firstCrowd(atMost, provedVisits(mission.startOf(window), mission.endOf(window)));
    if (crowd.isEmpty()) {
      return null;
    }
    return new Proved(
        EventRange.joined(
            crowd.stream()
                .map(
                    visit ->
                        new EventRange(
                            visit.agent(), visit.stay().firstSeq(), visit.stay().lastSeq()))
                .toList()));
  }

  /** The same stays overlap all those windows. */
  @Override
  public long alikeTo(long window) {
    long to = Long.MAX_VALUE;
    for (Visit visit : wholeProvedVisits(mission.startOf(window), Long.MAX_VALUE)) {
      if (rule.narrowing().narrows(cell)) {
        long changeMs = rule.narrowing().nextChangeMs(visit.agent(), cell, mission.startOf(window));
        to = Math.min(to, Math.max(window + 1, mission.windowOf(changeMs)));
      }
      long first = mission.windowOf(visit.stay().fromMs());
      to = Math.min(to, first > window ? first : mission.windowOf(visit.stay().toMs() - 1) + 1);
    }
    return to;
  }

  @Override
  public boolean atRisk(long fromMs, long toMs, List<Suspect> suspects) {
    Set<Integer> unseen = suspects.stream().map(Suspect::agent).collect(Collectors.toSet());
    return unseen.size() > atMost
        || !firstCrowd(atMost - unseen.size(), fromMs, toMs, unseen).isEmpty();
  }

  @Override
  public Outlook outlook() {
    return this;
  }

  @Override
  public boolean nearLimit(long nowMs) {
    if (agents.size() <= atMost) {
      return false;
    }
    // Whoever was seen inside may have stayed, up to their next known stay. If that would make a
    // crowd, now or while the rest of those stays may be held back, a proof needs only that rest.
    long heldFromMs = nowMs - FoldSink.LONGEST_DEFERRAL_MS;
    IntPredicate counted =
        agent -> rule.narrowing().counts(agent, cell, heldFromMs, nowMs + StaySummary.NOTICE_MS, 0);
    long unprovedFromMs = Long.MAX_VALUE;
    List<Visit> visits = new ArrayList<>();
    for (Map.Entry<Integer, List<Stay>> entry : agents.entrySet()) {
      List<Stay> stays = counted.test(entry.getKey()) ? entry.getValue() : List.of();
      long untilMs = Long.MAX_VALUE;
      for (int i = stays.size() - 1; i >= 0 && untilMs > heldFromMs; i--) {
        Stay stay = stays.get(i);
        if (isOpen(entry.getKey(), stay) && stay.toMs() < untilMs) {
          unprovedFromMs = Math.min(unprovedFromMs, stay.toMs());
          visits.add(new Visit(entry.getKey(), stay.prolongedTo(untilMs)));
        }
        untilMs = stay.fromMs();
      }
    }
    if (visits.isEmpty()) {
      return false;
    }
    visits.addAll(wholeVisits(Math.max(unprovedFromMs, heldFromMs), Long.MAX_VALUE, Set.of()));
    visits.removeIf(visit -> !counted.test(visit.agent()));
    return !firstCrowd(atMost, visits).isEmpty();
  }

  /** See {@link StayLeeway}. Where hours or permits count, a crowd can also begin with no event. */
  @Override
  public long demand(long nowMs, long atMs) {
    if (!nearLimit(nowMs)) {
      return Demands.NO_DEMAND;
    }
    long enteredMs = Demands.SQUADS_ONLY + 1;
    for (List<Stay> stays : agents.values()) {
      enteredMs = Math.max(enteredMs, stays.getLast().fromMs());
    }
    return rule.narrowing().narrows(cell) ? Demands.EVERY_PIECE : enteredMs;
  }

  @Override
  public int occupantsIfFull() {
    if (agents.size() < atMost) {
      return 0;
    }
    int inside = countInside();
    return inside >= atMost ? inside : 0;
  }

  @Override
  public Usage usage(long nowMs) {
    long inside =
        openVisits()
            .filter(last -> last.stay().fromMs() <= nowMs && countsAt(last.agent(), nowMs))
            .count();
    return new Usage(inside, atMost + 1, atMost > 0 && inside >= atMost);
  }

  @Override
  public @Nullable PlaceState preview(List<Fact> unmerged, long nowMs) {
    if (agents.size() + unmerged.size() <= atMost) {
      return null;
    }
    CellState ahead = new CellState(rule, cell, near);
    copyInto(ahead, nowMs - PREVIEW_MS);
    unmerged.forEach(fact -> ahead.merge(fact, (_, _) -> {}));
    return ahead.agents.size() > atMost ? ahead : null;
  }

  /** Gives an empty state the stays that last beyond that time, or may. */
  void copyInto(CellState ahead, long fromMs) {
    agents.forEach(
        (agent, stays) -> {
          if (stays.getLast().open() || stays.getLast().toMs() > fromMs) {
            int first = stays.size() - 1;
            while (first > 0 && stays.get(first - 1).toMs() > fromMs) {
              first--;
            }
            ahead.agents.put(agent, new ArrayList<>(stays.subList(first, stays.size())));
          }
        });
    ahead.parked.addAll(parked);
  }

  @Override
  public List<Fact> facts(int ruleIndex, int place, long fromMs, long toMs) {
    int version = LaterOrders.restated(rule.changeNumberFor(cell), LaterOrders.ANY_VERSION);
    List<Fact> facts = new ArrayList<>();
    agents.forEach(
        (agent, stays) -> {
          for (Stay stay : stays) {
            if (fromMs < stay.toMs() && stay.toMs() <= toMs) {
              facts.add(new Presence(ruleIndex, place, agent, List.of(stay), version));
            }
          }
        });
    return facts;
  }

  /** A promise stays until it ends, since that says which settled windows to weigh again. */
  @Override
  public void forget(long fromMs, long toMs) {
    revision++;
    agents
        .values()
        .forEach(
            stays ->
                stays.removeIf(
                    stay -> stay.fromMs() >= fromMs && stay.toMs() < toMs && !stay.hasPromise()));
    agents.values().removeIf(List::isEmpty);
  }

  @Override
  public void forEachEarlierPiece(long timeMs, EarlierPieces pieces) {
    agents.forEach(
        (agent, stays) ->
            stays.stream()
                .filter(stay -> stay.fromMs() < timeMs)
                .forEach(
                    stay ->
                        pieces.accept(
                            new EventRange(agent, stay.firstSeq(), stay.lastSeq()),
                            stay.toMs() >= timeMs || mayGoOn(agent, stay))));
  }

  /** No marker prolongs a retired agent's stay, but its next event still can. */
  private boolean mayGoOn(int agent, Stay stay) {
    return stay.open() && mission.service(agent).leaves();
  }

  @Override
  public void write(ByteWriter out) {
    Columns columns = new Columns();
    out.list(
        agents.entrySet(),
        (entry, to) ->
            to.varint(entry.getKey())
                .list(entry.getValue(), (stay, next) -> stay.write(columns, next)));
  }

  @Override
  public void restore(ByteReader in) {
    revision++;
    Columns columns = new Columns();
    for (int left = in.count(); left > 0; left--) {
      int agent = in.index();
      List<Stay> stays = in.list(from -> Stay.read(columns, from));
      agents.put(agent, stays);
      if (stays.stream().anyMatch(Stay::hasPromise)) {
        parked.add(agent);
      }
    }
  }

  /** Each marker of a parked agent repeats its whole stay, and only the end of that is news. */
  private static long newFromMs(List<Stay> held, Stay stay) {
    return held.isEmpty() || held.getLast().fromMs() > stay.fromMs()
        ? stay.fromMs()
        : Math.max(stay.fromMs(), held.getLast().provedToMs());
  }

  /** A stay that begins with the event after an off proves all of the promise before it, too. */
  private long newlyProvedFromMs(int agent, Stay stay) {
    long fromMs = Long.MAX_VALUE;
    for (Stay held : promisesOf(agent)) {
      if (held.beside(stay).provedToMs() > held.provedToMs()) {
        fromMs = Math.min(fromMs, held.provedToMs());
      }
    }
    return fromMs;
  }

  private static boolean covered(List<Stay> held, Stay stay) {
    boolean eclipsed = false;
    boolean continues = false;
    for (int i = held.size() - 1; i >= 0 && held.get(i).toMs() >= stay.toMs(); i--) {
      if (held.get(i).covers(stay)) {
        return true;
      }
      eclipsed |= held.get(i).eclipses(stay);
      continues |= held.get(i).isContinuedBy(stay);
    }
    return eclipsed && !continues;
  }

  /** The visits at the first instant with more than {@code room} agents inside, or none. */
  private List<Visit> firstCrowd(long room, long fromMs, long toMs, Set<Integer> ignored) {
    return agents.size() <= room ? List.of() : firstCrowd(room, visits(fromMs, toMs, ignored));
  }

  private boolean countsAt(int agent, long timeMs) {
    return rule.narrowing().counts(agent, cell, timeMs, timeMs, 0);
  }

  /** The parts of stays that count in {@code [fromMs, toMs)}. Some may go on outside it. */
  List<Visit> visits(long fromMs, long toMs, Set<Integer> ignored) {
    return ifCounted(wholeVisits(fromMs, toMs, ignored), fromMs, toMs);
  }

  /** The same without what is only promised. */
  List<Visit> provedVisits(long fromMs, long toMs) {
    return ifCounted(wholeProvedVisits(fromMs, toMs), fromMs, toMs);
  }

  private List<Visit> ifCounted(List<Visit> whole, long fromMs, long toMs) {
    return rule.narrowing().narrows(cell) ? counted(whole, fromMs, toMs) : whole;
  }

  private List<Visit> wholeProvedVisits(long fromMs, long toMs) {
    List<Visit> visits = wholeVisits(fromMs, toMs, Set.of());
    if (!parked.isEmpty()) {
      visits.replaceAll(visit -> new Visit(visit.agent(), visit.stay().proved()));
      visits.removeIf(visit -> visit.stay().toMs() <= fromMs);
    }
    return visits;
  }

  /** It differs whenever its visits may. */
  long revision() {
    return revision;
  }

  /** A later time, before which the cell's hours neither begin nor end. */
  long nextChangeOfHoursMs(long timeMs) {
    return agents.isEmpty()
        ? Mission.NO_END
        : rule.narrowing().nextChangeMs(agents.firstKey(), cell, timeMs);
  }

  /** The last stay of each agent that was still inside at its last event. */
  Stream<Visit> openVisits() {
    return agents.entrySet().stream()
        .map(own -> new Visit(own.getKey(), own.getValue().getLast()))
        .filter(last -> isOpen(last.agent(), last.stay()));
  }

  List<Visit> counted(List<Visit> whole, long fromMs, long toMs) {
    List<Visit> parts = new ArrayList<>();
    for (Visit visit : whole) {
      Stay stay = visit.stay();
      RangeSet times =
          rule.narrowing()
              .countedTimes(
                  visit.agent(),
                  cell,
                  Math.max(fromMs, stay.fromMs()),
                  Math.min(toMs, stay.toMs()) - 1);
      for (int i = 0; i < times.rangeCount(); i++) {
        parts.add(new Visit(visit.agent(), stay.cutTo(times.first(i), times.last(i) + 1)));
      }
    }
    return parts;
  }

  private List<Visit> wholeVisits(long fromMs, long toMs, Set<Integer> ignored) {
    List<Visit> visits = new ArrayList<>();
    agents.forEach(
        (agent, stays) -> {
          for (int i = stays.size() - 1; i >= 0 && stays.get(i).toMs() > fromMs; i--) {
            Stay stay = near ? unrounded(agent, stays.get(i)) : stays.get(i);
            if (stay.fromMs() < toMs && stay.toMs() > fromMs && !ignored.contains(agent)) {
              visits.add(new Visit(agent, stay));
            }
          }
        });
    return visits;
  }

  /**
   * A near stay that passes the end of its agent's service by no more than the clock's error is
   * only rounded past it. A fix that is stamped after that end reaches further.
   */
  private Stay unrounded(int agent, Stay stay) {
    long leavesMs = mission.service(agent).leavesMs();
    return stay.fromMs() < leavesMs
            && leavesMs < stay.toMs()
            && stay.toMs() <= leavesMs + mission.tolerance().clockMs()
        ? stay.cutTo(stay.fromMs(), leavesMs)
        : stay;
  }

  private static List<Visit> firstCrowd(long room, List<Visit> visits) {
    visits.sort(Comparator.comparingLong(visit -> visit.stay().fromMs()));
    Map<Integer, Visit> inside = new TreeMap<>();
    for (Visit visit : visits) {
      inside.merge(
          visit.agent(),
          visit,
          (held, next) -> next.stay().toMs() > held.stay().toMs() ? next : held);
      if (inside.size() > room) {
        inside.values().removeIf(earlier -> earlier.stay().toMs() <= visit.stay().fromMs());
        if (inside.size() > room) {
          return List.copyOf(inside.values());
        }
      }
    }
    return List.of();
  }
}
