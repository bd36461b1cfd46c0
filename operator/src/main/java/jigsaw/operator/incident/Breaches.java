package jigsaw.operator.incident;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.EventRange;
import jigsaw.schema.incident.SavedBook;

/**
 * The breaches that no Clear has ended yet, one at most for each rule and place. Two Violations are
 * one breach unless they are more than {@link #QUIET_MS} apart with a Clear between them.
 */
final class Breaches {
  static final long QUIET_MS = 120_000;

  private static final Comparator<Incident> FIRST_FOUND =
      Comparator.comparingLong(Incident::foundMs).thenComparingLong(Incident::fromMs);

  /**
   * A breach so far.
   *
   * @param pieces at a site, the collections for which it was last raised
   */
  private record Open(Incident incident, List<EventRange> pieces) {}

  private final IncidentArchive archive;
  private final PlacesInForce places;
  private final Map<List<String>, Open> open = new LinkedHashMap<>();

  /** The end of each place's latest Clear. */
  private final Map<List<String>, Long> clearedToMs = new HashMap<>();

  Breaches(IncidentArchive archive, PlacesInForce places) {
    this.places = places;
    this.archive = archive;
  }

  /** Nodes learn of a removal at different points of the feed, so it changes only what is shown. */
  Stream<Incident> incidents(long nowMs) {
    return open.values().stream()
        .map(Open::incident)
        .map(one -> places.removedMs(one) <= nowMs ? endedByRemoval(one) : one);
  }

  /** The end of the place's latest Clear, or 0. */
  long clearedToMs(String rule, String place) {
    return clearedToMs.getOrDefault(List.of(rule, place), 0L);
  }

  Optional<Incident> openAt(String rule, String place) {
    return Optional.ofNullable(open.get(List.of(rule, place))).map(Open::incident);
  }

  /** Whether a Violation in those windows would belong to a breach that is known. */
  boolean isPartOfOne(Incident windows) {
    Open held = open.get(windows.ruleAndPlace());
    return (held != null && windows.toMs() + QUIET_MS >= held.incident().fromMs())
        || !archive.near(windows, QUIET_MS).isEmpty();
  }

  /**
   * Takes a Violation, given as the incident that it would open.
   *
   * @param pieces its events if they go on breaking the rule for a long lookback, so that a whole
   *     new set of them is news; otherwise empty
   * @param span that of its place, throughout which one shard gives the records
   */
  void violated(Incident fresh, List<EventRange> pieces, Span span, NewsClock clock) {
    List<String> key = fresh.ruleAndPlace();
    long nowMs = fresh.foundMs();
    Open held = open.get(key);
    List<Incident> near = archive.takeNear(fresh, QUIET_MS);
    long clearedMs = clearedToMs.getOrDefault(key, 0L);
    boolean over =
        fresh.toMs() < clearedMs
            && (held == null || fresh.toMs() + QUIET_MS < held.incident().fromMs());
    if (over) {
      held = null;
    }
    if (held == null && near.isEmpty()) {
      keep(new Open(found(fresh, fresh.id()), pieces), over, nowMs);
      return;
    }
    List<Incident> parts = new ArrayList<>(near);
    if (held != null) {
      parts.add(held.incident());
    }
    Incident known = archive.join(parts, nowMs);
    List<EventRange> knownPieces = held == null ? List.of() : held.pieces();
    boolean collectedAgain = fresh.toMs() > known.toMs() && areAllNew(pieces, knownPieces);
    Incident whole = withNewsOf(fresh, known, collectedAgain, clearedMs, clock);
    if (parts.size() > 1 && whole.course().news().equals(known.course().news())) {
      // No note has seen the whole. If it had ended, the alerts of its open part end in its favour.
      whole =
          held != null && known.resolvedMs() != 0
              ? known.recurredAt(nowMs, clock, true)
              : known.renewedAt(nowMs, clock);
    }
    boolean carriesOn = known.covered().times().intersects(fresh.fromMs() - 1, fresh.fromMs());
    if (known.covered().times().intersects(span.fromMs(), span.toMs() - 1)) {
      whole = whole.including(carriesOn ? fresh : found(fresh, ""));
    } else {
      // The place may have moved. A node that heard this shard first gave the breach this id.
      Incident part = found(fresh, fresh.id());
      whole = archive.underOneId(whole.including(part), part, FIRST_FOUND.compare(part, known) < 0);
    }
    boolean samePieces = !collectedAgain && !knownPieces.isEmpty();
    keep(new Open(whole, samePieces ? knownPieces : pieces), over, nowMs);
  }

  private static Incident found(Incident fresh, String id) {
    return with(fresh, new Covered.Finding(fresh.fromMs(), fresh.foundMs(), id));
  }

  private static Incident with(Incident breach, Covered.Finding finding) {
    return breach.covering(breach.covered().with(finding), breach.possibleRegions());
  }

  /**
   * The part of a breach that the given Violations make up. An id stays with the finding that it
   * was given for, so a part that was once an incident becomes that one again.
   */
  private Incident partOf(Incident whole, RangeSet within, long nowMs) {
    long fromMs = within.first(0);
    Incident part = whole.over(fromMs, within.max() + 1);
    if (!within.contains(part.grounds().atMs())) {
      part = part.on(part.grounds().at(fromMs));
    }
    List<Covered.Finding> findings = part.covered().findings();
    if (findings.stream().anyMatch(one -> one.id().equals(whole.id()))) {
      findings.forEach(one -> archive.redirect(one.id(), whole));
      return part.with(part.course().withKinUntil(nowMs));
    }
    Covered.Finding first =
        Collections.min(
            findings,
            Comparator.comparing((Covered.Finding one) -> one.id().isEmpty())
                .thenComparingLong(Covered.Finding::foundMs));
    String id =
        first.id().isEmpty()
            ? whole.idOfPart(fromMs, other -> archive.has(whole.kind(), other))
            : first.id();
    Incident own =
        with(part, new Covered.Finding(first.fromMs(), first.foundMs(), id))
            .splitOff(id, first.foundMs(), nowMs);
    archive.forget(own);
    findings.forEach(one -> archive.redirect(one.id(), own));
    return own;
  }

