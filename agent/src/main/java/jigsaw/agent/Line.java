package jigsaw.agent;

import jigsaw.agent.SourceClaims.Flag;
import jigsaw.agent.clock.SteadyClock;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.EventType;
import org.jspecify.annotations.Nullable;

/**
 * One thing that a robot's source says. All input reaches the agent in this form.
 *
 * @param event of a line that tells of no event, only the time counts
 * @param source its name, or {@link #UNNUMBERED}
 * @param number an event's number in that source, from 1; for other lines, that of its last event
 * @param concerns what that source reports, or null to leave it as it was; at first it is every
 *     action
 */
public record Line(
    Kind kind,
    Event event,
    Timing timing,
    String source,
    long number,
    @Nullable Concerns concerns,
    SourceClaims claims) {
  /** The source of all the lines that have no numbers. */
  public static final String UNNUMBERED = "";

  private static final int MAX_NAME_CHARS = 64;

  /** The order is part of the spool's format. */
  public enum Kind {
    EVENT,
    /**
     * The source has had nothing more to report. If it gives positions, the robot has not moved.
     */
    ALIVE,
    /** The same, with nothing said about the position. */
    VOUCH,
    /** The source reports nothing from now on, and markers need not wait for it. */
    END,
    /** Anything may have gone unrecorded up to this time. Only 0.7.0 gave it a source. */
    LOST,
    /** An {@link #ALIVE} that says where the robot is. It takes no number of its source. */
    FIX,
    /** A {@link #LOST} after which no source will ever speak again. */
    FINAL,
    /** The source has now sent all its actions that this line's event, a blind, would doubt. */
    RECOVERED,
    /** An {@link #ALIVE} of a source whose own fixes are the whole track, so none is repeated. */
    TRACKED,
    /**
     * The source's open action is over by this time, and the source cannot say that it was sooner.
     */
    HANG_UP
  }

  /**
   * How the line's time is known.
   *
   * @param own false if it happens as it is written
   * @param corrected its source has said how far the clock was set since
   * @param saidMs the time by the robot's system clock, which no conversion changes
   * @param spreadMs it happened at most this long before its event's time
   * @param ageMs how long after its time the agent took it, or {@link #UNTOLD}
   * @param setting the {@code Boot.setting} when the agent took it
   */
  public record Timing(
      boolean own, boolean corrected, long saidMs, long spreadMs, long ageMs, long setting) {
    static final long UNTOLD = -1;
    private static final Timing WHEN_TAKEN = new Timing(false, false, -1, 0, UNTOLD, 0);
  }

  /** Throws IllegalArgumentException with the cause. */
  public Line {
    if (source.length() > MAX_NAME_CHARS) {
      throw new IllegalArgumentException(
          "a source's name has " + MAX_NAME_CHARS + " characters at most");
    }
    if (!source.isEmpty() && number < (kind == Kind.EVENT || kind == Kind.RECOVERED ? 1 : 0)) {
      throw new IllegalArgumentException("a source numbers its events from 1");
    }
  }

  /** An event at its own time. */
  public static Line of(Event event) {
    return of(Kind.EVENT, event);
  }

  public static Line of(Kind kind, long timeMs) {
    return of(kind, Event.position(timeMs, 0, 0));
  }

  public static Line of(Kind kind, Event event) {
    Timing timing = new Timing(true, false, event.timeMs(), 0, Timing.UNTOLD, 0);
    return new Line(kind, event, timing, UNNUMBERED, 0, null, SourceClaims.NONE);
  }

  /** The source has now sent each such action of that span, both ends included. */
  public static Line recovered(long fromMs, long untilMs, Concerns concerns) {
    return of(Kind.RECOVERED, Event.blind(fromMs, 0, 0, untilMs, concerns));
  }

  /** The source has now sent all its actions from before its first start. */
  public static Line recoveredFirstStart(long timeMs) {
    return recovered(timeMs, timeMs, Concerns.ALL).with(Flag.FIRST_START);
  }

  /** The same, happening when the agent takes it. */
  public Line onArrival() {
    return with(Timing.WHEN_TAKEN);
  }

  /** The same, happening at some moment between two times of {@link RobotAgent#steadyMs}. */
  public Line writtenBetween(long fromMs, long untilMs) {
    return at(untilMs)
        .with(new Timing(false, false, 0, Math.max(0, untilMs - fromMs), Timing.UNTOLD, 0));
  }

  public Line numbered(String name, long newNumber) {
    return new Line(kind, event, timing, name, newNumber, concerns, claims);
  }

  public Line concerning(Concerns reported) {
    return new Line(kind, event, timing, source, number, reported, claims);
  }

  /** The robot's clock has been set by so much, or by nothing, since this line's time was read. */
  public Line afterClockSet(long byMs) {
    return shifted(byMs)
        .with(
            new Timing(
                timing.own, true, timing.saidMs, timing.spreadMs, timing.ageMs, timing.setting));
  }

  /** The same, of which nobody has said whether the clock was set. Its time stays. */
  Line uncorrected() {
    return with(
        new Timing(
            timing.own, false, timing.saidMs, timing.spreadMs, timing.ageMs, timing.setting));
  }

  /** See {@link Flag#KERNELS_WORD}. */
  Line onKernelsWord() {
    return afterClockSet(0).with(Flag.KERNELS_WORD);
  }

  public Line as(Kind other) {
    return new Line(other, event, timing, source, number, concerns, claims);
  }

  /** See {@link Flag#RECORDS_FIRST}. */
  public Line recordingFirst() {
    return with(Flag.RECORDS_FIRST);
  }

  /** See {@link Flag#UNLESS_BREACH}. */
  public Line unlessBreach() {
    return with(Flag.UNLESS_BREACH);
  }

  /** The same without that condition. */
  Line unconditional() {
    return claims.has(Flag.UNLESS_BREACH) ? with(claims.without(Flag.UNLESS_BREACH)) : this;
  }

  /**
   * What stands for an action that is not to be done: a recovery of nothing. That takes the line's
   * number, so that its source shows no gap, and adds nothing to the log.
   */
  Line withoutAction() {
    return as(Kind.RECOVERED).with(Event.blind(timeMs(), 0, 0, timeMs(), Concerns.action("")));
  }

  /** See {@link Flag#SHOWS_LOSSES}. */
  public Line showingLosses() {
    return with(Flag.SHOWS_LOSSES);
  }

  /** See {@link Flag#PIPED}. */
  public Line onStandardInput() {
    return with(Flag.PIPED);
  }

  /** The same, whose number belongs to that count. */
  public Line countedBy(NumbersId id) {
    return with(new SourceClaims(claims.flags(), id, claims.actingMs()));
  }

  /** See {@link SourceClaims#actingMs}. */
  public Line acting(long sinceMs) {
    return with(new SourceClaims(claims.flags(), claims.numbersId(), sinceMs));
  }

  public boolean recordsFirst() {
    return claims.has(Flag.RECORDS_FIRST);
  }

  public boolean ownTime() {
    return timing.own;
  }

  boolean isNumbered() {
    return !source.isEmpty();
  }

  boolean isAbsence() {
    return kind == Kind.LOST && isNumbered();
  }

  boolean isHangUp() {
    return kind == Kind.HANG_UP;
  }

  /** Whether its source will not say it again, once it is answered. */
  boolean isToldOnce() {
    return hasEvent() || takesOwnNumber() || kind == Kind.END || isHangUp();
  }

  boolean hasEvent() {
    return kind == Kind.EVENT || kind == Kind.FIX;
  }

  boolean isSignOfLife() {
    return kind == Kind.ALIVE || kind == Kind.VOUCH || kind == Kind.FIX;
  }

  /** Whether it takes a number in the log. */
  boolean takesNumber() {
    return hasEvent() || kind == Kind.LOST;
  }

  /** Whether it takes a number of its source. */
  boolean takesOwnNumber() {
    return kind == Kind.EVENT || kind == Kind.RECOVERED;
  }

  /** The latest that it can have happened. */
  long timeMs() {
    return event.timeMs();
  }

  /** From the time that its source gave to the one that it has now. */
  long shiftMs() {
    return timeMs() - timing.saidMs;
  }

  /** When it came to the agent, which is now unless it has waited. */
  long cameMs(long nowMs) {
    long latestMs = timing.ageMs == Timing.UNTOLD ? Long.MAX_VALUE : timeMs() + timing.ageMs;
    return Math.clamp(nowMs, timeMs(), latestMs);
  }

  long earliestMs() {
    return Math.max(0, timeMs() - timing.spreadMs);
  }

  boolean isDated() {
    return timing.spreadMs == 0;
  }

  /** Whether it stands for a line whose time was refused, and so vouches for no time. */
  boolean hasWrongTime() {
    return timing.own && timing.ageMs == Timing.UNTOLD && event.type() == EventType.BLIND;
  }

  Line at(long timeMs) {
    return with(event.stamped(0, timeMs));
  }

  Line spread(long spreadMs) {
    return with(
        new Timing(
            timing.own, timing.corrected, timing.saidMs, spreadMs, timing.ageMs, timing.setting));
  }

  Line aged(long ageMs) {
    return with(
        new Timing(
            timing.own, timing.corrected, timing.saidMs, timing.spreadMs, ageMs, timing.setting));
  }

  /** The same, as the agent takes it at that time. No line is later than that. */
  Line takenAt(long nowMs, long spreadMs) {
    long timeMs = Math.clamp(timeMs(), 0, Math.max(0, nowMs));
    Timing taken =
        new Timing(
            timing.own,
            timing.corrected,
            timing.saidMs,
            spreadMs,
            Math.max(0, nowMs - timeMs),
            timing.setting);
    return new Line(kind, event.stamped(0, timeMs), taken, source, number, concerns, claims);
  }

  /** The same, with its times carried from the system clock to the steady one. */
  Line onSteadyClock(SteadyClock clock) {
    if (timing.own) {
      long setting = isNumbered() ? clock.boot().setting() : 0;
      return shifted(clock.leadAtMs(timeMs()))
          .with(
              new Timing(
                  true, timing.corrected, timing.saidMs, timing.spreadMs, timing.ageMs, setting));
    }
    long gapMs = clock.leadMs();
    long atMs = timing.equals(Timing.WHEN_TAKEN) ? clock.nowMs() : timeMs();
    return shifted(gapMs)
        .at(atMs)
        .with(new Timing(false, false, atMs - gapMs, timing.spreadMs, Timing.UNTOLD, 0));
  }

  /** The same on a clock that is ahead by so much. */
  Line shifted(long byMs) {
    if (byMs == 0) {
      return this;
    }
    boolean hasUntil =
        event.type() == EventType.BLIND
            || (event.type() == EventType.OFF && event.value() != Event.NO_UNTIL);
    return with(
        new Event(
            0,
            Math.clamp(event.timeMs() + byMs, 0, Event.MAX_TIME_MS),
            event.type(),
            event.latE7(),
            event.lonE7(),
            hasUntil ? Math.clamp(event.value() + byMs, 0, Event.MAX_TIME_MS) : event.value(),
            event.label(),
            event.site(),
            event.extra()));
  }

  Line with(Event other) {
    @SuppressWarnings("ReferenceEquality") // Nearly every line passes here, with its own event.
    boolean same = other == event;
    return same ? this : new Line(kind, other, timing, source, number, concerns, claims);
  }

  private Line with(Timing other) {
    return new Line(kind, event, other, source, number, concerns, claims);
  }

  private Line with(Flag flag) {
    return with(claims.with(flag));
  }

  private Line with(SourceClaims other) {
    return new Line(kind, event, timing, source, number, concerns, other);
  }

  void write(ByteWriter out) {
    out.choice(kind);
    EventCodec.write(event, EventCodec.ORIGIN, out);
    out.bool(timing.own)
        .bool(timing.corrected)
        .signed(timeMs() - timing.saidMs)
        .varint(timing.spreadMs);
    out.signed(timing.ageMs)
        .signed(timing.setting)
        .text(source)
        .varint(number)
        .bool(concerns != null);
    if (concerns != null) {
      out.text(concerns.label());
    }
    claims.write(out);
  }

  static Line read(ByteReader in) {
    Kind kind = in.choice(Kind.values());
    Event event = EventCodec.read(0, EventCodec.ORIGIN, in);
    return new Line(
        kind,
        event,
        new Timing(
            in.bool(),
            in.bool(),
            event.timeMs() - in.signed(),
            in.varint(),
            in.signed(),
            in.signed()),
        in.text(),
        in.varint(),
        in.bool() ? new Concerns(in.text()) : null,
        SourceClaims.read(in));
  }
}
