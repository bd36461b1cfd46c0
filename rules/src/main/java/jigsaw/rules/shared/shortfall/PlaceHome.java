package jigsaw.rules.shared.shortfall;

import jigsaw.core.rule.Rule;

/** Whose place it is, and all that this changes for a rule type. */
public enum PlaceHome {
  HERE,
  ANOTHER_REGION;

  public static PlaceHome of(Rule rule, int place) {
    return rule.mission().isForeign(rule.index(), place) ? ANOTHER_REGION : HERE;
  }

  /** A demand for totals does not cross the border. */
  public boolean sendsDemands() {
    return this == HERE;
  }

  /** Only a place's owner knows who could be there. */
  public boolean provesShortfalls() {
    return this == HERE;
  }

  /** Another region's time may differ from this one's by as much as an agent's does. */
  public long clockErrorMs(long agentErrorMs) {
    return this == HERE ? agentErrorMs : 2 * agentErrorMs;
  }
}
