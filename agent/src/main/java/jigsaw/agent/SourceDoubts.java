package jigsaw.agent;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.agent.spool.OpenDoubt.Cause;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import org.jspecify.annotations.Nullable;

/** Gathers the blinds that one line makes necessary, and hands them to the log in time order. */
final class SourceDoubts {
  /** Lasting doubt covers this much of the future, so that not every event needs a new blind. */
  static final long AHEAD_MS = 2000;

  private final Staging staging;
  private final Recorder recorder;
  private final OffPromise off;
  private final OpenDoubts open;
  private final Consumer<Event> blinds;
  private final List<Event> raised = new ArrayList<>(0);

  SourceDoubts(Staging staging, Recorder recorder, Consumer<Event> blinds) {
    this.staging = staging;
    this.recorder = recorder;
    this.blinds = blinds;
    off = recorder.off();
    open = recorder.doubts();
  }

  /** The doubt for a silence between these times, less what the log or an off accounts for. */
  @Nullable Event owed(long sinceMs, long timeMs, long aheadMs, Concerns concerns) {
    long fromMs = Math.max(sinceMs, recorder.completeMs());
    fromMs = fromMs >= off.beganMs() ? Math.max(fromMs, off.coversMs()) : fromMs;
    if (fromMs >= timeMs) {
      return null;
    }
    boolean endsInOff = timeMs >= off.beganMs() && timeMs <= off.coversMs();
    return Event.blind(fromMs, 0, 0, endsInOff ? off.beganMs() : timeMs + aheadMs, concerns);
  }

  /** Puts doubt in place of the source's word until that time. Returns whether it took a blind. */
  boolean doubtSilence(SourceState silent, long timeMs, Concerns concerns) {
    Event blind = owed(silent.throughMs(), timeMs, AHEAD_MS, concerns);
    staging.put(silent.through(blind == null ? timeMs : Math.max(timeMs, blind.value())));
    if (blind != null) {
      raise(Cause.SILENCE, silent.name(), blind);
    }
    return blind != null;
  }

  /** Notes who could end the doubt, and keeps its blind for {@link #logRaised}. */
  void raise(Cause cause, String source, Event blind) {
    open.note(cause, source, blind, 0, 0);
    raiseNoted(blind);
  }

  /** The same for a blind that the caller has noted in {@link OpenDoubts} itself. */
  void raiseNoted(Event blind) {
    raised.add(blind);
  }

  /** The earliest goes first, since the log's end follows each and no doubt can begin before it. */
  void logRaised() {
    if (!raised.isEmpty()) {
      List<Event> due = raised.stream().sorted(Comparator.comparingLong(Event::timeMs)).toList();
      raised.clear();
      due.forEach(blinds);
    }
  }
}
