package jigsaw.shard.query;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.api.feed.Runs;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.Loop;
import jigsaw.shard.answer.PageLimits;
import jigsaw.shard.answer.ScanPage;
import jigsaw.shard.answer.ShardQuery;
import jigsaw.shard.answer.VerdictScan;

/**
 * Gives the shards' verdicts one after another. For a status, all work side by side. Whatever a
 * shard does not answer is named as unavailable. If the mission changes meanwhile, it goes over the
 * shards again for what it has not given yet.
 */
final class PagedScan implements VerdictScan {
  /**
   * A page that takes longer may never come, so the shards still to be read are tried meanwhile.
   */
  private static final long SUSPECT_AFTER_MS = 300;

  /** Those tries end just before the wait for the page does. */
  private static final long TRIAL_MS = Outages.PATIENCE_MS - SUSPECT_AFTER_MS - 50;

  private record PlaceAtShard(int shard, int rule, int place) {}

  private final Loop loop;
  private final ShardCalls calls;
  private final Supplier<Selector> latest;
  private final Selection selection;
  private final ShardQuery.Detail detail;
  private final RunJoiner joiner = new RunJoiner();
  private Selector selector;

  private final List<Integer> read = new ArrayList<>();
  private final Deque<Integer> unread = new ArrayDeque<>();
  private ScanPage.Resume from = ScanPage.Resume.START;

  /** How far each place was given before the mission changed. */
  private final Map<PlaceAtShard, Long> givenToMs = new HashMap<>();

  /** A change needs a fence at every shard, so one without any shows that there is none. */
  private boolean confirmed;

  private boolean unanswered;

  /** By shard, first pages that were asked for before their turn. */
  private final Map<Integer, CompletableFuture<Optional<ScanPage>>> ahead = new HashMap<>();

  /** Shards that this query has already waited for in vain. It waits for none twice. */
  private final Set<Integer> away;

  PagedScan(
      Loop loop,
      ShardCalls calls,
      Supplier<Selector> latest,
      Selection selection,
      ShardQuery.Detail detail,
      Set<Integer> away) {
    this.away = new HashSet<>(away);
    this.loop = loop;
    this.calls = calls;
    this.latest = latest;
    this.selection = selection;
    this.detail = detail;
    this.selector = latest.get();
  }

  @Override
  public CompletableFuture<Page> next() {
    CompletableFuture<Page> page = new CompletableFuture<>();
    loop.execute(() -> fetch(page::complete));
    return page;
  }

  /** As {@link #next}, on the loop. */
  void fetch(Consumer<Page> reader) {
    if (unread.isEmpty() || isOutdated()) {
      beginPass();
    }
    int shard = unread.getFirst();
    if (away.contains(shard)) {
      reader.accept(take(Optional.empty()));
      return;
    }
    CompletableFuture<Optional<ScanPage>> asked = ahead.remove(shard);
    Loop.Timer suspicion =
        asked != null ? () -> {} : loop.schedule(SUSPECT_AFTER_MS * 1000, this::tryLaterShards);
    Consumer<Optional<ScanPage>> then =
        answer -> {
          suspicion.cancel();
          if (answer.isEmpty() && isOutdated()) {
            fetch(reader);
          } else {
            reader.accept(take(answer));
          }
        };
    if (asked == null) {
      ask(shard, then);
    } else {
      var _ = asked.thenAccept(answer -> loop.execute(() -> then.accept(answer)));
    }
  }

  private void ask(int shard, Consumer<Optional<ScanPage>> then) {
    int changeNumber = selector.mission().changeNumber();
    calls.ask(
        shard,
        new ShardQuery.Scan(changeNumber, selection, detail, from),
        calls.patienceMs(shard),
        () -> latest.get().mission().changeNumber() != changeNumber || away.contains(shard),
        ScanPage::read,
        then);
  }

  private void tryLaterShards() {
    unread.stream()
        .skip(1)
        .filter(shard -> !away.contains(shard))
        .forEach(
            shard ->
                calls.askHead(
                    shard,
                    Math.min(calls.patienceMs(shard), TRIAL_MS),
                    head -> {
                      if (!head.available()) {
                        away.add(shard);
                      }
                    }));
  }

