package jigsaw.operator.incident;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;

/**
 * The breaches that no Clear has ended yet, one at most for each rule and place. Two Violations are
 * one breach unless they are more than {@link #QUIET_MS} apart with a Clear between them.
 */
final class Breaches {
  static final long QUIET_MS = 120_000;

  /**
   * A breach so far.
   *
   * @param firstMs the window that named it, with which the id stays if a late Clear splits it
   * @param pieces at a site, the collections for which it was last raised
   */
  private record Open(Incident incident, long firstMs, List<EventRange> pieces) {
    /** The part of it that the given Violations make up. */
    Open part(RangeSet within, IncidentArchive archive, long nowMs) {
      long fromMs = within.first(0);
      long toMs = within.max() + 1;
      Incident part = incident.over(fromMs, toMs);
      if (!within.contains(part.grounds().atMs())) {
        part = part.on(part.grounds().at(fromMs));
      }
      if (within.contains(firstMs)) {
        return new Open(part, firstMs, pieces);
      }
      Incident other =
          Incident.opened(
              incident.kind(),
              incident.rule(),
              incident.place(),
              incident.regions(),
              fromMs,
              toMs,
              part.grounds(),
              nowMs);
      // Under an id that has been used, its alerts would be taken for repeats.
      if (archive.has(other) || other.id().equals(incident.id())) {
        other = other.splitFrom(incident);
      }
      return new Open(other.including(part), fromMs, pieces);
    }
  }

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
   */
  void violated(Incident fresh, List<EventRange> pieces) {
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
      keep(new Open(fresh, fresh.fromMs(), pieces), over, nowMs);
      return;
    }
    if (held == null) {
      held = new Open(near.getFirst(), near.getFirst().fromMs(), List.of());
    }
    Incident known = archive.merge(held.incident(), near, nowMs);
    boolean collectedAgain = fresh.toMs() > known.toMs() && areAllNew(pieces, held.pieces());
    Incident whole = withNewsOf(fresh, known, collectedAgain, clearedMs).including(fresh);
    boolean samePieces = !collectedAgain && !held.pieces().isEmpty();
    keep(new Open(whole, held.firstMs(), samePieces ? held.pieces() : pieces), over, nowMs);
  }

  /**
   * A page covers a breach for as long as it goes on, without a break and with some of the same
   * agents. A note covers only the agents and the collections that there were when it was made.
   */
  private static Incident withNewsOf(
      Incident fresh, Incident known, boolean collectedAgain, long clearedMs) {
    Covered covered = known.covered();
    boolean newAgent = !covered.hasAgentsOf(fresh.covered());
    boolean resolved = known.resolvedMs() != 0;
    boolean goesOn =
        covered.times().intersects(fresh.fromMs() - 1, fresh.toMs())
            && (!newAgent || covered.sharesAgentsWith(fresh.covered()));
    if (resolved ? newAgent || !covered.hasTimesOf(fresh.covered()) : !goesOn) {
      boolean afterClear = resolved || (known.toMs() < clearedMs && clearedMs <= fresh.fromMs());
      return known.recurredAt(fresh.foundMs(), afterClear).ledBy(fresh);
    }
    return newAgent || collectedAgain ? known.renewedAt(fresh.foundMs()).ledBy(fresh) : known;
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
  void cleared(String rule, String place, Verdict clear, long endsMs, long nowMs) {
    List<String> key = List.of(rule, place);
    clearedToMs.merge(key, clear.toMs(), Math::max);
    Open held = open.get(key);
    if (held == null || clear.toMs() <= held.incident().fromMs()) {
      return;
    }
    RangeSet broken = held.incident().covered().times();
    RangeSet later = broken.within(clear.toMs(), Long.MAX_VALUE);
    RangeSet earlier = broken.minus(later);
    long quietToMs = earlier.max() + 1 + QUIET_MS;
    if (later.isEmpty()) {
      boolean flickers = held.incident().course().returnedMs() != 0;
      if (flickers && clear.toMs() <= quietToMs && clear.toMs() < endsMs) {
        return;
      }
      open.remove(key);
    } else if (later.first(0) > quietToMs) {
      open.put(key, held.part(later, archive, nowMs));
    } else {
      return;
    }
    archive.put(held.part(earlier, archive, nowMs).incident().resolvedAt(nowMs));
  }

  /** Takes the start of any record of the place, which may have been removed and added again. */
  void reached(List<String> ruleAndPlace, long fromMs) {
    Open held = open.get(ruleAndPlace);
    if (held != null && places.removedMs(held.incident()) <= fromMs) {
      open.remove(ruleAndPlace);
      archive.put(endedByRemoval(held.incident()));
    }
  }

  private Incident endedByRemoval(Incident breach) {
    long newsMs = Math.max(breach.foundMs(), breach.course().renewedMs());
    return breach.resolvedAt(Math.max(places.removedMs(breach), newsMs));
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

  void write(ByteWriter out) {
    out.list(
        open.values(),
        (held, to) -> {
          held.incident().write(to);
          to.varint(held.firstMs()).list(held.pieces(), EventRange::write);
        });
    out.list(
        clearedToMs.entrySet(),
        (entry, to) ->
            to.text(entry.getKey().getFirst())
                .text(entry.getKey().getLast())
                .varint(entry.getValue()));
  }

  void restore(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      Open held = new Open(Incident.read(in), in.varint(), in.list(EventRange::read));
      open.put(held.incident().ruleAndPlace(), held);
    }
    for (int left = in.count(); left > 0; left--) {
      clearedToMs.put(List.of(in.text(), in.text()), in.varint());
    }
  }
}
