package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.decide.Findings.Proof;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Inquiry;
import jigsaw.core.report.Testimony;
import jigsaw.core.retain.Needs;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts of one rule and place. Windows settle in order, once nobody blocks them: an agent
 * that blocks one window blocks all later ones until it is sealed.
 */
final class Docket {
  private static final int REMEMBERED_SPANS = 16;

  private final Rulebook rulebook;
  private final Mission mission;
  private final Rule rule;
  private final int place;
  private final FleetCoverage coverage;
  private final Findings findings;
  private final LostSpans lost = new LostSpans();

  /** The window after the place's last. */
  private final long endWindow;

  private final Violations violations = new Violations();
  private final Announcements announcements = new Announcements();

  /** The agents that the records of reserved windows name as declared lost. */
  private RangeSet namedAsLost = new RangeSet();

  private @Nullable Blockers prepared;
  private @Nullable Retrial retrial;
  private long settledTo;
  private long announcedTo;
  private int blockingSquad = FleetCoverage.NO_SQUAD;
  private int likeliestSquad;

  Docket(Rulebook rulebook, Rule rule, int place, FleetCoverage coverage) {
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.rule = rule;
    this.place = place;
    this.coverage = coverage;
    this.settledTo = firstWindow();
    this.endWindow = mission.windowOf(rule.span(place).toMs() - 1) + 1;
    this.findings = new Findings(rule, place, settledTo);
    this.announcedTo = settledTo;
  }

  Findings findings() {
    return findings;
  }

  long hotKey() {
    return HotPlaces.key(rule.index(), place);
  }

  @Nullable Warning warning(Calendar now) {
    PlaceState.Usage usage = findings.state().usage(now.nowMs());
    return usage.close() && !findings.isBroken(now.begun() - 1)
        ? new Warning(rule.index(), place, usage.used(), usage.breaksAt())
        : null;
  }

  long settledThroughMs() {
    return mission.startOf(settledTo);
  }

  /** The window after the last one that is Clear or broken, or 0. */
  long decidedTo() {
    return Math.max(findings.brokenTo(), settledTo > firstWindow() ? settledTo : 0);
  }

  boolean isInForce(long window) {
    return window >= firstWindow() && window < endWindow;
  }

  private long firstWindow() {
    return Math.max(mission.firstWindow(), mission.windowOf(rule.span(place).fromMs()));
  }

  /** The squad whose coverage must change before more can settle, if any. */
  int blockingSquad() {
    return blockingSquad;
  }

  void accept(Doubt doubt) {
    boolean expired = doubt.cause() == Missing.Cause.EXPIRED;
    long to = mission.windowOf(rule.lastAffectedMs(doubt.throughMs())) + 1;
    // Every agent raises this one, so a few are named and the rest must be cheap.
    if (expired
        && ((to <= settledTo && findings.reserved().isEmpty())
            || lost.covers(doubt.cause(), doubted(doubt, 0, to)))) {
      return;
    }

    AgentSpec agent = mission.career(doubt.agent()).loosestSince(doubt.fromMs(), doubt.anchor());
    long earliestMs =
        rule.spec().scope() == RuleSpec.Scope.FLEET || wasInReachAlready(agent, doubt)
            ? 0
            : rulebook.reach().earliestMs(agent, doubt.anchor(), rule, place, doubt.throughMs());
    if (earliestMs != Reach.NEVER) {
      long from = mission.windowOf(Math.max(earliestMs, doubt.fromMs()));
      RangeSet open = doubted(doubt, from, to);
      for (int i = 0; i < open.rangeCount(); i++) {
        lost.add(
            open.first(i),
            open.last(i) + 1,
            new Missing(
                doubt.agent(),
                expired ? 1 : doubt.seq(),
                doubt.seq(),
                doubt.fromMs(),
                doubt.cause()));
      }
    }
  }

  /**
   * Whether the agent could be here before any window that can still change. A doubt comes again
   * with each window that it lasts, and the exact distance to a detailed place is dear.
   */
  private boolean wasInReachAlready(AgentSpec agent, Doubt doubt) {
    long openFromMs = mission.startOf(Math.min(settledTo, findings.reserved().nextPresent(0)));
    return rulebook
        .reach()
        .isSurelyReached(
            agent,
            doubt.anchor(),
            rule.places().shape(place),
            Math.min(openFromMs, doubt.throughMs()));
  }

