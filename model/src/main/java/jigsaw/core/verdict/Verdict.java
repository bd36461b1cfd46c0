package jigsaw.core.verdict;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The verdict of one rule and place over the whole windows in {@code [fromMs, toMs)}. A later
 * record replaces earlier ones for the windows that it covers. A record whose evidence is not
 * INCOMPLETE is settled: only a contradiction follows it.
 *
 * @param rule an index into the mission's rules, or {@link #LIMITS}, whose place is an agent
 * @param contradicted a Clear that later evidence, late or beyond its agent's limits, proved wrong
 * @param broke for {@link #LIMITS}, the limit that was broken
 * @param contradicts for {@link #LIMITS}, the Clears that the agent's events proved wrong
 * @param awaits for an incomplete Unknown that no agent blocks
 */
public record Verdict(
    int rule,
    int place,
    long fromMs,
    long toMs,
    Answer answer,
    Evidence evidence,
    List<EventRange> events,
    List<Missing> missing,
    boolean atRisk,
    boolean contradicted,
    @Nullable Limit broke,
    List<Subject> contradicts,
    @Nullable Awaited awaits) {
  public static final int LIMITS = -1;

  /** A verdict still open this long after its window's end is announced as Unknown. */
  public static final long OVERDUE_MS = 2000;

  /** What a verdict is about. */
  public record Subject(int rule, int place, long fromMs, long toMs) {
    public void write(ByteWriter out) {
      out.signed(rule).varint(place).varint(fromMs / 1000).varint((toMs - fromMs) / 1000);
    }

    public static Subject read(ByteReader in) {
      int rule = (int) in.signed();
      int place = in.index();
      long fromMs = in.varint() * 1000;
      return new Subject(rule, place, fromMs, fromMs + in.varint() * 1000);
    }
  }

  public static Verdict clear(Subject about, boolean contradicted) {
    return of(about, Answer.CLEAR, Evidence.COMPLETE, List.of(), List.of(), false, contradicted);
  }

  /** A Clear that these events, with a late record among them, have proved wrong. */
  public static Verdict contradictedClear(Subject about, List<EventRange> events) {
    return of(about, Answer.CLEAR, Evidence.COMPLETE, events, List.of(), false, true);
  }

  /** A Clear that something which came late has put in doubt. */
  public static Verdict questionedClear(Subject about, List<Missing> missing) {
    return of(about, Answer.CLEAR, Evidence.LOST, List.of(), missing, false, false);
  }

  public static Verdict unknown(
      Subject about, Evidence evidence, List<Missing> missing, boolean atRisk) {
    return of(about, Answer.UNKNOWN, evidence, List.of(), missing, atRisk, false);
  }

  /** An incomplete Unknown that no agent blocks. {@code lost} is evidence that will never come. */
  public static Verdict awaiting(
      Subject about, Awaited awaits, List<Missing> lost, boolean atRisk) {
    return new Verdict(
        about.rule,
        about.place,
        about.fromMs,
        about.toMs,
        Answer.UNKNOWN,
        Evidence.INCOMPLETE,
        List.of(),
        lost,
        atRisk,
        false,
        null,
        List.of(),
        awaits);
  }

  /** See {@link Awaited#NOTHING}. */
  public static Verdict ended(Subject about) {
    return awaiting(about, Awaited.NOTHING, List.of(), false);
  }

  public static Verdict violation(
      Subject about, Evidence evidence, List<EventRange> events, List<Missing> missing) {
    return of(about, Answer.VIOLATION, evidence, events, missing, false, false);
  }

  /**
   * A Violation at a foreign place, of windows that this region's evidence had left Clear. Their
   * owner may have said Clear too, and will then only mark them.
   */
  public static Verdict lateProof(Subject about, List<EventRange> events) {
    return of(about, Answer.VIOLATION, Evidence.COMPLETE, events, List.of(), true, false);
  }

  public boolean isLateProof() {
    return answer == Answer.VIOLATION && atRisk;
  }

  public static Verdict limits(
      int agent,
      long fromMs,
      long toMs,
      Limit broke,
      List<EventRange> events,
      List<Subject> contradicts) {
    return new Verdict(
        LIMITS,
        agent,
        fromMs,
        toMs,
        Answer.VIOLATION,
        Evidence.COMPLETE,
        events,
        List.of(),
        false,
        false,
        broke,
        contradicts,
        null);
  }

  public Subject subject() {
    return new Subject(rule, place, fromMs, toMs);
  }

  /** Whether it is a Clear that is neither contradicted nor in question. */
  public boolean isAllClear() {
    return answer == Answer.CLEAR && evidence == Evidence.COMPLETE && !contradicted;
  }

  /** Whether it is an incomplete Unknown that does not say what it awaits. */
  public boolean namesNothing() {
    return answer == Answer.UNKNOWN && !settled() && missing.isEmpty() && awaits == null;
  }

  /**
   * Whether it is an Unknown that readers see as unavailable, since they may have had an answer.
   */
  public boolean isUnavailable() {
    return answer != Answer.VIOLATION && (awaits == Awaited.TAKE_OVER || awaits == Awaited.PROOFS);
  }

  /**
   * Whether it is a Violation whose evidence may have been shown as complete before a take-over.
   */
  public boolean isEvidenceUnavailable() {
    return answer == Answer.VIOLATION && awaits == Awaited.TAKE_OVER;
  }

  /** See {@link Awaited#TAKE_OVER}. */
  public Verdict asUnavailable() {
    return withAwaited(Awaited.TAKE_OVER);
  }

  public Verdict withAwaited(Awaited reason) {
    return new Verdict(
        rule,
        place,
        fromMs,
        toMs,
        answer,
        evidence,
        events,
        missing,
        atRisk,
        contradicted,
        broke,
        contradicts,
        reason);
  }

  public Verdict asContradicted() {
    return new Verdict(
        rule,
        place,
        fromMs,
        toMs,
        answer,
        evidence,
        events,
        missing,
        atRisk,
        true,
        broke,
        contradicts,
        awaits);
  }

  /**
   * The evidence as readers are told it. A window that waits for an agent which owes no markers is
   * settled, so that later ones can be, but nothing of it is lost.
   */
  public Evidence shownEvidence() {
    return evidence == Evidence.LOST
            && answer != Answer.CLEAR
            && missing.stream()
                .anyMatch(
                    gap ->
                        gap.cause() == Missing.Cause.STOOD_DOWN
                            || gap.cause() == Missing.Cause.HISTORY_LOST
                            || gap.cause() == Missing.Cause.PARKED)
        ? Evidence.INCOMPLETE
        : evidence;
  }

  public boolean settled() {
    return evidence != Evidence.INCOMPLETE;
  }

  /** The same record over other windows, proved by the given events. */
  public Verdict over(long newFromMs, long newToMs, List<EventRange> newEvents) {
    return new Verdict(
        rule,
        place,
        newFromMs,
        newToMs,
        answer,
        evidence,
        newEvents,
        missing,
        atRisk,
        contradicted,
        broke,
        contradicts,
        awaits);
  }

  /** With each place's number, and each agent's as a place of {@link #LIMITS}, replaced. */
  public Verdict renumbered(IntBinaryOperator numberOf) {
    return new Verdict(
        rule,
        numberOf.applyAsInt(rule, place),
        fromMs,
        toMs,
        answer,
        evidence,
        events.stream()
            .map(
                own ->
                    new EventRange(
                        numberOf.applyAsInt(LIMITS, own.agent()), own.first(), own.last()))
            .toList(),
        missing.stream().map(gap -> gap.of(numberOf.applyAsInt(LIMITS, gap.agent()))).toList(),
        atRisk,
        contradicted,
        broke,
        contradicts.stream()
            .map(
                at ->
                    new Subject(
                        at.rule, numberOf.applyAsInt(at.rule, at.place), at.fromMs, at.toMs))
            .toList(),
        awaits);
  }

  public Verdict withRisk(boolean newAtRisk) {
    return new Verdict(
        rule,
        place,
        fromMs,
        toMs,
        answer,
        evidence,
        events,
        missing,
        newAtRisk,
        contradicted,
        broke,
        contradicts,
        awaits);
  }

  /** Whether the next record of the same rule and place can join this one's run. */
  public boolean isContinuedBy(Verdict next) {
    return next.fromMs == toMs
        && next.answer == answer
        && next.evidence == evidence
        && next.contradicted == contradicted
        && next.isUnavailable() == isUnavailable()
        && next.isEvidenceUnavailable() == isEvidenceUnavailable()
        && next.broke == broke
        && next.atRisk == atRisk
        && (evidence != Evidence.LOST || next.causes().equals(causes()));
  }

  /** A run shows only its last window's, which must not hide an expiry or an awaited spool. */
  private Set<Map.Entry<Integer, Missing.Cause>> causes() {
    return missing.stream()
        .map(gap -> Map.entry(gap.agent(), gap.cause()))
        .collect(Collectors.toSet());
  }

  /** One run of both records: the events of both, and what the later one lacks. */
  public Verdict continuedBy(Verdict next) {
    return new Verdict(
        rule,
        place,
        fromMs,
        next.toMs,
        answer,
        evidence,
        EventRange.joined(Stream.concat(events.stream(), next.events.stream()).toList()),
        next.missing,
        atRisk || next.atRisk,
        contradicted,
        broke,
        Stream.concat(contradicts.stream(), next.contradicts.stream()).distinct().toList(),
        next.awaits);
  }

  public void write(ByteWriter out) {
    subject().write(out);
    out.choice(answer)
        .choice(evidence)
        .list(events, EventRange::write)
        .list(missing, Missing::write)
        .u8((atRisk ? 1 : 0) | (awaits == null ? 0 : awaits.ordinal() + 1) << 1)
        .bool(contradicted)
        .bool(broke != null);
    if (broke != null) {
      out.choice(broke);
    }
    out.list(contradicts, Subject::write);
  }

  public static Verdict read(ByteReader in) {
    Subject about = Subject.read(in);
    Answer answer = in.choice(Answer.values());
    Evidence evidence = in.choice(Evidence.values());
    List<EventRange> events = in.list(EventRange::read);
    List<Missing> missing = in.list(Missing::read);
    int riskAndAwaited = in.index(2 * Awaited.values().length + 2);
    return new Verdict(
        about.rule,
        about.place,
        about.fromMs,
        about.toMs,
        answer,
        evidence,
        events,
        missing,
        riskAndAwaited % 2 == 1,
        in.bool(),
        in.bool() ? in.choice(Limit.values()) : null,
        in.list(Subject::read),
        riskAndAwaited < 2 ? null : Awaited.values()[riskAndAwaited / 2 - 1]);
  }

  private static Verdict of(
      Subject about,
      Answer answer,
      Evidence evidence,
      List<EventRange> events,
      List<Missing> missing,
      boolean atRisk,
      boolean contradicted) {
    return new Verdict(
        about.rule,
        about.place,
        about.fromMs,
        about.toMs,
        answer,
        evidence,
        events,
        missing,
        atRisk,
        contradicted,
        null,
        List.of(),
        null);
  }
}
