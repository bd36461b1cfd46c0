package jigsaw.core.region;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.change.MissionItem;
import jigsaw.core.geo.Shape;
import jigsaw.core.scope.AgentBound;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;

/**
 * A slice's rules, while its places of one other region are brought into line with a statement. A
 * copy that has been ended is never opened again; another goes on from there.
 */
final class PlaceCopies {
  /** A place with all that judges it, and with no span. */
  private record Terms(RuleSpec rule, PlaceSpec place) {
    static Terms of(RuleSpec rule, PlaceSpec place) {
      return new Terms(rule.bare(), place.during(Span.ALWAYS).inRegion(""));
    }

    MissionItem name() {
      return MissionItem.ofPlace(rule.name(), place.name());
    }
  }

  private final Mission slice;
  private final HomeStatement statement;
  private final OutOfBoundsCopies outOfBoundsCopies;
  private final List<String> changes;
  private final List<RuleSpec> rules;
  private final List<List<PlaceSpec>> places = new ArrayList<>();
  private final Map<Terms, List<PlaceSpec>> intended = new HashMap<>();
  private final Set<MissionItem> openNames = new HashSet<>();

  /** The bounds of this region's agents, each with the time since which one has had it. */
  private final Map<AgentBound, Long> bounds = new HashMap<>();

  PlaceCopies(
      Mission slice,
      HomeStatement statement,
      OutOfBoundsCopies outOfBoundsCopies,
      List<String> changes) {
    this.outOfBoundsCopies = outOfBoundsCopies;
    this.slice = slice;
    this.statement = statement;
    this.changes = changes;
    rules = new ArrayList<>(slice.rules());
    rules.forEach(rule -> places.add(new ArrayList<>(rule.places())));
    statement.intents().forEach(intent -> collect(intent.items(), intended));
  }

  /**
   * See {@link HomeStatement#copyInto}. A {@code whole} statement leaves out only what is not
   * there.
   */
  List<RuleSpec> updated(boolean whole, long fromMs) {
    statement.settled().rules().forEach(rule -> indexOf(rule.bare()));
    Map<Terms, List<PlaceSpec>> wanted = new LinkedHashMap<>();
    collect(statement.settled(), wanted);
    Stream.concat(wanted.entrySet().stream(), intended.entrySet().stream())
        .filter(told -> told.getValue().stream().anyMatch(place -> place.span().open()))
        .forEach(told -> openNames.add(told.getKey().name()));

    Set<MissionItem> stated = MissionParts.namesOf(statement.settled(), statement.home());
    Map<Terms, List<Span>> held = new HashMap<>();
    for (int rule = 0; rule < rules.size(); rule++) {
      RuleSpec spec = rules.get(rule);
      places
          .get(rule)
          .replaceAll(
              place -> {
                Terms terms = Terms.of(spec, place);
                if (!slice.homes().homeOf(place).equals(statement.home())) {
                  refuseNamesake(terms, place);
                  return place;
                }
                boolean isJudged = !statement.inDoubt() && (whole || stated.contains(terms.name()));
                // Only windows from this version's are fenced. Earlier ones may have shown a
                // Violation.
                PlaceSpec kept =
                    endingBy(
                        Math.max(fromMs, intendedEndMs(terms, place)),
                        isJudged ? within(wanted.getOrDefault(terms, List.of()), place) : place);
                if (!kept.equals(place)) {
                  changes.add(
                      "- foreign %s, from %s"
                          .formatted(terms.name(), Instant.ofEpochMilli(kept.span().toMs())));
                }
                held.computeIfAbsent(terms, _ -> new ArrayList<>()).add(kept.span());
                return kept;
              });
    }
    if (statement.inDoubt()) {
      // These copies may be later than what their home has been restored to.
      Set<MissionItem> known = MissionParts.namesOf(slice, statement.home());
      wanted.keySet().removeIf(terms -> known.contains(terms.name()));
    }
    wanted
        .keySet()
        .removeIf(
            terms ->
                outOfBoundsCopies.leased().contains(terms.name())
                    && !outOfBoundsCopies.visitedMs().containsKey(terms.name()));
    wanted.forEach(
        (terms, told) ->
            told.forEach(
                place ->
                    addGaps(
                        terms,
                        endingBy(intendedEndMs(terms, place), place),
                        held.getOrDefault(terms, List.of()),
                        fromMs)));
    return IntStream.range(0, rules.size())
        .mapToObj(rule -> rules.get(rule).withPlaces(List.copyOf(places.get(rule))))
        .toList();
  }

  private static void collect(Mission mission, Map<Terms, List<PlaceSpec>> byTerms) {
    for (RuleSpec rule : mission.rules()) {
      rule.places()
          .forEach(
              place ->
                  byTerms
                      .computeIfAbsent(Terms.of(rule, place), _ -> new ArrayList<>())
                      .add(place));
    }
  }

