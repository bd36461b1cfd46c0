package jigsaw.squad;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Inquiry;
import jigsaw.host.Peers;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.ToShard;

/** Acts on what the mission tier sends to one stripe. */
final class ShardInbox implements Peers.Receiver {
  private static final int MOST_UNANSWERED = 4096;

  private record Question(int node, int shard, Inquiry inquiry, int squad) {}

  private final StripeContext stripe;
  private final Reports reports;
  private final Replicas replicas;
  private final Consumer<HotPlaces> becameHot;
  private final IntConsumer shardLostReports;
  private final Set<Question> unanswered = new HashSet<>();

  ShardInbox(
      StripeContext stripe,
      Reports reports,
      Replicas replicas,
      Consumer<HotPlaces> becameHot,
      IntConsumer shardLostReports) {
    this.shardLostReports = shardLostReports;
    this.stripe = stripe;
    this.reports = reports;
    this.replicas = replicas;
    this.becameHot = becameHot;
  }

  @Override
  public void receive(int node, long incarnation, byte[] bytes) {
    FromShard message = FromShard.read(bytes);
    if (message.shard() >= reports.streams().size()) {
      throw new MalformedException("node " + node + " speaks for no known shard");
    }
    ReportStream stream = reports.streams().get(message.shard());
    int version = stripe.mission().version();
    switch (message) {
      case FromShard.Ack ack -> stream.onAck(ack);
      case FromShard.Leader news -> stream.onLeader(news);
      case FromShard.UnknownStream refusal -> {
        if (stream.reopen(refusal)) {
          replicas.squads().forEach(squad -> squad.fold.reportAllCoverage());
          stream.sendBatch();
        }
      }
      case FromShard.Forgotten news -> {
        if (stream.isLost(news)) {
          shardLostReports.accept(news.shard());
        }
      }
      case FromShard.Ask ask -> {
        if (ask.missionVersion() <= version) {
          onInquiry(
              node, ask.shard(), ask.everyReplica(), Inquiry.read(new ByteReader(ask.inquiry())));
        }
      }
      case FromShard.Hot hot -> {
        if (hot.missionVersion() <= version) {
          HotPlaces places = HotPlaces.read(new ByteReader(hot.places()));
          places
              .keys()
              .forEach(
                  key ->
                      stripe
                          .rulebook()
                          .requirePlace(HotPlaces.ruleOf(key), HotPlaces.placeOf(key)));
          becameHot.accept(reports.setHotPlaces(hot.shard(), places));
          reportAgentsOf(reports.setNearSquads(hot.shard(), hot.nearSquads()));
        }
      }
    }
  }

  private void reportAgentsOf(RangeSet squads) {
    if (!squads.isEmpty()) {
      replicas.squads().stream()
          .filter(squad -> squads.contains(squad.index))
          .forEach(squad -> squad.fold.reportAllCoverage());
    }
  }

  private void onInquiry(int node, int shard, boolean everyReplica, Inquiry inquiry) {
    for (int squad : inquiry.squads()) {
      Question question = new Question(node, shard, inquiry, squad);
      SquadReplica replica = replicas.squad(squad);
      if (replica != null
          && (everyReplica || replica.reports.isSpeaking())
          && unanswered.size() < MOST_UNANSWERED
          && unanswered.add(question)) {
        stripe.scheduler().defer(Scheduler.Queue.INQUIRIES, () -> answer(question));
      }
    }
  }

  private int answer(Question question) {
    unanswered.remove(question);
    SquadReplica squad = replicas.squad(question.squad());
    // A budget's proof is sound however little of it is told.
    if (squad != null) {
      ByteWriter testimony = new ByteWriter();
      squad.fold.testify(question.inquiry()).answering(question.inquiry()).write(testimony);
      ToShard answer =
          new ToShard.Answer(stripe.index(), stripe.mission().version(), testimony.toBytes());
      byte[] message = answer.toBytes();
      stripe.count(Counters.Name.TESTIMONY_BYTES_TO_MISSION_TIER, message.length);
      reports.streams().get(question.shard()).transmit(question.node(), message);
    }
    return Parcel.STEP_EVENTS;
  }
}
