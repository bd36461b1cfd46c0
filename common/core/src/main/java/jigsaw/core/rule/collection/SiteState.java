package jigsaw.core.rule.collection;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Span;
import jigsaw.core.spec.Unicode;
import jigsaw.core.verdict.EventRange;
import org.jspecify.annotations.Nullable;

/** A site's sightings of each kind, by time: at most two in a window. */
final class SiteState implements PlaceState {
  private static final long NO_INSTANT = -1;

  private final CollectionRule rule;
  private final Mission mission;
  private final List<NavigableMap<Long, Sighting>> kinds = new ArrayList<>();

  SiteState(CollectionRule rule) {
    this.rule = rule;
    this.mission = rule.mission();
    rule.spec().kinds().forEach(_ -> kinds.add(new TreeMap<>()));
  }

  @Override
  public void merge(Fact fact, Span changed) {
    Sightings sightings = (Sightings) fact;
    add(kinds.get(sightings.kind()), sightings.first(), changed);
    add(kinds.get(sightings.kind()), sightings.last(), changed);
  }

  @Override
  public boolean knows(Fact fact) {
    Sightings sightings = (Sightings) fact;
    NavigableMap<Long, Sighting> held = kinds.get(sightings.kind());
    return covers(held, sightings.first().timeMs()) && covers(held, sightings.last().timeMs());
  }

  /** Whether the sightings on either side of the time are no more than a lookback apart. */
  private boolean covers(NavigableMap<Long, Sighting> held, long timeMs) {
    Long later = held.ceilingKey(timeMs);
    Long earlier = later == null ? null : held.floorKey(timeMs);
    return earlier != null && later != null && later <= rule.lastAffectedMs(earlier);
  }

  @Override
  public @Nullable Finding judge(long window) {
    long instantMs = firstInstantWithAll(kinds, mission.startOf(window), mission.endOf(window));
    if (instantMs == NO_INSTANT) {
      return null;
    }
    List<EventRange> events = new ArrayList<>();
    for (NavigableMap<Long, Sighting> held : kinds) {
      Sighting seen = Objects.requireNonNull(held.floorEntry(instantMs)).getValue();
      events.add(new EventRange(seen.agent(), seen.seq(), seen.seq()));
    }
    return new Proved(EventRange.joined(events));
  }

  @Override
  public boolean atRisk(long fromMs, long toMs, List<Suspect> suspects) {
    Set<String> carried = new HashSet<>();
    suspects.forEach(
        suspect ->
            carried.addAll(
                mission.rosterHistory(suspect.agent()).loosestSince(suspect.sinceMs()).kinds()));
    List<NavigableMap<Long, Sighting>> needed = new ArrayList<>();
    for (int kind = 0; kind < kinds.size(); kind++) {
      if (!Unicode.contains(List.copyOf(carried), rule.spec().kinds().get(kind))) {
        needed.add(kinds.get(kind));
      }
    }
    return firstInstantWithAll(needed, fromMs, toMs) != NO_INSTANT;
  }

  @Override
  public boolean nearLimit(long nowMs) {
    // An agent's first sighting is urgent anyway, so a hint would add nothing.
    return false;
  }

  @Override
  public Usage usage(long nowMs) {
    long seen =
        kinds.stream()
            .filter(held -> firstInstantWithAll(List.of(held), nowMs, nowMs + 1) != NO_INSTANT)
            .count();
    return new Usage(seen, kinds.size(), seen > 0 && seen == kinds.size() - 1);
  }

  @Override
  public @Nullable PlaceState preview(List<Fact> unmerged, long nowMs) {
    int unseen = 0;
    for (NavigableMap<Long, Sighting> held : kinds) {
      unseen += held.isEmpty() ? 1 : 0;
    }
    if (unseen > unmerged.size()) {
      return null;
    }
    SiteState ahead = new SiteState(rule);
    for (int kind = 0; kind < kinds.size(); kind++) {
      NavigableMap<Long, Sighting> held = kinds.get(kind);
      long fromMs = Objects.requireNonNullElse(held.floorKey(nowMs - PREVIEW_MS), 0L);
      ahead.kinds.get(kind).putAll(held.tailMap(fromMs));
    }
    unmerged.forEach(fact -> ahead.merge(fact, (_, _) -> {}));
    return ahead;
  }

