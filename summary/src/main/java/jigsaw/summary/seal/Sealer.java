package jigsaw.summary.seal;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.EventView;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.MutableEvent;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.StandDowns;
import jigsaw.summary.doubts.PositionTracker;
import jigsaw.summary.doubts.StoredEvents;
import org.jspecify.annotations.Nullable;

/** Hashes one agent's log in order, and matches markers against it. */
public final class Sealer {
  /** An honest log has one boundary in each unsealed window. A clock that steps back adds more. */
  private static final int SPARE_BOUNDARIES = 64;

  /** Room of its own, since the fold's may hold the run that waits for the hashing. */
  private static final ThreadLocal<DecodedRun> REHASHED = ThreadLocal.withInitial(DecodedRun::new);

  private final Mission mission;
  private final int agent;
  private final StandDowns standDowns;
  private final PositionTracker positionTracker;
  private final UnlistedActions unreported;
  private final MutableEvent latest = new MutableEvent();

  /** The sealed boundary, then those of later windows that have ended. */
  private final Deque<Boundary> boundaries = new ArrayDeque<>(2);

  private DigestChain chain;
  private long hashedSeq;
  private long markedEndMs;

  /** What became of a marker. */
  public enum Outcome {
    SEALED,
    WRONG_DIGEST,
    /** The log goes on in a window that the marker says is over. */
    EVENTS_BEHIND_IT
  }

  public Sealer(
      Mission mission, int agent, PositionTracker positionTracker, UnlistedActions unreported) {
    this.unreported = unreported;
    this.mission = mission;
    this.agent = agent;
    this.standDowns = mission.service(agent).standDowns();
    this.positionTracker = positionTracker;
    this.chain = new DigestChain(mission.windowMs());
    this.markedEndMs = mission.joinsMs(agent);
    boundaries.add(
        new Boundary(
            null, chain.lastClosed(), positionTracker.anchor(), positionTracker.disproof()));
  }

  public long nextSeq() {
    return latest.seq() + 1;
  }

  public long prefetch() {
    return markedEndMs + latest.prefetch() + chain.prefetch();
  }

  public long markedEndMs() {
    return markedEndMs;
  }

  public Boundary sealed() {
    return boundaries.getFirst();
  }

  /** The end of the sealed off, or 0. */
  public long offUntilMs() {
    return sealed().offUntilMs(standDowns);
  }

  /** The last sealed fix. */
  public @Nullable Fix anchor() {
    return sealed().anchor(standDowns);
  }

  /**
   * A half-finished SHA-256 cannot be saved, so after a restore the open window's events are hashed
   * again. No marker may be matched until this returns true.
   */
  public boolean rehash(EventSource source) {
    while (unhashed() > 0) {
      EventBatch batch = source.readAtHand(agent, hashedSeq + 1, nextSeq() - 1);
      if (batch == null) {
        return false;
      }
      DecodedRun run = REHASHED.get();
      run.takeOtherTypesAsActions(false);
      run.open(batch);
      chain.addAll(run);
      hashedSeq = batch.lastSeq();
    }
    return true;
  }

  /** How many events {@link #rehash} has to read. */
  public int unhashed() {
    return (int) Math.min(latest.seq() - hashedSeq, Integer.MAX_VALUE / 2);
  }

  /** Whether it can {@link #accept} the run. Within one window, the hashing can wait. */
  public boolean isReadyFor(DecodedRun run, EventSource source) {
    return unhashed() <= 0
        || mission.windowOf(run.first().timeMs()) == mission.windowOf(latest.timeMs())
        || rehash(source);
  }

  /** Takes the next events, before {@link PositionTracker} does. */
  public void accept(DecodedRun run) {
    if (unhashed() <= 0) {
      if (!chain.continues(run.first())) {
        closeSegment();
      }
      chain.add(run);
      hashedSeq = run.last().seq();
    }
    latest.set(run.last());
  }

  /** Takes a marker for an unsealed window, all of whose events have been accepted. */
  public Outcome seal(Marker marker) {
    long endMs = mission.endOf(marker.window());
    if (!latest.isEmpty()
        && latest.seq() == marker.lastSeq()
        && latest.timeMs() < endMs
        && Arrays.equals(chain.peek(), marker.digest())) {
      closeSegment();
    }
    Boundary match = null;
    long nextMs = !latest.isEmpty() && latest.seq() > marker.lastSeq() ? latest.timeMs() : endMs;
    for (Boundary boundary : boundaries) {
      if (boundary.seq() > marker.lastSeq()) {
        nextMs = boundary.timeMs();
        break;
      }
      match = boundary;
    }
    if (nextMs < endMs && nextMs >= mission.countsFromMs(agent)) {
      return Outcome.EVENTS_BEHIND_IT;
    }
    if (match == null
        || match.seq() != marker.lastSeq()
        || match.timeMs() >= endMs
        || !Arrays.equals(match.digest(), marker.digest())) {
      return Outcome.WRONG_DIGEST;
    }
    unreported.seal(marker, markedEndMs, boundaries);
    while (sealed().seq() < marker.lastSeq()) {
      boundaries.removeFirst();
    }
    markedEndMs = endMs;
    return Outcome.SEALED;
  }

  /**
   * Goes on from the base as if its marker had just sealed, after {@link PositionTracker} has done
   * so.
   */
  public void skipTo(LogBase base) {
    Event last = base.carriedEvents().isEmpty() ? null : base.carriedEvents().getLast();
    latest.set(last == null ? EventCodec.ORIGIN : last);
    chain = new DigestChain(mission.windowMs(), base.marker().digest());
    hashedSeq = base.lastSeq();
    markedEndMs = mission.endOf(base.marker().window());
    unreported.follow(base.marker());
    boundaries.clear();
    boundaries.add(
        new Boundary(
            last, base.marker().digest(), positionTracker.anchor(), positionTracker.disproof()));
  }

  private void closeSegment() {
    if (!latest.isEmpty() && boundaries.getLast().seq() < latest.seq()) {
      long unsealedWindows = mission.windowOf(latest.timeMs()) - mission.windowOf(markedEndMs) + 1;
      if (boundaries.size() >= SPARE_BOUNDARIES + Math.max(0, unsealedWindows)) {
        // Bounds the memory. A marker that ends at the dropped boundary seals nothing, but a later
        // one still can.
        boundaries.removeLast();
      }
      boundaries.add(
          new Boundary(
              latest.toEvent(),
              chain.close(),
              positionTracker.anchor(),
              positionTracker.disproof()));
    }
  }

  public void write(@Nullable EventView tail, ByteWriter out) {
    StoredEvents.write(latest, tail, out.varint(markedEndMs).list(boundaries, Boundary::write));
  }

  public void restore(@Nullable EventView tail, ByteReader in) {
    markedEndMs = in.varint();
    boundaries.clear();
    boundaries.addAll(in.list(Boundary::read));
    if (boundaries.isEmpty()) {
      throw new MalformedException("agent " + agent + " has no sealed boundary");
    }
    StoredEvents.read(latest, tail, in);
    chain = new DigestChain(mission.windowMs(), boundaries.getLast().digest());
    hashedSeq = boundaries.getLast().seq();
  }
}
