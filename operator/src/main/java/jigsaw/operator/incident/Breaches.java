package jigsaw.operator.incident;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Verdict;

/** The breaches that no Clear has ended yet, one at most for each rule and place. */
final class Breaches {
  /**
   * A breach so far.
   *
   * @param firstMs the window that named it, with which the id stays if a late Clear splits it
   * @param broken the milliseconds of its Violations, between which windows may be Unknown
   */
  private record Open(Incident incident, long firstMs, RangeSet broken) {}

  private final Map<List<String>, Open> open = new LinkedHashMap<>();

  Stream<Incident> incidents() {
    return open.values().stream().map(Open::incident);
  }

  /** Takes a Violation, given as the incident that it would open. */
  void violated(Incident fresh) {
    List<String> key = List.of(fresh.rule(), fresh.place());
    Open held = open.getOrDefault(key, new Open(fresh, fresh.fromMs(), new RangeSet()));
    held.broken().add(fresh.fromMs(), fresh.toMs() - 1);
    open.put(key, part(held, held.broken(), fresh.foundMs()));
  }

  /** Takes a Clear, and returns the incident that it ends, if any. */
  Optional<Incident> cleared(String rule, String place, Verdict clear, long nowMs) {
    List<String> key = List.of(rule, place);
    Open held = open.get(key);
    if (held == null || clear.toMs() <= held.incident().fromMs()) {
      return Optional.empty();
    }
    RangeSet later = held.broken().within(clear.toMs(), Long.MAX_VALUE);
    if (later.isEmpty()) {
      open.remove(key);
    } else {
      open.put(key, part(held, later, nowMs));
    }
    return Optional.of(part(held, held.broken().minus(later), nowMs).incident().resolvedAt(nowMs));
  }

  List<Incident> endAllBut(Set<List<String>> rulesAndPlaces, long nowMs) {
    List<Incident> ended =
        open.entrySet().stream()
            .filter(entry -> !rulesAndPlaces.contains(entry.getKey()))
            .map(entry -> entry.getValue().incident().resolvedAt(nowMs))
            .toList();
    open.keySet().retainAll(rulesAndPlaces);
    return ended;
  }

  private static Open part(Open whole, RangeSet broken, long nowMs) {
    Incident was = whole.incident();
    long fromMs = broken.first(0);
    long toMs = broken.max() + 1;
    return broken.contains(whole.firstMs())
        ? new Open(was.over(fromMs, toMs), whole.firstMs(), broken)
        : new Open(
            Incident.opened(
                was.kind(), was.rule(), was.place(), was.regions(), fromMs, toMs, nowMs),
            fromMs,
            broken);
  }

  void write(ByteWriter out) {
    out.list(
        open.values(),
        (held, to) -> {
          held.incident().write(to);
          held.broken().write(to.varint(held.firstMs()));
        });
  }

  void restore(ByteReader in) {
    for (Open held :
        in.list(from -> new Open(Incident.read(from), from.varint(), RangeSet.read(from)))) {
      open.put(List.of(held.incident().rule(), held.incident().place()), held);
    }
  }
}
