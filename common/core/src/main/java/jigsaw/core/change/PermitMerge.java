package jigsaw.core.change;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;

/**
 * Makes a plan's edits to a place's permits. Who holds a permit, when it begins and when it ends
 * are three fields.
 *
 * @param fromMs the plan's time. Nothing before it is in the result
 */
record PermitMerge(long fromMs) {
  List<Permit> of(Versions<List<Permit>> permits) {
    Map<Permit, List<String>> holdersByTimes = new LinkedHashMap<>();
    for (Versions<List<Permit>> named : apart(permits, one -> List.of(one.name())).values()) {
      Set<String> first = grouped(named.found(), Permit::agents).keySet();
      Versions<List<Permit>> others =
          named.of(
              rows ->
                  rows.stream().filter(row -> !Collections.disjoint(first, row.agents())).toList());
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

  /** A holder that either side has added for the same times as the others follows their edits. */
  private Versions<List<Permit>> withOthersPast(
      Versions<List<Permit>> own, Versions<List<Permit>> others) {
    if (!own.found().isEmpty() || others.found().isEmpty()) {
      return own;
    }
    boolean isPlanned = !own.planned().isEmpty();
    List<Permit> given = isPlanned ? own.planned() : own.present();
    if (others
        .all()
        .noneMatch(rows -> endOf(rows) == endOf(given) && timesOf(rows).equals(timesOf(given)))) {
      return own;
    }
    return new Versions<>(
        others.found(), isPlanned ? given : others.planned(), isPlanned ? others.present() : given);
  }

  private static long endOf(List<Permit> rows) {
    return rows.stream().mapToLong(Permit::toMs).max().orElse(0);
  }

  /** One that either side has taken off stays off. */
  private List<Permit> ofHolder(Versions<List<Permit>> held) {
    Versions<Long> endMs = held.of(PermitMerge::endOf);
    boolean isEnded = endMs.present() < endMs.found() && endMs.present() <= fromMs;
    boolean isToEnd = held.planned().isEmpty() && !held.found().isEmpty();
    return isEnded || isToEnd ? List.of() : ofTimes(held.of(this::timesOf));
  }

  private List<Permit> ofTimes(Versions<List<Permit>> times) {
    if (times.all().anyMatch(all -> all.size() != 1)) {
      return times.merged(all -> all);
    }
    Versions<Permit> one = times.of(List::getFirst);
    return new Permit(
            one.planned().name(), List.of(), one.merged(Permit::fromMs), one.merged(Permit::toMs))
        .cutTo(fromMs, Mission.NO_END).stream().toList();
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
