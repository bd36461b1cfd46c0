package jigsaw.gateway.settings;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One topic filter, in which one level is a robot's name.
 *
 * @param filter as MQTT writes it, with {@code +} at that level
 * @param robotLevel counted from 0
 */
public record Subscription(Content content, String filter, int robotLevel) {
  private static final String ROBOT = "{agent}";

  /** What the messages of a topic hold. */
  public enum Content {
    LINES,
    VDA5050_STATE,
    VDA5050_VISUALIZATION
  }

  /** Throws IllegalArgumentException with the cause. */
  static Subscription of(Content content, String pattern) {
    List<String> levels = List.of(pattern.split("/", -1));
    int robotLevel = levels.indexOf(ROBOT);
    if (robotLevel < 0 || robotLevel != levels.lastIndexOf(ROBOT)) {
      throw new IllegalArgumentException(
          "exactly one level must be {agent}, as in \"fleet/{agent}/events\"");
    }
    if (pattern.startsWith("$")) {
      throw new IllegalArgumentException(
          "it cannot begin with $, since the gateway needs all of a robot's messages");
    }
    for (String level : levels) {
      if (!level.equals(ROBOT) && !level.equals("+") && level.matches("(?s).*[#+{}\\p{Cntrl}].*")) {
        throw new IllegalArgumentException(
            "the level '" + level + "' must be a plain name, or + for any name");
      }
    }
    return new Subscription(content, pattern.replace(ROBOT, "+"), robotLevel);
  }

  /** The name of the robot that a topic belongs to, or null if the topic is not of this filter. */
  public @Nullable String robotOf(String topic) {
    String[] wanted = filter.split("/", -1);
    String[] levels = topic.split("/", -1);
    for (int level = 0; level < wanted.length && wanted.length == levels.length; level++) {
      if (!wanted[level].equals("+") && !wanted[level].equals(levels[level])) {
        return null;
      }
    }
    return wanted.length == levels.length ? levels[robotLevel] : null;
  }

  /** Whether some topic is of both filters. */
  boolean overlaps(Subscription other) {
    String[] own = filter.split("/", -1);
    String[] others = other.filter.split("/", -1);
    for (int level = 0; level < own.length && own.length == others.length; level++) {
      if (!own[level].equals(others[level])
          && !own[level].equals("+")
          && !others[level].equals("+")) {
        return false;
      }
    }
    return own.length == others.length;
  }
}
