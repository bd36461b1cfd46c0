package jigsaw.decide.coverage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.geo.Box;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Outline;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/** What each open stream has said of one squad. The squad is complete wherever any one view is. */
final class SquadCoverage {
  private static final Comparator<Coverage> PROGRESS =
      Comparator.comparingLong(Coverage::markedEndMs)
          .thenComparing(coverage -> coverage.fault() != null)
          .thenComparingLong(coverage -> coverage.received().size());

  private final Rulebook rulebook;
  private final int squad;
  private final boolean guest;
  private final SquadReach squadReach;
  private final List<Coverage> roster;

  /** When the last of its lost agents left, or -1 if none is lost. */
  private final long lastLossMs;

  private final NavigableMap<Long, SquadView> streams = new TreeMap<>();

  /** The streams' views; while there are none, the roster's. */
  private SquadView[] views;

  /** One replica's word that an agent has strayed counts in every view that has not sealed it. */
  private final NavigableMap<Integer, Long> strayedSeqs = new TreeMap<>();

  private final SealMarks marks;

  /** When its agents' serving periods end by a stand-down. */
  private final NavigableSet<Long> servingPeriodEndsMs = new TreeSet<>();

  /** The last of those whose markers are overdue, or -1. */
  private long endedByMs = -1;

  private long lostUntilMs;

  SquadCoverage(Rulebook rulebook, int squad) {
    this.rulebook = rulebook;
    this.squad = squad;
    this.guest = rulebook.mission().homes().isGuestSquad(rulebook.roster().squadName(squad));
    this.squadReach = new SquadReach(rulebook, squad);
    this.roster =
        rulebook.roster().members(squad).stream()
            .map(agent -> Coverage.initial(rulebook.mission(), agent))
            .toList();
    this.lastLossMs =
        rulebook.roster().members(squad).stream()
            .map(rulebook.mission()::service)
            .filter(ServicePeriod::lost)
            .mapToLong(ServicePeriod::leavesMs)
            .max()
            .orElse(-1);
    for (int agent : rulebook.roster().members(squad)) {
      rulebook
          .mission()
          .service(agent)
          .standDowns()
          .all()
          .forEach(one -> servingPeriodEndsMs.add(one.fromMs()));
    }
    this.views = new SquadView[] {newView()};
    this.marks = new SealMarks(roster.size());
  }

  /** Takes what the same squad had in an earlier version of the mission. */
  void takeOver(SquadCoverage former) {
    strayedSeqs.putAll(former.strayedSeqs);
    former.streams.forEach(
        (stream, old) -> {
          SquadView view = newView();
          streams.put(stream, view);
          old.reported().stream()
              .filter(entry -> !entry.outrunsItsChangeNumber(rulebook.mission()))
              .forEach(view::put);
          Optional.ofNullable(old.outline()).ifPresent(view::put);
        });
    listViews();
    marks.takeOver(former.marks);
    for (int agent : rulebook.roster().members(squad)) {
      StandDowns standDowns = rulebook.mission().service(agent).standDowns();
      int known = standDowns.sharedWith(former.rulebook.mission().service(agent).standDowns());
      if (known < standDowns.all().size()) {
        // An off that was sealed before the order must not seal the next serving period.
        marks.cut(rulebook.roster().slotOf(agent), standDowns.all().get(known).fromMs());
      }
    }
  }

  SealMarks marks() {
    return marks;
  }

  /** No view goes on holding the agent in its place by an off that a stolen key has sealed. */
  void endStolenOff(int agent) {
    Mission mission = rulebook.mission();
    for (SquadView view : streams.values()) {
      if (view.of(agent).mayRestOnStolenKey(mission)) {
        view.amend(agent, entry -> entry.heldOnlyUntil(mission.trustedUntilMs(agent)));
      }
    }
  }

  private boolean hasLosses() {
    return lastLossMs >= 0;
  }

  /** Whether {@link #losses} can ever name one of its agents. */
  boolean mayHaveLosses() {
    return hasLosses() || !servingPeriodEndsMs.isEmpty() || lostUntilMs > 0;
  }

  void follow(LostHistory history) {
    lostUntilMs = history.untilMs(rulebook.mission(), roster.getFirst().agent());
    Arrays.stream(views).forEach(view -> view.loseHistoryUntil(lostUntilMs));
  }

  /**
   * See {@link SquadView#endServingPeriodsBy}. Says whether any serving period has ended since the
   * last call.
   */
  boolean endServingPeriodsBy(long timeMs) {
    long lastMs = Objects.requireNonNullElse(servingPeriodEndsMs.floor(timeMs), -1L);
    if (lastMs == endedByMs) {
      return false;
    }
    endedByMs = lastMs;
    Arrays.stream(views).forEach(view -> view.endServingPeriodsBy(lastMs));
    return true;
  }

