package jigsaw.core.region;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.filter.FarSiteNames;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.BorderNames;
import jigsaw.core.spec.FarSite;
import jigsaw.core.spec.FarSiteList;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;

/**
 * What a region says of the names of its places, and how another brings its {@link FarSite}s into
 * line with that. A name begins and ends at the window of its home's order, however late that is
 * heard of.
 */
public final class FarNames {
  private final HomeStatement statement;
  private final List<FarSite> entries;

  /** The turns of the rules that the slice has. It needs only those of the others. */
  private final Set<Long> ofHeldRules;

  FarNames(Mission slice, HomeStatement statement) {
    this.statement = statement;
    entries = new ArrayList<>(slice.homes().farSites());
    ofHeldRules =
        slice.rules().stream()
            .map(BorderNames::nameOf)
            .map(FarSite.Turn.BEGINS::hashOf)
            .collect(Collectors.toSet());
  }

  /**
   * The part of a home's slice that it states, with the times of each site that orders have added
   * or ended, the start of each later rule, and the turns that came with the part's sites.
   */
  public static Mission addedTo(Mission part, Mission slice) {
    String home = slice.homes().own();
    List<FarSite> told = new ArrayList<>();
    timesOf(slice, home, RuleSpec::hasSites)
        .forEach(
            (hash, times) -> {
              if (!times.containsAll(0, Mission.NO_END - 1)) {
                told.addAll(entriesOf(home, hash, times));
              }
            });
    FarSiteNames known = new FarSiteNames(slice);
    for (RuleSpec rule : slice.rules()) {
      long fromMs =
          rule.places().stream()
              .mapToLong(place -> place.span().fromMs())
              .reduce(known.ruleFromMs(BorderNames.nameOf(rule)), Math::min);
      if (fromMs > 0 && fromMs < Mission.NO_END) {
        told.add(FarSite.Turn.BEGINS.of(home, BorderNames.nameOf(rule), fromMs));
      }
    }
    Set<Long> beginnings =
        part.rules().stream()
            .filter(RuleSpec::hasSites)
            .flatMap(rule -> rule.places().stream())
            .map(site -> site.span().fromMs())
            .collect(Collectors.toSet());
    slice.homes().farSites().stream()
        .filter(one -> one.isTurn() && one.home().equals(home) && beginnings.contains(one.fromMs()))
        .forEach(told::add);
    return part.withHomes(part.homes().withFarSites(told));
  }

  /**
   * The slice's entries after the statement.
   *
   * @param copied the slice with the statement's places
   * @param fromMs stands in for the time of a change that the statement does not date
   */
  List<FarSite> updated(Mission copied, boolean whole, long fromMs) {
    Map<Long, RangeSet> dated = new LinkedHashMap<>();
    FarSiteList known = FarSiteList.of(entries);
    for (FarSite told : statement.settled().homes().farSites()) {
      if (!told.isTurn()) {
        dated.computeIfAbsent(told.hash(), _ -> new RangeSet()).add(told.fromMs(), told.toMs() - 1);
      } else if (!ofHeldRules.contains(told.hash()) && !known.has(told.hash(), told.fromMs())) {
        entries.add(told);
      }
    }
    await(AwaitedSites.of(statement), whole && !statement.inDoubt());
    if (statement.inDoubt()) {
      return entries;
    }
    if (!whole) {
      // A site that is known by name and not held counts as out of every agent's reach.
      dated.clear();
    }
    dated.putAll(timesOf(statement.settled(), statement.home(), RuleSpec::hasSites));
    Map<Long, RangeSet> held = timesOf(copied, statement.home(), rule -> !rule.hasSites());
    timesOf(statement.settled(), statement.home(), rule -> !rule.hasSites())
        .forEach(
            (hash, times) -> {
              if (held.getOrDefault(hash, times).max() < times.max()
                  || known.entriesOf(hash).findAny().isPresent()) {
                dated.put(hash, times);
              }
            });
    if (whole) {
      restate(dated.keySet(), fromMs);
    }
    redate(dated);
    return entries;
  }

  private void await(Set<FarSite> awaited, boolean areAll) {
    if (areAll) {
      entries.removeIf(
          one -> one.isAwaited() && one.home().equals(statement.home()) && !awaited.contains(one));
    }
    entries.forEach(awaited::remove);
    entries.addAll(awaited);
  }

  private void restate(Set<Long> dated, long fromMs) {
    Set<Long> unknown = new LinkedHashSet<>(statement.sites());
    unknown.removeAll(dated);
    entries.replaceAll(
        site ->
            site.toMs() == Mission.NO_END
                    && site.home().equals(statement.home())
                    && !dated.contains(site.hash())
                    && !unknown.remove(site.hash())
                ? new FarSite(site.home(), site.hash(), site.fromMs(), fromMs)
                : site);
    unknown.forEach(
        hash -> entries.add(new FarSite(statement.home(), hash, fromMs, Mission.NO_END)));
  }

  /** Entries that are right keep their positions, so that a repeated statement changes nothing. */
  private void redate(Map<Long, RangeSet> dated) {
    Set<FarSite> wanted = new LinkedHashSet<>();
    dated.forEach((hash, times) -> wanted.addAll(entriesOf(statement.home(), hash, times)));
    Set<FarSite> lacking = new LinkedHashSet<>(wanted);
    entries.forEach(lacking::remove);
    entries.removeIf(
        site ->
            site.home().equals(statement.home())
                && dated.containsKey(site.hash())
                && !wanted.contains(site));
    entries.addAll(lacking);
  }

  private static Map<Long, RangeSet> timesOf(
      Mission mission, String home, Predicate<RuleSpec> takes) {
    Map<Long, RangeSet> times = new LinkedHashMap<>();
    for (RuleSpec rule : mission.rules().stream().filter(takes).toList()) {
      for (PlaceSpec place : rule.places()) {
        if (mission.homes().homeOf(place).equals(home)) {
          times
              .computeIfAbsent(FarSite.hashOf(rule.name(), place.name()), _ -> new RangeSet())
              .add(place.span().fromMs(), place.span().toMs() - 1);
        }
      }
    }
    return times;
  }

  private static List<FarSite> entriesOf(String home, long hash, RangeSet times) {
    return IntStream.range(0, times.rangeCount())
        .mapToObj(i -> new FarSite(home, hash, times.first(i), times.last(i) + 1))
        .toList();
  }
}
