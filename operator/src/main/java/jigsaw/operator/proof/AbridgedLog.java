package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.Lookalike;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.files.trace.LogLines;
import org.jspecify.annotations.Nullable;

/**
 * Reads of one agent's log only what a bundle needs: the windows with the events that Violations
 * name, and all that {@link Omissions} demands for the Clears. So an agent that is far from the
 * place gives one window each time that it could have come near.
 */
final class AbridgedLog {
  /** As {@code afterWindow}: from the log's first event. */
  static final long FROM_START = -1;

  /** A skip costs a request and a signature, which is about as much as reading this many. */
  private static final int LEAST_SKIPPED_WINDOWS = 2;

  private static final int MOST_READ_WINDOWS = 32;

  /**
   * Gives an agent's first marker from one window on, as a base, and then its log through its first
   * marker from another window on.
   */
  interface Parts {
    List<String> after(int agent, long afterWindow, long throughWindow);
  }

  /** What is the same for all the logs of a bundle. */
  record Scope(Rulebook rulebook, Omissions omissions, Parts parts, long lastWindow) {}

  private final Scope scope;
  private final Mission mission;
  private final Predicate<Marker> signed;
  private final int agent;
  private final ProvableLog log;
  private final long lastNamedSeq;

  /** The named events, and the one after each range, which may prove that a stay lasted. */
  private final RangeSet wanted = new RangeSet();

  /** When the blinds began that could matter, and that no {@code recovered} has covered. */
  private final RangeSet blindsMs = new RangeSet();

  /** The first window that has not been asked for. */
  private long nextWindow;

  private long locatedSeq;
  private long locatedWindow;

  private AbridgedLog(Scope scope, Predicate<Marker> signed, int agent, RangeSet named) {
    this.scope = scope;
    this.mission = scope.rulebook().mission();
    this.signed = signed;
    this.agent = agent;
    this.log = new ProvableLog(scope.rulebook(), signed, agent, List.of());
    this.lastNamedSeq = named.isEmpty() ? 0 : named.max();
    this.nextWindow = mission.windowOf(mission.joinsMs(agent));
    for (int i = 0; i < named.rangeCount(); i++) {
      wanted.add(named.first(i), named.last(i) + 1);
    }
  }

  /** Null if it has met expired evidence, whose base only the whole log gives. */
  static @Nullable ProvableLog read(
      Scope scope, Predicate<Marker> signed, int agent, RangeSet named) {
    return new AbridgedLog(scope, signed, agent, named).read();
  }

  private @Nullable ProvableLog read() {
    for (long windows = 1; ; ) {
      long matters =
          blindsMs.isEmpty() ? scope.omissions().firstThatMatters(log.coverage()) : nextWindow;
      long wantedSeq = wanted.nextPresent(log.coverage().sealedSeq() + 1);
      if ((matters == Omissions.NEVER && wantedSeq == Long.MAX_VALUE)
          || log.isSealedThrough(scope.lastWindow(), lastNamedSeq)) {
        return log;
      }
      if (log.coverage().received().isEmpty() && skip(matters, wantedSeq)) {
        windows = 1;
        continue;
      }
      long through = nextWindow + windows - 1;
      through = nextWindow > scope.lastWindow() ? through : Math.min(through, scope.lastWindow());
      Marker seal = log.lastSeal();
      Part part = fetch(seal == null ? FROM_START : seal.window(), through);
      if (!part.continues(seal)) {
        return null;
      }
      take(part, matters);
      if (nextWindow <= through) {
        return log;
      }
      windows = Math.min(2 * windows, MOST_READ_WINDOWS);
    }
  }

