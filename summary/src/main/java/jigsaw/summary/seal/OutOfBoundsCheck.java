package jigsaw.summary.seal;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.log.Marker;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.verdict.Limit;
import jigsaw.summary.doubts.StoredEvents;
import org.jspecify.annotations.Nullable;

/**
 * Whether an agent's unsealed events show that it may have made pieces where its limits excused it.
 * Reach shrinks with each seal, so a fix that was too fast but within reach is judged again then.
 */
public final class OutOfBoundsCheck {
  /** An agent with more fixes in question has strayed. */
  private static final int MOST_SUSPECTS = 256;

  private final Rulebook rulebook;
  private final int agent;
  private final Sealer sealer;
  private final List<Event> suspects = new ArrayList<>(0);
  private long lastSeq;

  /** The first fix of the latest unbroken range beyond a gap, and that range's last number. */
  private @Nullable Event rangeFix;

  private long rangeLastSeq;

  public OutOfBoundsCheck(Rulebook rulebook, int agent, Sealer sealer) {
    this.rulebook = rulebook;
    this.agent = agent;
    this.sealer = sealer;
  }

  /** The last event that strayed, sealed or not, or 0. */
  public long lastSeq() {
    return lastSeq;
  }

  public void breached(Limit limit, EventView event) {
    if (isAfterTheMission(event)) {
      return;
    }
    // The speed check keeps only the fixes that bound a later one, so it can pass an earlier one.
    boolean mayBeTooFar = limit == Limit.SPEED || (limit == Limit.CLOCK && event.hasFix());
    boolean strays =
        switch (limit) {
          case AREA, RANGE, MAX_HEIGHT, SENSOR_RANGE, KIND, OFF, RESUME_RADIUS -> true;
          case CLIMB, TWO_ACCOUNTS, RETIRED, STOOD_DOWN -> false;
          case MAX_EMIT ->
              rulebook.mission().rosterHistory(agent).at(event.timeMs()).maxEmit() == 0;
          case SPEED, CLOCK ->
              mayBeTooFar && (suspects.size() >= MOST_SUSPECTS || isBeyondReach(event));
        };
    if (strays) {
      lastSeq = Math.max(lastSeq, event.seq());
      suspects.removeIf(suspect -> suspect.seq() <= lastSeq);
    } else if (mayBeTooFar && event.seq() > lastSeq) {
      suspects.add(event.toEvent());
    }
  }

  /**
   * Takes an event from beyond a gap. A seal is compared only with the ends of its range, which do
   * not speak for a fix that was too fast for them.
   */
  public void inspect(EventView event) {
    Event from =
        event.seq() == rangeLastSeq + 1
                && rangeFix != null
                && !standDowns().separate(rangeFix.timeMs(), event.timeMs())
            ? rangeFix
            : null;
    rangeLastSeq = event.seq();
    rangeFix = from == null && event.hasFix() ? event.toEvent() : from;
    if (from != null
        && event.hasFix()
        && event.seq() > lastSeq
        && suspects.size() < MOST_SUSPECTS
        && isBeyondReach(event, new Fix(from.timeMs(), from.latE7(), from.lonE7()))) {
      suspects.add(event.toEvent());
    }
  }

  /** Takes a new seal, with events from beyond a gap, which no check has compared with it. */
  public void sealed(List<Event> beyondGap) {
    for (Event suspect : suspects) {
      // It was too fast for some earlier anchor, which a shard may still hold.
      if (suspect.seq() <= sealer.sealed().seq()) {
        lastSeq = Math.max(lastSeq, suspect.seq());
      }
    }
    suspects.removeIf(suspect -> suspect.seq() <= sealer.sealed().seq());
    judge(suspects);
    judge(beyondGap);
  }

  /** A marker that counts more events before a sealed off is over shows that the off was broken. */
  public void await(Iterable<Marker> waiting) {
    Boundary sealed = sealer.sealed();
    for (Marker marker : waiting) {
      if (rulebook.mission().endOf(marker.window()) > sealer.offUntilMs()) {
        return;
      }
      if (marker.lastSeq() > sealed.seq()) {
        lastSeq = Math.max(lastSeq, sealed.seq() + 1);
        return;
      }
    }
  }

  private void judge(List<Event> events) {
    for (Event event : events) {
      if (event.hasFix()
          && event.timeMs() >= rulebook.mission().countsFromMs(agent)
          && isBeyondReach(event)) {
        lastSeq = Math.max(lastSeq, event.seq());
      }
    }
  }

  /** No marker can seal such an event, so its agent would stray for good. */
  private boolean isAfterTheMission(EventView event) {
    return rulebook.mission().windowOf(event.timeMs()) > rulebook.mission().lastWindow();
  }

  private boolean isBeyondReach(EventView fix) {
    return !isAfterTheMission(fix) && isBeyondReach(fix, sealer.anchor());
  }

  private boolean isBeyondReach(EventView fix, @Nullable Fix lastFix) {
    Fix anchor = standDowns().anchorAt(fix.timeMs(), lastFix);
    AgentSpec spec =
        rulebook.mission().rosterHistory(agent).loosestSince(sealer.markedEndMs(), anchor);
    return anchor != null && rulebook.reach().isTooFar(spec, anchor, fix);
  }

  private StandDowns standDowns() {
    return rulebook.mission().service(agent).standDowns();
  }

  public void write(ByteWriter out) {
    out.varint(lastSeq).list(suspects, StoredEvents::write);
  }

  public void restore(ByteReader in) {
    lastSeq = in.varint();
    suspects.addAll(in.list(StoredEvents::read));
  }
}
