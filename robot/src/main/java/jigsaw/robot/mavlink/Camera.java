package jigsaw.robot.mavlink;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import jigsaw.robot.mavlink.packet.Frame;

/**
 * A camera, as its operator declares it.
 *
 * @param ruledOut what it does not do, so that it need not say so
 */
public record Camera(int component, Set<Activity> ruledOut) {
  /** What a camera can go on doing with no packet to tell of it. */
  public enum Activity {
    VIDEO,
    STREAM,
    /** Taking pictures whose reports do not come. */
    PICTURES
  }

  /**
   * Reads a component's id and what is declared of it, such as {@code 100:no-streams}.
   *
   * @throws IllegalArgumentException with what to write instead
   */
  public static Camera parse(String text) {
    List<String> words = List.of(text.split(":", -1));
    int component = words.getFirst().matches("[0-9]{1,3}") ? Integer.parseInt(words.getFirst()) : 0;
    if (component < 1 || component > Frame.LAST_ID) {
      throw new IllegalArgumentException(
          "'" + text + "' does not begin with a component's id, from 1 to " + Frame.LAST_ID);
    }
    Set<Activity> ruledOut = EnumSet.noneOf(Activity.class);
    for (String word : words.subList(1, words.size())) {
      ruledOut.addAll(
          switch (word) {
            case "stills" -> EnumSet.allOf(Activity.class);
            case "no-streams" -> Set.of(Activity.STREAM);
            case "no-totals" -> Set.of(Activity.PICTURES);
            default ->
                throw new IllegalArgumentException(
                    "'" + word + "' is not stills, no-streams or no-totals");
          });
    }
    return new Camera(component, ruledOut);
  }
}
