package jigsaw.regions.takeover;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.feed.RecordCodec;
import jigsaw.api.feed.Selection;
import jigsaw.api.proto.RegionMessages;
import jigsaw.api.region.RegionMap;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.client.folder.Withdrawals;
import jigsaw.control.Control;
import jigsaw.control.placement.Duties;
import jigsaw.control.placement.Succession;
import jigsaw.control.region.RegionCalls;
import jigsaw.control.region.RegionLinks;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.scope.Territory;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.evidence.SquadTier;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.host.Loop;
import jigsaw.schema.mirror.HandedLog;
import jigsaw.schema.mirror.HandedVerdicts;
import jigsaw.schema.mirror.HandoverAnswer;
import jigsaw.schema.mirror.HandoverNote;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.RevokedKeys;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node does once its region has been taken over without it. It has the region stop deciding,
 * and gives the new epoch first every verdict that it had shown, and then the evidence that the new
 * one lacks. Each step may be repeated. One worker owns it.
 */
final class Handover {
  private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

  /** The two epochs call each other as if they were regions of these names. */
  static final String FORMER = "former epoch";

  static final String PRESENT = "present epoch";

  /** By then every node has closed its agents' links, and every shard has heard of the stop. */
  private static final long STOPPED_WITHIN_MS = 5000;

  private static final long ANNOUNCE_MS = 3000;
  private static final long PATIENCE_MS = 120_000;
  private static final long TICK_MICROS = 1_000_000;
  private static final long AGAIN_MICROS = 30_000_000;
  private static final int PAGE_ITEMS = 256;

  private final Control control;
  private final MissionQueries queries;
  private final SquadTier squads;
  private final RegionCalls successor;
  private final Loop worker;
  private long unmatched;
  private long events;

  Handover(RegionGuard.Parts parts, Supplier<RegionMap.Region> later, Loop worker) {
    control = parts.control();
    queries = parts.shards().queries();
    squads = parts.squads();
    this.worker = worker;
    Supplier<RegionMap> epochs =
        () -> epochs(control.current().placement().nodes(), later.get().nodes());
    successor =
        new RegionCalls(
            new RegionLinks(parts.far(), FORMER, parts.peers().self(), epochs),
            worker,
            parts.disks().newRandom());
  }

  static RegionMap epochs(List<Placement.Node> former, List<Placement.Node> present) {
    return new RegionMap(
        List.of(NodeCalls.group(FORMER, former), NodeCalls.group(PRESENT, present)),
        Territory.NONE);
  }

  /**
   * The result completes once readers may be sent to the new epoch, or that could not be told in
   * time.
   */
  CompletableFuture<?> start() {
    worker.execute(this::tick);
    return announce(ANNOUNCE_MS).handle((_, _) -> true);
  }

  private CompletableFuture<byte[]> announce(long patienceMs) {
    long stoppedMs = Succession.stoppedMs(control.current()).orElse(worker.wallMs());
    return call(
        HandoverDesk.SHOWN_UNTIL,
        HandoverNote.newBuilder().setShownUntilMs(stoppedMs + STOPPED_WITHIN_MS).build(),
        patienceMs);
  }

  private void tick() {
    OptionalLong stoppedMs = Succession.stoppedMs(control.current());
    if (stoppedMs.isEmpty()) {
      var _ =
          control.commit(
              new Order("superseded", "the cluster", "region-superseded", "it has been taken over"),
              Succession::stop);
    }
    if (stoppedMs.isEmpty()
        || worker.wallMs() < stoppedMs.getAsLong() + STOPPED_WITHIN_MS
        || !squads.ready()) {
      worker.schedule(TICK_MICROS, this::tick);
      return;
    }
    unmatched = 0;
    Mission mission = control.current().mission();
    var _ =
        announce(PATIENCE_MS)
            .thenCompose(_ -> sendRevocations())
            .thenCompose(_ -> sendWithdrawals())
            .thenCompose(_ -> sendTokens())
            .thenCompose(
                _ ->
                    control.member().isEmpty()
                        ? CompletableFuture.allOf()
                        : sendVerdicts(
                            queries.verdicts(Selection.ALL.withBlockersTo(0)),
                            new VerdictJson(mission)))
            .thenCompose(_ -> sendLogs(mission))
            .thenCompose(
                _ ->
                    call(
                        HandoverDesk.DONE,
                        HandoverNote.newBuilder()
                            .setShownUntilMs(stoppedMs.getAsLong())
                            .setUnmatched(unmatched)
                            .setEvents(events)
                            .build(),
                        PATIENCE_MS))
            .whenComplete((_, failure) -> worker.execute(() -> onEnd(failure)));
  }

