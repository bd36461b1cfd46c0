package jigsaw.agent;

import java.util.List;
import jigsaw.agent.spool.LineSource;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;

/**
 * Whether a new client may be the program that left a seat. A client has no name, so this goes by
 * what each of the two has named, or else by what it has reported.
 */
final class Succession {
  private Succession() {}

  /** The word of {@link Concerns} for what a line with this event reports, if any. */
  static List<String> shownBy(Event event) {
    return switch (event.type()) {
      case POSITION -> Concerns.POSITION.words();
      case EMIT -> Concerns.EMIT.words();
      case COLLECT -> Concerns.collect(event.label()).words();
      case BLIND, OFF, OTHER -> List.of();
    };
  }

  /**
   * Whether the client vouches for the seat while it is connected.
   *
   * @param earlier the seat is from an earlier run, since when a program may have been given
   *     concerns
   */
  static boolean mayHold(LineSource client, LineSource seat, boolean earlier) {
    List<String> job = jobOf(seat);
    if (seat.isUnheard()) {
      return true;
    } else if (names(client) && names(seat)) {
      return replaces(client, seat);
    } else if (names(client)) {
      return earlier
          ? job.isEmpty() || shared(client, seat) > 0
          : !job.isEmpty() && replaces(client, seat);
    } else if (names(seat)) {
      // It may name its concerns only after its first events.
      return !client.shown().isEmpty() && includes(job, client.shown());
    }
    return client.shown().isEmpty()
        || includes(Concerns.POSITION.words(), job)
        || shared(client, seat) > 0;
  }

  /** The same for a numbered feed that is new in this run, and a seat of an earlier one. */
  static boolean mayHaveGotNumbers(LineSource feed, LineSource seat) {
    return !names(seat) || jobOf(feed).isEmpty() || shared(feed, seat) > 0;
  }

  /** Whether the client has shown all of the seat's job, so that its end is the seat's too. */
  static boolean replaces(LineSource client, LineSource seat) {
    return includes(jobOf(client), jobOf(seat));
  }

  /** Of the pairs that may be, those with the highest value are made first. */
  static long likeness(LineSource client, LineSource seat) {
    if (seat.isUnheard()) {
      return -1;
    } else if (names(seat) && seat.concerns().equals(client.concerns())) {
      return Long.MAX_VALUE;
    }
    return 4 * shared(client, seat)
        + (names(client) == names(seat) ? 2 : 0)
        + (replaces(client, seat) ? 1 : 0);
  }

  private static long shared(LineSource client, LineSource seat) {
    return jobOf(client).stream()
        .filter(own -> jobOf(seat).stream().anyMatch(its -> covers(own, its) || covers(its, own)))
        .count();
  }

  private static boolean includes(List<String> words, List<String> others) {
    return others.stream().allMatch(other -> words.stream().anyMatch(word -> covers(word, other)));
  }

  private static boolean covers(String word, String other) {
    return word.equals(other)
        || (word.equals(Concerns.COLLECT.label()) && !new Concerns(other).kinds().isEmpty());
  }

  private static List<String> jobOf(LineSource source) {
    return names(source) ? source.concerns().words() : source.shown();
  }

  private static boolean names(LineSource source) {
    return !source.concerns().isAll();
  }
}
