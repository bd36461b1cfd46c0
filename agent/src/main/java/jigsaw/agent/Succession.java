package jigsaw.agent;

import java.util.List;
import jigsaw.agent.spool.LineSource;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;

/**
 * Whether a new client may be the program that left a seat. A client has no name, so this goes by
 * what each of the two has named, or else by its command line and what it has reported.
 */
final class Succession {
  /** Shown by a line that reports no position and no action. */
  private static final String IDLE = "idle";

  /** It outweighs any number of shared words. */
  private static final long SAME_PROGRAM = 1L << 32;

  private Succession() {}

  /** The word of {@link Concerns} for what the line reports, if any. */
  static List<String> shownBy(Line line) {
    if (!line.hasEvent()) {
      return line.kind() == Line.Kind.LEAVE ? List.of() : List.of(IDLE);
    }
    Event event = line.event();
    return switch (event.type()) {
      case POSITION -> Concerns.POSITION.words();
      case EMIT -> Concerns.EMIT.words();
      case COLLECT -> Concerns.collect(event.label()).words();
      case BLIND, OFF, OTHER -> List.of(IDLE);
    };
  }

  /**
   * Whether the client vouches for the seat while it is connected.
   *
   * @param earlier the seat is from an earlier run, since when a program may have been given
   *     concerns
   * @param sole there is no other source, so there may only ever have been one program
   */
  static boolean mayHold(LineSource client, LineSource seat, boolean earlier, boolean sole) {
    List<String> job = jobOf(seat);
    if (nameTheSame(client, seat)) {
      return true;
    } else if (!mayBeOneProgram(client, seat, sole)) {
      return false;
    } else if (names(client) && names(seat)) {
      return replaces(client, seat);
    } else if (seat.isUnheard()) {
      return true;
    } else if (names(client)) {
      return earlier
          ? job.isEmpty() || shared(client, seat) > 0
          : !job.isEmpty() && replaces(client, seat);
    } else if (names(seat)) {
      // It may name its concerns only after its first events.
      return !jobOf(client).isEmpty() && includes(job, jobOf(client));
    }
    return shared(client, seat) > 0
        || (earlier && jobOf(client).isEmpty())
        || (job.isEmpty() && (client.shown().contains(IDLE) || !seat.shown().contains(IDLE)))
        || (!acts(seat) && (sole || seat.holder().equals(client.key())));
  }

  /**
   * Whether the client's end is also that of the seat which it holds. A seat that has shown no
   * action may have been there for another than the client's.
   */
  static boolean ends(LineSource client, LineSource seat, boolean sole) {
    return replaces(client, seat) && (sole || names(seat) || acts(seat) || !acts(client));
  }

  /** Whether a client that says its end at once has come to retire that seat. */
  static boolean retires(LineSource client, LineSource seat) {
    return !names(seat) && client.concerns().equals(Sources.ACTIONS);
  }

  /** Whether the other's program can be known again, and could take the seat by its concerns. */
  static boolean isTwin(LineSource other, LineSource seat) {
    return !other.key().equals(seat.key())
        && other.program() != 0
        && other.program() != Line.EXITED_PROGRAM
        && nameTheSame(other, seat);
  }

  static boolean hasReported(LineSource client) {
    return client.shown().stream().anyMatch(word -> !word.equals(IDLE));
  }

  /** Whether a numbered feed may be the program that left the seat. */
  static boolean mayHaveGotNumbers(LineSource feed, LineSource seat, boolean sole) {
    return (nameTheSame(feed, seat) || mayBeOneProgram(feed, seat, sole))
        && (!names(seat) || jobOf(feed).isEmpty() || shared(feed, seat) > 0);
  }

  static boolean isSameProgram(long one, long other) {
    return one == other && !isUnseen(one);
  }

  /**
   * A robot's only program may come back unseen, or with other arguments. Then it must give the
   * position, and all else that it gave before.
   */
  private static boolean mayBeOneProgram(LineSource client, LineSource seat, boolean sole) {
    if (seat.program() == 0
        || client.program() == 0
        || isSameProgram(client.program(), seat.program())) {
      return true;
    }
    return sole
        && (isUnseen(client.program())
            || isUnseen(seat.program())
            || (includes(jobOf(seat), Concerns.POSITION.words()) && replaces(client, seat)));
  }

  private static boolean isUnseen(long program) {
    return program == Line.UNKNOWN_PROGRAM || program == Line.EXITED_PROGRAM;
  }

  private static boolean nameTheSame(LineSource client, LineSource seat) {
    return names(seat) && seat.concerns().equals(client.concerns());
  }

  /** Whether the client has shown all of the seat's job. */
  private static boolean replaces(LineSource client, LineSource seat) {
    return includes(jobOf(client), jobOf(seat));
  }

  /** Of the pairs that may be, those with the highest value are made first. */
  static long likeness(LineSource client, LineSource seat) {
    long kinship = isSameProgram(client.program(), seat.program()) ? SAME_PROGRAM : 0;
    if (seat.isUnheard()) {
      return kinship - 1;
    } else if (nameTheSame(client, seat)) {
      return 2 * SAME_PROGRAM + kinship;
    }
    return kinship
        + 4 * shared(client, seat)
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
    if (names(source)) {
      return source.concerns().words();
    }
    return source.isUnheard()
        ? List.of()
        : source.shown().stream().filter(word -> !word.equals(IDLE)).toList();
  }

  private static boolean acts(LineSource source) {
    return !includes(Concerns.POSITION.words(), jobOf(source));
  }

  private static boolean names(LineSource source) {
    return !source.concerns().isAll();
  }
}