  /** They come first, so that a stolen key seals nothing more. */
  private CompletableFuture<?> sendRevocations() {
    RevokedKeys revoked = RevokedKeys.in(control.current().mission(), control.current().keys());
    return revoked.byKey().isEmpty()
        ? CompletableFuture.allOf()
        : ask(HandoverDesk.REVOKED_KEYS, BytesValue.of(ByteString.copyFrom(revoked.encode())));
  }

  private CompletableFuture<?> sendWithdrawals() {
    Withdrawals ended = LostWithdrawals.in(control.current());
    return ended.equals(Withdrawals.NONE)
        ? CompletableFuture.allOf()
        : ask(HandoverDesk.WITHDRAWALS, BytesValue.of(ByteString.copyFrom(ended.encode())));
  }

  private CompletableFuture<?> sendTokens() {
    String tokens = control.current().settings().get(OperatorTokens.SETTING);
    return tokens == null
        ? CompletableFuture.allOf()
        : ask(HandoverDesk.TOKENS, StringValue.of(tokens));
  }

  private void onEnd(@Nullable Throwable failure) {
    Configuration known = control.current();
    String name = known.placement().nodes().get(successor.links().self()).name();
    Optional<String> hosts = Duties.of(name, known).whyItHosts(name);
    if (failure != null) {
      LOG.warn("The hand-over will be tried again: {}", failure.getMessage());
      worker.schedule(5 * TICK_MICROS, this::tick);
    } else if (unmatched > 0) {
      LOG.warn(
          "{} verdicts, logs or revocations wait for orders that the region has lost, for it to decide their windows, or for 'jigsaw cluster finalize'. Keep this node running until then",
          unmatched);
      worker.schedule(AGAIN_MICROS, this::tick);
    } else if (hosts.isPresent()) {
      LOG.warn(
          "Its own region's part is handed over, but do not stop or wipe this node: {}",
          hosts.get());
    } else {
      LOG.info(
          "All is handed over. Once this epoch's other nodes say so too, all may be stopped and wiped");
    }
  }

  private CompletableFuture<Void> sendVerdicts(VerdictScan scan, VerdictJson json) {
    return Steps.repeat(
        worker,
        () ->
            scan.next()
                .thenComposeAsync(page -> send(page, json).thenApply(_ -> !page.last()), worker));
  }

  private CompletableFuture<Void> send(VerdictScan.Page page, VerdictJson json) {
    if (!page.unavailable().isEmpty()) {
      throw new IllegalStateException("a shard of this epoch is away");
    }
    Iterator<List<Verdict>> parts =
        page.verdicts().stream()
            .filter(run -> run.answer() != Answer.UNKNOWN)
            .filter(
                run ->
                    run.rule() == Verdict.LIMITS
                        ? !json.mission().isGuest(run.place())
                        : !json.mission().isForeign(run.rule(), run.place()))
            .gather(Gatherers.windowFixed(PAGE_ITEMS))
            .iterator();
    return Steps.each(
        worker,
        parts,
        part -> sendPlaces(part, json.mission()).thenCompose(_ -> sendRecords(part, json)));
  }

  /** The new epoch may have lost the orders that added them. */
  private CompletableFuture<?> sendPlaces(List<Verdict> runs, Mission mission) {
    Map<Long, Span> judged = new TreeMap<>();
    runs.stream()
        .filter(run -> run.rule() != Verdict.LIMITS)
        .forEach(
            run ->
                judged.merge(
                    HotPlaces.key(run.rule(), run.place()),
                    new Span(0, run.fromMs(), run.toMs()),
                    (first, later) -> new Span(0, first.fromMs(), later.toMs())));
    List<RuleSpec> rules = new ArrayList<>();
    judged.forEach(
        (key, span) -> {
          RuleSpec rule = mission.rules().get(HotPlaces.ruleOf(key));
          rules.add(
              rule.withPlaces(List.of(rule.places().get(HotPlaces.placeOf(key)).during(span))));
        });
    if (rules.isEmpty()) {
      return CompletableFuture.allOf();
    }
    Mission part =
        mission.withContent(List.of(), List.of(), rules, MissionHistory.NONE).withHomes(Homes.NONE);
    return ask(HandoverDesk.PLACES, BytesValue.of(ByteString.copyFrom(MissionCodec.encode(part))));
  }

