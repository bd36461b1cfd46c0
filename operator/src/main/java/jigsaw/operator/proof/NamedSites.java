package jigsaw.operator.proof;

import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Step;
import jigsaw.core.text.Unicode;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;

/** Picks out of a proof's logs the names of other sites on which its claims may rest. */
final class NamedSites {
  private final BiPredicate<Integer, Event> matters;

  NamedSites(Mission mission, Claims claims) {
    if (claims.runs().getFirst().rule() == Verdict.LIMITS) {
      List<EventRange> beyondRange =
          claims.runs().stream()
              .filter(run -> run.broke() == Limit.SENSOR_RANGE)
              .flatMap(run -> run.events().stream())
              .toList();
      matters =
          (agent, event) ->
              beyondRange.stream()
                  .anyMatch(
                      one ->
                          one.agent() == agent
                              && one.first() <= event.seq()
                              && event.seq() <= one.last());
      return;
    }
    NamedPlace.RuleAndPlace own = claims.key(mission);
    Set<String> kinds =
        Unicode.composed(
            claims.runs().stream()
                .flatMap(run -> mission.rules().get(run.rule()).kinds().stream())
                .toList());
    boolean anyKind =
        claims.runs().stream()
            .flatMap(run -> mission.rules().get(run.rule()).steps().stream())
            .anyMatch(Step::isCollect);
    matters =
        (_, event) -> {
          Event collect = LateRecord.unwrapped(event);
          return (anyKind || kinds.contains(Unicode.composed(collect.label())))
              && !Unicode.same(collect.site(), own.place());
        };
  }

  Stream<String> in(EventBatch batch) {
    return batch.events().stream()
        .filter(
            event -> namesASite(LateRecord.unwrapped(event)) && matters.test(batch.agent(), event))
        .map(event -> Unicode.composed(LateRecord.unwrapped(event).site()));
  }

  private static boolean namesASite(Event event) {
    return event.type() == EventType.COLLECT && !event.site().isEmpty();
  }
}
