package jigsaw.operator.incident;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
   * @param broken the milliseconds of its Violations, between which windows may be Unknown
   * @param pieces at a site, the collections for which it was last raised
   */
  private record Open(Incident incident, long firstMs, RangeSet broken, List<EventRange> pieces) {
    /** The part of it that the given Violations make up. */
    Open part(RangeSet within, long nowMs) {
      long fromMs = within.first(0);
      long toMs = within.max() + 1;
      if (within.contains(firstMs)) {
        return new Open(incident.over(fromMs, toMs), firstMs, within, pieces);
      }
      Incident other =
          Incident.opened(
              incident.kind(),
              incident.rule(),
              incident.place(),
              incident.regions(),
              fromMs,
              toMs,
              incident.grounds().at(fromMs),
              nowMs);
      return new Open(other, fromMs, within, pieces);
    }
  }

  private final IncidentArchive archive;
  private final Map<List<String>, Open> open = new LinkedHashMap<>();

  /** The end of each place's latest Clear. */
  private final Map<List<String>, Long> clearedToMs = new HashMap<>();

  Breaches(IncidentArchive archive) {
    this.archive = archive;
  }

  Stream<Incident> incidents() {
    return open.values().stream().map(Open::incident);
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
    boolean over =
        fresh.toMs() < clearedToMs.getOrDefault(key, 0L)
            && (held == null || fresh.toMs() + QUIET_MS < held.incident().fromMs());
    if (over) {
      Incident first = near.isEmpty() ? fresh.resolvedAt(nowMs) : near.getFirst();
      archive.put(archive.merge(first, near, nowMs).including(fresh));
      return;
    }
    if (held == null) {
      Incident first = near.isEmpty() ? fresh : near.getFirst().renewedAt(nowMs);
      held = new Open(first, first.fromMs(), new RangeSet(), pieces);
    } else if (fresh.toMs() > held.incident().toMs() && areAllNew(pieces, held.pieces())) {
      Incident renewed = held.incident().renewedAt(nowMs).on(fresh.grounds());
      held = new Open(renewed, held.firstMs(), held.broken(), pieces);
    }
    RangeSet broken = held.broken();
    Stream.concat(near.stream(), Stream.of(fresh))
        .forEach(part -> broken.add(part.fromMs(), part.toMs() - 1));
    Incident whole = archive.merge(held.incident(), near, nowMs).including(fresh);
    open.put(
        key,
        new Open(whole, held.firstMs(), broken, held.pieces().isEmpty() ? pieces : held.pieces()));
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
    RangeSet later = held.broken().within(clear.toMs(), Long.MAX_VALUE);
    RangeSet earlier = held.broken().minus(later);
    long quietToMs = earlier.max() + 1 + QUIET_MS;
    if (later.isEmpty()) {
      boolean flickers = held.incident().course().reopenings() > 0;
      if (flickers && clear.toMs() <= quietToMs && clear.toMs() < endsMs) {
        return;
      }
      open.remove(key);
    } else if (later.first(0) > quietToMs) {
      open.put(key, held.part(later, nowMs));
    } else {
      return;
    }
    archive.put(held.part(earlier, nowMs).incident().resolvedAt(nowMs));
  }

  void endAllBut(Set<List<String>> rulesAndPlaces, long nowMs) {
    open.forEach(
        (key, held) -> {
          if (!rulesAndPlaces.contains(key)) {
            archive.put(held.incident().resolvedAt(nowMs));
          }
        });
    open.keySet().retainAll(rulesAndPlaces);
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
          held.broken().write(to.varint(held.firstMs()));
          to.list(held.pieces(), EventRange::write);
        });
    out.list(
        clearedToMs.entrySet(),
        (entry, to) ->
            to.text(entry.getKey().getFirst())
                .text(entry.getKey().getLast())
                .varint(entry.getValue()));
  }

  void restore(ByteReader in, int version) {
    for (int left = in.count(); left > 0; left--) {
      Open held =
          new Open(
              Incident.read(in, version),
              in.varint(),
              RangeSet.read(in),
              version > 1 ? in.list(EventRange::read) : List.of());
      open.put(held.incident().ruleAndPlace(), held);
    }
    for (int left = version > 1 ? in.count() : 0; left > 0; left--) {
      clearedToMs.put(List.of(in.text(), in.text()), in.varint());
    }
  }
}
