package jigsaw.evidence.report;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Demands;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.rule.Reducer;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.OldReads;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.evidence.state.SquadReplica.Role;
import jigsaw.host.Peers;
import jigsaw.summary.SquadFold;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.ToShard;
import org.jspecify.annotations.Nullable;

/** Acts on what the mission tier sends to one stripe. */
public final class ShardInbox implements Peers.Receiver {
  private static final int MOST_QUESTIONS = 4096;

  /** Longer than a takeover takes, from the failure on. */
  private static final long MEMORY_MS = 1000;

  private record Question(int node, int shard, EventRequest eventRequest, int squad) {}

  private record Asked(Question question, long askedMs) {}

  private final StripeContext stripe;
  private final OldReads old;
  private final Reports reports;
  private final Replicas replicas;
  private final Folds folds;
  private final Consumer<HotPlaces> becameHot;
  private final Runnable easeEnded;
  private final IntConsumer shardLostReports;
  private final Set<Question> queued = new HashSet<>();

  /** Those of the queued questions that have not been begun, the newest window first. */
  private final Queue<Question> deferred =
      new PriorityQueue<>(Comparator.comparingLong(one -> -one.eventRequest.window()));

  /** The questions that came while the squad had no whole fold here. */
  private final Deque<Asked> recent = new ArrayDeque<>();

  public ShardInbox(
      StripeContext stripe,
      OldReads old,
      Reports reports,
      Replicas replicas,
      Folds folds,
      Consumer<HotPlaces> becameHot,
      Runnable easeEnded,
      IntConsumer shardLostReports) {
    this.easeEnded = easeEnded;
    this.shardLostReports = shardLostReports;
    this.stripe = stripe;
    this.old = old;
    this.reports = reports;
    this.replicas = replicas;
    this.folds = folds;
    this.becameHot = becameHot;
  }

  @Override
  public void receive(int node, long incarnation, byte[] bytes) {
    FromShard message = FromShard.read(bytes);
    if (message.shard() >= reports.streams().size()) {
      // The sender has heard of a new shard first.
      return;
    }
    ReportStream stream = reports.streams().get(message.shard());
    stream.onHeard();
    int version = stripe.mission().version();
    switch (message) {
      case FromShard.Ack ack -> stream.onAck(node, ack);
      case FromShard.Echo echo -> stream.onEcho(node, echo);
      case FromShard.Leader news -> stream.onLeader(node, news);
      case FromShard.UnknownStream refusal -> {
        if (stream.reopen(refusal)) {
          folds.reportAllCoverage();
        }
      }
      case FromShard.Forgotten news -> {
        if (stream.isLost(news)) {
          shardLostReports.accept(news.shard());
        }
      }
      case FromShard.Ask ask -> {
        if (ask.missionVersion() <= version) {
          onEventRequest(node, ask.shard(), EventRequest.read(new ByteReader(ask.eventRequest())));
        }
      }
      case FromShard.News news -> reports.news.take(news);
      case FromShard.Hot hot -> {
        stream.onHot();
        ToShard request = reports.news.onLeaderHeard(hot.shard(), node);
        if (request != null) {
          stream.route.sendUrgent(node, request.toBytes());
        }
        if (hot.missionVersion() <= version) {
          Demands demands = Demands.read(new ByteReader(hot.places()));
          HotPlaces full = HotPlaces.read(new ByteReader(hot.full()));
          requireKnown(demands.places().union(full));
          becameHot.accept(reports.hintedPlaces.hotAmong(reports.setDemands(hot.shard(), demands)));
          becameHot.accept(reports.hintedPlaces.setFull(hot.shard(), full, stripe.nowMs()));
          if (reports.noteUnhinted(hot.unhintedRules())) {
            easeEnded.run();
          }
          reportAgentsOf(reports.setNearSquads(hot.shard(), hot.nearSquads()));
        }
      }
    }
  }

  private void requireKnown(HotPlaces places) {
    for (long key : places.keys()) {
      stripe.rulebook().requirePlace(HotPlaces.ruleOf(key), HotPlaces.placeOf(key));
    }
  }