  /** Whether the entry, about to be accepted, could resolve windows that a lost agent left open. */
  boolean mayResolveLoss(long stream, Coverage coverage) {
    SquadView view = streams.get(stream);
    // A view that is catching up may complete windows which another has left waiting.
    if ((endedByMs > 0 || lostUntilMs > 0)
        && (view == null
            || view.hasLapsed(coverage.agent())
            || (LostHistory.isUnmarked(view.of(coverage.agent()), lostUntilMs, rulebook.mission())
                && coverage.markedEndMs() > view.of(coverage.agent()).markedEndMs())
            || view.of(coverage.agent()).sealedThroughMs()
                < marks.sealed(rulebook.roster().slotOf(coverage.agent())).throughMs())) {
      return true;
    }
    if (!hasLosses() || rulebook.mission().service(coverage.agent()).lost()) {
      return hasLosses();
    }
    long affectedMs =
        rulebook.rules().stream().mapToLong(rule -> rule.lastCloseMs(lastLossMs)).max().orElse(0);
    return view != null
        && view.of(coverage.agent()).sealedThroughMs() <= affectedMs
        && view.hasRecovered();
  }

  /** The fewest losses by any one view in which nobody else blocks the window. */
  Losses losses(Rule rule, int place, long window, long horizonMs) {
    Mission mission = rulebook.mission();
    if (mission.startOf(window)
            > Math.max(lostUntilMs - 1, rule.lastCloseMs(Math.max(lastLossMs, endedByMs)))
        || !countsAt(rule, place)) {
      return Losses.NONE;
    }
    for (SquadView view : views) {
      // An idle replica's view has lapsed for all, so weighing it first would be dear.
      if (!hasLosses() && !view.hasLapsed()) {
        long completeTo =
            view.firstBlocked(
                rule, place, window, capOf(view, rule, mission.windowOf(horizonMs)), horizonMs);
        if (completeTo > window) {
          return Losses.NONE.until(completeTo);
        }
      }
    }
    Losses fewest = null;
    long to = Long.MAX_VALUE;
    for (SquadView view : views) {
      long cap = capOf(view, rule, mission.windowOf(horizonMs));
      long completeTo = view.firstBlocked(rule, place, window, cap, horizonMs);
      if (completeTo > window) {
        Losses losses = view.losses(rule, place, window, completeTo).until(completeTo);
        to = Math.min(to, losses.to());
        fewest =
            fewest == null || losses.missing().size() < fewest.missing().size() ? losses : fewest;
      }
    }
    return fewest != null ? fewest.until(to) : lossesWhileBlocked(rule, place, window);
  }

  /** For a settled window that no view completes any more, as when an off has been broken. */
  private Losses lossesWhileBlocked(Rule rule, int place, long window) {
    Mission mission = rulebook.mission();
    SquadView bare = newView();
    bare.loseHistoryUntil(0);
    Losses losses = bare.losses(rule, place, window, window);
    if (mission.startOf(window) >= lostUntilMs) {
      return losses;
    }
    List<Missing> unheard =
        roster.stream()
            .map(entry -> best(entry.agent()))
            .filter(best -> LostHistory.isUnmarked(best, lostUntilMs, mission))
            .map(best -> LostHistory.missingOf(best, mission))
            .toList();
    return losses.plus(new Losses(unheard, unheard, mission.windowOf(lostUntilMs)));
  }

  /** The same by the most that is known of each lost agent, for a window that others may block. */
  Losses knownLosses(Rule rule, int place, long window) {
    if (!countsAt(rule, place) || !(hasLosses() || hasLapsed())) {
      return Losses.NONE;
    }
    Blocking blocking = new Blocking(rulebook);
    return roster.stream()
        .map(entry -> best(entry.agent()))
        .map(
            best ->
                rulebook.mission().service(best.agent()).lost()
                    ? blocking.ofLost(best, rule, place, window)
                    : blocking.ofEndedServingPeriods(best, endedByMs, rule, place, window))
        .reduce(Losses.NONE, Losses::plus);
  }

  private boolean hasLapsed() {
    for (SquadView view : views) {
      if (!view.hasLapsed()) {
        return false;
      }
    }
    return true;
  }

  /** An agent whose past no replica has yet folded for the place, if there is one. */
  @Nullable Coverage folding(Rule rule, int place, long window) {
    for (SquadView view : views) {
      if (!isFolding(view, rule, place, window)) {
        return null;
      }
    }
    return Collections.min(views[0].agents(), Comparator.comparingInt(Coverage::pastChangeNumber));
  }

