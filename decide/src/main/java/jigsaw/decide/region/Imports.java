package jigsaw.decide.region;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Stale;
import jigsaw.core.change.Staleness;
import jigsaw.core.report.BorderNames;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.Summary;
import jigsaw.core.spec.Mission;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.region.state.ExportPosition;
import jigsaw.decide.region.state.Import;
import jigsaw.decide.settle.PlaceDecider;
import jigsaw.decide.settle.PlaceDeciders;

/** What a shard has taken from other regions, beyond what it has merged into its places. */
public final class Imports {
  private final FleetCoverage coverage;
  private final PlaceDeciders places;
  private final NavigableMap<String, ImportStream> streams = new TreeMap<>();

  /**
   * By {@link HotPlaces#key}, the guests' latest facts where an order takes facts back. The
   * region's own squads then report theirs again, but the guests' home knows nothing of that order.
   */
  private final NavigableMap<Long, PlaceState> kept = new TreeMap<>();

  private Rulebook rulebook;

  /** The last instant of a kept fact. No order applies before it, so older ones can be thinned. */
  private long keptThroughMs;

  public Imports(Rulebook rulebook, FleetCoverage coverage, PlaceDeciders places) {
    this.rulebook = rulebook;
    this.coverage = coverage;
    this.places = places;
  }

  public ExportPosition heldOf(String region) {
    ImportStream stream = streams.get(region);
    return stream == null ? ExportPosition.START : stream.held();
  }

  public long keptThroughMs() {
    return keptThroughMs;
  }

  /** Returns whether it is its stream's next part, of which the doubts and the coverage count. */
  public boolean advanceBy(Import part) {
    return part.step() != null && streamOf(part).take(part.step(), part.strangers());
  }

  public void noteClock(Import part, long nowMs) {
    streamOf(part).offsets.note(nowMs, part.lag());
  }

  /** What else may be true of the part's facts, if its region's time has been off. */
  public Report allowanceForClocks(Import part) {
    ClockOffsets offsets = streamOf(part).offsets;
    ReportOutbox allowance = new ReportOutbox();
    part.report().facts().forEach(fact -> offsets.widen(fact, rulebook, allowance));
    return allowance.peek();
  }

  private ImportStream streamOf(Import part) {
    return streams.computeIfAbsent(part.region(), _ -> new ImportStream());
  }

  /** {@code entries} takes each with the number of its view. */
  public void takeCoverage(Import part, BiConsumer<Long, Coverage> entries) {
    if (part.folded() != null) {
      coverage.setFolded(part.region(), part.folded());
    }
    part.views()
        .forEach(
            (squad, views) -> {
              List<List<Coverage>> held = coverage.views(squad, 0);
              // An entry that stayed from another replica's view would mix two folds.
              boolean overwrites = agentsOf(held).equals(agentsOf(views));
              if (!overwrites) {
                coverage.closeStreamsOf(squad);
              }
              for (int view = 0; view < views.size(); view++) {
                Set<Coverage> same = overwrites ? new HashSet<>(held.get(view)) : Set.of();
                for (Coverage entry : views.get(view)) {
                  if (!same.contains(entry)) {
                    entries.accept((long) view, entry);
                  }
                }
              }
            });
  }

  private static List<Set<Integer>> agentsOf(List<List<Coverage>> views) {
    return views.stream()
        .map(view -> view.stream().map(Coverage::agent).collect(Collectors.toSet()))
        .toList();
  }

  public void keep(Fact fact) {
    Summary summary = rulebook.rules().get(fact.rule()).summary();
    if (summary.owedFromMs(fact.fromMs()) == Mission.NO_END) {
      return;
    }
    Mission mission = rulebook.mission();
    keptThroughMs = Math.max(keptThroughMs, fact.bindsThroughMs(coverage.nowMs()));
    PlaceState state =
        kept.computeIfAbsent(
            HotPlaces.key(fact.rule(), fact.place()), _ -> summary.newPlaceState(fact.place()));
    state.merge(fact, (_, _) -> {});
    state.forget(
        0, mission.startOf(Math.min(mission.windowOf(keptThroughMs), places.fenceWindow())));
  }