  /** Asks for all that bears on the windows which a ruled-out piece could change. */
  void retry(Doubt piece) {
    long fromMs =
        Math.max(
            mission.startsMs(),
            mission.startOf(mission.windowOf(piece.fromMs())) - rule.spec().withinMs());
    long lastMs =
        Math.min(
            rule.lastAffectedMs(piece.throughMs()), Math.max(settledThroughMs(), piece.fromMs()));
    if (rule.rememberedMs() == 0
        || fromMs < mission.startOf(findings.keptFrom()) - rule.rememberedMs()) {
      openRetrial().add(fromMs, mission.endOf(mission.windowOf(lastMs)));
    }
  }

  private Retrial openRetrial() {
    if (retrial == null) {
      retrial = new Retrial(rule, place, rulebook.roster().squadCount());
    }
    return retrial;
  }

  /** What the squads are to tell again next, if anything. */
  @Nullable Inquiry retelling() {
    return retrial != null && retrial.isAsking() ? retrial.inquiry() : null;
  }

  void accept(Testimony testimony) {
    if (testimony.window() != Inquiry.RETELLING) {
      findings.accept(testimony);
    } else if (retrial != null) {
      retrial.accept(testimony, settledTo);
    }
  }

  /**
   * A reserved window has the facts of expired events already. Only a total, to which a lost
   * agent's spool would add, must come again from a replica that has seen them.
   */
  private boolean isHarmlessWhereReserved(Doubt doubt) {
    return doubt.cause() == Missing.Cause.EXPIRED
        && coverage.of(doubt.agent()).sealedSeq() >= doubt.seq()
        && !(rule.raisesInquiries() && coverage.hasLossesInSquadOf(doubt.agent()));
  }

  /** The windows in {@code [from, to)} whose answer the doubt can still change. */
  private RangeSet doubted(Doubt doubt, long from, long to) {
    RangeSet open =
        isHarmlessWhereReserved(doubt) ? new RangeSet() : findings.reserved().within(from, to - 1);
    open.add(Math.max(settledTo, from), Math.min(to, endWindow) - 1);
    return open;
  }

  /** Adds to {@code out} what has been decided since the last call. */
  void decide(Calendar calendar, boolean mayBeUnblocked, LimitsDocket limits, List<Verdict> out) {
    Calendar now = calendar.before(endWindow);
    long unprovedBefore = findings.firstUnproved();
    List<Proof> proofs = findings.judge(now.foreseen());
    for (Proof proof : proofs) {
      if (proof.from() < settledTo) {
        overturn(proof, limits, out);
      }
      if (proof.to() > settledTo) {
        violations.extend(new Proof(Math.max(proof.from(), settledTo), proof.to(), proof.events()));
      }
    }
    if (mayBeUnblocked || findings.firstUnproved() > unprovedBefore) {
      settle(now, out);
    }
    for (Proof proof : proofs) {
      describe(
          Math.max(proof.from(), settledTo), Math.min(proof.to(), now.begun()), true, out::add);
    }
  }

  /** Takes back what was proved ahead of time by agents that have since left. */
  void endServices(Calendar now) {
    if (findings.state().endServices()) {
      findings.retractFrom(now.begun());
      violations.removeFrom(now.begun());
    }
  }

  /** Whether a window from this one on is proved broken. */
  boolean brokenFrom(long window) {
    return violations.anyFrom(window);
  }

  /** Adds the Violation of a window that has just begun, if it was proved beforehand. */
  void begin(long window, List<Verdict> out) {
    if (window >= settledTo && violations.at(window) != null) {
      describe(window, window + 1, true, out::add);
    }
  }

  /** Finds a window's blockers ahead of time, and says whether that took any work. */
  boolean prepare(long window) {
    if (prepared == null || prepared.window() != window) {
      prepared = new Blockers(rule, place, window, coverage);
    }
    return prepared.update();
  }

  /** Adds an Unknown for each overdue window that has had no record yet. */
  void announce(Calendar now, boolean mayBeQuiet, List<Verdict> out) {
    if (!announcements.isDue(now.overdue(), settledTo)) {
      return;
    }
    int before = out.size();
    describe(Math.max(announcedTo, settledTo), Math.min(now.overdue(), endWindow), false, out::add);
    announcedTo = now.overdue();
    if (mayBeQuiet && out.size() > before) {
      announcements.announced(mission, announcedTo, settledTo, out.getLast().missing());
    }
  }

  /** The present records of the unsettled windows before the given one, which have all begun. */
  List<Verdict> open(long to) {
    List<Verdict> records = new ArrayList<>();
    describe(settledTo, Math.min(to, endWindow), true, records::add);
    return records;
  }

