package jigsaw.core.change;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;
import jigsaw.core.rule.RuleTypes;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Span;
import jigsaw.core.text.Unicode;
import org.jspecify.annotations.Nullable;

/**
 * Ends the places that differ from the stated ones, and adds those after them. A place that is
 * stated as it stands is not touched, so it keeps its index and with that its state.
 */
record RuleChanges(MissionDraft draft, long fromMs) {
  private static final String UNSET = "unset";

  /** {@code homes} has the regions that the same change adds to the roster. */
  void apply(List<RuleSpec> stated, Homes homes) {
    Map<String, Integer> inForce = new LinkedHashMap<>();
    for (int rule = 0; rule < draft.rules.size(); rule++) {
      if (draft.rules.get(rule).places().stream().anyMatch(this::isOpen)) {
        inForce.put(draft.rules.get(rule).name(), rule);
      }
    }
    PermitHistory permits = new PermitHistory(draft.current, stated, fromMs);
    for (RuleSpec rule : stated) {
      refuseForeignNames(rule, homes);
      Integer held = takeOut(inForce, rule.name());
      if (held != null && termsOf(draft.rules.get(held)).equals(termsOf(rule))) {
        changeDefaultLimit(held, rule.defaultLimit());
        changePlaces(held, rule.places(), permits);
      } else if (held != null || !rule.places().isEmpty()) {
        if (held != null) {
          end(held);
        }
        draft.rules.add(
            rule.withPlaces(
                rule.places().stream()
                    .map(place -> permits.continued(rule, place))
                    .map(this::added)
                    .toList()));
        draft.note(
            "%s rule %s%s, with %d places"
                    .formatted(
                        held == null ? "+" : "~",
                        rule.name(),
                        held == null ? "" : changedTerms(draft.rules.get(held), rule),
                        rule.places().size())
                + limitsOf(rule, rule.places()));
      }
    }
    inForce.forEach(
        (name, rule) -> {
          end(rule);
          draft.note("- rule " + name);
        });
  }

  private static String changedTerms(RuleSpec before, RuleSpec after) {
    StringJoiner changed = new StringJoiner(", ", " (", ")");
    Map<String, String> was = termsOf(before);
    Map<String, String> is = termsOf(after);
    Set<String> keys = new LinkedHashSet<>(was.keySet());
    keys.addAll(is.keySet());
    for (String key : keys) {
      if (!Objects.equals(was.get(key), is.get(key))) {
        changed.add(
            "%s %s -> %s"
                .formatted(key, was.getOrDefault(key, UNSET), is.getOrDefault(key, UNSET)));
      }
    }
    return changed.toString();
  }

  /** All that holds for the rule as a whole. If any of it changes, a new rule takes over. */
  private static Map<String, String> termsOf(RuleSpec rule) {
    Map<String, String> terms = new LinkedHashMap<>();
    terms.put("type", rule.type());
    terms.put("scope", rule.scope().name().toLowerCase(Locale.ROOT));
    rule.settings().values().forEach((key, value) -> terms.put(key, value.inWords()));
    return terms;
  }

  private void changeDefaultLimit(int index, long limit) {
    RuleSpec rule = draft.rules.get(index);
    if (rule.defaultLimit() != limit) {
      draft.rules.set(index, rule.withDefaultLimit(limit));
      draft.note(
          "~ rule %s: default limit %s -> %s"
              .formatted(rule.name(), inWords(rule.defaultLimit()), inWords(limit)));
    }
  }

  private static String inWords(long limit) {
    return limit == RuleSpec.NO_LIMIT ? "none" : Long.toString(limit);
  }

  private static String limitsOf(RuleSpec rule, List<PlaceSpec> places) {
    if (!RuleTypes.of(rule).syntax().hasLimit() || places.isEmpty()) {
      return "";
    }
    LongSummaryStatistics limits = places.stream().mapToLong(PlaceSpec::limit).summaryStatistics();
    return limits.getMin() == limits.getMax()
        ? ": limit " + limits.getMin()
        : ": limits between " + limits.getMin() + " and " + limits.getMax();
  }

