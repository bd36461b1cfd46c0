package jigsaw.robot;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import jigsaw.agent.Line;
import jigsaw.agent.NumbersId;
import jigsaw.agent.Receipt;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import org.junit.jupiter.api.Test;

/** What the agent is told of a stream: each of its lines, and when that may have been written. */
class LineStreamTest {
  private static final String POSITION = "{\"type\":\"position\",\"lat\":1,\"lon\":2}\n";
  private static final String THERMAL = "{\"type\":\"collect\",\"kind\":\"thermal\"}\n";

  private final AtomicLong steadyMs = new AtomicLong(100_000);
  private final List<Line> told = new ArrayList<>();
  private final ByteArrayOutputStream replies = new ByteArrayOutputStream();
  private Mission mission = mission(1, "imagery");
  private final LineInput feed =
      new LineInput(
          "d-1",
          () -> mission,
          steadyMs::get,
          line -> {
            told.add(line);
            return CompletableFuture.completedFuture(Receipt.of(told.size()));
          });

  @Test
  void aClientThatLeftWithoutItsRepliesIsHeardToItsLastByte() throws Exception {
    OutputStream broken = OutputStream.nullOutputStream();
    broken.close();
    feed.serveClient(stream(numbered(1) + numbered(2) + numbered(3).strip()), broken);

    assertThat(told).extracting(Line::number).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aLineThatItsClientsDeathHasTornIsLeftToItsNumber() throws Exception {
    feed.serveClient(stream(numbered(1) + numbered(2).substring(0, 30)), replies);

    assertThat(told).extracting(Line::kind).containsExactly(Line.Kind.EVENT);
  }

  @Test
  void aClientIsToldWhatToAddAndWhatItMayHaveDoneIsDoubt() throws Exception {
    feed.serveClient(
        stream(
            """
            {"type":"alive"}
            {"type":"collect","kind":"imagery","source":"c","source_seq":1}
            {"type":"alive","feed_seq":0,"t":5}
            {"type":"alive","feed":"c","feed_seq":0,"t":5,"records_first":true,"numbers_id":"1-a"}
            {"type":"recovered","source":"c","source_seq":1,"t":9,"from":2,"until":4,"concerns":["emit"]}
            """),
        replies);

    assertThat(replies.toString(StandardCharsets.UTF_8).lines())
        .satisfiesExactly(
            reply -> assertThat(reply).contains("false", "'source'", "'source_seq'", "'t'"),
            reply -> assertThat(reply).contains("'t'", "blind").doesNotContain("'source"),
            reply -> assertThat(reply).contains("'feed'").doesNotContain("blind"),
            reply -> assertThat(reply).contains("\"recorded\":true"),
            reply -> assertThat(reply).contains("\"recorded\":true"));
    assertThat(told.getFirst().kind()).isEqualTo(Line.Kind.LOST);
    NumbersId id = NumbersId.parse("1-a");
    assertThat(told.subList(1, told.size()))
        .containsExactly(
            Line.of(Line.Kind.ALIVE, 5).numbered("c", 0).recordingFirst().countedBy(id),
            Line.recovered(2, 4, Concerns.EMIT).numbered("c", 1).countedBy(id));
  }

  @Test
  void whatWasThereAtTheStartMayHaveWaitedForAllOfIt() throws Exception {
    feed.serve(stream(POSITION.repeat(2000) + "{\"type\":\"off\"}\n"), replies, 3600);

    assertThat(told.subList(0, 2000)).allMatch(line -> line.timing().spreadMs() == 3600);
    assertThat(told.getLast().timing().spreadMs()).as("an off that nothing follows").isZero();
  }

  @Test
  void whatIsReadAfterAStallMayHaveWaitedForAllOfIt() throws Exception {
    InputStream stalling =
        new ByteArrayInputStream(POSITION.repeat(2000).getBytes(StandardCharsets.UTF_8)) {
          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            int count = super.read(into, offset, length);
            steadyMs.set(101_800);
            return count;
          }
        };
    feed.serve(stalling, replies, 0);

    assertThat(told).hasSize(2000).allMatch(line -> line.timing().spreadMs() == 1800);
  }

  @Test
  void aCallThatBlocksShowsThatNothingWaits() throws IOException {
    try (InputWatch watch = new InputWatch(steadyMs::get, 0)) {
      long deadlineNanos = System.nanoTime() + 60_000_000_000L;
      watch.await(
          () -> {
            while (watch.emptyMs() == 0 && System.nanoTime() < deadlineNanos) {
              Thread.onSpinWait();
            }
            return 0;
          });
      assertThat(watch.emptyMs()).isEqualTo(steadyMs.get());
    }
  }

  @Test
  void aSignOfLifeWithAPlaceCountsAndOneWithAnActionIsDoubt() throws Exception {
    feed.serve(
        stream(
            """
            {"type":"alive","lat":1,"lon":2,"feed_seq":0,"concerns":["position"]}
            {"type":"alive","kind":"imagery"}
            {"type":"end","lat":1,"lon":2}
            {"type":"end"}
            """),
        replies,
        0);

    assertThat(told)
        .extracting(Line::kind)
        .containsExactly(Line.Kind.FIX, Line.Kind.LOST, Line.Kind.LOST, Line.Kind.END);
    assertThat(told.getFirst().event().latE7()).isEqualTo(10_000_000);
  }

  @Test
  void aKindThatAChangeHasAddedIsTaken() throws Exception {
    mission = mission(2, "thermal");
    feed.serve(stream(THERMAL), replies, 0);

    assertThat(told.getFirst().event().type()).isEqualTo(EventType.COLLECT);
  }

  private static String numbered(long number) {
    return POSITION.replace("}", ",\"source\":\"nav\",\"source_seq\":" + number + ",\"t\":5}");
  }

  private static InputStream stream(String lines) {
    return new ByteArrayInputStream(lines.getBytes(StandardCharsets.UTF_8));
  }

  private static Mission mission(int version, String kind) {
    AgentSpec agent =
        new AgentSpec(
            "d-1",
            "s",
            "r",
            null,
            20,
            List.of(kind),
            100,
            AgentSpec.UNLIMITED,
            AgentSpec.NO_AREA,
            "");
    return new Mission(
        "m", version, 0, Mission.NO_END, 10_000, 30, List.of(agent), List.of(), List.of());
  }
}