  private void reportAgentsOf(RangeSet squads) {
    if (!squads.isEmpty()) {
      replicas.squads().stream()
          .filter(squad -> squads.contains(squad.index))
          .forEach(SquadReplica::reportAllCoverage);
    }
  }

  private void onEventRequest(int node, int shard, EventRequest eventRequest) {
    long nowMs = stripe.nowMs();
    while (!recent.isEmpty()
        && (recent.size() > MOST_QUESTIONS || nowMs - recent.getFirst().askedMs > MEMORY_MS)) {
      recent.removeFirst();
    }
    long wallMs = stripe.loop().wallMs();
    reports.standing.expire(wallMs);
    for (int squad : eventRequest.squads()) {
      SquadReplica replica = replicas.squad(squad);
      Question question = new Question(node, shard, eventRequest, squad);
      if (replica != null && replica.fold() != null) {
        answerSoon(question);
        reports.standing.add(eventRequest, squad, wallMs, () -> answerSoon(question));
      }
      if (replica != null && replica.role() != Role.FOLDING) {
        recent.add(new Asked(question, nowMs));
        folds.hasten(replica);
      }
    }
  }

  /** Answers what a failed primary may have left unanswered, without waiting to be asked again. */
  public void answerRecent(SquadReplica squad) {
    recent.stream()
        .filter(
            one -> one.question.squad == squad.index && stripe.nowMs() - one.askedMs <= MEMORY_MS)
        .map(Asked::question)
        .distinct()
        .forEach(this::answerSoon);
  }

  /**
   * A request of a live window is answered at once, however late it comes. A replay raises older
   * ones by the hundred, and their answers may have to be read from disk.
   */
  private void answerSoon(Question question) {
    boolean live = question.eventRequest.window() >= reports.windows.firstLive();
    if (live && queued.add(question)) {
      advance(question, readingFor(question));
    } else if (!live && queued.size() < MOST_QUESTIONS && queued.add(question)) {
      deferred.add(question);
      stripe.scheduler().defer(Scheduler.Queue.ANSWERS, this::beginNewest);
    }
  }

  private int beginNewest() {
    Question question = deferred.remove();
    return advance(question, readingFor(question));
  }

  private Reducer.Reading readingFor(Question question) {
    SquadReplica squad = replicas.squad(question.squad());
    return squad == null || squad.fold() == null
        ? Reducer.Reading.DONE
        : new Preparation(squad, question.eventRequest());
  }

  /** It begins again if another fold takes over, as one does when the mission changes. */
  private static final class Preparation implements Reducer.Reading {
    private final SquadReplica squad;
    private final EventRequest eventRequest;
    private @Nullable SquadFold fold;
    private Reducer.Reading reading = DONE;

    Preparation(SquadReplica squad, EventRequest eventRequest) {
      this.squad = squad;
      this.eventRequest = eventRequest;
    }

    @Override
    public boolean step() {
      if (!Objects.equals(fold, squad.fold())) {
        fold = squad.fold();
        reading = fold == null ? DONE : fold.prepare(eventRequest);
      }
      return !squad.isDropped() && reading.step();
    }
  }

  private int advance(Question question, Reducer.Reading reading) {
    old.begin();
    if (reading.step()) {
      old.resume(Scheduler.Queue.ANSWERS, () -> advance(question, reading));
    } else {
      queued.remove(question);
      answer(question);
    }
    return Scheduler.READ_EVENTS;
  }

  private void answer(Question question) {
    SquadReplica squad = replicas.squad(question.squad());
    SquadFold fold = squad == null ? null : squad.fold();
    // A budget's proof is sound however little of it is told.
    if (fold != null) {
      ByteWriter eventResponse = new ByteWriter();
      fold.respondTo(question.eventRequest())
          .answering(question.eventRequest())
          .write(eventResponse);
      ToShard answer =
          new ToShard.Answer(stripe.index(), stripe.mission().version(), eventResponse.toBytes());
      byte[] message = answer.toBytes();
      stripe.count(Counters.Name.TESTIMONY_BYTES_TO_MISSION_TIER, message.length);
      reports.streams().get(question.shard()).route.sendUrgent(question.node(), message);
    }
  }
}
