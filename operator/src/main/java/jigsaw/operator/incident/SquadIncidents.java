package jigsaw.operator.incident;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Joins what several shards have found of one squad. Nodes hear the shards in different orders, so
 * each shard's part is kept apart, and the whole has the id of the part that was found first.
 */
final class SquadIncidents {
  /** A squad's losses this close together are one incident. */
  static final long LOST_GAP_MS = 300_000;

  private SquadIncidents() {}

  /** The same incidents, with each later part merged into its first. */
  static Stream<Incident> joined(List<Incident> all) {
    if (all.stream().allMatch(one -> one.shard() == 0)) {
      return all.stream();
    }
    return Stream.concat(
        all.stream().filter(one -> !isPart(one)),
        all.stream()
            .filter(SquadIncidents::isPart)
            .sorted(Comparator.comparingLong(SquadIncidents::beginsMs))
            .collect(Collectors.groupingBy(one -> List.of(one.kind(), one.place())))
            .values()
            .stream()
            .flatMap(parts -> overlapping(parts).stream())
            .flatMap(SquadIncidents::join));
  }

  /** Such a wait is forgotten if it ends now, so it must lend its id to no other. */
  static boolean isFleeting(Incident incident) {
    return incident.kind() == Incident.Kind.BLOCKED
        && incident.waitedMs() < IncidentBook.LEAST_WAIT_MS / 2;
  }

  private static boolean isPart(Incident incident) {
    return incident.isOfSquad() && !incident.isMerged() && !isFleeting(incident);
  }

  private static List<List<Incident>> overlapping(List<Incident> inOrder) {
    List<List<Incident>> groups = new ArrayList<>();
    long reachedMs = -1;
    for (Incident part : inOrder) {
      if (beginsMs(part) > reachedMs) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(part);
      reachedMs = Math.max(reachedMs, endsMs(part));
    }
    return groups;
  }

  private static long beginsMs(Incident part) {
    return part.kind() == Incident.Kind.LOST ? part.fromMs() : part.foundMs();
  }

  private static long endsMs(Incident part) {
    if (part.kind() == Incident.Kind.LOST) {
      return part.toMs() + LOST_GAP_MS;
    }
    return part.resolvedMs() == 0 ? Long.MAX_VALUE : part.resolvedMs() - 1;
  }

  private static Stream<Incident> join(List<Incident> parts) {
    parts.sort(Comparator.comparingLong(Incident::foundMs).thenComparing(Incident::id));
    Incident first = parts.getFirst();
    List<Incident> later = parts.subList(1, parts.size());
    Incident whole = first;
    for (Incident part : later) {
      boolean news =
          part.kind() == Incident.Kind.LOST
              && (whole.lacksAgentsOf(part) || !whole.covered().hasTimesOf(part.covered()));

      long resolvedMs =
          whole.resolvedMs() == 0 || part.resolvedMs() == 0
              ? 0
              : Math.max(whole.resolvedMs(), part.resolvedMs());
      if (news) {
        News all = whole.course().news().followedBy(part.course().news());
        whole = whole.with(whole.course().renewedAt(part.course().newsMs(), all));
      }
      whole =
          whole.including(part).withNotesOf(part).having(part.waitedMs()).resolvedAt(resolvedMs);
    }
    return Stream.concat(
        Stream.of(whole), later.stream().map(part -> part.mergedInto(first, part.foundMs())));
  }
}
