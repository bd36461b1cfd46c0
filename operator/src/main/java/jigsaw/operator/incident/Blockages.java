package jigsaw.operator.incident;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.schema.incident.SavedBook;
import org.jspecify.annotations.Nullable;

/**
 * Which squads the Unknowns at risk wait for. A squad has one incident in each shard, however many
 * places wait.
 */
final class Blockages {
  /** The ends of the first and the last window at risk in which one place waits for a squad. */
  private record Wait(long firstEndMs, long lastEndMs) {}

  /** A squad, as one shard waits for it. */
  private record Party(String squad, int shard) {
    Party(Incident incident) {
      this(incident.place(), incident.shard());
    }
  }

  /** What the Unknowns of some windows have added to a squad's open incident. */
  private record Added(long fromMs, long toMs, Set<Missing> missing) {}

  /**
   * A jammed agent blocks thousands of places in the same words. Only the first of them changes the
   * incident, and this tells the others from it. It is not saved, since adding again does no harm.
   */
  private final Map<Party, Added> added = new HashMap<>();

  /** By place, then by squad. */
  private final Map<Long, Map<Party, Wait>> waits = new HashMap<>();

  private final Map<Party, Integer> placesWaiting = new HashMap<>();
  private final Map<Party, Incident> open = new LinkedHashMap<>();

  /** The mission by which all waits were last cut short. */
  private @Nullable Mission endedBy;

  /** Nobody knows that a wait goes on past the time when its shard was last heard. */
  Stream<Incident> incidents(IntToLongFunction heardMs) {
    Map<Party, Long> oldestMs = new HashMap<>();
    waits
        .values()
        .forEach(
            bySquad ->
                bySquad.forEach(
                    (squad, wait) -> oldestMs.merge(squad, wait.firstEndMs(), Math::min)));
    return open.values().stream()
        .map(
            held -> {
              long nowMs = heardMs.applyAsLong(held.shard());
              return held.on(held.grounds().withOnlyMissingAgents())
                  .having(nowMs - oldestMs.getOrDefault(new Party(held), nowMs));
            });
  }

  /**
   * Takes an Unknown at risk that lacks this much of one squad.
   *
   * @param audience the regions that hear of its place
   * @param incident gives the incident that it would open for the squad
   */
  void waitFor(
      String name,
      int shard,
      Verdict unknown,
      List<Missing> missing,
      long firstEndMs,
      List<String> audience,
      Supplier<Incident> incident) {
    Party squad = new Party(name, shard);
    Map<Party, Wait> bySquad = waits.computeIfAbsent(keyOf(unknown), _ -> new LinkedHashMap<>());
    Wait held = bySquad.get(squad);
    bySquad.put(squad, new Wait(held == null ? firstEndMs : held.firstEndMs(), unknown.toMs()));
    if (held == null) {
      placesWaiting.merge(squad, 1, Integer::sum);
    }
    Added known = added.get(squad);
    if (known == null || known.fromMs != unknown.fromMs() || known.toMs != unknown.toMs()) {
      known = new Added(unknown.fromMs(), unknown.toMs(), new HashSet<>());
      added.put(squad, known);
    }
    if (known.missing.addAll(missing)
        || !Objects.requireNonNull(open.get(squad)).possibleRegions().containsAll(audience)) {
      include(squad, incident.get());
    }
  }

  private void include(Party squad, Incident fresh) {
    // Those awaited in the latest window come first, and only they are shown until it ends.
    open.merge(
        squad,
        fresh,
        (was, _) ->
            fresh.toMs() > was.toMs()
                ? was.including(fresh).on(fresh.grounds().withAgentsOf(was.grounds()))
                : was.including(fresh));
  }

  /** By squad, how many verdicts wait for it. */
  Map<String, Long> verdicts(long windowMs) {
    return waits.values().stream()
        .flatMap(bySquad -> bySquad.entrySet().stream())
        .collect(
            Collectors.toMap(
                one -> one.getKey().squad(),
                one -> 1 + (one.getValue().lastEndMs() - one.getValue().firstEndMs()) / windowMs,
                Long::sum));
  }

  boolean hasWaitsAt(Verdict record) {
    return waits.containsKey(keyOf(record));
  }

  /**
   * Takes any open record, at risk or not. Whoever does not block a place's latest window blocks no
   * earlier one either, and nobody blocks a window through which it is sealed.
   */
  void waitOnlyFor(
      Map<String, Long> sinceMs, Verdict unknown, long nowMs, Consumer<Incident> ended) {
    Map<Party, Wait> bySquad = waits.getOrDefault(keyOf(unknown), Map.of());
    for (Map.Entry<Party, Wait> entry : Map.copyOf(bySquad).entrySet()) {
      long lastEndMs = entry.getValue().lastEndMs();
      if (lastEndMs
          <= Math.min(unknown.toMs(), sinceMs.getOrDefault(entry.getKey().squad(), lastEndMs))) {
        noteWait(entry.getKey(), entry.getValue(), nowMs);
        release(bySquad, entry.getKey(), nowMs, ended);
      }
    }
  }