  private CompletableFuture<HandoverAnswer> sendRecords(List<Verdict> runs, VerdictJson json) {
    HandedVerdicts.Builder handed = HandedVerdicts.newBuilder();
    for (Verdict run : runs) {
      // What a Clear lacks is the cause of its mark.
      handed.addRecords(
          json.write(
              run.answer() == Answer.CLEAR ? run : RecordCodec.withMissing(run, List.of()), null));
    }
    return ask(HandoverDesk.VERDICTS, handed.build());
  }

  /** The new epoch's neighbours find the Violations at their places from these. */
  private CompletableFuture<Void> sendLogs(Mission mission) {
    Roster roster = new Roster(mission);
    List<List<Integer>> replicas = control.current().placement().squadReplicas();
    return Steps.each(
        worker,
        IntStream.range(0, mission.agents().size())
            .filter(agent -> replicas.get(roster.squadOf(agent)).contains(successor.links().self()))
            .iterator(),
        agent -> {
          HandedLog log =
              HandedLog.newBuilder()
                  .setAgent(mission.agents().get(agent).name())
                  .setJoinsMs(mission.service(agent).joinsMs())
                  .build();
          return ask(HandoverDesk.LOG, log)
              .thenCompose(
                  answer ->
                      answer.getUnmatched() > 0
                          ? CompletableFuture.allOf()
                          : sendLog(
                              agent,
                              log,
                              EntryRanges.read(new ByteReader(answer.getHeld().toByteArray()))));
        });
  }

  private CompletableFuture<Void> sendLog(int agent, HandedLog log, EntryRanges held) {
    return Steps.repeat(worker, () -> sendEvents(agent, log, held.events()))
        .thenCompose(_ -> Steps.repeat(worker, () -> sendMarkers(agent, log, held.windows())))
        .thenCompose(_ -> squads.base(agent))
        .thenComposeAsync(
            base ->
                base.isEmpty()
                    ? CompletableFuture.allOf()
                    : CompletableFuture.allOf(
                        ask(
                            HandoverDesk.LOG,
                            log.toBuilder().setBase(bytesOf(base.get()::write)).build())),
            worker);
  }

  /** Sends the next page beyond {@code passed}, adds it to that, and says whether there was one. */
  private CompletableFuture<Boolean> sendEvents(int agent, HandedLog log, RangeSet passed) {
    return squads
        .evidence(agent, passed.nextAbsent(1))
        .thenComposeAsync(
            page ->
                switch (page) {
                  case EvidencePage.Unavailable(String reason) ->
                      throw new IllegalStateException(
                          "it cannot read the log of " + log.getAgent() + ": " + reason);
                  case EvidencePage.Expired(long _, long last) -> {
                    passed.add(1, last);
                    yield CompletableFuture.completedFuture(true);
                  }
                  case EvidencePage.Events(List<Event> found) ->
                      found.isEmpty()
                          ? CompletableFuture.completedFuture(false)
                          : sendNew(EncodedBatch.of(new EventBatch(agent, found)), log, passed);
                },
            worker);
  }

  private CompletableFuture<Boolean> sendNew(EncodedBatch page, HandedLog log, RangeSet passed) {
    HandedLog.Builder part = log.toBuilder();
    for (EncodedBatch run : page.only(page.numbers().minus(passed))) {
      part.addEvents(bytesOf(run.events()::write));
      events += run.count();
    }
    passed.add(1, page.last());
    return ask(HandoverDesk.LOG, part.build()).thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> sendMarkers(int agent, HandedLog log, RangeSet passed) {
    return squads
        .markers(agent, passed.isEmpty() ? 0 : passed.nextAbsent(passed.first(0)))
        .thenComposeAsync(
            markers -> {
              if (markers.isEmpty()) {
                return CompletableFuture.completedFuture(false);
              }
              passed.add(0, markers.getLast().window());
              HandedLog.Builder part = log.toBuilder();
              markers.forEach(marker -> part.addMarkers(bytesOf(marker::write)));
              return ask(HandoverDesk.LOG, part.build()).thenApply(_ -> true);
            },
            worker);
  }

  private CompletableFuture<HandoverAnswer> ask(String service, MessageLite request) {
    return call(service, request, PATIENCE_MS)
        .thenApply(
            bytes -> {
              HandoverAnswer answer = RegionMessages.parse(HandoverAnswer.parser(), bytes);
              unmatched += answer.getUnmatched();
              return answer;
            });
  }

  private CompletableFuture<byte[]> call(String service, MessageLite request, long patienceMs) {
    return successor.call(PRESENT, service, request.toByteArray(), patienceMs);
  }

  static ByteString bytesOf(Consumer<ByteWriter> write) {
    ByteWriter out = new ByteWriter();
    write.accept(out);
    return ByteString.copyFrom(out.array(), 0, out.size());
  }
}
