package jigsaw.core.change;

import java.util.Collection;
import java.util.stream.Collectors;
import jigsaw.core.text.Unicode;

/**
 * The smallest part of a mission that an order can state. Two changes touch if they share one.
 *
 * @param rule the name of the rule, or of the place's rule; otherwise empty
 * @param name the name of the place or the agent; otherwise empty
 */
public record MissionItem(Kind kind, String rule, String name) {
  public static final MissionItem ENDS = new MissionItem(Kind.ENDS, "", "");

  public enum Kind {
    ENDS,
    /** A rule's terms, without its places. */
    RULE,
    PLACE,
    /** A roster row's limits, with its area. */
    AGENT
  }

  public MissionItem {
    rule = Unicode.composed(rule);
    name = Unicode.composed(name);
  }

  public static MissionItem ofRule(String rule) {
    return new MissionItem(Kind.RULE, rule, "");
  }

  public static MissionItem ofPlace(String rule, String place) {
    return new MissionItem(Kind.PLACE, rule, place);
  }

  public static MissionItem ofAgent(String agent) {
    return new MissionItem(Kind.AGENT, "", agent);
  }

  /** For a person: the first few, and how many more there are. */
  public static String listed(Collection<MissionItem> items) {
    int shown = 5;
    return items.stream().limit(shown).map(MissionItem::toString).collect(Collectors.joining(", "))
        + (items.size() > shown ? " and " + (items.size() - shown) + " more" : "");
  }

  @Override
  public String toString() {
    return switch (kind) {
      case ENDS -> "'ends'";
      case RULE -> "rule " + rule;
      case PLACE -> "place " + name + " of " + rule;
      case AGENT -> "agent " + name;
    };
  }
}