  private boolean isFolding(SquadView view, Rule rule, int place, long window) {
    return view.owesThePast(rule, place) || capOf(view, rule, window + 1) <= window;
  }

  void accept(long stream, Coverage coverage, long nowMs) {
    if (coverage.outrunsItsChangeNumber(rulebook.mission())) {
      return;
    }
    SquadView view = viewOf(stream);
    int agent = coverage.agent();
    if (coverage.strayedSeq() > 0) {
      long seq = strayedSeqs.merge(agent, coverage.strayedSeq(), Math::max);
      for (SquadView other : views) {
        other.amend(agent, entry -> entry.strayedAt(seq));
      }
    }
    view.put(coverage.strayedAt(strayedSeqs.getOrDefault(agent, 0L)));
    marks.accept(rulebook.roster().slotOf(agent), view.entryOf(agent), nowMs);
  }

  void accept(long stream, Outline outline) {
    viewOf(stream).put(outline);
  }

  private SquadView viewOf(long stream) {
    SquadView view = streams.get(stream);
    if (view == null) {
      view = newView();
      streams.put(stream, view);
      listViews();
    }
    return view;
  }

  /** Whether the outlines say too little for places in these boxes, now or so much later. */
  boolean isNear(List<Box> shardArea, Box reach, long aheadMs) {
    Box later = squadReach.later(reach, aheadMs);
    return hasLosses()
        || hasLapsed()
        || (lostUntilMs > 0 && Arrays.stream(views).allMatch(SquadView::hasEntriesFromBeforeLoss))
        || (!strayedSeqs.isEmpty()
            && Arrays.stream(views).anyMatch(SquadView::hasUnsealedOutOfBoundsAgents))
        || shardArea.stream().anyMatch(later::intersects);
  }

  boolean isGuest() {
    return guest;
  }

  /** A foreign place hears only this region's own squads, and waits for no others. */
  boolean countsAt(Rule rule, int place) {
    return !guest || !rulebook.mission().isForeign(rule.index(), place);
  }

  /** Whether any stream has a view. */
  boolean isHeard() {
    return !streams.isEmpty();
  }

  /** By the view that has come furthest. */
  int pastChangeNumber() {
    return Arrays.stream(views).mapToInt(SquadView::pastChangeNumber).max().orElseThrow();
  }

  /** The entries of each view whose replica has folded the past of that version. */
  List<List<Coverage>> reportedViews(int pastChangeNumber) {
    return streams.values().stream()
        .filter(view -> view.pastChangeNumber() >= pastChangeNumber)
        .map(SquadView::reported)
        .toList();
  }

  void closeStreams() {
    streams.clear();
    listViews();
  }

  /** Says whether the stream had a view. */
  boolean closeStream(long stream) {
    boolean had = streams.remove(stream) != null;
    if (had) {
      listViews();
    }
    return had;
  }

  /** The first window in {@code [from, cap]} for which no view makes the squad complete. */
  long firstBlocked(Rule rule, int place, long from, long cap, long horizonMs) {
    long best = from;
    for (int i = 0; i < views.length && best < cap; i++) {
      best =
          Math.max(
              best,
              views[i].firstBlocked(rule, place, best, capOf(views[i], rule, cap), horizonMs));
    }
    return best;
  }

  /**
   * The first window, up to {@code cap}, for which the view may owe a piece that was thinned out.
   */
  private long capOf(SquadView view, Rule rule, long cap) {
    return isOutdated(view) && rule.summary().owedFromMs(view.outdatedFromMs()) != Mission.NO_END
        ? Math.min(cap, rulebook.mission().windowOf(view.outdatedFromMs()))
        : cap;
  }

  private boolean isOutdated(SquadView view) {
    return view.outdatedFromMs() != Mission.NO_END;
  }

  /**
   * The blockers by one view, each described by the view that has most of it. A stale view may have
   * fewest and yet name only agents that have since been heard, so such names count against it
   * first.
   */
  List<Coverage> blockers(Rule rule, int place, long window, long horizonMs) {
    long endMs = rulebook.mission().endOf(window);
    List<SquadView> current = currentViews();
    if (current.size() > 1) {
      // Such a view may name nobody, and yet it completes nothing.
      List<SquadView> able = new ArrayList<>(current);
      able.removeIf(view -> isFolding(view, rule, place, window));
      current = able.isEmpty() ? current : able;
    }
    List<Coverage> fewest = current.getFirst().blockers(rule, place, window, horizonMs);
    for (int i = 1; i < current.size() && !fewest.isEmpty(); i++) {
      List<Coverage> blockers = current.get(i).blockers(rule, place, window, horizonMs);
      long moreHeard = countHeard(blockers, endMs) - countHeard(fewest, endMs);
      if (moreHeard < 0 || (moreHeard == 0 && blockers.size() < fewest.size())) {
        fewest = blockers;
      }
    }
    if (views.length > 1 && !fewest.isEmpty()) {
      fewest.replaceAll(blocker -> isHeard(blocker, endMs) ? blocker : best(blocker.agent()));
    }
    return fewest;
  }

