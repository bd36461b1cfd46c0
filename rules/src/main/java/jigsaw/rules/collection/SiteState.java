package jigsaw.rules.collection;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.rule.Bound;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.SortedLongMap;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Span;
import jigsaw.core.text.Unicode;
import jigsaw.core.verdict.EventRange;
import org.jspecify.annotations.Nullable;

/**
 * A site's sightings of each kind, by time: at most two in a window. It has no outlook, since an
 * agent's first sighting is urgent anyway.
 */
final class SiteState implements PlaceState {
  private static final long NO_INSTANT = -1;

  private KindSummary summary;
  private final Bound bound;
  private Mission mission;
  private final List<SortedLongMap<Sighting>> kinds = new ArrayList<>();

  SiteState(KindSummary summary, Bound bound) {
    this.summary = summary;
    this.bound = bound;
    this.mission = summary.rule().mission();
    summary.kinds().forEach(_ -> kinds.add(new SortedLongMap<>()));
  }

  @Override
  public void follow(Rule next) {
    summary = (KindSummary) next.summary();
    mission = next.mission();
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
    SortedLongMap<Sighting> held = kinds.get(sightings.kind());
    return covers(held, sightings.first().timeMs()) && covers(held, sightings.last().timeMs());
  }

  /** A change takes back whole windows, so only a window's own sightings stand in for another. */
  @Override
  public boolean knowsForGood(Fact fact) {
    Sightings sightings = (Sightings) fact;
    SortedLongMap<Sighting> held = kinds.get(sightings.kind());
    return knows(fact)
        && isFollowedInItsWindow(held, sightings.first().timeMs())
        && isFollowedInItsWindow(held, sightings.last().timeMs());
  }

  private boolean isFollowedInItsWindow(SortedLongMap<Sighting> held, long timeMs) {
    return sameWindow(held, held.ceiling(timeMs), timeMs);
  }

  /** A replica that had folded any of them folds anew, and reports those that still count. */
  @Override
  public boolean withdraw(LaterOrders laterOrders, int changeNumber) {
    boolean withdrawn = false;
    for (SortedLongMap<Sighting> held : kinds) {
      int first = held.ceiling(laterOrders.outdatedFromMs(changeNumber));
      withdrawn |= first < held.size();
      held.remove(first, held.size());
    }
    return withdrawn;
  }

  /** Whether the sightings on either side of the time are no more than a lookback apart. */
  private boolean covers(SortedLongMap<Sighting> held, long timeMs) {
    int later = held.ceiling(timeMs);
    int earlier = held.floor(timeMs);
    return earlier >= 0
        && later < held.size()
        && held.keyAt(later) <= summary.lastAffectedMs(held.keyAt(earlier));
  }

  @Override
  public @Nullable Finding judge(long window) {
    long instantMs =
        firstInstantWith(bound.breaksAt(), kinds, mission.startOf(window), mission.endOf(window));
    if (instantMs == NO_INSTANT) {
      return null;
    }
    List<EventRange> events = new ArrayList<>();
    for (SortedLongMap<Sighting> held : kinds) {
      if (firstInstantWith(held, instantMs) > instantMs) {
        continue;
      }
      Sighting seen = held.valueAt(held.floor(instantMs));
      events.add(new EventRange(seen.agent(), seen.seq(), seen.seq()));
    }
    return new Proved(EventRange.joined(events));
  }

  @Override
  public long alikeTo(long window) {
    long startMs = mission.startOf(window);
    long nextMs = Long.MAX_VALUE;
    long lapsesMs = Long.MAX_VALUE;
    int counting = 0;
    for (int kind = 0; kind < kinds.size(); kind++) {
      Sighting seen = latest(kind, startMs);
      if (seen != null && summary.lastAffectedMs(seen.timeMs()) >= startMs) {
        counting++;
        lapsesMs = Math.min(lapsesMs, summary.lastAffectedMs(seen.timeMs()));
      }
      nextMs = Math.min(nextMs, nextMs(kind, startMs));
    }
    long to = Math.max(window + 1, mission.windowOf(nextMs));
    return !bound.isBrokenBy(counting) ? to : Math.min(to, mission.windowOf(lapsesMs) + 1);
  }