  @Override
  public List<Fact> facts(int ruleIndex, int place, long fromMs, long toMs) {
    List<Fact> facts = new ArrayList<>();
    for (int kind = 0; kind < kinds.size(); kind++) {
      NavigableMap<Long, Sighting> held = new TreeMap<>(kinds.get(kind).subMap(fromMs, toMs));
      thin(held);
      for (Sighting seen : held.values()) {
        facts.add(new Sightings(ruleIndex, place, kind, rule.periodOf(seen.timeMs()), seen, seen));
      }
    }
    return facts;
  }

  @Override
  public void forget(long fromMs, long toMs) {
    long rememberedFromMs = toMs - rule.rememberedMs();
    for (NavigableMap<Long, Sighting> held : kinds) {
      Long latest = held.lowerKey(rememberedFromMs);
      if (latest != null && latest >= fromMs) {
        held.subMap(fromMs, true, latest, rule.lastAffectedMs(latest) < rememberedFromMs).clear();
      }
      thin(held.subMap(fromMs, true, toMs, false));
    }
  }

  /** Keeps the first and last sighting in each lookback's length, which cover what all did. */
  private void thin(NavigableMap<Long, Sighting> held) {
    long withinMs = rule.spec().withinMs();
    for (Long first = held.ceilingKey(0L); first != null; ) {
      long endMs = (first / withinMs + 1) * withinMs;
      held.subMap(first, false, Objects.requireNonNull(held.lowerKey(endMs)), false).clear();
      first = held.ceilingKey(endMs);
    }
  }

  @Override
  public void write(ByteWriter out) {
    Columns columns = new Columns();
    kinds.forEach(held -> out.list(held.values(), (seen, to) -> seen.write(columns, to)));
  }

  @Override
  public void restore(ByteReader in) {
    Columns columns = new Columns();
    for (NavigableMap<Long, Sighting> held : kinds) {
      in.list(from -> Sighting.read(columns, from)).forEach(seen -> held.put(seen.timeMs(), seen));
    }
  }

  /** The kind's last sighting at or before that time. */
  @Nullable Sighting latest(int kind, long timeMs) {
    Map.Entry<Long, Sighting> entry = kinds.get(kind).floorEntry(timeMs);
    return entry == null ? null : entry.getValue();
  }

  /** The time of the kind's first sighting after that one, or {@link Long#MAX_VALUE}. */
  long nextMs(int kind, long afterMs) {
    return Objects.requireNonNullElse(kinds.get(kind).higherKey(afterMs), Long.MAX_VALUE);
  }

  private void add(NavigableMap<Long, Sighting> held, Sighting seen, Span changed) {
    long timeMs = seen.timeMs();
    if (brackets(held, timeMs)) {
      return;
    }
    Long earlier = held.lowerKey(timeMs);
    Long later = held.higherKey(timeMs);
    changed.accept(
        earlier == null ? timeMs : Math.max(timeMs, rule.lastAffectedMs(earlier) + 1),
        Math.min(rule.lastAffectedMs(timeMs), later == null ? Long.MAX_VALUE : later - 1));
    held.put(timeMs, seen);
    for (Long neighbour : new Long[] {earlier, later}) {
      if (neighbour != null
          && sameWindow(held.lowerKey(neighbour), timeMs)
          && sameWindow(held.higherKey(neighbour), timeMs)) {
        held.remove(neighbour);
      }
    }
  }

  /** Whether its window has a sighting at or before the time, and one at or after it. */
  private boolean brackets(NavigableMap<Long, Sighting> held, long timeMs) {
    return sameWindow(held.ceilingKey(timeMs), timeMs) && sameWindow(held.floorKey(timeMs), timeMs);
  }

  private boolean sameWindow(@Nullable Long heldMs, long timeMs) {
    return heldMs != null && mission.windowOf(heldMs) == mission.windowOf(timeMs);
  }

  /** Leaps to the next sighting of whichever kind is lacking, until none is. */
  private long firstInstantWithAll(
      List<NavigableMap<Long, Sighting>> needed, long fromMs, long toMs) {
    long instantMs = fromMs;
    int covered = 0;
    for (int kind = 0; covered < needed.size(); kind = (kind + 1) % needed.size()) {
      Long latest = needed.get(kind).floorKey(instantMs);
      if (latest == null || rule.lastAffectedMs(latest) < instantMs) {
        Long next = needed.get(kind).higherKey(instantMs);
        if (next == null || next >= toMs) {
          return NO_INSTANT;
        }
        instantMs = next;
        covered = 0;
      }
      covered++;
    }
    return instantMs;
  }
}
