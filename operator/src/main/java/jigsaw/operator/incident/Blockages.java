package jigsaw.operator.incident;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.verdict.Verdict;

/**
 * Which squads the Unknowns at risk wait for. A squad has one incident, however many places wait.
 */
final class Blockages {
  /** The ends of the first and the last window at risk in which one place waits for a squad. */
  private record Wait(long firstEndMs, long lastEndMs) {}

  /** By place, then by squad. */
  private final Map<Long, Map<String, Wait>> waits = new HashMap<>();

  private final Map<String, Integer> placesWaiting = new HashMap<>();
  private final Map<String, Incident> open = new TreeMap<>();

  Stream<Incident> incidents(long nowMs) {
    Map<String, Long> oldestMs = new HashMap<>();
    waits
        .values()
        .forEach(
            bySquad ->
                bySquad.forEach(
                    (squad, wait) -> oldestMs.merge(squad, wait.firstEndMs(), Math::min)));
    return open.values().stream()
        .map(held -> held.having(nowMs - oldestMs.getOrDefault(held.place(), nowMs)));
  }

  /** Takes an Unknown at risk, and the incident that it would open for one squad. */
  void waitFor(Incident fresh, Verdict unknown, long firstEndMs) {
    String squad = fresh.place();
    Map<String, Wait> bySquad = waits.computeIfAbsent(keyOf(unknown), _ -> new TreeMap<>());
    Wait held = bySquad.get(squad);
    bySquad.put(squad, new Wait(held == null ? firstEndMs : held.firstEndMs(), unknown.toMs()));
    placesWaiting.merge(squad, held == null ? 1 : 0, Integer::sum);
    // Those awaited in the latest window come first, and those of earlier ones are dropped.
    open.merge(
        squad,
        fresh,
        (was, _) ->
            fresh.toMs() > was.toMs()
                ? was.including(fresh).on(fresh.grounds())
                : was.including(fresh));
  }

  /** Whoever does not block a place's latest window blocks no earlier one either. */
  void waitOnlyFor(Set<String> squads, Verdict unknown, long nowMs, Consumer<Incident> ended) {
    Map<String, Wait> bySquad = waits.getOrDefault(keyOf(unknown), Map.of());
    for (Map.Entry<String, Wait> entry : Map.copyOf(bySquad).entrySet()) {
      if (!squads.contains(entry.getKey()) && entry.getValue().lastEndMs() <= unknown.toMs()) {
        noteWait(entry.getKey(), entry.getValue(), nowMs);
        release(bySquad, entry.getKey(), nowMs, ended);
      }
    }
  }

  /** Takes a settled record, and gives the incidents that nothing waits on any more. */
  void settled(Verdict record, long windowMs, long nowMs, Consumer<Incident> ended) {
    Map<String, Wait> bySquad = waits.get(keyOf(record));
    if (bySquad == null) {
      return;
    }
    for (Map.Entry<String, Wait> entry : List.copyOf(bySquad.entrySet())) {
      String squad = entry.getKey();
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

  private void noteWait(String squad, Wait wait, long nowMs) {
    open.computeIfPresent(squad, (_, incident) -> incident.having(nowMs - wait.firstEndMs()));
  }

  private void release(
      Map<String, Wait> bySquad, String squad, long nowMs, Consumer<Incident> ended) {
    bySquad.remove(squad);
    if (placesWaiting.merge(squad, -1, Integer::sum) == 0) {
      ended.accept(Objects.requireNonNull(open.remove(squad)).resolvedAt(nowMs));
    }
  }

  private static long keyOf(Verdict record) {
    return HotPlaces.key(record.rule(), record.place());
  }

  void write(ByteWriter out) {
    out.list(open.values(), Incident::write).varint(waits.size());
    waits.forEach(
        (place, bySquad) -> {
          out.varint(place).varint(bySquad.size());
          bySquad.forEach(
              (squad, wait) -> out.text(squad).varint(wait.firstEndMs()).varint(wait.lastEndMs()));
        });
  }

  void restore(ByteReader in, int version) {
    in.list(from -> Incident.read(from, version))
        .forEach(incident -> open.put(incident.place(), incident));
    for (int places = in.count(); places > 0; places--) {
      Map<String, Wait> bySquad = waits.computeIfAbsent(in.varint(), _ -> new TreeMap<>());
      for (int squads = in.count(); squads > 0; squads--) {
        String squad = in.text();
        bySquad.put(squad, new Wait(in.varint(), in.varint()));
        placesWaiting.merge(squad, 1, Integer::sum);
      }
    }
  }
}
