package jigsaw.decide.settle;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.PlaceState.Proved;
import jigsaw.core.rule.PlaceState.Suspect;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Shortfall;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.archive.ArchivedPages;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.coverage.Losses;
import jigsaw.decide.coverage.WindowProgress;
import jigsaw.decide.facts.BreachFinder;
import jigsaw.decide.facts.ForeignProofs;
import jigsaw.decide.facts.Violations;
import jigsaw.decide.gaps.LostSpans;
import jigsaw.decide.gaps.ProvedRun;
import org.jspecify.annotations.Nullable;

/**
 * Proves one place's shortfalls, from its facts together with all that they may lack: unsealed
 * agents, lost ones, and gaps in the logs. Any of those can go away without a new fact, so a window
 * is tried again when an agent that kept it from being proved is sealed further, and always in the
 * decision that settles it. See {@code journal/shortfalls.md}.
 */
public final class Shortfalls {
  private Rule rule;
  private final int place;
  private final FleetCoverage coverage;
  private final BreachFinder findings;
  private final LostSpans lost;
  private final DoubtedWindows doubted;
  private final Settlement settlement;
  private final Violations violations;
  private final LateCloseCalls closeCalls;

  /** The agents without which a window would have been proved, and how far each was then sealed. */
  private final NavigableMap<Integer, Long> awaited = new TreeMap<>();

  Shortfalls(
      Rule rule,
      int place,
      FleetCoverage coverage,
      BreachFinder findings,
      LostSpans lost,
      DoubtedWindows doubted,
      Settlement settlement,
      Violations violations,
      Doubts doubts) {
    this.closeCalls = doubts.closeCalls();
    this.violations = violations;
    this.rule = rule;
    this.place = place;
    this.coverage = coverage;
    this.findings = findings;
    this.lost = lost;
    this.doubted = doubted;
    this.settlement = settlement;
  }

  void follow(Rule next) {
    rule = next;
  }

  private Shortfall state() {
    return Objects.requireNonNull(findings.state().shortfall());
  }

  /** The squads, ascending, whose coverage may complete a proof. */
  public int[] awaitedSquads() {
    return awaited.keySet().stream().mapToInt(coverage::squadOf).distinct().sorted().toArray();
  }

  /**
   * The new proofs, in order. It stands in for {@link BreachFinder#judge}.
   *
   * @param mayLackLess whether time or coverage may have moved on since the last call
   */
  List<ProvedRun> prove(
      WindowProgress now,
      boolean mayLackLess,
      ArchivedPages.@Nullable Results readBack,
      List<Verdict> out) {
    long settledTo = settlement.settledTo();
    doubted.narrowBundles(settledTo);
    RangeSet changed = findings.takeUnjudged(findings.residentFrom(), now.foreseen());
    RangeSet broken = changed.minus(findings.withoutBroken(changed));
    if (readBack != null) {
      RangeSet judged = readBack.slice().judged();
      changed.addAll(judged);
      broken.addAll(judged.minus(findings.withoutBroken(judged).minus(readBack.broken())));
    }
    settlement.contradict(broken.minus(shortByFacts(broken)), out);
    RangeSet settled = changed.minus(broken).within(0, settledTo - 1);
    reopenKept(settled);
    questionClears(settled.minus(doubted.suspect()));

    if (mayLackLess) {
      heedSeals();
      changed.add(settledTo, now.begun() - 1);
    }
    changed.addAll(doubted.closed());
    changed.addAll(settlement.reviews().due());
    RangeSet due =
        findings.withoutBroken(
            changed.sharedWith(doubted.atHand(findings.firstWindow(), now.begun())).minus(broken));

    // Only the nodes of a region that was taken over hand in shortfalls. They are not judged again.
    ForeignProofs handedIn = findings.foreignProofs(now.overdue());
    RangeSet proved = handedIn.among(due);
    RangeSet candidates = shortByFacts(due.minus(proved));
    for (int i = 0; i < candidates.rangeCount(); i++) {
      tryDespiteLosses(candidates.first(i), candidates.last(i) + 1, proved);
    }
    return runsOf(proved, handedIn, settledTo);
  }

  private RangeSet shortByFacts(RangeSet windows) {
    RangeSet found = new RangeSet();
    for (int i = 0; i < windows.rangeCount(); i++) {
      found.addAll(
          state().shortWindows(windows.first(i), windows.last(i) + 1, List.of(), List.of()));
    }
    return found;
  }

  /** Later facts can make an Unknown that has been settled Clear, which they cannot elsewhere. */
  private void reopenKept(RangeSet settled) {
    RangeSet held = settled.sharedWith(doubted.suspect());
    for (int i = 0; i < held.rangeCount(); i++) {
      RangeSet unmet =
          findings.state().nearMisses().promisedWindows(held.first(i), held.last(i) + 1);
      doubted.closed().addAll(RangeSet.of(held.first(i), held.last(i)).minus(unmet));
    }
  }

