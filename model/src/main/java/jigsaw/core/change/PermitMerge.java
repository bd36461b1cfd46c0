package jigsaw.core.change;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;

/**
 * Makes a plan's edits to a place's permits. Who holds a permit, and when each of their shifts
 * begins and ends, are fields of their own.
 *
 * @param fromMs the plan's time. Nothing before it is in the result
 */
record PermitMerge(long fromMs) {
  List<Permit> of(Versions<List<Permit>> permits) {
    Map<Permit, List<String>> holdersByTimes = new LinkedHashMap<>();
    for (Versions<List<Permit>> named : apart(permits, one -> List.of(one.name())).values()) {
      if (isTakenOff(named)) {
        continue;
      }
      List<Versions<List<Permit>>> others = firstHoldersOf(named);
      apart(named, Permit::agents)
          .forEach(
              (holder, held) -> {
                for (Permit times : ofHolder(withOthersPast(held, others))) {
                  holdersByTimes.computeIfAbsent(times, _ -> new ArrayList<>()).add(holder);
                }
              });
    }
    return holdersByTimes.entrySet().stream()
        .map(one -> heldBy(one.getValue(), one.getKey()))
        .toList();
  }

  /** Each one's rows. Where all of them are off, their successors' rows stand for theirs. */
  private List<Versions<List<Permit>>> firstHoldersOf(Versions<List<Permit>> named) {
    Set<String> first = grouped(named.found(), Permit::agents).keySet();
    return first.stream()
        .map(
            holder ->
                named.of(
                    rows ->
                        isEndedIn(rowsOf(first, rows), named.found())
                            ? rows
                            : rowsOf(Set.of(holder), rows)))
        .toList();
  }

  private static List<Permit> rowsOf(Set<String> holders, List<Permit> rows) {
    return rows.stream().filter(row -> !Collections.disjoint(holders, row.agents())).toList();
  }

  /** Whether these rows have been cut short, and are over by the plan's time. */
  private boolean isEndedIn(List<Permit> rows, List<Permit> found) {
    return endOf(rows) < endOf(found) && endOf(rows) <= fromMs;
  }

  /**
   * A holder that either side has added follows the edits of those who have the same times and
   * stay, if they are all edited alike.
   */
  private Versions<List<Permit>> withOthersPast(
      Versions<List<Permit>> own, List<Versions<List<Permit>>> others) {
    if (!own.found().isEmpty()) {
      return own;
    }
    boolean isPlanned = !own.planned().isEmpty();
    List<Permit> given = isPlanned ? own.planned() : own.present();
    List<Versions<List<Permit>>> alike =
        others.stream()
            .filter(other -> !isTakenOff(other))
            .filter(other -> other.all().anyMatch(rows -> haveSameTimes(rows, given)))
            .map(
                other ->
                    new Versions<>(
                        other.found(),
                        isPlanned ? given : other.planned(),
                        isPlanned ? other.present() : given))
            .toList();
    return alike.stream().map(this::ofHolder).distinct().count() == 1 ? alike.getFirst() : own;
  }

  private boolean haveSameTimes(List<Permit> some, List<Permit> others) {
    return endOf(some) == endOf(others) && timesOf(some).equals(timesOf(others));
  }

  private static long endOf(List<Permit> rows) {
    return rows.stream().mapToLong(Permit::toMs).max().orElse(0);
  }

  /** One that either side has taken off stays off. */
  private List<Permit> ofHolder(Versions<List<Permit>> held) {
    if (isTakenOff(held)) {
      return List.of();
    }
    List<Permit> whole = ofBothEnds(held).orElse(List.of());
    return whole.isEmpty()
        ? Permit.joined(shiftsOf(held).flatMap(shift -> ofShift(shift).stream()).toList())
        : whole;
  }

  private boolean isTakenOff(Versions<List<Permit>> held) {
    return isEndedIn(held.present(), held.found())
        || (held.planned().isEmpty() && !held.found().isEmpty());
  }

  /** Rows that overlap, in whichever versions, are of one shift. */
  private static Stream<Versions<List<Permit>>> shiftsOf(Versions<List<Permit>> held) {
    List<Permit> all = held.all().flatMap(List::stream).map(row -> heldBy(List.of(), row)).toList();
    return Permit.joined(all).stream()
        .map(
            shift ->
                held.of(
                    rows ->
                        rows.stream()
                            .filter(row -> row.overlaps(shift.fromMs(), shift.toMs()))
                            .toList()));
  }

  private List<Permit> ofShift(Versions<List<Permit>> shift) {
    return isTakenOff(shift) ? List.of() : ofBothEnds(shift).orElseGet(() -> ofEachInstant(shift));
  }

  /** Empty unless each version has one span. */
  private Optional<List<Permit>> ofBothEnds(Versions<List<Permit>> held) {
    Versions<List<Permit>> times = held.of(this::timesOf);
    if (times.all().anyMatch(all -> all.size() != 1)) {
      return Optional.empty();
    }
    Versions<Permit> one = times.of(List::getFirst);
    Permit merged =
        new Permit(
            one.planned().name(), List.of(), one.merged(Permit::fromMs), one.merged(Permit::toMs));
    return Optional.of(timesOf(List.of(merged)));
  }

  /** The present times, with those that the plan adds and without those that it takes away. */
  private List<Permit> ofEachInstant(Versions<List<Permit>> shift) {
    Versions<RangeSet> instants =
        shift.of(
            rows -> {
              RangeSet all = new RangeSet();
              timesOf(rows).forEach(row -> all.add(row.fromMs(), row.toMs() - 1));
              return all;
            });
    RangeSet merged = instants.present().minus(instants.found().minus(instants.planned()));
    merged.addAll(instants.planned().minus(instants.found()));
    String name = shift.all().flatMap(List::stream).findAny().orElseThrow().name();
    return IntStream.range(0, merged.rangeCount())
        .mapToObj(i -> new Permit(name, List.of(), merged.first(i), merged.last(i) + 1))
        .toList();
  }

  private List<Permit> timesOf(List<Permit> permits) {
    return Permit.joined(
        permits.stream()
            .flatMap(one -> heldBy(List.of(), one).cutTo(fromMs, Mission.NO_END).stream())
            .toList());
  }

  private static Permit heldBy(List<String> holders, Permit permit) {
    return new Permit(permit.name(), holders, permit.fromMs(), permit.toMs());
  }

  /** By each key that any version has, the permits with that key. */
  private static Map<String, Versions<List<Permit>>> apart(
      Versions<List<Permit>> permits, Function<Permit, List<String>> keysOf) {
    Versions<Map<String, List<Permit>>> byKey = permits.of(all -> grouped(all, keysOf));
    Map<String, Versions<List<Permit>>> apart = new LinkedHashMap<>();
    byKey
        .all()
        .flatMap(all -> all.keySet().stream())
        .forEach(key -> apart.put(key, byKey.of(all -> all.getOrDefault(key, List.of()))));
    return apart;
  }

  private static Map<String, List<Permit>> grouped(
      List<Permit> permits, Function<Permit, List<String>> keysOf) {
    Map<String, List<Permit>> byKey = new LinkedHashMap<>();
    for (Permit one : permits) {
      keysOf.apply(one).forEach(key -> byKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(one));
    }
    return byKey;
  }
}
