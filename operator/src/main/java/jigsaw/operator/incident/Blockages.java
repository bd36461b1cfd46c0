package jigsaw.operator.incident;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.spec.AgentSpec;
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

  /** Takes an Unknown at risk and one of its blockers. */
  void waitFor(AgentSpec blocker, Verdict unknown, long firstEndMs, long nowMs) {
    Map<String, Wait> bySquad = waits.computeIfAbsent(keyOf(unknown), _ -> new TreeMap<>());
    Wait held = bySquad.get(blocker.squad());
    bySquad.put(
        blocker.squad(), new Wait(held == null ? firstEndMs : held.firstEndMs(), unknown.toMs()));
    placesWaiting.merge(blocker.squad(), held == null ? 1 : 0, Integer::sum);
    open.compute(
        blocker.squad(),
        (squad, incident) ->
            incident != null
                ? incident.including(unknown)
                : Incident.opened(
                    Incident.Kind.BLOCKED,
                    "",
                    squad,
                    List.of(blocker.region()),
                    unknown.fromMs(),
                    unknown.toMs(),
                    nowMs));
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
      open.computeIfPresent(squad, (_, incident) -> incident.having(nowMs - wait.firstEndMs()));
      if (wait.lastEndMs() > record.toMs()) {
        bySquad.put(
            squad,
            new Wait(Math.max(wait.firstEndMs(), record.toMs() + windowMs), wait.lastEndMs()));
      } else {
        bySquad.remove(squad);
        if (placesWaiting.merge(squad, -1, Integer::sum) == 0) {
          ended.accept(Objects.requireNonNull(open.remove(squad)).resolvedAt(nowMs));
        }
      }
    }
    if (bySquad.isEmpty()) {
      waits.remove(keyOf(record));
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

  void restore(ByteReader in) {
    in.list(Incident::read).forEach(incident -> open.put(incident.place(), incident));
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
