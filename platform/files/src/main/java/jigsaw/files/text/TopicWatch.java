package jigsaw.files.text;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Holds the values of one column, or of one property, against some {@link Topic}s. */
public final class TopicWatch {
  private static final Pattern HAS_WORDS = Pattern.compile("\\p{L}{2}|\\d:\\d\\d ?[-–]");

  /** Among many hashes, colours and serial numbers, some spell ED50 by chance. */
  private static final Pattern ID =
      Pattern.compile("(?i)(?=.*\\d)(#?[\\da-f-]{6,}|[a-z\\d=+/-]{12,})");

  /** So many different values with no space in them are ids too, whatever their form. */
  private static final int MANY_NAMES = 1000;

  private static final int MAX_REMEMBERED = 10_000;

  private record Watched(Topic topic, Clue clue) {}

  private final List<Watched> byName = new ArrayList<>();
  private final List<Watched> all = new ArrayList<>();

  /** A file repeats most of its values. */
  private final Map<String, List<Topic>> known = new HashMap<>();

  private final Set<String> names = new HashSet<>();

  public TopicWatch(String name, List<Topic> topics) {
    Words words = Words.of(name);
    for (Topic topic : topics) {
      for (Clue clue : topic.clues()) {
        if (clue.isNamedBy(words)) {
          byName.add(new Watched(topic, clue));
        }
        if (clue.isNamedBy(words) || clue.needsNoName(words)) {
          all.add(new Watched(topic, clue));
        }
      }
    }
  }

  /** Whether the name itself suggests one of the topics. */
  public boolean isNamed() {
    return !byName.isEmpty();
  }

  /** The topics that the value raises, in the order in which they were given. */
  public List<Topic> raisedBy(String value) {
    List<Watched> watched = maySaySomething(value) ? all : byName;
    if (watched.isEmpty()) {
      return List.of();
    }
    if (known.size() == MAX_REMEMBERED) {
      known.clear();
    }
    return known.computeIfAbsent(value, _ -> among(watched, value));
  }

  private boolean maySaySomething(String value) {
    boolean isOneWord = value.indexOf(' ') < 0;
    if ((isOneWord && names.size() == MANY_NAMES) || !HAS_WORDS.matcher(value).find()) {
      return false;
    }
    if (isOneWord) {
      names.add(value);
    }
    return !ID.matcher(value).matches();
  }

  private static List<Topic> among(List<Watched> watched, String value) {
    Words said = Words.of(value);
    return watched.stream()
        .filter(each -> !said.text().isEmpty() && each.clue.isIn(said, value))
        .map(Watched::topic)
        .distinct()
        .toList();
  }
}
