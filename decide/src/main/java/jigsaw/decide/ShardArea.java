package jigsaw.decide;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import jigsaw.core.geo.Box;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.RuleSpec;
import jigsaw.decide.coverage.Ownership;

/** The ground from which a shard's places can be blocked. */
final class ShardArea {
  private ShardArea() {}

  /** One box for each rule of which the shard owns a place. */
  static List<Box> of(Rulebook rulebook, Ownership ownership) {
    return rulebook.rules().stream().flatMap(rule -> of(rule, ownership).stream()).toList();
  }

  private static Optional<Box> of(Rule rule, Ownership ownership) {
    boolean everywhere = rule.spec().scope() == RuleSpec.Scope.FLEET;
    return IntStream.range(0, rule.places().count())
        .filter(place -> ownership.owns(rule.index(), place))
        .mapToObj(place -> everywhere ? Box.EVERYWHERE : rule.places().shape(place).box())
        .reduce(Box::union);
  }
}
