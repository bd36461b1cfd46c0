package jigsaw.node.http.feed;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import jigsaw.api.feed.Selector;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.node.http.reads.VerdictEndpoint;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Background;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.regions.reads.RegionScan;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Cursor;
import jigsaw.wire.RegionCursors;

/**
 * Reads the proofs that a cursor holds only as spans of time, in the background of one feed. The
 * cursor does not say who proved them, so each region that the reader may have been with is asked.
 */
final class SpannedProofs {
  private static final Duration RETRY_AFTER = Duration.ofSeconds(5);

  private final Function<String, List<RegionCursors.Proof>> read;
  private final Map<String, CompletableFuture<List<RegionCursors.Proof>>> byRegion =
      new HashMap<>();
  private long askedNanos = System.nanoTime();

  SpannedProofs(Cursor after, ReaderScope scope, VerdictEndpoint verdicts) {
    List<RegionCursors.Proof> spans =
        after.regional().shownProofs().stream().filter(proof -> proof.rule().isEmpty()).toList();
    LongSummaryStatistics times =
        spans.stream()
            .flatMapToLong(span -> LongStream.of(span.fromMs(), span.toMs()))
            .summaryStatistics();
    Parameters period =
        new Parameters(Map.of("missing", "false"))
            .with("from", times.getMin())
            .with("to", times.getMax());
    read =
        region -> {
          List<String> one = List.of(region);
          ReaderScope side = new ReaderScope(scope.named(), one, one, scope.confined());
          try (RegionScan scan = verdicts.open(region, side, period)) {
            return proofsIn(scan);
          }
        };
    // A reader that names its regions is shown only their proofs, whichever node it asks.
    (scope.named().isEmpty() ? scope.regions() : scope.provers())
        .stream()
            .filter(region -> spans.stream().anyMatch(span -> !span.place().equals(region)))
            .forEach(region -> byRegion.put(region, ask(region)));
  }

  /** Gives them once, when all those regions have answered. It does not block. */
  Optional<List<RegionCursors.Proof>> take() {
    if (byRegion.isEmpty() || !byRegion.values().stream().allMatch(CompletableFuture::isDone)) {
      return Optional.empty();
    }
    if (byRegion.values().stream().anyMatch(CompletableFuture::isCompletedExceptionally)) {
      if (System.nanoTime() - askedNanos > RETRY_AFTER.toNanos()) {
        askedNanos = System.nanoTime();
        byRegion.replaceAll((region, last) -> last.isCompletedExceptionally() ? ask(region) : last);
      }
      return Optional.empty();
    }
    List<RegionCursors.Proof> all =
        byRegion.values().stream().flatMap(answer -> answer.join().stream()).toList();
    byRegion.clear();
    return Optional.of(all);
  }

  private CompletableFuture<List<RegionCursors.Proof>> ask(String region) {
    return Background.inBackground(() -> read.apply(region));
  }

  private static List<RegionCursors.Proof> proofsIn(RegionScan scan) {
    List<RegionCursors.Proof> found = new ArrayList<>();
    VerdictScan.Page page;
    do {
      RegionScan.Named named = scan.next().join();
      VerdictJson names = named.slice().json();
      page = named.page();
      if (page.unconfirmed()
          || page.unavailable().stream()
              .anyMatch(at -> Selector.isForeign(names.mission(), at.rule(), at.place()))) {
        throw ApiException.unavailable("the region's proofs cannot be read now");
      }
      for (Verdict record : page.verdicts()) {
        if (Selector.isForeign(names.mission(), record.rule(), record.place())) {
          found.add(
              new RegionCursors.Proof(
                  names.ruleName(record.rule()),
                  names.placeName(record.rule(), record.place()),
                  record.fromMs(),
                  record.toMs()));
        }
      }
    } while (!page.last());
    return found;
  }
}
