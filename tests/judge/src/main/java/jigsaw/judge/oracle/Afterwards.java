package jigsaw.judge.oracle;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import jigsaw.core.log.Event;
import jigsaw.core.log.Lookalike;
import jigsaw.core.log.RangeSet;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.text.Unicode;
import org.jspecify.annotations.Nullable;

/**
 * What the events after a loss take back from it: the fix at its far end, and each {@code
 * recovered}.
 */
final class Afterwards {
  private final Oracle oracle;
  private final OracleReach reach;
  private final Map<Integer, List<Event>> recoveries = new ConcurrentHashMap<>();
  private final Map<Integer, List<Event>> unread = new ConcurrentHashMap<>();

  Afterwards(Oracle oracle, OracleReach reach) {
    this.oracle = oracle;
    this.reach = reach;
  }

  /** The instants of the loss before {@code toMs} that no sealed {@code recovered} speaks for. */
  RangeSet unrecovered(Loss loss, long toMs, Held held) {
    RangeSet left = RangeSet.of(loss.fromMs(), toMs - 1);
    for (Event event : loss.concern().isEmpty() ? List.<Event>of() : recoveriesOf(loss.agent())) {
      RecoveredSpan span = Objects.requireNonNull(RecoveredSpan.of(event));
      List<String> words = span.concerns().words();
      boolean named =
          words.isEmpty()
              || Unicode.contains(words, loss.concern())
              || (words.contains("collect") && loss.concern().startsWith("collect:"));
      if (named
          && event.seq() > loss.seq()
          && (isSealed(loss.agent(), event, held) || isSealedAfterEnd(loss.agent(), event, held))) {
        left.remove(
            Math.max(span.fromMs(), unreadThroughMs(loss.agent(), event) + 1), span.untilMs());
      }
    }
    return left;
  }

  /** An unreadable record may hold any earlier action, so no later event vouches for that time. */
  private long unreadThroughMs(int agent, Event recovered) {
    return unread
        .computeIfAbsent(
            agent,
            _ ->
                oracle.trace().log(agent).events().stream()
                    .filter(event -> !Lookalike.asBlind(event).equals(event))
                    .toList())
        .stream()
        .filter(event -> event.seq() < recovered.seq())
        .mapToLong(Event::timeMs)
        .max()
        .orElse(-1);
  }

  private List<Event> recoveriesOf(int agent) {
    return recoveries.computeIfAbsent(
        agent,
        _ ->
            oracle.trace().log(agent).events().stream()
                .filter(event -> RecoveredSpan.of(event) != null)
                .toList());
  }

  /** The first fix that follows the loss, in the log and from that time on, if it is sealed. */
  @Nullable Fix laterFix(Loss loss, long fromMs, Held held) {
    OracleLog log = oracle.trace().log(loss.agent());
    for (int seq = (int) loss.seq() + 1; seq <= log.size(); seq++) {
      if (log.hasFix(seq) && log.timeMs(seq) >= fromMs) {
        Event fix = log.event(seq);
        return isSealed(loss.agent(), fix, held)
                && fix.timeMs()
                    < OracleServingPeriod.endOf(oracle.mission(), loss.agent(), loss.fromMs())
            ? new Fix(fix.timeMs(), fix.latE7(), fix.lonE7())
            : null;
      }
    }
    return null;
  }

  /**
   * The same if a monitor must heed it: not for a late loss, nor where the anchor may deny the fix.
   */
  @Nullable Fix bindingFix(Loss loss, Held held) {
    Fix later = laterFix(loss, Math.max(loss.toMs(), loss.unsureUntilMs()) - 1, held);
    Fix anchor = loss.anchor();
    if (later == null || loss.late() || !oracle.breaches(loss.agent()).isEmpty()) {
      return null;
    }
    return anchor == null
            || (anchor.timeMs() >= oracle.mission().startsMs() && anchor.timeMs() <= later.timeMs())
        ? later
        : null;
  }

  /** Whether the agent can surely get from the place at that time to the later fix. */
  boolean surelyLeaves(int agent, @Nullable Fix later, long atMs, int place) {
    return later == null || reach.surely(agent, later, 2 * later.timeMs() - atMs, place);
  }

  boolean possiblyLeaves(int agent, @Nullable Fix later, long atMs, int place) {
    return later == null || reach.possibly(agent, later, 2 * later.timeMs() - atMs, place);
  }

  private boolean isSealed(int agent, Event event, Held held) {
    long window =
        Math.max(oracle.mission().firstWindow(), oracle.mission().windowOf(event.timeMs()));
    return window <= oracle.markers().lastWindow()
        && held.event(agent, (int) event.seq())
        && held.sealed(agent, window);
  }

  /** After the mission's end an agent marks only for the sake of a {@code recovered}. */
  private boolean isSealedAfterEnd(int agent, Event recovered, Held held) {
    OracleLog log = oracle.trace().log(agent);
    Mission mission = oracle.mission();
    long lastWindow = oracle.markers().lastWindow();
    long window = mission.windowOf(recovered.timeMs());
    if (window <= lastWindow || !held.sealed(agent, lastWindow)) {
      return false;
    }
    int seq = oracle.markers().lastSeq(agent, lastWindow);
    for (; window <= mission.windowOf(log.timeMs(log.size())); window++) {
      while (seq < log.size() && log.timeMs(seq + 1) < mission.endOf(window)) {
        if (!held.event(agent, ++seq)) {
          return false;
        }
      }
      if (seq >= recovered.seq() && held.marker(agent, window)) {
        return true;
      }
    }
    return false;
  }

  /**
   * The first time in {@code [fromMs, toMs)} from which something holds for good, or else {@code
   * toMs}.
   */
  static long firstMs(long fromMs, long toMs, LongPredicate holds) {
    if (fromMs >= toMs || !holds.test(toMs - 1)) {
      return toMs;
    }
    long failsMs = fromMs - 1;
    long holdsMs = toMs - 1;
    while (holdsMs - failsMs > 1) {
      long middleMs = (failsMs + holdsMs) / 2;
      if (holds.test(middleMs)) {
        holdsMs = middleMs;
      } else {
        failsMs = middleMs;
      }
    }
    return holdsMs;
  }
}
