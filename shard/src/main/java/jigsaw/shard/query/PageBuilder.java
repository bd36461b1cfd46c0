package jigsaw.shard.query;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.feed.RecordCodec;
import jigsaw.api.feed.Runs;
import jigsaw.api.feed.Selector;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.ServingTimes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.decide.DeciderView;
import jigsaw.decide.coverage.AgentSeal;
import jigsaw.decide.coverage.LostHistory;
import jigsaw.shard.answer.PageLimits;
import jigsaw.shard.answer.RollupSweep;
import jigsaw.shard.answer.ScanPage;
import jigsaw.shard.answer.ShardQuery;
import jigsaw.shard.ledger.HistorySink;
import jigsaw.shard.state.FormerEpochs;
import jigsaw.shard.state.ShardView;
import jigsaw.shard.state.UnheardNews;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page of a scan in two stages. On the shard's loop it copies what is in memory, a place
 * at a time; on the worker it adds what is on disk.
 */
final class PageBuilder {
  private static final int PAGE_PLACES = 8192;

  /** A page ends once it has read this much of the ledger, which takes about 0.1 s. */
  private static final long READ_BYTES = 8 << 20;

  private record Copy(
      int index,
      Verdict.Subject span,
      Verdict.Subject bare,
      List<Verdict> open,
      UnheardNews news,
      Consumer<HistorySink> settled) {}

  private final ShardQuery.Scan scan;
  private final PageLimits limits;
  private final Selector selector;
  private final int shard;
  private final List<Selector.Place> chosen;
  private final List<Copy> copies = new ArrayList<>();
  private int nextIndex;
  private int copiedMissing;
  private boolean fenced;
  private long doubtFromMs;
  private RangeSet questioned = new RangeSet();
  private FormerEpochs formerEpochs = FormerEpochs.NONE;
  private @Nullable BitSet unheardAgents;

  PageBuilder(ShardQuery.Scan scan, Selector selector, int shard) {
    this.scan = scan;
    this.limits = PageLimits.of(scan.detail());
    this.selector = selector;
    this.shard = shard;
    this.chosen = selector.chosen(scan.selection(), shard);
    this.nextIndex = scan.from().index();
  }

  /** Copies the page's next place, and says whether more remain. */
  boolean copyNext(ShardView state) {
    fenced = state.decider().isFenced();
    doubtFromMs = state.doubtFromMs();
    questioned = state.questionedWindows();
    formerEpochs = state.formerEpochs();
    if (hasRoom()) {
      int index = nextIndex++;
      Selector.Place place = chosen.get(index);
      long fromMs =
          Math.max(
              selector.fromMs(scan.selection()),
              index == scan.from().index() ? scan.from().fromMs() : 0);
      long toMs = selector.toMs(scan.selection(), state.timeMs());
      if (place.rule() != Verdict.LIMITS && scan.detail() == ShardQuery.Detail.PRESENT) {
        long latestMs =
            latestEndMs(selector.inForce(place, fromMs, toMs)) - selector.mission().windowMs();
        fromMs = Math.max(fromMs, Math.min(latestMs, openFromMs(place, state.decider())));
      }
      if (hasNothing(place, state)) {
        return hasRoom();
      }
      if (scan.detail() != ShardQuery.Detail.OVERDUE) {
        Consumer<HistorySink> settled = state.ledger().history(place.rule(), place.place());
        copy(index, selector.inForce(place, fromMs, toMs), state, settled);
      } else if (selector.isOwner(shard, place)) {
        fromMs = Math.max(fromMs, openFromMs(place, state.decider()));
        Verdict.Subject span =
            selector.inForce(place, fromMs, Math.min(toMs, scan.selection().blockersToMs()));
        if (span.fromMs() < span.toMs()) {
          copy(index, span, state, _ -> {});
        }
      }
    }
    return hasRoom();
  }

  /** Nearly every agent, in a scan without seals. It takes no room on a page. */
  private boolean hasNothing(Selector.Place place, ShardView state) {
    return place.rule() == Verdict.LIMITS
        && ((scan.detail() == ShardQuery.Detail.FULL
                && !mayLackBreaches(place.place(), state.decider()))
            || !selector.judges(shard, place))
        && !state.ledger().hasHistory(place.rule(), place.place());
  }

