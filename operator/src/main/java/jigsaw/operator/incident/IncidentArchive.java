package jigsaw.operator.incident;

import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The incidents that wait for no evidence. Those of one subject that lie close together are one.
 */
final class IncidentArchive {
  /** Of each kind, only so many are kept besides those that are open. */
  private static final int MOST_CLOSED = 10_000;

  /** Memory is bounded even if nobody ever acknowledges anything. */
  private static final int MOST_IN_ALL = 100_000;

  /**
   * A node that hears every shard takes no record before one that was decided this much earlier.
   */
  private static final long MOST_OVERTAKEN_MS = 5000;

  /** For each kind, by id, oldest first. */
  private final Map<Incident.Kind, LinkedHashMap<String, Incident>> byKind =
      new EnumMap<>(Incident.Kind.class);

  /** For each subject, by start; without the merged ones. */
  private final Map<List<Object>, NavigableMap<Long, Incident>> bySubject = new HashMap<>();

  Stream<Incident> incidents() {
    return byKind.values().stream().flatMap(ofKind -> ofKind.values().stream());
  }

  /** Has an id that was merged lead to another whole. */
  void redirect(String id, Incident whole) {
    ofKind(whole.kind())
        .computeIfPresent(id, (_, part) -> part.mergedInto(whole, part.resolvedMs()));
  }

  boolean has(Incident.Kind kind, String id) {
    return ofKind(kind).containsKey(id);
  }

  boolean hasAny(Incident.Kind kind) {
    return byKind.containsKey(kind) && !ofKind(kind).isEmpty();
  }

  void put(Incident incident) {
    SequencedMap<String, Incident> ofKind = ofKind(incident.kind());
    unlist(ofKind.put(incident.id(), incident));
    if (!incident.isMerged()) {
      bySubject
          .computeIfAbsent(incident.subject(), _ -> new TreeMap<>())
          .put(incident.fromMs(), incident);
    }
    if (ofKind.size() > MOST_IN_ALL) {
      unlist(ofKind.pollFirstEntry().getValue());
    }
  }

  /** Takes out those that are {@link #near}. */
  List<Incident> takeNear(Incident incident, long gapMs) {
    List<Incident> near = near(incident, gapMs);
    near.forEach(this::forget);
    return near;
  }

  /** Those of the incident's subject that lie within the gap of it, first found first. */
  List<Incident> near(Incident incident, long gapMs) {
    return near(incident.subject(), incident.fromMs() - gapMs, incident.toMs() + gapMs);
  }

  List<Incident> near(List<Object> subject, long fromMs, long toMs) {
    NavigableMap<Long, Incident> ofSubject = bySubject.get(subject);
    if (ofSubject == null) {
      return List.of();
    }
    return ofSubject.headMap(toMs, true).reversed().values().stream()
        .takeWhile(held -> held.toMs() >= fromMs)
        .sorted(Comparator.comparingLong(Incident::foundMs))
        .toList();
  }

  /**
   * Joins incidents that are not in the archive. The one that was found first goes on, with the
   * others' evidence and notes, and their ids are kept to lead to it.
   */
  Incident join(List<Incident> parts, long nowMs) {
    Incident whole = Collections.min(parts, Comparator.comparingLong(Incident::foundMs));
    for (Incident part : parts) {
      if (!part.id().equals(whole.id())) {
        put(part.mergedInto(whole, nowMs));
        whole = whole.including(part).withNotesOf(part);
        whole = whole.with(whole.course().countingFrom(part.course()));
      }
    }
    return whole;
  }

  /**
   * Another node may have heard the latest part first, from another shard, and given the whole its
   * id. So the id of the part that was decided first goes on, and the other leads to it.
   *
   * @param whole with that part, and not in the archive
   */
  Incident underFirstId(Incident whole, Incident part) {
    return part.foundMs() - whole.foundMs() > MOST_OVERTAKEN_MS
        ? whole
        : underOneId(whole, part, part.foundMs() < whole.foundMs());
  }

  /** The same, however far apart they were decided. {@code first} says whose id goes on. */
  Incident underOneId(Incident whole, Incident part, boolean first) {
    Incident kept = first ? whole.foundAs(part) : whole;
    if (part.id().equals(whole.id())) {
      return kept;
    }
    Incident other = first ? whole : part;
    put(other.mergedInto(kept, other.foundMs()));
    return kept.withNotesOf(other);
  }

  /** Forgets the oldest of these closed ones, which come newest first, with the parts of each. */
  void forgetOldest(List<Incident> closed) {
    Map<Incident.Kind, Integer> counts = new EnumMap<>(Incident.Kind.class);
    Set<String> old = new HashSet<>();
    for (Incident incident : closed) {
      if (!incident.isMerged() && counts.merge(incident.kind(), 1, Integer::sum) > MOST_CLOSED) {
        old.add(incident.id());
      }
    }
    closed.stream()
        .filter(one -> old.contains(one.id()) || old.contains(one.course().mergedInto()))
        .forEach(this::forget);
  }

  void forget(Incident incident) {
    unlist(ofKind(incident.kind()).remove(incident.id()));
  }

  private void unlist(@Nullable Incident incident) {
    if (incident != null) {
      bySubject.computeIfPresent(
          incident.subject(),
          (_, ofSubject) -> {
            ofSubject.remove(incident.fromMs(), incident);
            return ofSubject.isEmpty() ? null : ofSubject;
          });
    }
  }

  private SequencedMap<String, Incident> ofKind(Incident.Kind kind) {
    return byKind.computeIfAbsent(kind, _ -> new LinkedHashMap<>());
  }
}
