package jigsaw.judge.border;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.SummedZone;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Delegates;
import jigsaw.schema.border.BorderLetter;

/** Several regions with the real folds, deciders and exports, and links that a test controls. */
final class StagedRegions {
  static final long STEP_MS = 100;

  private record Posted(long dueMs, long serial, String from, String to, BorderLetter message) {}

  final Random random;
  final Mission whole;
  final Map<String, StagedRegion> regions = new TreeMap<>();

  /** What owners have shown, and what proxies have, in the whole mission's numbers. */
  final List<Run.Seen> feed = new ArrayList<>();

  final List<Verdict> proxyFeed = new ArrayList<>();

  /** Each is a sender and a receiver. */
  final Set<List<String>> cuts = new HashSet<>();

  long slowestMs = 1;
  int lossPercent;
  boolean holdsBacklogs;
  boolean holdsCopies;
  boolean dropsKnownFacts = true;
  int pagesRead;

  private final Rulebook wholeRules;
  private final PriorityQueue<Posted> posted =
      new PriorityQueue<>(
          Comparator.comparingLong(Posted::dueMs).thenComparingLong(Posted::serial));
  private long nowMs;
  private long messages;

  /** {@code whole} must have every agent and place that a slice ever gets. */
  StagedRegions(Mission whole, List<Mission> slices, IntSupplier shards, Random random) {
    this.random = random;
    this.whole = whole;
    wholeRules = new Rulebook(whole);
    nowMs = whole.startsMs();
    slices.forEach(
        slice ->
            regions.put(slice.homes().own(), new StagedRegion(this, slice, shards.getAsInt())));
  }

  long nowMs() {
    return nowMs;
  }

  StagedRegion region(String name) {
    return Objects.requireNonNull(regions.get(name));
  }

  void post(String from, String to, BorderLetter message, boolean backlog) {
    boolean passes = !cuts.contains(List.of(from, to)) && !(backlog && holdsBacklogs);
    for (int copy = random.nextInt(100) < lossPercent ? 2 : 1; passes && copy > 0; copy--) {
      if (random.nextInt(100) >= lossPercent) {
        posted.add(new Posted(nowMs + random.nextLong(slowestMs), messages++, from, to, message));
      }
    }
  }

  void step(long lengthMs) {
    nowMs += lengthMs;
    while (!posted.isEmpty() && posted.element().dueMs <= nowMs) {
      Posted next = posted.remove();
      region(next.to)
          .shards
          .get(next.message.getToShard())
          .crossing()
          .receive(next.from, 0, next.message);
    }
    regions.values().forEach(StagedRegion::step);
  }

  void show(Rulebook slice, Verdict record) {
    if (isForeign(slice.mission(), record)) {
      assertThat(record.answer()).as("a proxy's answer").isEqualTo(Answer.VIOLATION);
      proxyFeed.add(inWhole(slice.mission(), record));
    } else {
      feed.add(new Run.Seen((double) nowMs, inWhole(slice.mission(), record)));
    }
  }

  /** What the owners' ledgers hold, and then what is open. */
  List<Verdict> verdicts() {
    List<Verdict> settled = new ArrayList<>();
    List<Verdict> open = new ArrayList<>();
    for (StagedRegion region : regions.values()) {
      Mission slice = region.mission();
      for (StagedShard shard : region.shards) {
        shard.ledger.stream()
            .filter(record -> record.settled() && !isForeign(slice, record))
            .forEach(record -> settled.add(inWhole(slice, record)));
        for (int rule = 0; rule < slice.rules().size(); rule++) {
          for (int place = 0; place < slice.rules().get(rule).places().size(); place++) {
            if (shard.owns(rule, place) && !slice.isForeign(rule, place)) {
              shard
                  .committed()
                  .view()
                  .open(rule, place)
                  .forEach(one -> open.add(inWhole(slice, one)));
            }
          }
        }
      }
    }
    settled.addAll(open);
    return settled;
  }

  /** The record that counts for the window of that time. */
  static Verdict lastAt(List<Verdict> records, int rule, int place, long atMs) {
    return records.reversed().stream()
        .filter(
            one ->
                one.rule() == rule
                    && one.place() == place
                    && one.fromMs() <= atMs
                    && atMs < one.toMs())
        .findFirst()
        .orElseThrow();
  }

  private static boolean isForeign(Mission slice, Verdict record) {
    return record.rule() != Verdict.LIMITS && slice.isForeign(record.rule(), record.place());
  }

  private Verdict inWhole(Mission slice, Verdict record) {
    Verdict.Subject about = inWhole(slice, record.subject());
    return new Verdict(
        about.rule(),
        about.place(),
        about.fromMs(),
        about.toMs(),
        record.answer(),
        record.evidence(),
        EventRange.joined(
            record.events().stream()
                .map(
                    range ->
                        new EventRange(inWhole(slice, range.agent()), range.first(), range.last()))
                .toList()),
        record.missing().stream()
            .map(
                gap ->
                    new Missing(
                        inWhole(slice, gap.agent()),
                        gap.first(),
                        gap.last(),
                        gap.sinceMs(),
                        gap.cause(),
                        gap.untilMs(),
                        gap.inPart()))
            .toList(),
        record.atRisk(),
        record.contradicted(),
        record.broke(),
        record.contradicts().stream().map(clear -> inWhole(slice, clear)).toList(),
        record.awaits());
  }

  private Verdict.Subject inWhole(Mission slice, Verdict.Subject about) {
    int place =
        about.rule() == Verdict.LIMITS
            ? inWhole(slice, about.place())
            : placeNamed(
                about.rule(), slice.rules().get(about.rule()).places().get(about.place()).name());
    return new Verdict.Subject(about.rule(), place, about.fromMs(), about.toMs());
  }

  private int inWhole(Mission slice, int agent) {
    return agentNamed(slice.agents().get(agent).name());
  }

  int agentNamed(String name) {
    return SummedZone.isDelegate(name)
        ? Delegates.numberOf(whole, name)
        : wholeRules.roster().agentNamed(name);
  }

  int placeNamed(int rule, String name) {
    return whole.rules().get(rule).places().stream().map(PlaceSpec::name).toList().indexOf(name);
  }
}