  private boolean isOutdated() {
    return latest.get().mission().changeNumber() != selector.mission().changeNumber();
  }

  private void beginPass() {
    for (int shard : read) {
      selector.chosen(selection, shard).forEach(place -> given(shard, place, Mission.NO_END));
    }
    if (!unread.isEmpty() && !from.equals(ScanPage.Resume.START)) {
      int shard = unread.getFirst();
      List<Selector.Place> chosen = selector.chosen(selection, shard);
      chosen.subList(0, from.index()).forEach(place -> given(shard, place, Mission.NO_END));
      given(shard, chosen.get(from.index()), from.fromMs());
    }
    selector = latest.get();
    from = ScanPage.Resume.START;
    confirmed = false;
    read.clear();
    unread.clear();
    List<Integer> withoutPlaces = new ArrayList<>();
    for (int shard = 0; shard < selector.placement().shardCount(); shard++) {
      (hasPlaces(shard) ? unread : withoutPlaces).add(shard);
    }
    ahead.clear();
    // Other scans' readers may stall, and would hold a large page of every shard meanwhile.
    if (!PageLimits.of(detail).allEvents() && unread.size() > 1) {
      for (int shard : unread) {
        if (!away.contains(shard)) {
          CompletableFuture<Optional<ScanPage>> first = new CompletableFuture<>();
          ahead.put(shard, first);
          ask(shard, first::complete);
        }
      }
    }
    unread.addAll(withoutPlaces);
  }

  private void given(int shard, Selector.Place place, long toMs) {
    givenToMs.merge(new PlaceAtShard(shard, place.rule(), place.place()), toMs, Math::max);
  }

  private boolean hasPlaces(int shard) {
    return !selector.chosen(selection, shard).isEmpty();
  }

  private Page take(Optional<ScanPage> answer) {
    int shard = unread.getFirst();
    List<Verdict.Subject> unavailable = answer.isEmpty() ? restOf(shard) : List.of();
    confirmed |= answer.filter(page -> !page.fenced()).isPresent();
    unanswered |= answer.isEmpty();
    Optional<ScanPage.Resume> next = answer.map(ScanPage::next);
    from = next.orElse(ScanPage.Resume.START);
    if (next.isEmpty()) {
      read.add(unread.removeFirst());
      // The others are asked only in case a change has given them a place.
      if ((confirmed || unanswered) && !unread.isEmpty() && !hasPlaces(unread.getFirst())) {
        unread.clear();
      }
    }
    return new Page(
        joiner.take(
            selector.mission(),
            notGiven(shard, answer.map(ScanPage::verdicts).orElse(List.of())),
            next.orElse(null)),
        unavailable,
        unread.isEmpty(),
        unread.isEmpty() && unanswered && !confirmed);
  }

  private List<Verdict> notGiven(int shard, List<Verdict> verdicts) {
    if (givenToMs.isEmpty()) {
      return verdicts;
    }
    List<Verdict> rest = new ArrayList<>();
    for (Verdict verdict : verdicts) {
      Selector.Place place = new Selector.Place(verdict.rule(), verdict.place());
      rest.addAll(
          Runs.within(place.over(givenToMs(shard, place), Mission.NO_END), List.of(verdict)));
    }
    return rest;
  }

  private long givenToMs(int shard, Selector.Place place) {
    return givenToMs.getOrDefault(new PlaceAtShard(shard, place.rule(), place.place()), 0L);
  }

  private List<Verdict.Subject> restOf(int shard) {
    List<Selector.Place> chosen = selector.chosen(selection, shard);
    List<Verdict.Subject> rest = new ArrayList<>();
    for (int i = from.index(); i < chosen.size(); i++) {
      Selector.Place place = chosen.get(i);
      Verdict.Subject all =
          selector.unanswered(
              selection, place, i == from.index() ? from.fromMs() : 0, loop.wallMs());
      Verdict.Subject span =
          place.over(Math.max(all.fromMs(), givenToMs(shard, place)), all.toMs());
      if (span.fromMs() < span.toMs() && selector.judges(shard, place)) {
        rest.add(span);
      }
    }
    return rest;
  }
}
