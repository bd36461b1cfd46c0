package jigsaw.agent.repair;

import java.util.Comparator;
import java.util.Optional;
import java.util.SequencedMap;
import jigsaw.agent.spool.SeenLine;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Event;

/**
 * The latest collects that came from a sensor's record, which a source may yet recover too. They
 * are kept as the lines of a source of their own: the number stands for the kind, and {@code
 * ownTime} for being unclaimed.
 */
public record ImportedCollects(Staging staging, long slackMs) {
  private static final String SOURCE = "\0imported";

  /** Forgotten collects that are this close share a span. */
  private static final long SERIES_MS = 600_000;

  /** Its lines are the spans of those that found no room, from {@code content} to their time. */
  private static final String FORGOTTEN = "\0forgotten";

  /** Whether it may be one that is no longer remembered. */
  public boolean mayHaveForgotten(Event collect) {
    return staging.seen(FORGOTTEN).values().stream()
        .anyMatch(span -> isNear(span, kindOf(collect), collect.timeMs(), slackMs));
  }

  private static boolean isNear(SeenLine span, long kind, long timeMs, long withinMs) {
    return span.number() == kind
        && span.content() - withinMs <= timeMs
        && timeMs <= span.saidMs() + withinMs;
  }

  private void forget(SeenLine oldest) {
    long timeMs = oldest.saidMs();
    SeenLine span =
        staging.seen(FORGOTTEN).values().stream()
            .filter(
                one -> one.content() <= timeMs && isNear(one, oldest.number(), timeMs, SERIES_MS))
            .findFirst()
            .orElse(new SeenLine(oldest.number(), timeMs, timeMs, false));
    staging.addSeen(
        FORGOTTEN,
        new SeenLine(span.number(), span.content(), Math.max(span.saidMs(), timeMs), false));
  }

  public void add(Event collect, long seq) {
    SequencedMap<Long, SeenLine> kept = staging.seen(SOURCE);
    if (kept.size() >= Staging.MOST_SEEN && kept.firstEntry().getValue().ownTime()) {
      forget(kept.firstEntry().getValue());
    }
    staging.addSeen(SOURCE, new SeenLine(kindOf(collect), seq, collect.timeMs(), true));
  }

  /** Whether one of them is this collect. Each stands for one at most. */
  public boolean claim(Event collect) {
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