  /**
   * Whether an earlier epoch may have shown a breach of the agent's limits that this one has yet to
   * find.
   */
  private boolean mayLackBreaches(int agent, Decider decider) {
    long shownUntilMs = formerEpochs.ownShownUntilMs(selector.mission());
    return shownUntilMs > 0
        && (Math.min(decider.view().sealed(agent).throughMs(), doubtFromMs) < shownUntilMs
            || !decider.view().unheardTimes(agent).isEmpty());
  }

  /** An agent's own seal matters only once the places' blockers are too many to list. */
  private long openFromMs(Selector.Place place, Decider decider) {
    if (place.rule() != Verdict.LIMITS) {
      return decider.view().settledThroughMs(place.rule(), place.place());
    }
    return copiedMissing < limits.blockersListed() ? Mission.NO_END : 0;
  }

  private void copy(
      int index, Verdict.Subject span, ShardView state, Consumer<HistorySink> settled) {
    Verdict.Subject bare = withoutBlockers(span);
    List<Verdict> open =
        selector.judges(shard, chosen.get(index))
            ? open(state.decider(), span, bare, state.timeMs())
            : List.of();
    open.forEach(record -> copiedMissing += record.missing().size());
    copies.add(
        new Copy(index, span, bare, open, newsAt(chosen.get(index), state.decider()), settled));
  }

  private UnheardNews newsAt(Selector.Place place, Decider decider) {
    Mission mission = selector.mission();
    long untilMs = formerEpochs.latestShownUntilMs();
    if (selector.fromMs(scan.selection()) >= untilMs
        || place.rule() == Verdict.LIMITS
        || !selector.judges(shard, place)) {
      return new UnheardNews(mission, new RangeSet(), _ -> false);
    }
    DeciderView view = decider.view();
    if (unheardAgents == null) {
      unheardAgents = new BitSet();
      IntStream.range(0, mission.agents().size())
          .filter(agent -> !view.hasHeard(agent, untilMs))
          .forEach(unheardAgents::set);
    }
    return new UnheardNews(
        mission, view.revisableWindows(place.rule(), place.place(), untilMs), unheardAgents::get);
  }

  /** Reads the ledger and writes the {@link ScanPage}. */
  void write(ByteWriter out, Runnable onProgress) {
    RecordCodec page = new RecordCodec();
    long bytesLeft = READ_BYTES;
    for (Copy copy : copies) {
      if (copy.span.fromMs() >= copy.span.toMs()) {
        continue;
      }
      if (bytesLeft <= 0) {
        ScanPage.write(fenced, page, new ScanPage.Resume(copy.index, 0), out);
        return;
      }
      PlacePage part =
          new PlacePage(
              copy.span,
              limits.allEvents(),
              limits.allEvents() ? 0 : latestEndMs(copy.span),
              bytesLeft,
              record ->
                  copy.news.mayChange(record)
                      ? formerEpochs.withhold(selector.mission(), record)
                      : List.of(record));
      if (copy.span.rule() != Verdict.LIMITS) {
        copy.open.forEach(part::add);
      }
      copy.settled.accept(part);
      bytesLeft = part.bytesLeft();
      onProgress.run();
      long reachedMs = 0;
      for (Verdict run : formerEpochs.present(selector.mission(), runsOf(copy, part))) {
        if (page.sizeBytes() >= limits.bytes() && run.fromMs() >= reachedMs) {
          ScanPage.write(fenced, page, new ScanPage.Resume(copy.index, run.fromMs()), out);
          return;
        }
        reachedMs = Math.max(reachedMs, run.toMs());
        page.add(limits.allEvents() ? run : withFewEvents(run, copy.span));
      }
      if (part.toMs() < copy.span.toMs()) {
        ScanPage.write(fenced, page, new ScanPage.Resume(copy.index, part.toMs()), out);
        return;
      }
    }
    ScanPage.write(
        fenced, page, nextIndex < chosen.size() ? new ScanPage.Resume(nextIndex, 0) : null, out);
  }