  /**
   * Goes by a later version of the mission, once the shard has taken back what that made stale.
   *
   * @return the guests' facts that may have gone with it
   */
  public List<Fact> follow(Rulebook next) {
    Mission before = rulebook.mission();
    rulebook = next;
    if (!before
        .homes()
        .ofRegion()
        .values()
        .containsAll(next.mission().homes().ofRegion().values())) {
      keepAll();
    }
    if (!streams.isEmpty()) {
      rewindFor(Staleness.between(before, next.mission()));
    }
    List<Fact> facts = new ArrayList<>();
    kept.forEach(
        (key, state) -> {
          state.follow(next.rules().get(HotPlaces.ruleOf(key)));
          facts.addAll(
              state.facts(HotPlaces.ruleOf(key), HotPlaces.placeOf(key), 0, Mission.NO_END));
        });
    long changedMs = next.mission().history().agreesWithUntilMs(before.changeNumber());
    facts.removeIf(
        fact -> fact.throughMs() < next.rules().get(fact.rule()).summary().owedFromMs(changedMs));
    return facts;
  }

  /** A region has been split off, so squads that were this one's own may now be guests. */
  private void keepAll() {
    for (PlaceDecider place : places.all()) {
      int rule = HotPlaces.ruleOf(place.hotKey());
      int index = HotPlaces.placeOf(place.hotKey());
      if (!rulebook.mission().isForeign(rule, index)
          && rulebook.rules().get(rule).summary().owedFromMs(0) != Mission.NO_END) {
        place.findings().state().facts(rule, index, 0, Mission.NO_END).forEach(this::keep);
      }
    }
  }

  private void rewindFor(List<Stale> changes) {
    Set<Long> changed = new HashSet<>();
    boolean fromStart = false;
    LongSummaryStatistics sinceMs = new LongSummaryStatistics();
    for (Stale stale : changes) {
      switch (stale) {
        case Stale.PlaceAdded(int rule, int place, long fromMs) -> {
          if (places.owns(rule, place) && !rulebook.mission().isForeign(rule, place)) {
            long name = rulebook.borderNames().ofPlace(rule, place);
            changed.add(name);
            sinceMs.accept(fromMs - rulebook.rules().get(rule).lookbackMs());
            // A place that comes back under the same terms was no stranger, yet has no facts.
            fromStart |= rulebook.borderNames().placesNamed(name).size() > 1;
          }
        }
        case Stale.AgentJoined(int agent, long _) -> addNamesOf(agent, changed);
        case Stale.LimitsChanged(int agent, long _) -> addNamesOf(agent, changed);
        case Stale.ServingPeriodsChanged(int agent, long _) -> addNamesOf(agent, changed);
        case Stale.KeyStolen(int agent, long _) -> addNamesOf(agent, changed);
        case Stale.ServiceEnded _, Stale.PlaceEnded _, Stale.EndMoved _ -> {}
      }
    }
    for (Map.Entry<String, ImportStream> stream : streams.entrySet()) {
      if (fromStart) {
        stream.getValue().rewindToStart();
      }
      if (fromStart
          || stream
              .getValue()
              .rewindFor(
                  name ->
                      changed.contains(name)
                          || BorderNames.isOfOutOfBoundsEventsSince(name, sinceMs.getMin()))) {
        coverage.setFolded(stream.getKey(), Map.of());
      }
    }
  }

  private void addNamesOf(int agent, Set<Long> names) {
    names.add(BorderNames.Log.of(rulebook.mission(), agent).name());
    names.add(BorderNames.ofSquad(rulebook.mission().homeSquad(agent)));
  }

  public void write(ByteWriter out) {
    out.varint(keptThroughMs);
    out.list(streams.entrySet(), (entry, to) -> entry.getValue().write(to.text(entry.getKey())));
    out.list(kept.entrySet(), (entry, to) -> entry.getValue().write(to.varint(entry.getKey())));
    coverage.folded().write(out);
    coverage.shares().write(out);
  }

  public void restore(ByteReader in) {
    keptThroughMs = in.varint();
    for (int left = in.count(); left > 0; left--) {
      streams.put(in.text(), ImportStream.read(in));
    }
    for (int left = in.count(); left > 0; left--) {
      long key = in.varint();
      Summary summary = rulebook.rules().get(HotPlaces.ruleOf(key)).summary();
      kept.computeIfAbsent(key, _ -> summary.newPlaceState(HotPlaces.placeOf(key))).restore(in);
    }
    coverage.folded().restore(in);
    coverage.shares().restore(in);
  }
}
