package jigsaw.core.report;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDown;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * How much of one agent's log one replica has folded and sealed.
 *
 * @param markedEndMs the end of the last window that a marker has sealed
 * @param offUntilMs the {@code until} of the last sealed event if that is an off, and otherwise 0
 * @param anchor the last sealed fix, or null if the agent could be anywhere
 * @param received the folded events after {@code sealedSeq}, as {@link #abridged} gives them
 * @param heldEndMs the window end of the latest marker that waits for its events, or 0
 * @param heldSeq that marker's last number
 * @param strayedSeq the last event known to lie beyond the agent's reach or kinds, or 0. It is
 *     still given once that is sealed, for the views that have not sealed it
 * @param fault why the agent's markers seal nothing, if they do not
 * @param changeNumber the version of the mission that the replica follows
 * @param pastChangeNumber the latest version for whose places it has folded the agent's past
 * @param disproof the limits that the sealed events have disproved
 */
public record Coverage(
    int agent,
    long markedEndMs,
    long offUntilMs,
    long sealedSeq,
    @Nullable Fix anchor,
    RangeSet received,
    long heldEndMs,
    long heldSeq,
    long strayedSeq,
    Missing.@Nullable Cause fault,
    int changeNumber,
    int pastChangeNumber,
    Disproof disproof) {
  /** Every place that an agent blocks repeats its gaps, so any more are named as one. */
  private static final int MOST_EXACT_GAPS = 96;

  private static final int ANCHORED = 1;
  private static final int RECEIVED = 2;
  private static final int UNUSUAL = 4;
  private static final int FAULTY = 8;
  private static final int AMENDED = 16;
  private static final int WITH_RADIUS = 32;

  /** What is known of an agent from the roster alone. */
  public static Coverage initial(Mission mission, int agent) {
    long startMs = mission.joinsMs(agent);
    Fix start = mission.startingFix(agent);
    // With nothing sealed, there is no past that any place could be owed.
    return new Coverage(
        agent,
        startMs,
        0,
        0,
        start,
        new RangeSet(),
        0,
        0,
        0,
        null,
        mission.changeNumber(),
        mission.changeNumber(),
        Disproof.NONE);
  }

  /** Leaves of a long list only its first ranges and its last. It changes the set. */
  public static RangeSet abridged(RangeSet received) {
    int last = received.rangeCount() - 1;
    if (last > MOST_EXACT_GAPS) {
      received.remove(received.first(MOST_EXACT_GAPS), received.first(last) - 1);
    }
    return received;
  }

  /** The time before which the agent can have no unsealed event. */
  public long sealedThroughMs() {
    return strayedSeq > sealedSeq ? markedEndMs : Math.max(markedEndMs, offUntilMs);
  }

  /** The same, given that some replica has seen the agent stray at that event. */
  public Coverage strayedAt(long seq) {
    return seq <= Math.max(strayedSeq, sealedSeq)
        ? this
        : new Coverage(
            agent,
            markedEndMs,
            offUntilMs,
            sealedSeq,
            anchor,
            received,
            heldEndMs,
            heldSeq,
            seq,
            fault,
            changeNumber,
            pastChangeNumber,
            disproof);
  }

  public boolean strayed() {
    return strayedSeq > sealedSeq;
  }

  /** What bounds its unsealed events, up to the end of their first serving period. */
  public AgentSpec limitsInServingPeriod(Mission mission) {
    long sealedMs = mission.service(agent).standDowns().servesFromMs(sealedThroughMs());
    AgentSpec stated = mission.rosterHistory(agent).loosestInServingPeriod(sealedMs, anchor);
    return disproof.widen(stated, mission, agent, sealedMs);
  }

  /** What bounds its unseen events from that time on. */
  public AgentSpec limitsSince(Mission mission, long timeMs) {
    return disproof.widen(
        mission.rosterHistory(agent).loosestSince(timeMs, anchor), mission, agent, timeMs);
  }

  /** Whether more markers of the agent are expected. */
  public boolean isAwaited(Mission mission) {
    ServicePeriod service = mission.service(agent);
    return !service.lost() && !service.isOverBy(markedEndMs);
  }

  /** The end of its last marker, or of the stand-down for which it owes none. */
  public long owesFromMs(Mission mission) {
    StandDown reached = reachedStandDown(mission);
    return reached == null ? markedEndMs : reached.untilMs();
  }

  /**
   * A fold's entry with what the orders add. A log that is sealed up to a stand-down counts as
   * sealed through it.
   */
  public Coverage withOrders(Mission mission) {
    StandDowns standDowns = mission.service(agent).standDowns();
    if (standDowns.isEmpty()) {
      return this;
    }
    StandDown reached = reachedStandDown(mission);
    if (reached == null) {
      return moved(markedEndMs, offUntilMs, standDowns.anchorAt(markedEndMs, anchor));
    }
    // Until it is resumed it reaches nothing, and its anchor only says where it was last known.
    StandDown last = standDowns.overBy(markedEndMs);
    Fix lastKnown = last == null ? anchor : standDowns.anchorAt(last.untilMs(), anchor);
    return moved(markedEndMs, reached.untilMs(), reached.isResumed() ? reached.base() : lastKnown);
  }

  /**
   * What it owes from after the first serving period that it has not sealed, if it serves again.
   */
  public @Nullable Coverage ofNextServingPeriod(Mission mission) {
    StandDown next = mission.service(agent).standDowns().after(sealedThroughMs());
    return next == null || !next.isResumed() ? null : moved(next.untilMs(), 0, next.base());
  }

  /** A fold's entry with no trust in an off, nor in where a robot that is stood down is kept. */
  public Coverage withoutExemptions(Mission mission, long untilMs) {
    boolean isCarried = stoodDownFromMs(mission) < untilMs;
    return moved(
        markedEndMs, 0, isCarried || anchor == null ? null : anchor.heldOnlyUntil(markedEndMs));
  }

  /**
   * Of a fold's entry, the first unmarked time for which it is not awaited, or {@link
   * Mission#NO_END}.
   */
  public long exemptFromMs(Mission mission) {
    return offUntilMs > markedEndMs ? markedEndMs : stoodDownFromMs(mission);
  }

  private long stoodDownFromMs(Mission mission) {
    StandDowns standDowns = mission.service(agent).standDowns();
    return standDowns.holds(markedEndMs) ? markedEndMs : standDowns.nextFromMs(markedEndMs);
  }

  private @Nullable StandDown reachedStandDown(Mission mission) {
    StandDowns standDowns = mission.service(agent).standDowns();
    return standDowns.at(Math.min(sealedThroughMs(), standDowns.promiseEndMs(markedEndMs)));
  }

  private Coverage moved(long newMarkedEndMs, long newOffUntilMs, @Nullable Fix newAnchor) {
    return new Coverage(
        agent,
        newMarkedEndMs,
        newOffUntilMs,
        sealedSeq,
        newAnchor,
        received,
        heldEndMs,
        heldSeq,
        strayedSeq,
        fault,
        changeNumber,
        pastChangeNumber,
        disproof);
  }

  /** Whether it seals windows of a mission version that its replica did not know. */
  public boolean outrunsItsChangeNumber(Mission mission) {
    return changeNumber < mission.changeNumber()
        && markedEndMs > mission.history().agreesWithUntilMs(changeNumber);
  }

  /**
   * What is left if no marker counts for the time after the theft of the agent's key. Its place at
   * the theft is not kept, so if it has been sealed since, it could be anywhere.
   */
  public Coverage beforeTheft(long trustedMs) {
    if (Math.max(markedEndMs, offUntilMs) <= trustedMs) {
      return this;
    }
    return new Coverage(
        agent,
        Math.min(markedEndMs, trustedMs),
        Math.min(offUntilMs, markedEndMs <= trustedMs ? trustedMs : 0),
        sealedSeq,
        markedEndMs <= trustedMs ? anchor : null,
        received,
        0,
        0,
        strayedSeq,
        fault != null ? fault : Missing.Cause.REVOKED_KEY,
        changeNumber,
        pastChangeNumber,
        disproof);
  }

  /** Whether a key that has been revoked may have signed it. */
  public boolean mayRestOnStolenKey(Mission mission) {
    return fault == Missing.Cause.REVOKED_KEY
        || mission.history().revokesAfter(changeNumber, agent);
  }

  /** The same, if an off holds the agent in its place only until that time. */
  public Coverage heldOnlyUntil(long timeMs) {
    return anchor == null || anchor.timeMs() <= timeMs
        ? this
        : new Coverage(
            agent,
            markedEndMs,
            offUntilMs,
            sealedSeq,
            anchor.heldOnlyUntil(timeMs),
            received,
            heldEndMs,
            heldSeq,
            strayedSeq,
            fault,
            changeNumber,
            pastChangeNumber,
            disproof);
  }

  /** All that is not sealed, as one entry. */
  public Missing missingAs(Missing.Cause cause) {
    return new Missing(agent, sealedSeq + 1, Missing.OPEN, sealedThroughMs(), cause);
  }

  /** What must still arrive before the agent is sealed through the given time. */
  public List<Missing> missingThrough(long endMs) {
    boolean marked = heldEndMs >= endMs;
    long knownSeq = marked ? heldSeq : Math.max(sealedSeq, Math.max(heldSeq, received.max()));
    RangeSet gaps = RangeSet.of(sealedSeq + 1, knownSeq).minus(received);
    Missing.Cause waiting = gaps.isEmpty() ? Missing.Cause.SILENT : Missing.Cause.REPLAYING;
    Missing.Cause cause = fault != null ? fault : strayed() ? Missing.Cause.STRAYED : waiting;
    List<Missing> missing = new ArrayList<>();
    for (int i = 0; i < gaps.rangeCount(); i++) {
      boolean inPart =
          received.rangeCount() == MOST_EXACT_GAPS + 1
              && gaps.first(i) == received.last(MOST_EXACT_GAPS - 1) + 1;
      missing.add(
          new Missing(
              agent,
              gaps.first(i),
              gaps.last(i),
              sealedThroughMs(),
              cause,
              Missing.UNTOLD,
              inPart));
    }
    if (!marked || missing.isEmpty()) {
      long next = Math.max(knownSeq, received.max()) + 1;
      missing.add(new Missing(agent, next, Missing.OPEN, sealedThroughMs(), cause));
    }
    return missing;
  }

  public void write(ByteWriter out) {
    write(new Columns(), out);
  }

  void write(Columns columns, ByteWriter out) {
    boolean unusual = (offUntilMs | heldEndMs | heldSeq | strayedSeq) != 0;
    disproof.write(out);
    out.u8(
        (anchor != null ? ANCHORED : 0)
            | (received.isEmpty() ? 0 : RECEIVED)
            | (unusual ? UNUSUAL : 0)
            | (fault != null ? FAULTY : 0)
            | (changeNumber > 0 ? AMENDED : 0)
            | (anchor != null && anchor.radiusM() > 0 ? WITH_RADIUS : 0));
    columns.source.write(agent, out);
    columns.second.write(markedEndMs / 1000, out);
    columns.seq.write(sealedSeq, out);
    if (anchor != null) {
      out.signed(anchor.timeMs() - markedEndMs);
      columns.lat.write(Integer.toUnsignedLong(anchor.latE7()), out);
      columns.lon.write(Integer.toUnsignedLong(anchor.lonE7()), out);
      if (anchor.radiusM() > 0) {
        out.varint(anchor.radiusM());
      }
    }
    if (!received.isEmpty()) {
      received.write(out);
    }
    if (unusual) {
      out.varint(offUntilMs).varint(heldEndMs).varint(heldSeq).varint(strayedSeq);
    }
    if (fault != null) {
      out.choice(fault);
    }
    if (changeNumber > 0) {
      out.varint(changeNumber).varint(pastChangeNumber);
    }
  }

  public static Coverage read(ByteReader in) {
    return read(new Columns(), in);
  }

  static Coverage read(Columns columns, ByteReader in) {
    Disproof disproof = Disproof.read(in);
    int parts = in.u8();
    int agent = columns.source.readIndex(in);
    long markedEndMs = columns.second.read(in) * 1000;
    long sealedSeq = columns.seq.read(in);
    Fix anchor =
        (parts & ANCHORED) != 0
            ? new Fix(
                markedEndMs + in.signed(),
                (int) columns.lat.read(in),
                (int) columns.lon.read(in),
                (parts & WITH_RADIUS) != 0 ? in.index() : 0)
            : null;
    RangeSet received = (parts & RECEIVED) != 0 ? RangeSet.read(in) : new RangeSet();
    boolean unusual = (parts & UNUSUAL) != 0;
    return new Coverage(
        agent,
        markedEndMs,
        unusual ? in.varint() : 0,
        sealedSeq,
        anchor,
        received,
        unusual ? in.varint() : 0,
        unusual ? in.varint() : 0,
        unusual ? in.varint() : 0,
        (parts & FAULTY) != 0 ? in.choice(Missing.Cause.values()) : null,
        (parts & AMENDED) != 0 ? in.index() : 0,
        (parts & AMENDED) != 0 ? in.index() : 0,
        disproof);
  }
}