  void addNeeds(Needs needs) {
    findings.addNeeds(needs);
    if (retrial != null) {
      needs.holdFrom(0);
    }
  }

  /** The Violations among the unsettled windows {@code [from, to)}, without their blockers. */
  List<Verdict> openViolations(long from, long to) {
    List<Verdict> records = new ArrayList<>();
    for (long window = Math.max(from, settledTo); window < to; window = nextChange(window)) {
      Proof proof = violations.at(window);
      if (proof != null) {
        Verdict.Subject about = subject(window, Math.min(to, nextChange(window)));
        records.add(Verdict.violation(about, Evidence.INCOMPLETE, proof.events(), List.of()));
      }
    }
    return records;
  }

  void forgetBefore(long window) {
    prepared = null;
    if (retrial != null && !retrial.isOverBy(window)) {
      return;
    }
    retrial = null;
    // Facts keep coming for a place that has ended.
    findings.forgetBefore(settledTo >= endWindow ? window : Math.min(window, settledTo));
    lost.forgetBefore(
        findings.keptFrom(), findings.reserved(), REMEMBERED_SPANS, findings::abandon);
  }

  /** What is kept shows in later records, which a replay of 0.1.0's log must not change. */
  void forgetAsVersionOne(long window) {
    prepared = null;
    findings.forgetBefore(Math.min(window, settledTo));
    lost.forgetBefore(findings.keptFrom(), findings.reserved(), 0, findings::abandon);
  }

  /** Settles anew the reserved windows for which a lost agent's evidence has been found. */
  void review(List<Verdict> out) {
    RangeSet reserved = findings.reserved();
    RangeSet found = namedAsLost.minus(stillLost());
    for (long from = reserved.nextPresent(0); from != Long.MAX_VALUE; ) {
      Losses losses = coverage.losses(rule, place, from);
      long to = Math.min(reserved.nextAbsent(from), Math.min(losses.to(), nextChange(from)));
      // A window whose total is reached waits for its proof, and is settled when that comes.
      long unproved = violations.at(from) == null ? findings.nextBroken(from) : Long.MAX_VALUE;
      to = Math.min(to, Math.max(unproved, from + 1));
      if ((losses.missing().isEmpty() || !found.isEmpty()) && unproved > from) {
        conclude(from, to, losses, out);
      }
      from = reserved.nextPresent(to);
    }
    namedAsLost = namedAsLost.minus(found);
  }

  void forgetSettledRecords() {
    findings.abandon(0, settledTo);
    namedAsLost.remove(0, Integer.MAX_VALUE);
  }

  private RangeSet stillLost() {
    RangeSet agents = new RangeSet();
    RangeSet reserved = findings.reserved();
    for (long from = reserved.nextPresent(0); from != Long.MAX_VALUE; ) {
      Losses losses = coverage.losses(rule, place, from);
      losses.missing().forEach(gap -> agents.add(gap.agent(), gap.agent()));
      from = reserved.nextPresent(Math.min(reserved.nextAbsent(from), losses.to()));
    }
    return agents;
  }

  private void settle(Calendar now, List<Verdict> out) {
    long cap = Math.min(now.ended(), findings.firstUnproved());
    FleetCoverage.Block block = coverage.firstBlock(rule, place, settledTo, cap, likeliestSquad);
    blockingSquad = block.squad();
    if (blockingSquad != FleetCoverage.NO_SQUAD) {
      likeliestSquad = blockingSquad;
    }
    while (settledTo < block.window()) {
      long from = settledTo;
      Losses losses = coverage.losses(rule, place, from);
      settledTo = Math.min(block.window(), Math.min(losses.to(), nextChange(from)));
      conclude(from, settledTo, losses, out);
    }
  }

  /** Gives the settled record of windows that nobody blocks and that are all alike. */
  private void conclude(long from, long to, Losses losses, List<Verdict> out) {
    Verdict.Subject about = subject(from, to);
    Proof proof = violations.at(from);
    List<Missing> missing = lost.at(from);
    if (losses.missing().isEmpty()) {
      findings.reserved().remove(from, to - 1);
    } else {
      findings.reserved().add(from, to - 1);
      losses.missing().forEach(gap -> namedAsLost.add(gap.agent(), gap.agent()));
      missing = Stream.concat(missing.stream(), losses.missing().stream()).toList();
    }
    if (proof == null && losses.missing().isEmpty()) {
      findings.noteUnbroken(from, to);
    }
    if (proof != null) {
      Evidence evidence = missing.isEmpty() ? Evidence.COMPLETE : Evidence.LOST;
      out.add(Verdict.violation(about, evidence, proof.events(), missing));
      if (proof.to() <= settledTo
          && !findings.reserved().intersects(proof.from(), proof.to() - 1)) {
        violations.remove(proof);
      }
    } else if (missing.isEmpty()) {
      out.add(Verdict.clear(about, false));
    } else {
      out.add(Verdict.unknown(about, Evidence.LOST, missing, atRisk(about, missing)));
    }
  }

