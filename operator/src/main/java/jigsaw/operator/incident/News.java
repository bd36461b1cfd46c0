package jigsaw.operator.incident;

import java.util.ArrayList;
import java.util.List;

/**
 * The numbers of an incident's pieces of news. The first, the finding itself, has number 1. Each
 * later one has a higher number, which is its time in seconds if that is high enough. A restore
 * makes a cluster count its records again but does not repeat a time, so no number comes twice.
 *
 * @param latest the number of the latest news
 * @param skips the runs of lower numbers that no news has had, in order
 */
public record News(int latest, List<Skip> skips) {
  static final News FIRST = new News(1, List.of());

  /** Beyond this many, the older half is forgotten, which can cost one more page. */
  private static final int MOST_SKIPS = 256;

  /** No news has a number between these two. */
  public record Skip(int after, int next) {}

  /** The number of the first news after that one, or just the next number if there is none yet. */
  int firstAfter(int number) {
    return skips.stream()
        .filter(skip -> skip.after <= number && number < skip.next)
        .map(Skip::next)
        .findFirst()
        .orElse(number + 1);
  }

  /** With one more piece of news, whose number is at least {@code least}. */
  News next(int least) {
    if (least <= latest + 1) {
      return new News(latest + 1, skips);
    }
    List<Skip> all = new ArrayList<>(skips);
    all.add(new Skip(latest, least));
    if (all.size() > MOST_SKIPS) {
      List<Skip> older = all.subList(0, MOST_SKIPS / 2);
      Skip merged = new Skip(older.getFirst().after, older.getLast().next);
      older.clear();
      all.addFirst(merged);
    }
    return new News(least, List.copyOf(all));
  }

  /** With the other's news numbered on from the latest, so that news of either raises the total. */
  News followedBy(News other) {
    List<Skip> all = new ArrayList<>(skips);
    other.skips.forEach(skip -> all.add(new Skip(latest + skip.after, latest + skip.next)));
    return new News(latest + other.latest, List.copyOf(all));
  }

  /** With a latest number that is at least the other's. Counts are added up, and times are not. */
  News including(News other) {
    if (skips.isEmpty() && other.skips.isEmpty()) {
      return followedBy(other);
    }
    return other.latest > latest ? next(other.latest) : this;
  }
}
