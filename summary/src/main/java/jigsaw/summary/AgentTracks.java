package jigsaw.summary;

import java.util.List;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.rule.Promise;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.Track;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDown;
import jigsaw.core.spec.StandDowns;
import jigsaw.summary.doubts.FlightPath;
import org.jspecify.annotations.Nullable;

/** Gives each rule's {@link Track} what one agent did while it counted, in any order. */
final class AgentTracks {
  private final int agent;
  private final Track[] tracks;
  private final FlightPath path;
  private final long countsFromMs;
  private final ServicePeriod service;
  private final StandDowns standDowns;

  private final List<Rule> rules;

  AgentTracks(Rulebook rulebook, int agent, Track[] tracks) {
    this.agent = agent;
    this.tracks = tracks;
    this.countsFromMs = rulebook.mission().countsFromMs(agent);
    this.service = rulebook.mission().service(agent);
    this.standDowns = service.standDowns();
    this.rules = rulebook.rules();
    this.path = new FlightPath(rulebook.mission(), agent, countsFromMs, tracks);
  }

  long prefetch() {
    long sum = path.agent();
    for (Track track : tracks) {
      sum += track.prefetch();
    }
    return sum;
  }

  /** Takes new events, with their neighbours in the log if those were folded earlier. */
  void fold(DecodedRun run, @Nullable EventView before, @Nullable EventView after) {
    if (standDowns.isEmpty()) {
      foldInServingPeriod(run, before, after);
      return;
    }
    boolean opens = (before != null || run.first().seq() == 1) && cutBetween(before, run.first());
    boolean closes = after != null && cutBetween(run.last(), after);
    if (!standDowns.holds(countedMs(run.first()))) {
      foldInServingPeriod(run, opens ? null : before, closes ? null : after);
      foldIfCarried(before, run.first());
      foldIfCarried(run.last(), after);
    } else if (counts(run.first())) {
      for (int rule = 0; rule < tracks.length; rule++) {
        if (rules.get(rule).filter().reads().position()) {
          tracks[rule].carried(ifCounted(before), run, ifCounted(after));
        } else {
          tracks[rule].fold(run, null, null);
        }
      }
    }
  }

  /** Folds the way between two consecutive events, if the agent was stood down at either. */
  private void foldIfCarried(@Nullable EventView earlier, @Nullable EventView later) {
    if (earlier != null
        && later != null
        && counts(earlier)
        && counts(later)
        && (standDowns.holds(earlier.timeMs()) || standDowns.holds(later.timeMs()))) {
      for (Track track : tracks) {
        track.carried(earlier, null, later);
      }
    }
  }

  /**
   * If a stand-down begins or ends between two consecutive events, ends the stay of the earlier,
   * begins that of the later, and returns true.
   *
   * @param earlier null if the later is the log's first
   */
  private boolean cutBetween(@Nullable EventView earlier, EventView later) {
    long earlierMs = countedMs(earlier);
    if (!standDowns.separate(earlierMs, countedMs(later))) {
      return false;
    }
    if (!standDowns.holds(earlierMs) && later.timeMs() > earlierMs) {
      // The later event proves that the agent stayed up to the stand-down, and is nowhere then.
      Event end = Event.position(0, 0, 0).stamped(later.seq(), standDowns.nextFromMs(earlierMs));
      foldInServingPeriod(DecodedRun.of(agent, end), earlier, null);
    }
    StandDown last = standDowns.overBy(later.timeMs());
    if (last != null && !standDowns.holds(later.timeMs())) {
      path.resume(last.untilMs(), later);
    }
    return true;
  }

  /** From when the event, or with none the roster, says where the agent is. */
  private long countedMs(@Nullable EventView event) {
    return event == null ? countsFromMs : Math.max(countsFromMs, event.timeMs());
  }

  private void foldInServingPeriod(
      DecodedRun run, @Nullable EventView before, @Nullable EventView after) {
    path.fold(run, before, after);
    if (counts(run.first())) {
      carryOver(before, run.first());
      for (Track track : tracks) {
        track.fold(run, ifCounted(before), ifCounted(after));
      }
    } else {
      carryOver(run.last(), after);
    }
  }

  /** Folds the stay that an early event began, if the next event proves that it counts. */
  private void carryOver(@Nullable EventView early, @Nullable EventView next) {
    if (early != null && !counts(early) && next != null && next.timeMs() > countsFromMs) {
      Event carried = held(early);
      // It is carried as a mere position, so an early action counts for nothing.
      for (int i = 0; carried != null && i < tracks.length; i++) {
        tracks[i].foldStay(DecodedRun.of(agent, carried), next);
      }
    }
  }

  /** Folds the way from a fix to a later event, across events that say nothing of the position. */
  void bridge(Event fix, EventView next) {
    if (cutBetween(fix, next) || standDowns.holds(fix.timeMs())) {
      return;
    }
    path.bridge(fix, next);
    // Its action, if any, has been counted.
    Event position = fix.asStay(fix.timeMs());
    for (Track track : tracks) {
      track.foldStay(DecodedRun.of(agent, position), next);
    }
  }

  /** A marker says that no event follows this one for so long. */
  void stayed(@Nullable EventView last, Promise promise) {
    Event held = held(last);
    if (held != null) {
      for (Track track : tracks) {
        track.stayed(held, promise.endingBy(service.servingPeriodEndMs(held.timeMs())));
      }
    }
  }

  /**
   * The same, once that marker has sealed the log. Whoever signed it, it claims {@code untilMs}.
   */
  void sealed(@Nullable Event last, Promise promise, long untilMs) {
    stayed(last, promise);
    if (!standDowns.holds(countedMs(last))) {
      path.sealed(last, Math.min(untilMs, service.servingPeriodEndMs(countedMs(last))));
    }
  }

  /** The event as the beginning of a stay that counts, if it can be one. */
  private @Nullable Event held(@Nullable EventView event) {
    return event == null || standDowns.promiseEndMs(event.timeMs()) <= countedMs(event)
        ? null
        : event.toEvent().carriedTo(countsFromMs);
  }

  /** Reports the facts that could wait for the agent's coverage, or for a checkpoint. */
  void flush() {
    for (Track track : tracks) {
      track.flush();
    }
  }

  private @Nullable EventView ifCounted(@Nullable EventView event) {
    return event != null && counts(event) ? event : null;
  }

  private boolean counts(EventView event) {
    return event.timeMs() >= countsFromMs;
  }
}
