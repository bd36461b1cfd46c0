package jigsaw.decide.region.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.region.SummedZones;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.SummedZone;
import jigsaw.core.verdict.Missing;

/** For each of a shard's summed zones, the windows that each region has settled. */
public final class AwaitedShares {
  /** By {@link HotPlaces#key} and delegate. */
  private final NavigableMap<Long, NavigableMap<Integer, RangeSet>> settled = new TreeMap<>();

  private Rulebook rulebook;

  public AwaitedShares(Rulebook rulebook) {
    this.rulebook = rulebook;
  }

  public void follow(Rulebook next) {
    rulebook = next;
  }

  public void accept(Doubt word) {
    if (word.terms() instanceof DoubtTerms.ShareWhole
        || word.terms() instanceof DoubtTerms.ShareLost) {
      settled
          .computeIfAbsent(HotPlaces.key(word.rule(), word.place()), _ -> new TreeMap<>())
          .computeIfAbsent(word.agent(), _ -> new RangeSet())
          .add(
              rulebook.mission().windowOf(word.fromMs()),
              rulebook.mission().windowOf(word.throughMs()));
    }
  }

  /** The first window from that one on which some region has yet to settle. */
  public long firstAwaited(Rule rule, int place, long from) {
    long first = Long.MAX_VALUE;
    for (String region : regionsOf(rule, place)) {
      first = Math.min(first, settledBy(region, rule, place).nextAbsent(from));
    }
    return first;
  }

  /** Names the delegates that the window awaits, each from the first second that is not settled. */
  public List<Missing> missing(Rule rule, int place, long window) {
    Mission mission = rulebook.mission();
    List<Missing> missing = new ArrayList<>(0);
    for (String region : regionsOf(rule, place)) {
      long first =
          settledBy(region, rule, place)
              .nextAbsent(Math.max(mission.firstWindow(), rule.windowsOf(place).first(0)));
      if (first <= window) {
        long sinceMs = mission.startOf(first);
        missing.add(
            new Missing(
                delegateOf(region), sinceMs / 1000, Missing.OPEN, sinceMs, Missing.Cause.SILENT));
      }
    }
    return missing;
  }

  private List<String> regionsOf(Rule rule, int place) {
    List<String> regions = SummedZones.regionsOf(rulebook.mission(), rule.index(), place);
    return regions.isEmpty()
            || rulebook.mission().isForeign(rule.index(), place)
            || !rulebook.mission().homes().isSlice()
        ? List.of()
        : regions;
  }

  private RangeSet settledBy(String region, Rule rule, int place) {
    return settled
        .getOrDefault(HotPlaces.key(rule.index(), place), Collections.emptyNavigableMap())
        .getOrDefault(delegateOf(region), new RangeSet());
  }

  private int delegateOf(String region) {
    int delegate = rulebook.roster().agentNamed(SummedZone.delegateOf(region));
    if (delegate < 0) {
      throw new IllegalStateException("the slice has no delegate of " + region);
    }
    return delegate;
  }

  public void write(ByteWriter out) {
    out.varint(settled.size());
    settled.forEach(
        (place, byDelegate) ->
            out.varint(place)
                .list(
                    byDelegate.entrySet(),
                    (one, to) -> one.getValue().write(to.varint(one.getKey()))));
  }

  public void restore(ByteReader in) {
    for (int places = in.count(); places > 0; places--) {
      NavigableMap<Integer, RangeSet> byDelegate = new TreeMap<>();
      settled.put(in.varint(), byDelegate);
      for (int left = in.count(); left > 0; left--) {
        byDelegate.put(in.index(), RangeSet.read(in));
      }
    }
  }
}
