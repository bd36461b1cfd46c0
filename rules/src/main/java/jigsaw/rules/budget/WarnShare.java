package jigsaw.rules.budget;

import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Setting;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Settings;

/** The share of its budget from which a zone is near its limit. */
record WarnShare(int percent) {
  static final Setting.Percentage SETTING = new Setting.Percentage(Settings.WARN, 80);

  static WarnShare of(RuleSpec rule) {
    return new WarnShare(SETTING.in(rule));
  }

  PlaceState.Usage usage(long used, long budget) {
    // The budget is divided first, since it may be too large to multiply.
    long least = budget / 100 * percent + Math.ceilDiv(budget % 100 * percent, 100);
    return new PlaceState.Usage(used, budget, least <= used && used < budget);
  }
}
