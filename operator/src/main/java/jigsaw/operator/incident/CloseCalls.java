package jigsaw.operator.incident;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.core.verdict.Verdict;

/**
 * The places whose windows are too close to call, one incident at most for each. An agent at an
 * edge makes its place flicker, so the incident ends only when the place has stayed Clear.
 */
final class CloseCalls {
  private final IncidentArchive archive;
  private final Map<List<String>, Incident> open = new LinkedHashMap<>();

  CloseCalls(IncidentArchive archive) {
    this.archive = archive;
  }

  Stream<Incident> incidents() {
    return open.values().stream();
  }

  /** Takes such a window, given as the incident that it would open. */
  void noted(Incident fresh) {
    // A lost agent's spool brings old windows again.
    if (!archive.has(fresh.kind(), fresh.id())) {
      open.merge(fresh.ruleAndPlace(), fresh, Incident::including);
    }
  }

  /** What leads up to a breach is part of it. Returns that, if there was any. */
  Optional<Incident> mergeInto(Incident breach, long nowMs) {
    Incident held = open.get(breach.ruleAndPlace());
    if (held == null || !held.isNear(breach, Breaches.QUIET_MS)) {
      return Optional.empty();
    }
    open.remove(breach.ruleAndPlace());
    archive.put(held.mergedInto(breach, nowMs));
    return Optional.of(held);
  }

  void cleared(List<String> ruleAndPlace, Verdict clear, long nowMs) {
    Incident held = open.get(ruleAndPlace);
    if (held != null && clear.toMs() > held.toMs() + Breaches.QUIET_MS) {
      open.remove(ruleAndPlace);
      archive.put(held.resolvedAt(nowMs));
    }
  }

  void end(Predicate<Incident> isOver, long nowMs) {
    for (Incident held : incidents().filter(isOver).toList()) {
      open.remove(held.ruleAndPlace());
      archive.put(held.resolvedAt(nowMs));
    }
  }
}
