package jigsaw.operator.incident;

import java.util.List;
import jigsaw.core.verdict.Verdict;

/**
 * The breaches that lack only a parked agent's word that it stayed. Such an incident covers the
 * windows that still wait for that, and ends when none is left.
 */
final class ParkedBreaches {
  private final IncidentArchive archive;

  ParkedBreaches(IncidentArchive archive) {
    this.archive = archive;
  }

  /** Takes such windows, given as the incident that they would open. */
  void noted(Incident fresh, NewsClock clock) {
    List<Incident> near = archive.takeNear(fresh, Breaches.QUIET_MS);
    if (near.isEmpty()) {
      archive.put(fresh);
      return;
    }
    long nowMs = fresh.foundMs();
    Incident whole = archive.join(near, nowMs);
    if (whole.resolvedMs() != 0) {
      whole = whole.recurredAt(nowMs, clock, true).on(fresh.grounds());
    } else if (near.size() > 1 || !whole.isNear(fresh, 0) || whole.lacksAgentsOf(fresh)) {
      whole = whole.renewedAt(nowMs, clock);
    }
    archive.put(whole.including(fresh));
  }

  /** Takes a record whose windows wait for no parked agent any more. */
  void decided(String rule, String place, Verdict record, long nowMs) {
    if (!archive.hasAny(Incident.Kind.PARKED)) {
      return;
    }
    List<Object> subject = List.of(Incident.Kind.PARKED, rule, place, 0);
    for (Incident held : archive.near(subject, record.fromMs(), record.toMs())) {
      if (held.resolvedMs() == 0) {
        Covered left = held.covered().without(record.fromMs(), record.toMs());
        Incident rest = held.covering(left, held.possibleRegions());
        archive.put(left.times().isEmpty() ? rest.resolvedAt(nowMs) : rest);
      }
    }
  }
}
