package jigsaw.rules.separation;

import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;

/**
 * The distances that one place demands. A pair is too near only if it is within both.
 *
 * @param verticalM infinite if heights play no part
 */
record Spacing(double groundM, double verticalM) {
  static Spacing at(RuleSpec rule, PlaceSpec place) {
    // A place of which a reader is told only the name has no distance.
    return new Spacing(
        SeparationType.AT_LEAST.at(rule, place).orElse(0),
        SeparationType.VERTICAL.at(rule, place).orElse(Double.POSITIVE_INFINITY));
  }

  boolean hasVertical() {
    return Double.isFinite(verticalM);
  }
}