  private void changePlaces(int index, List<PlaceSpec> stated, PermitHistory permits) {
    RuleSpec rule = draft.rules.get(index);
    List<PlaceSpec> places = new ArrayList<>(rule.places());
    Map<String, Integer> inForce = new LinkedHashMap<>();
    for (int place = 0; place < places.size(); place++) {
      if (isOpen(places.get(place))) {
        inForce.put(places.get(place).name(), place);
      }
    }
    Set<String> names = Unicode.composed(inForce.keySet());
    for (PlaceSpec place : stated) {
      Integer held =
          names.contains(Unicode.composed(place.name())) ? takeOut(inForce, place.name()) : null;
      String about = " place " + place.name() + " of " + rule.name();
      if (held == null) {
        places.add(added(permits.continued(rule, place)));
        draft.note("+" + about + limitsOf(rule, List.of(place)));
        continue;
      }
      PlaceSpec before = places.get(held);
      String differences = differences(before, place);
      if (!differences.isEmpty()) {
        places.set(held, ended(before));
        places.add(
            added(
                permits.continued(
                    rule, place.region().isEmpty() ? place.inRegion(before.region()) : place)));
        draft.note("~%s: %s".formatted(about, differences));
      }
    }
    inForce.forEach(
        (name, place) -> {
          places.set(place, ended(places.get(place)));
          draft.note("- place " + name + " of " + rule.name());
        });
    draft.rules.set(index, rule.withPlaces(List.copyOf(places)));
  }

  /** Empty if they judge alike from the change on. */
  private String differences(PlaceSpec before, PlaceSpec after) {
    StringJoiner found = new StringJoiner(", ");
    if (!before.shape().equalsExact(after.shape())) {
      found.add("its shape");
    } else if (before.limit() != after.limit()) {
      found.add(before.limit() + " -> " + after.limit());
    }
    if (!before.terms().layers().equals(after.terms().layers())) {
      found.add("its heights");
    }
    if (!Objects.equals(before.terms().hours(), after.terms().hours())) {
      found.add("its hours");
    }
    Map<String, SettingValue> own = after.terms().settings().values();
    Stream.concat(before.terms().settings().values().keySet().stream(), own.keySet().stream())
        .distinct()
        .filter(key -> !Objects.equals(before.terms().settings().values().get(key), own.get(key)))
        .forEach(
            key ->
                found.add(
                    "its %s -> %s"
                        .formatted(
                            key, own.containsKey(key) ? own.get(key).inWords() : "the rule's")));
    List<Permit> had = PermitHistory.during(before, fromMs, Mission.NO_END);
    List<Permit> has = PermitHistory.during(after, fromMs, Mission.NO_END);
    had.stream()
        .filter(one -> !has.contains(one))
        .forEach(one -> found.add("permit " + one.name() + " ends"));
    has.stream()
        .filter(one -> !had.contains(one))
        .forEach(
            one ->
                found.add(
                    "permit %s for %s from %s to %s"
                        .formatted(
                            one.name(),
                            String.join(" ", one.agents()),
                            Instant.ofEpochMilli(one.fromMs()),
                            Instant.ofEpochMilli(one.toMs()))));
    return found.toString();
  }

  private static @Nullable Integer takeOut(Map<String, Integer> inForce, String name) {
    return inForce.remove(
        inForce.containsKey(name)
            ? name
            : inForce.keySet().stream()
                .filter(held -> Unicode.same(held, name))
                .findFirst()
                .orElse(name));
  }

  private void end(int index) {
    RuleSpec rule = draft.rules.get(index);
    draft.rules.set(index, rule.withPlaces(rule.places().stream().map(this::ended).toList()));
  }

  /** Another region's places change only as its own orders say. */
  private boolean isOpen(PlaceSpec place) {
    return place.span().open() && !draft.current.homes().isForeign(place);
  }

  private void refuseForeignNames(RuleSpec stated, Homes homes) {
    Map<String, PlaceSpec> foreign = new HashMap<>();
    draft.current.rules().stream()
        .filter(rule -> Unicode.same(rule.name(), stated.name()))
        .flatMap(rule -> rule.places().stream())
        .filter(place -> place.span().open() && homes.isForeign(place))
        .forEach(place -> foreign.put(Unicode.composed(place.name()), place));
    for (PlaceSpec place : stated.places()) {
      PlaceSpec named = foreign.getOrDefault(Unicode.composed(place.name()), place);
      if (homes.isForeign(named)) {
        throw new IllegalArgumentException(
            "place %s of %s is homed in %s"
                .formatted(place.name(), stated.name(), homes.homeOf(named)));
      }
    }
  }

  private PlaceSpec added(PlaceSpec place) {
    return place.during(new Span(draft.current.changeNumber() + 1, fromMs, Mission.NO_END));
  }

  private PlaceSpec ended(PlaceSpec place) {
    Span span = place.span();
    return isOpen(place)
        ? place.during(new Span(span.changeNumber(), span.fromMs(), fromMs))
        : place;
  }
}
