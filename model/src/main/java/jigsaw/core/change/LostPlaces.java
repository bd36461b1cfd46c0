package jigsaw.core.change;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.core.text.Unicode;

/**
 * Gives a mission back the places that a lost history has judged, for just those windows. Each is a
 * new place that has already ended, so no window of any other is decided again, and what is in
 * force stays as it is.
 */
public final class LostPlaces {
  private LostPlaces() {}

  /**
   * Empty if places of these names were in force at all those times.
   *
   * @param judged each place's span is the windows that were judged
   * @param fromMs from when the new version is folded
   */
  public static Optional<Amendment> addTo(Mission current, List<RuleSpec> judged, long fromMs) {
    MissionDraft draft = new MissionDraft(current);
    for (RuleSpec rule : judged) {
      for (PlaceSpec place : rule.places()) {
        RangeSet lacked = lackedTimes(current, rule.name(), place);
        for (int i = 0; i < lacked.rangeCount(); i++) {
          Span span = new Span(current.changeNumber() + 1, lacked.first(i), lacked.last(i) + 1);
          add(draft, rule, place.during(span));
        }
      }
    }
    return draft.isUnchanged()
        ? Optional.empty()
        : Optional.of(draft.finish(current.edgeFrom(fromMs)));
  }

  private static RangeSet lackedTimes(Mission mission, String rule, PlaceSpec place) {
    RangeSet times =
        RangeSet.of(place.span().fromMs(), place.span().toMs() - 1)
            .within(0, mission.endOf(mission.lastWindow()) - 1);
    mission.rules().stream()
        .filter(held -> Unicode.same(held.name(), rule))
        .flatMap(held -> held.places().stream())
        .filter(held -> Unicode.same(held.name(), place.name()))
        .forEach(held -> times.remove(held.span().fromMs(), held.span().toMs() - 1));
    return times;
  }

  private static void add(MissionDraft draft, RuleSpec terms, PlaceSpec place) {
    int index = draft.rules.stream().map(RuleSpec::bare).toList().lastIndexOf(terms.bare());
    if (index < 0) {
      draft.rules.add(terms.withPlaces(List.of(place)));
    } else {
      RuleSpec rule = draft.rules.get(index);
      draft.rules.set(
          index, rule.withPlaces(Stream.concat(rule.places().stream(), Stream.of(place)).toList()));
    }
    draft.note(
        "+ place %s of %s, only from %s to %s"
            .formatted(
                place.name(),
                terms.name(),
                Instant.ofEpochMilli(place.span().fromMs()),
                Instant.ofEpochMilli(place.span().toMs())));
  }
}
