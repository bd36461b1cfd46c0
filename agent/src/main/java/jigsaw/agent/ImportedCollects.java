package jigsaw.agent;

import java.util.Comparator;
import java.util.Optional;
import jigsaw.agent.spool.SeenLine;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Event;

/**
 * The latest collects that came from a sensor's record, which a source may yet recover too. They
 * are kept as the lines of a source of their own: the number stands for the kind, and {@code
 * ownTime} for being unclaimed.
 */
record ImportedCollects(Staging staging, long slackMs) {
  private static final String SOURCE = "\0imported";

  void add(Event collect, long seq) {
    staging.addSeen(SOURCE, new SeenLine(kindOf(collect), seq, collect.timeMs(), true));
  }

  /** Whether one of them is this collect. Each stands for one at most. */
  boolean claim(Event collect) {
    Optional<SeenLine> same =
        staging.seen(SOURCE).values().stream()
            .filter(
                kept ->
                    kept.ownTime()
                        && Math.abs(kept.saidMs() - collect.timeMs()) <= slackMs
                        && kept.number() == kindOf(collect))
            .min(Comparator.comparingLong(SeenLine::saidMs));
    same.ifPresent(
        kept ->
            staging.addSeen(
                SOURCE, new SeenLine(kept.number(), kept.content(), kept.saidMs(), false)));
    return same.isPresent();
  }

  private static long kindOf(Event collect) {
    return Integer.toUnsignedLong(collect.label().hashCode());
  }
}
