package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.evidence.checkpoint.Checkpoint;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.state.FoldSnapshot;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.host.sim.ParserFuzzer;
import jigsaw.schema.expiry.ExpiryQuestion;
import jigsaw.summary.SquadFold;
import jigsaw.wire.agent.Credit;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.ToShard;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Reports, answers and checkpoints are sampled from a small cluster. */
class SquadFuzzTest {
  private final TestCluster cluster = new TestCluster(7);
  private final EventBatch batch =
      new EventBatch(
          0,
          List.of(
              cluster.emit(1, 60),
              cluster.emit(2, 60),
              new Event(
                  3, cluster.world.wallMs(), EventType.COLLECT, 0, 0, 0, "kind", "site", "{}")));

  private List<byte[]> traffic(String topicPrefix) {
    List<byte[]> messages = new ArrayList<>();
    cluster
        .world
        .network()
        .dropIf(
            (from, to, topic, message) -> {
              if (topic.startsWith(topicPrefix) && message.length > 2) {
                messages.add(message);
              }
              return false;
            });
    cluster.store(0, batch);
    cluster.connect(0, 1).sendUrgent(cluster.emission(0, 1, 5));
    cluster.node(2).crash();
    cluster.node(2).disk().wipe();
    cluster.node(2).restart();
    cluster.world.runFor(6000);
    return messages;
  }

  @Test
  void agentsFrames() {
    ParserFuzzer.fuzz(
        List.of(
            TestCluster.key(0).hello("mission", "agent", 1, new byte[32]).encode(),
            new FromAgent.Events(Lane.LIVE, true, batch).encode(),
            new FromAgent.Markers(Lane.REPLAY, List.of(cluster.firstMarker(0, batch.events())))
                .encode()),
        frame -> {
          // Whatever is accepted is stored and sent on, so it must read back the same.
          byte[] again = FromAgent.decode(0, frame).encode();
          assertThat(FromAgent.decode(0, again).encode()).isEqualTo(again);
        });
  }

  @Test
  void framesForAgents() {
    RangeSet some = RangeSet.of(3, 900);
    ParserFuzzer.fuzz(
        Stream.of(
                new ToAgent.Nudge(1),
                new ToAgent.Welcome(FromAgent.VERSION, 1, new Credit(2, 3)),
                new ToAgent.Ack(some, some, new Credit(2, 3)),
                new ToAgent.Reject(ToAgent.Reject.Cause.CONFLICT, some, some, 1),
                new ToAgent.Refused(ToAgent.Refused.Cause.BUSY, "busy"))
            .map(ToAgent::encode)
            .toList(),
        ToAgent::decode);
  }

  @Test
  void peersMessages() {
    EncodedBatch events = EncodedBatch.of(batch);
    EncodedBatch marker = EncodedBatch.of(cluster.firstMarker(0, batch.events()));
    RangeSet some = RangeSet.of(3, 900);
    EntryRanges held = new EntryRanges(some, some);
    ByteWriter out = new ByteWriter();
    new PeerMessage.Append(1, 0, 2, 3, 4, 3, true, false, new byte[9], 0, 9).write(out);
    new PeerMessage.Ack(1, 4, true, some, Map.of(3L, some)).write(out);
    new PeerMessage.Rewind(1, 0, 2).write(out);
    new PeerMessage.Fetch(1, List.of(new PeerMessage.Want(0, held)), 4096).write(out);
    new PeerMessage.FetchResponse(1, List.of(events, marker), List.of()).write(out);
    new PeerMessage.RangesRequest(1, List.of(0, 1)).write(out);
    new PeerMessage.Roll(
            1, 2, true, false, 1, List.of(new PeerMessage.Summary(0, held, some, 7)), true, 9)
        .write(out);
    new PeerMessage.Proof(marker).write(out);
    new PeerMessage.NewBase(LogBase.bare(cluster.firstMarker(0, batch.events())), 1, 2).write(out);
    new PeerMessage.MayExpire(
            ExpiryQuestion.newBuilder()
                .setId(1)
                .addCuts(ExpiryQuestion.Cut.newBuilder().setLastSeq(9))
                .build())
        .write(out);
    ParserFuzzer.fuzz(
        List.of(out.toBytes()),
        messages -> {
          ByteReader in = new ByteReader(messages);
          while (in.remaining() > 0) {
            PeerMessage.read(in);
          }
        });
  }

  @Test
  void reportsAndEventResponses() {
    ParserFuzzer.fuzz(
        traffic(ToShard.topic(0)),
        message -> {
          switch (ToShard.read(message)) {
            case ToShard.Numbered sent ->
                Report.read(cluster.rulebook, new ByteReader(sent.report()));
            case ToShard.Answer answer ->
                EventResponse.read(new ByteReader(answer.eventResponse()));
            default -> {}
          }
        });
  }

  @Test
  void messagesFromShards() {
    ParserFuzzer.fuzz(
        traffic(FromShard.topic(0)),
        message -> {
          switch (FromShard.read(message)) {
            case FromShard.Ask ask -> EventRequest.read(new ByteReader(ask.eventRequest()));
            case FromShard.Hot hot -> HotPlaces.read(new ByteReader(hot.places()));
            default -> {}
          }
        });
  }

  @Test
  void checkpointsWithARightChecksum() {
    traffic("");
    byte[] file =
        Objects.requireNonNull(cluster.node(0).host().disk("folds-0").readAll("checkpoint"));
    ParserFuzzer.fuzz(
        List.of(Arrays.copyOf(file, file.length - Integer.BYTES)),
        content -> {
          byte[] sealed = Checksums.seal(new ByteWriter().raw(content), 0).toBytes();
          for (FoldSnapshot one : Checkpoint.read(sealed, cluster.rulebook, 0).snapshots()) {
            one.open().byShard(cluster.rulebook);
            new SquadFold(cluster.rulebook, 0, new NothingStored(), new ReportOutbox())
                .restore(new ByteReader(one.fold()));
          }
        });
  }

  private static final class NothingStored implements EventSource {
    @Override
    public @Nullable EventBatch read(int agent, long fromSeq, long throughSeq) {
      return null;
    }

    @Override
    public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {}
  }
}
