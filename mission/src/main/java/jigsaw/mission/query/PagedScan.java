package jigsaw.mission.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.Loop;

/** Reads the shards one after another. Whatever a shard does not answer is named as unavailable. */
final class PagedScan implements VerdictScan {
  /** Long enough for an election. */
  static final long PATIENCE_MS = 3000;

  private final Loop loop;
  private final ShardCalls calls;
  private final Selector selector;
  private final Selection selection;
  private final Question.Detail detail;
  private int shard;
  private ScanPage.Resume from = ScanPage.Resume.START;

  PagedScan(
      Loop loop, ShardCalls calls, Selector selector, Selection selection, Question.Detail detail) {
    this.loop = loop;
    this.calls = calls;
    this.selector = selector;
    this.selection = selection;
    this.detail = detail;
  }

  @Override
  public CompletableFuture<Page> next() {
    CompletableFuture<Page> page = new CompletableFuture<>();
    loop.execute(() -> fetch(page::complete));
    return page;
  }

  /** As {@link #next}, on the loop. */
  void fetch(Consumer<Page> reader) {
    while (!isDone() && from.index() == 0 && selector.chosen(selection, shard).isEmpty()) {
      shard++;
    }
    if (isDone()) {
      reader.accept(new Page(List.of(), List.of(), true));
      return;
    }
    calls.ask(
        shard,
        new Question.Scan(selector.mission().edition(), selection, detail, from),
        PATIENCE_MS,
        ScanPage::read,
        answer -> {
          List<Verdict.Subject> unavailable = answer.isEmpty() ? restOfShard() : List.of();
          Optional<ScanPage.Resume> next = answer.map(ScanPage::next);
          from = next.orElse(ScanPage.Resume.START);
          shard += next.isEmpty() ? 1 : 0;
          reader.accept(
              new Page(answer.map(ScanPage::verdicts).orElse(List.of()), unavailable, isDone()));
        });
  }

  private boolean isDone() {
    return shard == selector.placement().shardCount();
  }

  private List<Verdict.Subject> restOfShard() {
    List<Selector.Place> chosen = selector.chosen(selection, shard);
    List<Verdict.Subject> rest = new ArrayList<>();
    for (int i = from.index(); i < chosen.size(); i++) {
      long fromMs = Math.max(selector.fromMs(selection), i == from.index() ? from.fromMs() : 0);
      // This node's clock may be wrong, which must not leave out a place, however late it began.
      long beginsMs = selector.inForce(chosen.get(i), fromMs, fromMs).fromMs();
      long toMs = selector.toMs(selection, Math.max(loop.wallMs(), beginsMs));
      Verdict.Subject span = selector.inForce(chosen.get(i), fromMs, toMs);
      if (span.fromMs() < span.toMs() && selector.isOwner(shard, chosen.get(i))) {
        rest.add(span);
      }
    }
    return rest;
  }
}