  /** A collect that names a site must mean one place. */
  private void refuseNamesake(Terms terms, PlaceSpec other) {
    if (other.span().open() && openNames.contains(terms.name())) {
      throw new IllegalArgumentException(
          "%s and %s both have a %s"
              .formatted(slice.homes().homeOf(other), statement.home(), terms.name()));
    }
  }

  /** The first time at which an intent would end the place, or its lease ends. */
  private long intendedEndMs(Terms terms, PlaceSpec place) {
    long fromMs = place.span().fromMs();
    return intended.getOrDefault(terms, List.of()).stream()
        .map(PlaceSpec::span)
        .filter(span -> span.fromMs() <= fromMs && fromMs <= span.toMs())
        .mapToLong(Span::toMs)
        .reduce(
            outOfBoundsCopies.leased().contains(terms.name())
                ? outOfBoundsCopies.untilMs()
                : Mission.NO_END,
            Math::min);
  }

  /** The copy, up to the first time at which none of these, which are in order, is in force. */
  private static PlaceSpec within(List<PlaceSpec> wanted, PlaceSpec copy) {
    long toMs = copy.span().fromMs();
    for (PlaceSpec place : wanted) {
      toMs = place.span().holds(toMs) ? place.span().toMs() : toMs;
    }
    return endingBy(toMs, copy);
  }

  private static PlaceSpec endingBy(long toMs, PlaceSpec place) {
    Span span = place.span();
    return place.during(new Span(span.changeNumber(), span.fromMs(), Math.min(span.toMs(), toMs)));
  }

  private void addGaps(Terms terms, PlaceSpec told, List<Span> held, long changeFromMs) {
    long fromMs = told.span().fromMs();
    for (Span copy : held.stream().sorted(Comparator.comparingLong(Span::fromMs)).toList()) {
      if (copy.fromMs() < copy.toMs()) {
        add(terms, told, fromMs, Math.min(copy.fromMs(), told.span().toMs()), changeFromMs);
        fromMs = Math.max(fromMs, copy.toMs());
      }
    }
    add(terms, told, fromMs, told.span().toMs(), changeFromMs);
  }

  /**
   * A copy reaches back only as far as it could have had pieces, since all that is folded again.
   */
  private void add(Terms terms, PlaceSpec told, long gapFromMs, long toMs, long changeFromMs) {
    long fromMs =
        gapFromMs >= Math.min(toMs, changeFromMs)
            ? gapFromMs
            : Math.clamp(reachedFromMs(terms), gapFromMs, changeFromMs);
    if (fromMs >= toMs) {
      return;
    }
    int rule = indexOf(terms.rule);
    PlaceSpec homed = told.region().isEmpty() ? told.inRegion(statement.home()) : told;
    places.get(rule).add(homed.during(new Span(slice.changeNumber() + 1, fromMs, toMs)));
    changes.add("+ foreign " + terms.name());
  }

  /**
   * A slice holds the terms of every rule, since an out-of-bounds agent may make a piece for any.
   */
  private int indexOf(RuleSpec terms) {
    int rule = rules.stream().map(RuleSpec::bare).toList().lastIndexOf(terms);
    if (rule >= 0) {
      return rule;
    }
    rules.add(terms);
    places.add(new ArrayList<>());
    changes.add("+ the terms of rule " + terms.name());
    return rules.size() - 1;
  }

  private long reachedFromMs(Terms terms) {
    if (SummedZones.regionsOf(slice.homes(), terms.rule, terms.place.name(), statement.home())
        .contains(slice.homes().own())) {
      return 0;
    }
    if (bounds.isEmpty()) {
      findBounds();
    }
    Shape shape = new Shape(terms.place.shape());
    return bounds.entrySet().stream()
        .filter(
            bound ->
                terms.rule.scope() == RuleSpec.Scope.FLEET
                    || bound.getKey().touches(terms.rule, shape))
        .mapToLong(Map.Entry::getValue)
        .reduce(
            outOfBoundsCopies.visitedMs().getOrDefault(terms.name(), Mission.NO_END), Math::min);
  }

  private void findBounds() {
    List<Shape> areas = slice.areas().stream().map(area -> new Shape(area.shape())).toList();
    for (int agent = 0; agent < slice.agents().size(); agent++) {
      RosterHistory rows = slice.rosterHistory(agent);
      for (long fromMs = rows.service().joinsMs();
          fromMs < Mission.NO_END && !slice.isGuest(agent);
          fromMs = rows.rowAt(fromMs).untilMs()) {
        bounds.merge(AgentBound.of(rows.at(fromMs), slice, areas), fromMs, Math::min);
      }
    }
  }
}
