package jigsaw.operator.incident;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What has happened to an incident, by the shards' time. Pages and notes name the {@link News} that
 * they cover by its number.
 *
 * @param foundMs when its first record was decided
 * @param resolvedMs when evidence ended it, or 0. Missing evidence ends nothing
 * @param waitedMs the longest that one of its verdicts has been undecided
 * @param pagedNews the number of the latest news that is paged whether or not it has a note
 * @param recurrences how often it has had such news since its first
 * @param returnedMs when it last came back after a Clear, or 0
 * @param renewedMs when it last had news since its first, or 0
 * @param mergedInto the incident that late evidence made it a part of, or empty
 * @param kin the other incidents whose notes are also this one's
 */
public record Course(
    long foundMs,
    long resolvedMs,
    long waitedMs,
    News news,
    int pagedNews,
    int recurrences,
    long returnedMs,
    long renewedMs,
    String mergedInto,
    List<Kin> kin) {

  /**
   * An incident that has become part of this one, or of which this one was a part.
   *
   * @param untilMs its notes from before this time count
   * @param wasWhole whether it held all of this one, so that a note on it can cover this one
   */
  public record Kin(String id, long untilMs, boolean wasWhole) {}

  static Course foundAt(long foundMs) {
    return new Course(foundMs, 0, 0, News.FIRST, 1, 0, 0, 0, "", List.of());
  }

  /** When it last had news. */
  public long newsMs() {
    return Math.max(foundMs, renewedMs);
  }

  /** Whether evidence had ended it at that time, which is its end or its latest return. */
  public boolean wasResolvedAt(long timeMs) {
    return timeMs == resolvedMs || timeMs == returnedMs;
  }

  Course foundEarlier(long timeMs) {
    return new Course(
        timeMs,
        resolvedMs,
        waitedMs,
        news,
        pagedNews,
        recurrences,
        returnedMs,
        renewedMs,
        mergedInto,
        kin);
  }

  Course resolvedAt(long timeMs) {
    return ended(timeMs, waitedMs, mergedInto);
  }

  Course having(long waitMs) {
    return ended(resolvedMs, Math.max(waitedMs, waitMs), mergedInto);
  }

  Course mergedInto(String whole, long timeMs) {
    return ended(resolvedMs == 0 ? timeMs : resolvedMs, waitedMs, whole);
  }

  private Course ended(long atMs, long waitMs, String whole) {
    return new Course(
        foundMs, atMs, waitMs, news, pagedNews, recurrences, returnedMs, renewedMs, whole, kin);
  }

  /** Earlier notes no longer cover it. */
  Course renewedAt(long timeMs, News all) {
    return new Course(
        foundMs,
        resolvedMs,
        waitedMs,
        all,
        pagedNews,
        recurrences,
        returnedMs,
        Math.max(renewedMs, timeMs),
        mergedInto,
        kin);
  }

  /** Nor do earlier pages. One that was resolved is open again. */
  Course recurredAt(long timeMs, NewsClock clock, boolean afterClear) {
    News all = news.next(clock.leastNumberAt(timeMs));
    return new Course(
        foundMs,
        0,
        waitedMs,
        all,
        all.latest(),
        recurrences + 1,
        afterClear ? timeMs : returnedMs,
        Math.max(renewedMs, timeMs),
        "",
        kin);
  }

  /** With the notes of another incident, which has become a part of this one. */
  Course withNotesOf(String id, Course part) {
    Map<String, Kin> all = new LinkedHashMap<>();
    kin.forEach(one -> all.put(one.id, one));
    Stream.concat(part.kin.stream(), Stream.of(new Kin(id, Long.MAX_VALUE, false)))
        .forEach(one -> all.merge(one.id, new Kin(one.id, one.untilMs, false), Course::longer));
    return with(List.copyOf(all.values()));
  }

  private static Kin longer(Kin one, Kin other) {
    return other.untilMs > one.untilMs ? other : one;
  }

  /**
   * With a part's news too, so that no number comes twice if a split gives that part its id back.
   */
  Course countingFrom(Course part) {
    return renewedAt(0, news.including(part.news));
  }

  /** That of a part which leaves the whole now. It has the news and the notes so far. */
  Course splitFrom(String whole, long partFoundMs, long nowMs) {
    List<Kin> all =
        Stream.concat(
                kin.stream().filter(one -> !one.id.equals(whole)),
                Stream.of(new Kin(whole, nowMs, true)))
            .toList();
    return new Course(partFoundMs, 0, 0, news, news.latest(), 0, 0, renewedMs, "", all)
        .withKinUntil(nowMs);
  }

  /** After a split, later notes on a former part are that part's alone. */
  Course withKinUntil(long timeMs) {
    return with(
        kin.stream()
            .map(one -> new Kin(one.id, Math.min(one.untilMs, timeMs), one.wasWhole))
            .toList());
  }

  private Course with(List<Kin> others) {
    return new Course(
        foundMs,
        resolvedMs,
        waitedMs,
        news,
        pagedNews,
        recurrences,
        returnedMs,
        renewedMs,
        mergedInto,
        others);
  }
}