  /** Takes the close calls that have become a part of the open breach at their place. */
  void adopt(Incident closeCalls) {
    open.computeIfPresent(
        closeCalls.ruleAndPlace(),
        (_, held) -> new Open(held.incident().withNotesOf(closeCalls), held.pieces()));
  }

  /**
   * A page covers a breach for as long as it goes on, without a break and with some of the same
   * agents. A note covers only the agents and the collections that there were when it was made.
   */
  private static Incident withNewsOf(
      Incident fresh, Incident known, boolean collectedAgain, long clearedMs, NewsClock clock) {
    Covered covered = known.covered();
    boolean newAgent = !covered.hasAgentsOf(fresh.covered());
    boolean resolved = known.resolvedMs() != 0;
    boolean goesOn =
        covered.times().intersects(fresh.fromMs() - 1, fresh.toMs())
            && (!newAgent || covered.sharesAgentsWith(fresh.covered()));
    if (resolved ? newAgent || !covered.hasTimesOf(fresh.covered()) : !goesOn) {
      boolean afterClear = resolved || (known.toMs() < clearedMs && clearedMs <= fresh.fromMs());
      return known.recurredAt(fresh.foundMs(), clock, afterClear).ledBy(fresh);
    }
    return newAgent || collectedAgain
        ? known.renewedAt(fresh.foundMs(), clock).ledBy(fresh)
        : known;
  }

  private void keep(Open breach, boolean over, long nowMs) {
    Incident incident = breach.incident();
    if (incident.resolvedMs() != 0) {
      archive.put(incident);
    } else if (over) {
      archive.put(incident.resolvedAt(nowMs));
    } else {
      open.put(incident.ruleAndPlace(), breach);
    }
  }

  /**
   * Takes a Clear. The first one ends a breach. One that has come back flickers, and ends only when
   * it has stayed away.
   */
  void cleared(String rule, String place, long clearToMs, long endsMs, long nowMs) {
    List<String> key = List.of(rule, place);
    clearedToMs.merge(key, clearToMs, Math::max);
    Open held = open.get(key);
    if (held == null || clearToMs <= held.incident().fromMs()) {
      return;
    }
    RangeSet broken = held.incident().covered().times();
    RangeSet later = broken.within(clearToMs, Long.MAX_VALUE);
    RangeSet earlier = broken.minus(later);
    long quietToMs = earlier.max() + 1 + QUIET_MS;
    if (later.isEmpty()) {
      boolean flickers = held.incident().course().returnedMs() != 0;
      if (flickers && clearToMs <= quietToMs && clearToMs < endsMs) {
        return;
      }
      open.remove(key);
    } else if (later.first(0) > quietToMs) {
      open.put(key, new Open(partOf(held.incident(), later, nowMs), held.pieces()));
    } else {
      return;
    }
    archive.put(partOf(held.incident(), earlier, nowMs).resolvedAt(nowMs));
  }

  /** Takes the start of any record of the place, which may have been removed and added again. */
  void reached(List<String> ruleAndPlace, long fromMs, long nowMs) {
    Open held = open.get(ruleAndPlace);
    if (held != null && places.removedMs(held.incident()) <= fromMs) {
      open.remove(ruleAndPlace);
      archive.put(endedByRemoval(held.incident()));
    } else if (held != null
        && places.isForeign(ruleAndPlace)
        && held.incident().toMs() + QUIET_MS < fromMs) {
      // Nodes hear of the owner's Clears at different times, and must still give the same ids.
      open.remove(ruleAndPlace);
      archive.put(held.incident().resolvedAt(nowMs));
    }
  }

  private Incident endedByRemoval(Incident breach) {
    return breach.resolvedAt(Math.max(places.removedMs(breach), breach.course().newsMs()));
  }

  private static boolean areAllNew(List<EventRange> pieces, List<EventRange> known) {
    return !known.isEmpty()
        && pieces.stream().noneMatch(piece -> known.stream().anyMatch(old -> overlap(piece, old)));
  }

  private static boolean overlap(EventRange one, EventRange other) {
    return one.agent() == other.agent()
        && one.first() <= other.last()
        && other.first() <= one.last();
  }

  void write(SavedBook.Builder book) {
    open.values()
        .forEach(
            held ->
                book.addBreachesBuilder()
                    .setIncident(IncidentCodec.encode(held.incident()))
                    .addAllPieces(held.pieces().stream().map(IncidentCodec::encode).toList()));
    clearedToMs.forEach(
        (key, toMs) ->
            book.addClearedBuilder().setRule(key.getFirst()).setPlace(key.getLast()).setToMs(toMs));
  }

  void restore(SavedBook book) {
    for (SavedBook.Breach saved : book.getBreachesList()) {
      Incident breach = IncidentCodec.decode(saved.getIncident());
      open.put(
          breach.ruleAndPlace(),
          new Open(breach, saved.getPiecesList().stream().map(IncidentCodec::decode).toList()));
    }
    book.getClearedList()
        .forEach(one -> clearedToMs.put(List.of(one.getRule(), one.getPlace()), one.getToMs()));
  }
}