  /** Keeps one range for each agent of a Violation that goes on, and no other events. */
  private Verdict withFewEvents(Verdict run, Verdict.Subject span) {
    boolean latest = run.toMs() >= latestEndMs(span);
    return run.over(run.fromMs(), run.toMs(), latest ? PlacePage.fewEventsOf(run) : List.of());
  }

  private long latestEndMs(Verdict.Subject span) {
    return Math.min(span.toMs(), scan.selection().blockersToMs());
  }

  private boolean hasRoom() {
    return (copies.size() < PAGE_PLACES || !limits.allEvents())
        && copiedMissing < limits.blockersThatEndIt()
        && nextIndex < chosen.size();
  }

  private List<Verdict> open(
      Decider decider, Verdict.Subject span, Verdict.Subject bare, long nowMs) {
    if (span.rule() != Verdict.LIMITS) {
      boolean allSettled =
          span.toMs() <= decider.view().settledThroughMs(span.rule(), span.place());
      if (allSettled) {
        return List.of();
      }
      List<Verdict> open = new ArrayList<>(decider.view().openViolations(bare));
      if (bare.fromMs() > span.fromMs() && scan.detail() == ShardQuery.Detail.FULL) {
        open.addAll(
            decider
                .view()
                .openByRisk(
                    new Verdict.Subject(span.rule(), span.place(), span.fromMs(), bare.fromMs())));
      } else if (bare.fromMs() > span.fromMs()) {
        open.addAll(decider.view().open(span.rule(), span.place(), bare.fromMs()));
      }
      return open;
    }
    if (scan.detail() != ShardQuery.Detail.FULL) {
      return seals(decider, span, nowMs);
    }
    long toMs = Math.min(span.toMs(), formerEpochs.ownShownUntilMs(selector.mission()));
    return span.fromMs() < toMs
        ? Runs.within(
            new Verdict.Subject(span.rule(), span.place(), span.fromMs(), toMs),
            seals(decider, span, nowMs).stream()
                .filter(one -> one.answer() == Answer.UNKNOWN)
                .toList())
        : List.of();
  }

  /** An agent's windows, by how far it is sealed. */
  private List<Verdict> seals(Decider decider, Verdict.Subject span, long nowMs) {
    Mission mission = selector.mission();
    Coverage coverage = decider.view().coverageOf(span.place());

    ServicePeriod service = mission.service(span.place());
    long toMs = Math.min(span.toMs(), service.leavesMs());
    AgentSeal sealed = decider.view().sealed(span.place());
    long clearToMs =
        mission.startOf(
            mission.windowOf(Math.min(sealed.throughMs(), Math.min(nowMs, doubtFromMs))));
    long markedToMs =
        Math.max(clearToMs, mission.startOf(mission.windowOf(sealed.revokedThroughMs())));
    Selector.Place agent = new Selector.Place(Verdict.LIMITS, span.place());

    List<Verdict> records =
        new ArrayList<>(
            List.of(
                Verdict.questionedClear(
                    agent.over(clearToMs, Math.min(markedToMs, toMs)),
                    List.of(coverage.missingAs(Missing.Cause.REVOKED_KEY)))));
    RangeSet unsealed = RangeSet.of(markedToMs, toMs - 1);
    RangeSet owed = ServingTimes.among(unsealed, service.standDowns());
    for (int i = 0; i < owed.rangeCount(); i++) {
      Verdict.Subject servingPeriod = agent.over(owed.first(i), owed.last(i) + 1);
      records.add(
          service.lost()
              ? Verdict.unknown(
                  servingPeriod,
                  Evidence.LOST,
                  List.of(coverage.missingAs(Missing.Cause.DECLARED_LOST)),
                  true)
              : Verdict.unknown(
                  servingPeriod,
                  Evidence.INCOMPLETE,
                  coverage.missingThrough(servingPeriod.toMs()),
                  true));
    }
    RangeSet exempt =
        unsealed
            .minus(owed)
            .within(0, mission.startOf(mission.windowOf(Math.min(nowMs, doubtFromMs))) - 1);
    exempt.add(span.fromMs(), Math.min(clearToMs, toMs) - 1);
    RangeSet unheard = exempt.sharedWith(decider.view().unheardTimes(span.place()));
    for (int i = 0; i < unheard.rangeCount(); i++) {
      records.add(
          Verdict.unknown(
              agent.over(unheard.first(i), unheard.last(i) + 1),
              Evidence.LOST,
              List.of(LostHistory.missingOf(coverage, mission)),
              true));
    }
    RangeSet clear = exempt.minus(unheard);
    for (int i = 0; i < clear.rangeCount(); i++) {
      addClears(agent, clear.first(i), clear.last(i) + 1, records);
    }
    if (scan.detail() == ShardQuery.Detail.WITH_SEALS) {
      RangeSet overturned = decider.view().overturned(span.place());
      for (int i = 0; i < overturned.rangeCount(); i++) {
        records.add(
            Verdict.clear(
                agent.over(mission.startOf(overturned.first(i)), mission.endOf(overturned.last(i))),
                true));
      }

      RangeSet backdated = decider.view().backdated(span.place());
      for (int i = 0; i < backdated.rangeCount(); i++) {
        long firstMs = mission.startOf(backdated.first(i));
        long lastMs = Math.min(toMs, mission.endOf(backdated.last(i)));
        records.add(
            RollupSweep.backdated(agent.over(Math.max(markedToMs, firstMs), lastMs), coverage));
        if (!service.earlierRows().isEmpty()) {
          records.addAll(
              RollupSweep.formerMember(
                  agent.over(firstMs, Math.min(markedToMs, lastMs)), clearToMs, coverage));
        }
      }
      if (service.leaves()) {
        records.addAll(
            RollupSweep.formerMember(
                agent.over(service.leavesMs(), markedToMs), clearToMs, coverage));
      }
    }
    return records;
  }