  /** A trigger that no Clear awaited must mark it, even if uncertain presence prevents a proof. */
  private void questionClears(RangeSet windows) {
    for (int i = 0; i < windows.rangeCount(); i++) {
      closeCalls.watchAtHand(state().triggeredAsLogged(windows.first(i), windows.last(i) + 1));
    }
  }

  /** Has the windows read back that have left memory, and that an awaited agent has now sealed. */
  private void heedSeals() {
    Mission mission = rule.mission();
    for (Map.Entry<Integer, Long> one : List.copyOf(awaited.entrySet())) {
      long sealedMs = coverage.of(one.getKey()).sealedThroughMs();
      long sinceMs = one.getValue();
      if (sealedMs > sinceMs) {
        long from = Math.max(settlement.settledTo(), mission.windowOf(sinceMs));
        long to = Math.min(findings.residentFrom(), mission.windowOf(sealedMs));
        findings.judgeAgain(doubted.suspect().within(from, to - 1));
      }
    }
    awaited
        .entrySet()
        .removeIf(one -> coverage.of(one.getKey()).sealedThroughMs() > one.getValue());
  }

  /** Takes the windows apart wherever their gaps or their lost agents change. */
  private void tryDespiteLosses(long first, long end, RangeSet proved) {
    GapEffect gaps = doubted.weigh(first, end);
    for (long from = first, to; from < end; from = to) {
      Losses losses = coverage.losses(rule, place, from);
      to = Math.min(lost.nextChange(from), gaps.hidden().nextChange(from));
      to = Math.clamp(Math.min(to, losses.to()), from + 1, end);
      List<Missing> hidden = gaps.hidden().at(from);
      // A lost span, or a gap of any other cause, may stand for more agents than it names.
      if (lost.at(from).isEmpty() && hidden.stream().allMatch(Shortfalls::isOfOneAgent)) {
        List<Suspect> doubtedAgents =
            Stream.concat(hidden.stream(), losses.missing().stream())
                .map(gap -> new Suspect(gap.agent(), gap.sinceMs()))
                .toList();
        tryDespiteBlockers(from, to, gaps, doubtedAgents, proved);
      }
    }
  }

  private static boolean isOfOneAgent(Missing gap) {
    return gap.cause() == Missing.Cause.BLIND
        || gap.cause() == Missing.Cause.NO_FIX
        || gap.cause() == Missing.Cause.UNKNOWN_ACTION;
  }

  /** Finding blockers is what costs most, so a stretch whose two ends have the same is one try. */
  private void tryDespiteBlockers(
      long from, long to, GapEffect gaps, List<Suspect> doubtedAgents, RangeSet proved) {
    List<Suspect> blockers = coverage.unsealedAgents(rule, place, from);
    if (to - from > 1 && !Objects.equals(blockers, coverage.unsealedAgents(rule, place, to - 1))) {
      long middle = (from + to) >>> 1;
      tryDespiteBlockers(from, middle, gaps, doubtedAgents, proved);
      tryDespiteBlockers(middle, to, gaps, doubtedAgents, proved);
    } else if (blockers != null) {
      List<Suspect> counted =
          blockers.stream().filter(one -> state().counts(one.agent(), one.sinceMs())).toList();
      List<Suspect> all = Stream.concat(counted.stream(), doubtedAgents.stream()).toList();
      RangeSet found = state().shortWindows(from, to, gaps.pieces(), all);
      proved.addAll(found);
      if (!found.containsAll(from, to - 1)) {
        counted.forEach(one -> awaited.merge(one.agent(), one.sinceMs(), Math::min));
      }
    }
  }

  /** The events of settled windows decide who is blamed, so no later ones may join them. */
  private List<ProvedRun> runsOf(RangeSet proved, ForeignProofs handedIn, long settledTo) {
    List<ProvedRun> runs = new ArrayList<>();
    for (long from = proved.nextPresent(0), to;
        proved.contains(from);
        from = proved.nextPresent(to)) {
      to = Math.min(proved.nextAbsent(from), handedIn.nextChange(from));
      to = from < settledTo ? Math.min(settledTo, to) : to;
      findings.adopt(from, to, true);
      List<EventRange> events =
          handedIn.at(from) instanceof Proved(List<EventRange> shown)
              ? shown
              : state().eventsOf(from, to);
      runs.add(new ProvedRun(from, to, events));
    }
    return runs;
  }

  void write(ByteWriter out) {
    violations.contradicted().write(out);
    out.list(awaited.entrySet(), (one, to) -> to.varint(one.getKey()).varint(one.getValue()));
  }

  void restore(ByteReader in) {
    violations.contradicted().addAll(RangeSet.read(in));
    for (int left = in.count(); left > 0; left--) {
      awaited.put(in.index(), in.varint());
    }
  }
}