  /**
   * Settled windows turn out broken: a lost spool has been found, or an agent has broken its
   * limits. A Clear stays on record.
   */
  private void overturn(Proof proof, LimitsDocket limits, List<Verdict> out) {
    long end = Math.min(proof.to(), settledTo);
    RangeSet reserved = findings.reserved();
    for (long from = proof.from(), to; from < end; from = to) {
      to = Math.min(end, lost.nextChange(from));
      if (reserved.contains(from)) {
        Losses losses = coverage.losses(rule, place, from);
        to = Math.min(to, Math.min(losses.to(), reserved.nextAbsent(from)));
        violations.put(new Proof(from, to, proof.events()));
        conclude(from, to, losses, out);
        continue;
      }
      to = Math.min(to, reserved.nextPresent(from));
      Verdict.Subject about = subject(from, to);
      List<Missing> missing = lost.at(from);
      if (missing.isEmpty()) {
        out.add(Verdict.clear(about, true));
        limits.contradicted(about, proof.events());
      } else {
        out.add(Verdict.violation(about, Evidence.LOST, proof.events(), missing));
      }
    }
  }

  /** Gives the records of unsettled windows, with their blockers as they are now. */
  private void describe(long from, long to, boolean withViolations, Consumer<Verdict> out) {
    for (; from < to; from = nextChange(from)) {
      Proof proof = violations.at(from);
      if (proof == null || withViolations) {
        long last = Math.min(to, nextChange(from)) - 1;
        Verdict.Subject about = subject(from, last + 1);
        Blockers blockers =
            prepared != null && prepared.window() == last
                ? prepared
                : new Blockers(rule, place, last, coverage);
        List<Missing> missing = blockers.missing();
        missing.addAll(coverage.folding(rule, place));
        missing.addAll(coverage.losses(rule, place, last).missing());
        missing.addAll(lost.at(last));
        out.accept(
            proof != null
                ? Verdict.violation(about, Evidence.INCOMPLETE, proof.events(), missing)
                : Verdict.unknown(about, Evidence.INCOMPLETE, missing, atRisk(about, missing)));
      }
    }
  }

  private boolean atRisk(Verdict.Subject about, List<Missing> missing) {
    Map<Integer, PlaceState.Suspect> suspects = new TreeMap<>();
    for (Missing range : missing) {
      if (range.cause() == Missing.Cause.STRAYED
          || range.cause() == Missing.Cause.FOLDING
          || range.cause() == Missing.Cause.EXPIRED) {
        return true;
      }
      suspects.merge(
          range.agent(),
          new PlaceState.Suspect(range.agent(), range.sinceMs()),
          (held, next) -> next.sinceMs() < held.sinceMs() ? next : held);
    }
    return findings.state().atRisk(about.fromMs(), about.toMs(), List.copyOf(suspects.values()));
  }

  /** The first window after the given one with another proof or other lost evidence. */
  private long nextChange(long window) {
    return Math.min(lost.nextChange(window), violations.nextChange(window));
  }

  private Verdict.Subject subject(long from, long to) {
    return new Verdict.Subject(rule.index(), place, mission.startOf(from), mission.startOf(to));
  }

  void write(ByteWriter out) {
    out.varint(blockingSquad + 1L).varint(likeliestSquad);
    violations.write(out.varint(settledTo).varint(announcedTo));
    announcements.write(out);
    findings.write(out);
    lost.write(out);
    namedAsLost.write(out);
    out.bool(retrial != null);
    if (retrial != null) {
      retrial.write(out);
    }
  }

  void restore(ByteReader in, int version) {
    int squads = rulebook.roster().squadCount();
    blockingSquad = in.index(squads + 1) - 1;
    likeliestSquad = in.index(Math.max(1, squads));
    settledTo = in.varint();
    announcedTo = in.varint();
    violations.restore(in);
    if (version > 2) {
      announcements.restore(in);
    }
    findings.restore(in, version);
    lost.restore(in);
    if (version > 1) {
      namedAsLost = RangeSet.read(in);
      if (in.bool()) {
        openRetrial().restore(in);
      }
    }
  }
}