  /** Takes a settled record, and gives the incidents that nothing waits on any more. */
  void settled(Verdict record, long windowMs, long nowMs, Consumer<Incident> ended) {
    Map<Party, Wait> bySquad = waits.get(keyOf(record));
    if (bySquad == null) {
      return;
    }
    for (Map.Entry<Party, Wait> entry : List.copyOf(bySquad.entrySet())) {
      Party squad = entry.getKey();
      Wait wait = entry.getValue();
      noteWait(squad, wait, nowMs);
      if (wait.lastEndMs() > record.toMs()) {
        bySquad.put(
            squad,
            new Wait(Math.max(wait.firstEndMs(), record.toMs() + windowMs), wait.lastEndMs()));
      } else {
        release(bySquad, squad, nowMs, ended);
      }
    }
    if (bySquad.isEmpty()) {
      waits.remove(keyOf(record));
    }
  }

  /**
   * A change that is dated in the past takes windows from a place, and no record follows their
   * Unknowns. Takes the latest record, if any, which may be one of those.
   */
  void endOutOfForce(
      Mission mission, @Nullable Verdict record, long nowMs, Consumer<Incident> ended) {
    if (record == null || !isEndedBy(mission)) {
      endedBy = mission;
      added.clear();
      List.copyOf(waits.keySet()).forEach(place -> endOutOfForce(mission, place, nowMs, ended));
    } else if (hasWaitsAt(record)) {
      endOutOfForce(mission, keyOf(record), nowMs, ended);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Comparing two missions costs more than it saves.
  private boolean isEndedBy(Mission mission) {
    return mission == endedBy;
  }

  private void endOutOfForce(Mission mission, long key, long nowMs, Consumer<Incident> ended) {
    List<RuleSpec> rules = mission.rules();
    int rule = HotPlaces.ruleOf(key);
    int place = HotPlaces.placeOf(key);
    // A node that has just started may have saved waits by a later mission than it knows yet.
    if (rule >= rules.size() || place >= rules.get(rule).places().size()) {
      return;
    }
    // A place that has gone to a new region is waited for there.
    long endMs =
        mission.isForeign(rule, place)
            ? 0
            : Math.min(
                rules.get(rule).places().get(place).span().toMs(),
                mission.endOf(mission.lastWindow()));
    Map<Party, Wait> bySquad = Objects.requireNonNull(waits.get(key));
    for (Party squad : List.copyOf(bySquad.keySet())) {
      Wait wait = Objects.requireNonNull(bySquad.get(squad));
      if (wait.firstEndMs() > endMs) {
        noteWait(squad, wait, nowMs);
        release(bySquad, squad, nowMs, ended);
      } else if (wait.lastEndMs() > endMs) {
        bySquad.put(squad, new Wait(wait.firstEndMs(), endMs));
      }
    }
    if (bySquad.isEmpty()) {
      waits.remove(key);
    }
  }

  private void noteWait(Party squad, Wait wait, long nowMs) {
    long waitedMs = nowMs - wait.firstEndMs();
    open.computeIfPresent(
        squad,
        (_, incident) -> waitedMs > incident.waitedMs() ? incident.having(waitedMs) : incident);
  }

  private void release(
      Map<Party, Wait> bySquad, Party squad, long nowMs, Consumer<Incident> ended) {
    bySquad.remove(squad);
    if (placesWaiting.merge(squad, -1, Integer::sum) == 0) {
      added.remove(squad);
      ended.accept(Objects.requireNonNull(open.remove(squad)).resolvedAt(nowMs));
    }
  }

  private static long keyOf(Verdict record) {
    return HotPlaces.key(record.rule(), record.place());
  }

  void write(SavedBook.Builder book) {
    open.values().forEach(incident -> book.addBlockages(IncidentCodec.encode(incident)));
    waits.forEach(
        (place, bySquad) ->
            bySquad.forEach(
                (squad, wait) ->
                    book.addWaitsBuilder()
                        .setPlace(place)
                        .setSquad(squad.squad())
                        .setShard(squad.shard())
                        .setFirstEndMs(wait.firstEndMs())
                        .setLastEndMs(wait.lastEndMs())));
  }

  void restore(SavedBook book) {
    book.getBlockagesList().stream()
        .map(IncidentCodec::decode)
        .forEach(incident -> open.put(new Party(incident), incident));
    for (SavedBook.Wait saved : book.getWaitsList()) {
      Party squad = new Party(saved.getSquad(), saved.getShard());
      waits
          .computeIfAbsent(saved.getPlace(), _ -> new LinkedHashMap<>())
          .put(squad, new Wait(saved.getFirstEndMs(), saved.getLastEndMs()));
      placesWaiting.merge(squad, 1, Integer::sum);
    }
  }
}