  @Override
  public boolean atRisk(long fromMs, long toMs, List<Suspect> suspects) {
    List<SortedLongMap<Sighting>> needed = new ArrayList<>();
    for (int kind = 0; kind < kinds.size(); kind++) {
      if (!isCarried(kind, suspects)) {
        needed.add(kinds.get(kind));
      }
    }
    return firstInstantWith(bound.breaksAt() - (kinds.size() - needed.size()), needed, fromMs, toMs)
        != NO_INSTANT;
  }

  boolean isCarried(int kind, List<Suspect> suspects) {
    for (Suspect suspect : suspects) {
      AgentSpec limits = mission.rosterHistory(suspect.agent()).loosestSince(suspect.sinceMs());
      if (Unicode.contains(limits.kinds(), summary.kinds().get(kind))) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Usage usage(long nowMs) {
    long seen = kinds.stream().filter(held -> firstInstantWith(held, nowMs) == nowMs).count();
    return new Usage(seen, bound.breaksAt(), seen > 0 && seen == bound.most());
  }

  @Override
  public PlaceNews news(long nowMs) {
    PlaceNews news = new PlaceNews();
    for (int kind = 0; kind < kinds.size(); kind++) {
      Sighting seen = latest(kind, Mission.NO_END);
      if (seen != null && summary.lastAffectedMs(seen.timeMs()) >= nowMs) {
        news.raise(kind, seen.timeMs());
      }
    }
    return news;
  }

  @Override
  public List<String> lacks(long nowMs) {
    return IntStream.range(0, kinds.size())
        .filter(kind -> firstInstantWith(kinds.get(kind), nowMs) != nowMs)
        .mapToObj(summary.kinds()::get)
        .toList();
  }

  @Override
  public @Nullable PlaceState preview(List<Fact> unmerged, long nowMs) {
    int unseen = 0;
    for (SortedLongMap<Sighting> held : kinds) {
      unseen += held.size() == 0 ? 1 : 0;
    }
    if (!bound.isBrokenBy(kinds.size() - unseen + unmerged.size())) {
      return null;
    }
    SiteState ahead = new SiteState(summary, bound);
    for (int kind = 0; kind < kinds.size(); kind++) {
      SortedLongMap<Sighting> held = kinds.get(kind);
      ahead.kinds.get(kind).putAll(held, Math.max(0, held.floor(nowMs - PREVIEW_MS)), held.size());
    }
    unmerged.forEach(fact -> ahead.merge(fact, (_, _) -> {}));
    return ahead;
  }

  @Override
  public List<Fact> facts(int ruleIndex, int place, long fromMs, long toMs) {
    List<Fact> facts = new ArrayList<>();
    for (int kind = 0; kind < kinds.size(); kind++) {
      SortedLongMap<Sighting> all = kinds.get(kind);
      SortedLongMap<Sighting> held = new SortedLongMap<>();
      held.putAll(all, all.ceiling(fromMs), all.ceiling(toMs));
      thin(held, fromMs, toMs);
      for (int i = 0; i < held.size(); i++) {
        facts.add(Sightings.of(summary, place, kind, held.valueAt(i), LaterOrders.ANY_VERSION));
      }
    }
    return facts;
  }

  @Override
  public void forget(long fromMs, long toMs) {
    long rememberedFromMs = toMs - summary.rememberedMs();
    for (SortedLongMap<Sighting> held : kinds) {
      int latest = held.ceiling(rememberedFromMs) - 1;
      if (latest >= 0) {
        boolean lapsed = summary.lastAffectedMs(held.keyAt(latest)) < rememberedFromMs;
        held.remove(held.ceiling(fromMs), lapsed ? latest + 1 : latest);
      }
      thin(held, fromMs, toMs);
    }
  }

  /** Keeps the first and last sighting in each lookback's length, which cover what all did. */
  private void thin(SortedLongMap<Sighting> held, long fromMs, long toMs) {
    long withinMs = summary.rule().withinMs();
    for (int first = held.ceiling(fromMs); first < held.size() && held.keyAt(first) < toMs; ) {
      long endMs = Math.min(toMs, (held.keyAt(first) / withinMs + 1) * withinMs);
      held.remove(first + 1, held.ceiling(endMs) - 1);
      first = held.ceiling(endMs);
    }
  }

  @Override
  public void write(ByteWriter out) {
    Columns columns = new Columns();
    for (SortedLongMap<Sighting> held : kinds) {
      out.varint(held.size());
      for (int i = 0; i < held.size(); i++) {
        held.valueAt(i).write(columns, out);
      }
    }
  }

  @Override
  public void restore(ByteReader in) {
    Columns columns = new Columns();
    for (SortedLongMap<Sighting> held : kinds) {
      in.list(from -> Sighting.read(columns, from)).forEach(seen -> held.put(seen.timeMs(), seen));
    }
  }

  /** The kind's last sighting at or before that time. */
  @Nullable Sighting latest(int kind, long timeMs) {
    SortedLongMap<Sighting> held = kinds.get(kind);
    int at = held.floor(timeMs);
    return at < 0 ? null : held.valueAt(at);
  }

  /** The time of the kind's first sighting after that one, or {@link Long#MAX_VALUE}. */
  long nextMs(int kind, long afterMs) {
    SortedLongMap<Sighting> held = kinds.get(kind);
    int at = held.floor(afterMs) + 1;
    return at < held.size() ? held.keyAt(at) : Long.MAX_VALUE;
  }

  private void add(SortedLongMap<Sighting> held, Sighting seen, Span changed) {
    long timeMs = seen.timeMs();
    int at = held.ceiling(timeMs);
    if (sameWindow(held, at, timeMs) && sameWindow(held, held.floor(timeMs), timeMs)) {
      return;
    }
    changed.accept(
        at == 0 ? timeMs : Math.max(timeMs, summary.lastAffectedMs(held.keyAt(at - 1)) + 1),
        Math.min(
            summary.lastAffectedMs(timeMs),
            at == held.size() ? Long.MAX_VALUE : held.keyAt(at) - 1));
    held.put(timeMs, seen);
    if (sameWindow(held, at + 2, timeMs)) {
      held.remove(at + 1, at + 2);
    }
    if (sameWindow(held, at - 2, timeMs)) {
      held.remove(at - 1, at);
    }
  }

  private boolean sameWindow(SortedLongMap<Sighting> held, int index, long timeMs) {
    return index >= 0
        && index < held.size()
        && mission.windowOf(held.keyAt(index)) == mission.windowOf(timeMs);
  }

  /**
   * Leaps to the first time by which so many of these kinds can have counted, until they all do.
   */
  private long firstInstantWith(
      long wanted, List<SortedLongMap<Sighting>> among, long fromMs, long toMs) {
    long[] countsFromMs = new long[among.size()];
    for (long instantMs = fromMs; instantMs < toMs; instantMs = countsFromMs[(int) wanted - 1]) {
      for (int kind = 0; kind < countsFromMs.length; kind++) {
        countsFromMs[kind] = firstInstantWith(among.get(kind), instantMs);
      }
      Arrays.sort(countsFromMs);
      if (wanted <= 0 || countsFromMs[(int) wanted - 1] == instantMs) {
        return instantMs;
      }
    }
    return NO_INSTANT;
  }

  /** The first instant from that one on at which the kind counts, or {@link Long#MAX_VALUE}. */
  private long firstInstantWith(SortedLongMap<Sighting> held, long fromMs) {
    int latest = held.floor(fromMs);
    if (latest >= 0 && summary.lastAffectedMs(held.keyAt(latest)) >= fromMs) {
      return fromMs;
    }
    return latest + 1 < held.size() ? held.keyAt(latest + 1) : Long.MAX_VALUE;
  }
}