  /**
   * Skips as far as it may. A window may have no marker or begin with no fix, for a moment or for
   * weeks, so it steps back by doubling, and then by halving what is left.
   */
  private boolean skip(long matters, long wantedSeq) {
    long least = nextWindow + LEAST_SKIPPED_WINDOWS;
    if (matters < least) {
      return false;
    }
    long latest = wantedSeq == Long.MAX_VALUE ? matters : Math.min(matters, windowOf(wantedSeq));
    for (long window = latest, step = 1; window >= least; window -= step) {
      Part part = fetch(window - 1, window);
      if (part.isSealedLeg()
          && part.bases.getFirst().lastSeq() >= log.coverage().sealedSeq()
          && part.bases.getFirst().lastSeq() < wantedSeq
          && scope.omissions().allows(matters, part.bases.getFirst(), part.events.getFirst())) {
        // If only markers lie between, the log is unbroken, and its last stay goes on.
        if (part.bases.getFirst().lastSeq() > log.coverage().sealedSeq()) {
          log.leaveOutThrough(part.bases.getFirst());
        }
        take(part, matters);
        return true;
      }
      step = Math.max(1, Math.min(latest - window, (window - nextWindow) / 2));
    }
    return false;
  }

  /** The window after the last marker that comes before the event. */
  private long windowOf(long seq) {
    if (locatedSeq != seq) {
      long before = nextWindow - 1;
      long after = scope.lastWindow();
      for (long step = LEAST_SKIPPED_WINDOWS; after - before > 1; step *= 2) {
        long window = before + Math.min(step, (after - before) / 2);
        List<Marker> found = fetch(window, window).bases;
        if (!found.isEmpty() && found.getFirst().lastSeq() < seq) {
          before = window;
        } else {
          after = window;
          step = after - before;
        }
      }
      locatedSeq = seq;
      locatedWindow = before + 1;
    }
    return locatedWindow;
  }

  private void take(Part part, long matters) {
    log.append(part.lines.subList(part.bases.size(), part.lines.size()));
    if (!part.markers.isEmpty()) {
      nextWindow = Math.max(nextWindow, part.markers.getLast().window() + 1);
    }
    for (Event event : part.events) {
      if (event.type() == EventType.BLIND || event.type() == EventType.OTHER) {
        noteDoubt(event, matters);
      }
    }
  }

  /** A skip could leave out the event that lifts a blind's doubt. */
  private void noteDoubt(Event event, long matters) {
    Event read = Lookalike.asBlind(LateRecord.unwrapped(event));
    if (read.type() == EventType.BLIND
        && mission.windowOf(Math.max(event.timeMs(), read.value())) >= matters) {
      blindsMs.add(read.timeMs(), read.timeMs());
    }
    RecoveredSpan span = RecoveredSpan.of(event);
    if (span != null) {
      blindsMs.remove(span.fromMs(), span.untilMs());
    }
  }

  private Part fetch(long afterWindow, long throughWindow) {
    return new Part(scope.parts().after(agent, afterWindow, throughWindow));
  }

  /** One answer of {@link Parts}. */
  private final class Part {
    final List<String> lines;
    final List<Marker> bases = new ArrayList<>();
    final List<Event> events = new ArrayList<>();
    final List<Marker> markers = new ArrayList<>();

    Part(List<String> lines) {
      this.lines = lines;
      for (String line : lines) {
        LogLines.read(
            line,
            agent + 1,
            batch -> events.addAll(batch.events()),
            markers::add,
            base -> bases.add(base.marker()));
      }
    }

    /** Whether it goes on unbroken from that marker or, with none, from the log's start. */
    boolean continues(@Nullable Marker seal) {
      return seal == null
          ? bases.isEmpty()
          : bases.size() == 1 && bases.getFirst().sameAccount(seal);
    }

    /** Whether its events lead from a good marker to the next. A stored one may seal nothing. */
    boolean isSealedLeg() {
      if (bases.size() != 1 || events.isEmpty() || markers.size() != 1) {
        return false;
      }
      DigestChain chain = new DigestChain(mission.windowMs(), bases.getFirst().digest());
      events.forEach(chain::add);
      return Arrays.equals(chain.close(), markers.getFirst().digest())
          && signed.test(bases.getFirst());
    }
  }
}
