package jigsaw.regions.takeover;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.feed.Selection;
import jigsaw.control.region.RegionCalls;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.host.Loop;
import jigsaw.shard.MissionTier;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.shard.state.HandoverData;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sets an old epoch's verdicts beside this one's, and gives each shard the result. One worker owns
 * it.
 */
final class VerdictComparison {
  private static final String RECOLLECT = "recollect";
  private static final long PATIENCE_MS = 10_000;

  private final Supplier<Configuration> current;
  private final MissionQueries queries;
  private final RegionCalls nodes;
  private final Loop worker;

  /**
   * Some windows for which the old epoch's record is {@code former}, and this one's {@code
   * present}.
   */
  private record Overlap(Verdict former, Verdict present) {
    private boolean wasBroken() {
      return former.answer() == Answer.VIOLATION
          || (former.contradicted() && !former.events().isEmpty());
    }

    /** A mark that names no events cannot be proved again, so it is copied. */
    private boolean hasBareMark() {
      return !former.isAllClear() && !wasBroken();
    }

    /** The mark has no Clear to go on yet, or the shards cannot take it. */
    boolean leavesMark() {
      return hasBareMark() && (!present.settled() || present.isAllClear());
    }

    Stream<Verdict> toTake() {
      boolean isBroken = present.answer() == Answer.VIOLATION || present.contradicted();
      return Stream.concat(
          Stream.of(Verdict.clear(present.subject(), false))
              .filter(_ -> former.answer() == Answer.CLEAR && present.answer() != Answer.CLEAR),
          Stream.of(
                  Verdict.violation(
                      present.subject(), Evidence.COMPLETE, former.events(), List.of()))
              .filter(_ -> wasBroken() && !isBroken));
    }

    Stream<Verdict> toMark() {
      if (hasBareMark() && present.isAllClear()) {
        return Stream.of(former.over(present.fromMs(), present.toMs(), List.of()));
      }
      return Stream.of(present.asContradicted())
          .filter(_ -> former.answer() == Answer.CLEAR && present.answer() == Answer.VIOLATION);
    }
  }

  VerdictComparison(
      Supplier<Configuration> current, MissionTier shards, RegionCalls nodes, Loop worker) {
    this.current = current;
    this.queries = shards.queries();
    this.nodes = nodes;
    this.worker = worker;
    nodes.serve(
        RECOLLECT,
        worker,
        (_, request) ->
            shards
                .takeHandoverData(HandoverData.decode(request))
                .thenApply(committed -> new byte[committed ? 1 : 0]));
  }

  /**
   * Takes verdict records as users see them, and gives the number of those that this epoch cannot
   * show yet: its mission cannot name them, or it has not decided the windows of their marks.
   */
  CompletableFuture<Long> take(List<String> lines) {
    Configuration known = current.get();
    VerdictJson json = new VerdictJson(known.mission());
    List<Verdict> named = lines.stream().flatMap(line -> read(json, line)).toList();
    List<Verdict> ofPlaces =
        lines.stream()
            .flatMap(line -> Stream.concat(read(json, line), readAsMark(json, line)).limit(1))
            .filter(run -> run.rule() != Verdict.LIMITS)
            .toList();
    Set<Verdict> left = new HashSet<>();
    // A Violation from before its shard knew of the Clear is found only by looking again.
    return commit(known, named.stream().filter(run -> run.rule() == Verdict.LIMITS).toList())
        .thenCompose(_ -> compare(known, json, ofPlaces, Overlap::toTake))
        .thenCompose(_ -> compare(known, json, ofPlaces, Overlap::toMark))
        .thenCompose(
            _ ->
                Steps.each(
                    worker,
                    ofPlaces.stream().filter(run -> !run.isAllClear()).iterator(),
                    run -> noteIfLeft(run, json, left)))
        .thenApply(_ -> (long) lines.size() - named.size() + left.size());
  }

  /** A place of the same name may not have existed in all of the record's windows. */
  private CompletableFuture<Void> noteIfLeft(Verdict former, VerdictJson json, Set<Verdict> left) {
    List<Overlap> found = new ArrayList<>();
    return overlaps(former, json, found::add)
        .thenRun(
            () -> {
              long shownMs =
                  found.stream()
                      .filter(overlap -> !overlap.leavesMark())
                      .mapToLong(overlap -> overlap.present.toMs() - overlap.present.fromMs())
                      .sum();
              if (shownMs < former.toMs() - former.fromMs()) {
                left.add(former);
              }
            });
  }

  private static Stream<Verdict> read(VerdictJson json, String line) {
    try {
      return Stream.of(json.read(line).verdict());
    } catch (IllegalArgumentException _) {
      return Stream.of();
    }
  }

  /** A record that names an agent which this epoch lacks must still leave no plain Clear. */
  private static Stream<Verdict> readAsMark(VerdictJson json, String line) {
    ObjectNode record = (ObjectNode) Json.MAPPER.readTree(line);
    return read(json, record.remove(List.of("events", "missing")).toString())
        .map(run -> run.answer() == Answer.VIOLATION ? Verdict.clear(run.subject(), true) : run);
  }

  private CompletableFuture<Void> compare(
      Configuration known,
      VerdictJson json,
      List<Verdict> former,
      Function<Overlap, Stream<Verdict>> result) {
    List<Verdict> records = new ArrayList<>();
    Consumer<Overlap> note = overlap -> result.apply(overlap).forEach(records::add);
    return Steps.each(worker, former.iterator(), run -> overlaps(run, json, note))
        .thenCompose(_ -> commit(known, records));
  }

  private CompletableFuture<Void> commit(Configuration known, List<Verdict> records) {
    Map<Integer, List<Verdict>> byShard =
        records.stream()
            .collect(
                Collectors.groupingBy(
                    record -> known.placement().shardOf(record.rule(), record.place()),
                    TreeMap::new,
                    Collectors.toList()));
    return Steps.each(
        worker,
        byShard.entrySet().iterator(),
        part -> commit(known, part.getKey(), part.getValue()));
  }

  private CompletableFuture<Void> overlaps(
      Verdict former, VerdictJson json, Consumer<Overlap> found) {
    VerdictScan scan =
        queries.verdicts(
            new Selection(
                former.rule(),
                json.placeName(former.rule(), former.place()),
                former.fromMs(),
                former.toMs()));
    return Steps.repeat(
        worker,
        () ->
            scan.next()
                .thenApplyAsync(
                    page -> {
                      if (!page.unavailable().isEmpty()) {
                        throw new IllegalStateException("a shard is away");
                      }
                      page.verdicts()
                          .forEach(present -> found.accept(new Overlap(former, present)));
                      return !page.last();
                    },
                    worker));
  }

  /** Whichever member leads commits it. */
  private CompletableFuture<Void> commit(Configuration known, int shard, List<Verdict> records) {
    byte[] request = new HandoverData(known.mission().changeNumber(), records).encode();
    return known.placement().shardMembers().get(shard).stream()
        .map(
            node ->
                nodes
                    .call(
                        known.placement().nodes().get(node).name(), RECOLLECT, request, PATIENCE_MS)
                    .handle((answer, failure) -> failure == null && answer.length > 0))
        .reduce((some, more) -> some.thenCombine(more, Boolean::logicalOr))
        .orElseThrow()
        .thenAccept(
            committed -> {
              if (!committed) {
                throw new IllegalStateException("shard " + shard + " has not taken them");
              }
            });
  }
}
