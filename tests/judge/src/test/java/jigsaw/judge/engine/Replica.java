package jigsaw.judge.engine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Outline;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.summary.SquadFold;

/** One node's folds of every squad, its store, and its stream of reports to each shard. */
final class Replica implements FoldSink, EventSource {
  private final Rulebook rulebook;
  private final List<Shard> shards;
  private final Random random;
  private final List<ReplicaArrivals.Delivery> journal = new ArrayList<>();
  private final Map<Integer, NavigableMap<Long, Event>> stored = new HashMap<>();
  private final List<SquadFold> folds = new ArrayList<>();
  private final List<ReportOutbox> outboxes = new ArrayList<>();
  private final List<RangeSet> nearByShard = new ArrayList<>();
  private final List<ReplicaArrivals.Delivery> unreported = new ArrayList<>();
  private final Map<List<Long>, Long> eventsReportedMs = new HashMap<>();
  private final Map<List<Long>, Long> markersReportedMs = new HashMap<>();
  private byte[] checkpoint = {};
  private long stream;

  Replica(int index, Rulebook rulebook, List<Shard> shards, Random random) {
    this.rulebook = rulebook;
    this.shards = shards;
    this.random = random;
    stream = index;
    shards.forEach(_ -> nearByShard.add(new RangeSet()));
    startEmpty();
    checkpoint();
  }

  void receive(ReplicaArrivals.Delivery delivery) {
    journal.add(delivery);
    unreported.add(delivery);
    if (delivery.batch() != null) {
      delivery.batch().events().forEach(e -> storedOf(delivery.agent()).put(e.seq(), e));
    }
    fold(delivery);
  }

  /** Does some of the waiting work, or with {@code all} every bit of it. */
  void work(long nowMs, boolean all) {
    for (SquadFold fold : folds) {
      fold.catchUp(all ? Integer.MAX_VALUE : random.nextInt(1, 4));
      if (all || random.nextInt(4) == 0) {
        fold.reportOverdue(nowMs);
        fold.reportOutline();
      }
    }
    for (int i = 0; i < shards.size(); i++) {
      Shard shard = shards.get(i);
      RangeSet near = shard.nearSquads();
      RangeSet nowNear = near.minus(nearByShard.set(i, near));
      IntStream.range(0, folds.size())
          .filter(nowNear::contains)
          .forEach(squad -> folds.get(squad).reportAllCoverage());
      if (all || random.nextBoolean()) {
        ByteWriter wire = new ByteWriter();
        outboxes.get(i).take(all ? Integer.MAX_VALUE : random.nextInt(1, 12)).write(wire);
        shard.accept(stream, Report.read(rulebook, new ByteReader(wire.toBytes())));
      }
      for (EventRequest eventRequest : shard.eventRequests()) {
        for (int squad : eventRequest.squads()) {
          if (all || random.nextInt(3) == 0) {
            shard.accept(folds.get(squad).respondTo(eventRequest));
          }
        }
      }
    }
    if (all) {
      unreported.forEach(delivery -> noteReported(delivery, nowMs));
      unreported.clear();
    }
  }

  /** By when it had told the shards all that it had to of each event and marker. */
  Arrivals reported() {
    return new Arrivals() {
      @Override
      public long eventMs(int agent, int seq, long eventTimeMs) {
        return eventsReportedMs.getOrDefault(List.of((long) agent, (long) seq), NEVER);
      }

      @Override
      public long markerMs(int agent, long windowEndMs) {
        return markersReportedMs.getOrDefault(List.of((long) agent, windowEndMs), NEVER);
      }
    };
  }

  private void noteReported(ReplicaArrivals.Delivery delivery, long nowMs) {
    long agent = delivery.agent();
    if (delivery.batch() == null) {
      long endMs = rulebook.mission().endOf(Objects.requireNonNull(delivery.marker()).window());
      markersReportedMs.putIfAbsent(List.of(agent, endMs), nowMs);
    } else {
      delivery
          .batch()
          .events()
          .forEach(e -> eventsReportedMs.putIfAbsent(List.of(agent, e.seq()), nowMs));
    }
  }

  void checkpoint() {
    ByteWriter out = new ByteWriter();
    folds.forEach(fold -> fold.write(out));
    outboxes.forEach(outbox -> outbox.peek().write(out));
    checkpoint = out.toBytes();
  }

  /** Loses all that is unreported, and recovers from the last checkpoint and the journal. */
  void restart() {
    shards.forEach(shard -> shard.closeStream(stream));
    stream += ReplicaArrivals.REPLICAS;
    startEmpty();
    ByteReader in = new ByteReader(checkpoint);
    folds.forEach(fold -> fold.restore(in));
    outboxes.forEach(outbox -> outbox.addAll(Report.read(rulebook, in)));
    folds.forEach(SquadFold::reportAllCoverage);
    Collections.shuffle(journal, random);
    journal.forEach(this::fold);
  }

  @Override
  public void fact(Fact fact) {
    outboxes.get(Shard.ownerOf(fact.rule(), fact.place())).fact(fact);
  }

  @Override
  public void doubt(Doubt doubt) {
    outboxes.forEach(outbox -> outbox.doubt(doubt));
  }

  @Override
  public void breach(Breach breach) {
    outboxes.forEach(outbox -> outbox.breach(breach));
  }

  @Override
  public void coverage(Coverage coverage) {
    int squad = rulebook.roster().squadOf(coverage.agent());
    for (int i = 0; i < shards.size(); i++) {
      if (coverage.strayed() || nearByShard.get(i).contains(squad)) {
        outboxes.get(i).coverage(coverage);
      }
    }
  }

  @Override
  public void outline(Outline outline) {
    outboxes.forEach(outbox -> outbox.outline(outline));
  }

  @Override
  public EventBatch read(int agent, long fromSeq, long throughSeq) {
    long lastSeq = Math.min(throughSeq, fromSeq + random.nextInt(4));
    return new EventBatch(
        agent, List.copyOf(storedOf(agent).subMap(fromSeq, lastSeq + 1).values()));
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    storedOf(agent)
        .values()
        .forEach(event -> batches.accept(new EventBatch(agent, List.of(event))));
  }

  private NavigableMap<Long, Event> storedOf(int agent) {
    return stored.computeIfAbsent(agent, _ -> new TreeMap<>());
  }

  private void fold(ReplicaArrivals.Delivery delivery) {
    SquadFold fold = folds.get(rulebook.roster().squadOf(delivery.agent()));
    if (delivery.batch() == null) {
      fold.fold(Objects.requireNonNull(delivery.marker()));
    } else {
      fold.fold(delivery.batch());
    }
  }

  private void startEmpty() {
    folds.clear();
    outboxes.clear();
    for (int squad = 0; squad < rulebook.roster().squadCount(); squad++) {
      folds.add(new SquadFold(rulebook, squad, this, this));
    }
    shards.forEach(_ -> outboxes.add(new ReportOutbox()));
  }
}