  /**
   * A sealed agent's Clears, marked where they may have gone by limits that a lost order changed.
   */
  private void addClears(Selector.Place agent, long fromMs, long toMs, List<Verdict> records) {
    Mission mission = selector.mission();
    for (long atMs = fromMs; atMs < toMs; ) {
      long window = mission.windowOf(atMs);
      boolean marked = questioned.contains(window);
      long next = marked ? questioned.nextAbsent(window) : questioned.nextPresent(window);
      Verdict.Subject part =
          agent.over(atMs, next > mission.windowOf(toMs) ? toMs : mission.startOf(next));
      records.add(marked ? Verdict.questionedClear(part, List.of()) : Verdict.clear(part, false));
      atMs = part.toMs();
    }
  }

  /** The span's last part, which may be empty or all of it. */
  private Verdict.Subject withoutBlockers(Verdict.Subject span) {
    if (copiedMissing >= limits.blockersListed()) {
      return span;
    }
    long fromMs = Math.min(span.toMs(), Math.max(span.fromMs(), scan.selection().blockersToMs()));
    return new Verdict.Subject(span.rule(), span.place(), fromMs, span.toMs());
  }

  private List<Verdict> runsOf(Copy copy, PlacePage part) {
    Selector.Place place = chosen.get(copy.index);
    if (Selector.isForeign(selector.mission(), place.rule(), place.place())) {
      return Runs.ofProofs(
          selector.mission(), place.over(copy.span.fromMs(), part.toMs()), part.records());
    }
    if (place.rule() != Verdict.LIMITS) {
      // A run names its last window's blockers, so none may reach into the part without them.
      long bareFromMs = Math.min(copy.bare.fromMs(), part.toMs());
      return Stream.of(
              place.over(copy.span.fromMs(), bareFromMs), place.over(bareFromMs, part.toMs()))
          .filter(span -> span.fromMs() < span.toMs())
          .flatMap(span -> Runs.covering(selector.mission(), span, part.records()).stream())
          .toList();
    }
    Verdict.Subject span = place.over(copy.span.fromMs(), part.toMs());
    List<Verdict> runs = Runs.ofLimits(selector.mission(), span, part.records());
    runs.addAll(Runs.within(span, copy.open));
    runs.sort(Comparator.comparingLong(Verdict::fromMs));
    return runs;
  }
}
