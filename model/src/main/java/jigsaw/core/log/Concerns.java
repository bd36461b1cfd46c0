package jigsaw.core.log;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.text.Unicode;

/**
 * What a blind says may have gone unrecorded.
 *
 * @param label as an event holds it: words with spaces between them, or empty for everything
 */
public record Concerns(String label) {
  public static final Concerns ALL = new Concerns("");
  public static final Concerns POSITION = new Concerns("position");
  public static final Concerns EMIT = new Concerns("emit");
  public static final Concerns COLLECT = new Concerns("collect");

  public static final Concerns BUILT_IN_ACTIONS = new Concerns("collect emit");

  private static final String ONE_KIND = "collect:";
  private static final String ONE_TYPE = "action:";

  /** A label that is not understood concerns everything. */
  public Concerns {
    if (!label.isEmpty() && !Stream.of(label.split(" ", -1)).allMatch(Concerns::isWord)) {
      label = "";
    }
  }

  /** Collections of one kind, or of any if no roster could name that kind. */
  public static Concerns collect(String kind) {
    return isWord(ONE_KIND + kind) ? new Concerns(ONE_KIND + kind) : COLLECT;
  }

  /** Events of one of a robot's own types. No rule can name one with a space. */
  public static Concerns action(String type) {
    return new Concerns(ONE_TYPE + (type.isEmpty() ? "_" : type.replace(' ', '_')));
  }

  /**
   * From words as a user gives them.
   *
   * @throws IllegalArgumentException if there are none, or one is unknown
   */
  public static Concerns of(List<String> words) {
    if (words.isEmpty() || !words.stream().allMatch(Concerns::isWord)) {
      throw new IllegalArgumentException(
          "'concerns' must list some of position, emit, collect, collect:KIND and the types that rules name");
    }
    return joined(words.stream());
  }

  /** What would be missing from a log that lacked this event. */
  public static Concerns of(Event event) {
    return switch (event.type()) {
      case COLLECT -> POSITION.and(collect(event.label()));
      case EMIT -> POSITION.and(EMIT);
      case BLIND -> new Concerns(event.label());
      case POSITION, OFF, OTHER ->
          event.mayBeAction() ? POSITION.and(action(event.label())) : POSITION;
    };
  }

  public Concerns and(Concerns other) {
    // A blind must be able to hold the label.
    return isAll()
            || other.isAll()
            || label.length() + other.label.length() > Event.MAX_TEXT_CHARS / 2
        ? ALL
        : joined(Stream.concat(words().stream(), other.words().stream()));
  }

  public boolean isAll() {
    return label.isEmpty();
  }

  /** Empty for everything. */
  public List<String> words() {
    return isAll() ? List.of() : List.of(label.split(" ", -1));
  }

  /** The kinds that it names one by one. */
  public List<String> kinds() {
    return words().stream()
        .filter(word -> word.startsWith(ONE_KIND))
        .map(word -> word.substring(ONE_KIND.length()))
        .toList();
  }

  public boolean position() {
    return has(POSITION.label);
  }

  public boolean emissions() {
    return has(EMIT.label);
  }

  public boolean collectionOf(String kind) {
    return has(COLLECT.label) || has(ONE_KIND + kind);
  }

  /** Whether it concerns all that the other does. */
  public boolean includes(Concerns other) {
    return isAll()
        || (!other.isAll()
            && other.words().stream()
                .allMatch(word -> has(word) || (word.startsWith(ONE_KIND) && has(COLLECT.label))));
  }

  /**
   * A word that is no other concern is a type of event. If no rule names it, it speaks for nothing.
   */
  static String storedWord(String word) {
    return isWord(word) || word.isEmpty() ? word : action(word).label;
  }

  private boolean has(String word) {
    return isAll() || Unicode.contains(words(), word);
  }

  private static Concerns joined(Stream<String> words) {
    return new Concerns(words.distinct().sorted().collect(Collectors.joining(" ")));
  }

  private static boolean isWord(String word) {
    return switch (word) {
      case "position", "emit", "collect" -> true;
      default ->
          (word.startsWith(ONE_KIND) || word.startsWith(ONE_TYPE))
              && word.indexOf(':') < word.length() - 1
              && !word.contains(" ");
    };
  }
}