  /** The fewest blockers by any one view, each as that view has it. Null if all are folding. */
  @Nullable List<Coverage> fewestBlockers(Rule rule, int place, long window, long horizonMs) {
    return Arrays.stream(views)
        .filter(view -> !isFolding(view, rule, place, window))
        .map(view -> view.blockers(rule, place, window, horizonMs))
        .min(Comparator.comparingInt(List::size))
        .orElse(null);
  }

  /** A replica that leaves the speaking to another has an old view, in which everybody blocks. */
  private List<SquadView> currentViews() {
    long currentFromMs = 0;
    for (SquadView view : views) {
      if (view.outline() != null) {
        currentFromMs =
            Math.max(currentFromMs, view.latestMarkedMs() - rulebook.mission().windowMs());
      }
    }
    List<SquadView> current = new ArrayList<>(views.length);
    for (SquadView view : views) {
      if (currentFromMs == 0 || view.latestMarkedMs() >= currentFromMs) {
        current.add(view);
      }
    }
    return current;
  }

  private long countHeard(List<Coverage> blockers, long endMs) {
    long heard = 0;
    for (Coverage blocker : blockers) {
      heard += isHeard(blocker, endMs) ? 1 : 0;
    }
    return heard;
  }

  private boolean isHeard(Coverage blocker, long endMs) {
    return best(blocker.agent()).sealedThroughMs() >= endMs;
  }

  /** The narrowest view's reach. Outside it, that view makes the squad complete. */
  Box reach(long horizonMs) {
    boolean outlined = Arrays.stream(views).anyMatch(view -> view.outline() != null);
    return Arrays.stream(views)
        .filter(view -> !outlined || view.outline() != null)
        .map(view -> isOutdated(view) ? Box.EVERYWHERE : view.reach(horizonMs))
        .min(Comparator.comparingDouble(box -> box.north() - box.south()))
        .orElseThrow();
  }

  boolean anyView(Predicate<SquadView> test) {
    return Arrays.stream(views).anyMatch(test);
  }

  Coverage best(int agent) {
    Coverage best = views[0].of(agent);
    for (int i = 1; i < views.length; i++) {
      if (PROGRESS.compare(views[i].of(agent), best) > 0) {
        best = views[i].of(agent);
      }
    }
    return best;
  }

  /** The time before which one view has markers of every agent that is still awaited. */
  long markedThroughMs() {
    return Arrays.stream(views).mapToLong(SquadView::markedThroughMs).max().orElseThrow();
  }

  void write(ByteWriter out) {
    out.list(
        strayedSeqs.entrySet(), (entry, to) -> to.varint(entry.getKey()).varint(entry.getValue()));
    out.list(
        streams.entrySet(),
        (entry, to) ->
            to.int64(entry.getKey())
                .list(entry.getValue().reported(), Coverage::write)
                .list(Stream.ofNullable(entry.getValue().outline()).toList(), Outline::write));
    marks.write(out);
  }

  void restore(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      strayedSeqs.put(member(in.index()), in.varint());
    }
    for (int left = in.count(); left > 0; left--) {
      SquadView view = newView();
      streams.put(in.int64(), view);
      for (Coverage coverage : in.list(Coverage::read)) {
        member(coverage.agent());
        view.put(coverage);
      }
      in.list(Outline::read).forEach(view::put);
    }
    listViews();
    marks.restore(in);
  }

  private int member(int agent) {
    if (agent >= rulebook.mission().agents().size() || rulebook.roster().squadOf(agent) != squad) {
      throw new MalformedException("squad " + squad + " has no agent " + agent);
    }
    return agent;
  }

  private SquadView newView() {
    SquadView view = new SquadView(rulebook, squadReach, roster, endedByMs);
    view.loseHistoryUntil(lostUntilMs);
    strayedSeqs.forEach((agent, seq) -> view.amend(agent, entry -> entry.strayedAt(seq)));
    return view;
  }

  private void listViews() {
    views =
        streams.isEmpty()
            ? new SquadView[] {newView()}
            : streams.values().toArray(SquadView[]::new);
  }
}
