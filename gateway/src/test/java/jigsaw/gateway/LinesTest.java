package jigsaw.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.gateway.settings.Subscription.Content;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A robot's JSON lines, as a broker may lose, repeat and delay them. */
class LinesTest {
  private static final long STEP_MS = 500;
  private static final String FIX = "\"type\":\"position\"";

  /** Together they break the rule in window 2. */
  private static final Map<Long, String> BREACH = Map.of(22_000L, "imagery", 25_000L, "radio");

  private GatewayRig rig = new GatewayRig();
  private Map<Long, String> actions = Map.of();
  private LongUnaryOperator skewMs = _ -> 0;
  private long number;
  private long nextMs = -1000;

  private static String line(long number, long timeMs, String rest) {
    return "{\"source\":\"main\",\"source_seq\":%d,\"t\":%d,\"lat\":50,\"lon\":10,%s}"
        .formatted(number, GatewayRig.START_MS + timeMs, rest);
  }

  /** The robot's next message. */
  private String say() {
    String kind = actions.get(nextMs);
    String rest = kind == null ? FIX : "\"type\":\"collect\",\"kind\":\"" + kind + "\"";
    String line = line(++number, nextMs + skewMs.applyAsLong(nextMs), rest);
    nextMs += STEP_MS;
    return line;
  }

  private void send(String message) {
    rig.deliver(Content.LINES, message);
  }

  private void playUntil(long timeMs) {
    while (nextMs < timeMs) {
      rig.until(nextMs);
      send(say());
    }
  }

  /** What it says until then, none of which is delivered yet. */
  private List<String> sayUntil(long timeMs) {
    List<String> said = new ArrayList<>();
    while (nextMs < timeMs) {
      said.add(say());
    }
    return said;
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_600_000, -3_600_000})
  void anHonestRobotIsClearAsFarAsItHasSpokenWhateverTheGatewaysClock(long machineErrorMs) {
    rig = new GatewayRig(1, machineErrorMs);
    actions = Map.of(12_000L, "imagery");
    playUntil(39_000);
    rig.until(90_000);
    assertThat(rig.clearWindows()).containsExactly(0L, 1L, 2L);
    assertThat(rig.collects()).hasSize(1);
  }

  @Test
  void aLostMessageIsDoubtUntilItComesAfterAll() {
    actions = Map.of(15_000L, "imagery");
    playUntil(15_000);
    String overtaken = say();
    playUntil(41_000);
    assertThat(rig.clearWindows()).containsExactly(0L, 3L);
    sayUntil(44_000).forEach(this::send);
    send(overtaken);
    playUntil(51_000);
    assertThat(rig.clearWindows()).containsExactly(0L, 1L, 2L, 3L, 4L);
    assertThat(rig.collects()).containsExactly("imagery at 15000");
  }

  @Test
  void aRepeatCountsOnceAlsoAfterACrash() {
    actions = Map.of(5000L, "imagery");
    playUntil(5000);
    rig.until(5000);
    String picture = say();
    send(picture);
    send(picture);
    rig.crashUntil(5200);
    send(picture);
    playUntil(21_000);
    send(picture);
    playUntil(31_000);
    assertThat(rig.collects()).containsExactly("imagery at 5000");
    assertThat(rig.clearWindows()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void aRepeatThatIsTooOldToBeKnownDoesNotCountAgain() {
    actions = Map.of(1000L, "imagery");
    playUntil(1000);
    rig.until(1000);
    String picture = say();
    send(picture);
    List<String> many = LongStream.range(0, 1100).mapToObj(_ -> line(++number, 1000, FIX)).toList();
    send(String.join("\n", many));
    playUntil(3000);
    send(picture);
    playUntil(5000);
    assertThat(rig.collects()).containsExactly("imagery at 1000");
  }

  static List<String> unreadable() {
    return List.of(
        "{\"type\":\"collect\",\"kind\":\"radio\",\"lat\":50,\"lon\":10}",
        "{\"type\":\"alive\"}",
        "not JSON",
        "[]",
        "\0\0\0",
        "[".repeat(50_000),
        line(33, 15_000, "\"type\":\"collect\",\"kind\":\"radoi\""),
        line(33, 15_000, "\"type\":\"position\",\"agent\":\"other\""),
        line(33, 15_000, "\"type\":\"position\",\"t\":1"),
        line(-4, 15_000, FIX),
        line(32, 14_500, "\"type\":\"collect\",\"kind\":\"radio\""),
        line(1, 15_000, FIX));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("unreadable")
  void whatCannotBeReadOrGoesBackIsBlindThoughTheNumbersGoOn(String message) {
    playUntil(15_000);
    rig.until(15_000);
    send(message);
    playUntil(41_000);
    assertThat(rig.clearWindows()).containsExactly(0L, 3L);
  }

  @Test
  void recordingFirstIsNotBelieved() {
    String promise = "\"type\":\"alive\",\"records_first\":true,\"numbers_id\":\"1799128800000-a\"";
    send(line(0, -2000, promise));
    playUntil(15_000);
    say();
    rig.until(15_400);
    send(line(number, 15_400, promise));
    playUntil(41_000);
    assertThat(rig.clearWindows()).containsExactly(0L, 3L);
  }

  @Test
  void theTimeBeforeARobotIsFirstHeardIsInDoubt() {
    nextMs = 15_000;
    playUntil(41_000);
    assertThat(rig.clearWindows()).containsExactly(3L);
  }

  @Test
  void lateLinesAreHeldThroughACrashUntilOneIsOnTime() {
    actions = Map.of(12_000L, "imagery");
    playUntil(8000);
    List<String> backlog = sayUntil(33_000);
    rig.until(40_000);
    backlog.forEach(this::send);
    assertThat(rig.clearWindows()).isEmpty();
    assertThat(rig.collects()).isEmpty();
    rig.crashUntil(48_000);
    sayUntil(rig.nowMs() + 1000).forEach(message -> send(stillInTime(message)));
    playUntil(61_000);
    assertThat(rig.collects()).containsExactly("imagery at 12000");
    assertThat(rig.clearWindows()).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
  }

  /** Waits until the message's stamp, if that lies ahead. */
  private String stillInTime(String message) {
    rig.until(Long.parseLong(message.replaceAll(".*\"t\":(\\d+).*", "$1")) - GatewayRig.START_MS);
    return message;
  }

  @ParameterizedTest
  @ValueSource(longs = {15_000, 400, -15_000, -86_400_000, 86_400_000_000L})
  void aClockThatIsWrongForAWhileHidesNoBreachAndCostsNoLaterClear(long wrongMs) {
    actions = BREACH;
    skewMs = atMs -> atMs > 23_000 && atMs < 28_000 ? wrongMs : 0;
    playUntil(61_000);
    assertThat(rig.clearWindows()).doesNotContain(2L).contains(0L, 4L, 5L);
    assertThat(rig.collects()).containsExactly("imagery at 22000");
  }

  @Test
  void aSlowClockThatIsPutRightDoesNotVouchForItsEarlierStamps() {
    actions = BREACH;
    skewMs = atMs -> atMs < 28_000 ? -20_000 : 0;
    playUntil(61_000);
    assertThat(rig.clearWindows()).doesNotContain(2L).contains(4L, 5L);
    assertThat(rig.collects()).isEmpty();
    assertThat(rig.remarks).anyMatch(remark -> remark.contains("after their stamps"));
  }

  @Test
  void aClockThatWasSetBackBeforeACrashIsNotBelievedAfterIt() {
    actions = BREACH;
    skewMs = atMs -> atMs > 10_000 && atMs < 28_000 ? -7000 : 0;
    playUntil(21_000);
    rig.crashUntil(30_000);
    sayUntil(rig.nowMs()).forEach(this::send);
    playUntil(61_000);
    assertThat(rig.clearWindows()).doesNotContain(2L).contains(5L);
    assertThat(rig.collects()).isEmpty();
  }

  @Test
  void aFastClockIsNotBelievedBecauseABacklogMakesItSeemRight() {
    actions = BREACH;
    skewMs = atMs -> atMs > 21_000 && atMs < 45_000 ? 10_000 : 0;
    playUntil(20_000);
    rig.until(40_000);
    sayUntil(40_000).forEach(this::send);
    playUntil(71_000);
    assertThat(rig.clearWindows()).doesNotContain(2L).contains(6L);
    assertThat(rig.collects()).isEmpty();
  }

  /** As when a robot with no clock of its own starts out of reach, and gets the time later. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowClockThatIsPutRightInsideABacklogIsNotBelieved(boolean inOneMessage) {
    actions = Map.of(22_000L, "imagery", 25_000L, "radio");
    skewMs = atMs -> atMs > 3000 && atMs < 28_000 ? -17_000 : 0;
    playUntil(3000);
    nextMs = 20_000;
    List<String> backlog = sayUntil(30_000);
    rig.until(29_500);
    (inOneMessage ? List.of(String.join("\n", backlog)) : backlog).forEach(this::send);
    playUntil(61_000);
    assertThat(rig.clearWindows()).doesNotContain(2L).contains(5L);
    assertThat(rig.collects()).isEmpty();
  }

  @Test
  void aBacklogWithLostMessagesStillProvesWhatItHolds() {
    actions = BREACH;
    playUntil(20_000);
    List<String> backlog = sayUntil(27_000);
    sayUntil(40_000);
    rig.until(40_000);
    backlog.forEach(this::send);
    playUntil(45_000);
    assertThat(rig.collects()).containsExactly("imagery at 22000", "radio at 25000");
  }

  @Test
  void aSourceWithNoPositionsAlsoShowsThatItsClockWasSetBack() {
    playUntil(20_000);
    rig.until(31_000);
    send(alive("main", number, 20_000, ""));
    send(line(++number, 5000, "\"type\":\"collect\",\"kind\":\"imagery\""));
    send(alive("main", number, 5500, ""));
    nextMs = 31_000;
    playUntil(61_000);
    assertThat(rig.clearWindows()).doesNotContain(2L).contains(5L);
    assertThat(rig.collects()).isEmpty();
  }

  private static String alive(String source, long number, long timeMs, String more) {
    return "{\"source\":\"%s\",\"source_seq\":%d,\"t\":%d,\"type\":\"alive\"%s}"
        .formatted(source, number, GatewayRig.START_MS + timeMs, more);
  }

  /** With no id, the camera may have lost a picture and then its count. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCountThatMayHaveBegunAnewInAPauseVouchesForItOnlyByItsId(boolean hasId) {
    String id = hasId ? ",\"numbers_id\":\"" + (GatewayRig.START_MS - 5000) + "-a\"" : "";
    while (nextMs < 61_000) {
      playUntil(nextMs + 1000);
      if (nextMs < 23_000 || nextMs > 29_000) {
        send(alive("camera", 0, rig.nowMs(), id));
      }
    }
    assertThat(rig.clearWindows()).contains(0L, 1L, 4L);
    assertThat(rig.clearWindows().contains(2L)).isEqualTo(hasId);
  }

  @Test
  void aLongCountVouchesForAPauseWithoutAnId() {
    playUntil(21_000);
    nextMs = 29_000;
    playUntil(41_000);
    assertThat(rig.clearWindows()).containsExactly(0L, 1L, 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concernsThatWereLostAtFirstHoldForAllThatTheSourceHasSaid(boolean reportsAll) {
    String concerns = ",\"concerns\":[\"position\"" + (reportsAll ? ",\"collect\"]" : "]");
    playUntil(5000);
    rig.crashUntil(5100);
    sayUntil(rig.nowMs() + 1).forEach(this::send);
    playUntil(15_000);
    send(alive("main", number, 14_500, concerns));
    playUntil(21_000);
    assertThat(rig.log().stream().anyMatch(LinesTest::doubtsFirstPictures)).isEqualTo(!reportsAll);
  }

  /** A message arrives whole or not at all, so these concerns cannot be lost apart from a line. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concernsInEachMessageHoldWhateverTheBrokerLoses(boolean reportsAll) {
    String concerns = ",\"concerns\":[\"position\"" + (reportsAll ? ",\"collect\"]" : "]");
    sayUntil(2000);
    while (nextMs < 51_000) {
      rig.until(nextMs);
      send(alive("main", number, nextMs, concerns) + "\n" + say());
    }
    assertThat(rig.clearWindows()).isEqualTo(reportsAll ? List.of(2L, 3L, 4L) : List.of());
  }

  private static boolean doubtsFirstPictures(Event event) {
    return event.type() == EventType.BLIND
        && Concerns.of(event).collectionOf("imagery")
        && event.timeMs() <= GatewayRig.START_MS
        && event.value() > GatewayRig.START_MS + 10_000;
  }

  @Test
  void aFloodIsDoubtAndTakesLittleRoomInTheLog() {
    playUntil(12_000);
    String noise = "x".repeat(ServedRobot.MAX_MESSAGE_BYTES);
    for (int i = 0; i < 60; i++) {
      send(noise);
    }
    nextMs = 13_500;
    playUntil(51_000);
    assertThat(rig.clearWindows()).doesNotContain(1L).contains(0L, 4L);
    assertThat(rig.log()).hasSizeLessThan(130);
    assertThat(rig.remarks).anyMatch(remark -> remark.contains("sends over"));
  }

  /** With every other seed nothing is lost, and so nothing may stay in doubt. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noMixOfFaultsHidesABreachOrCountsTwice(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    boolean loses = seed % 2 == 0;
    rig = new GatewayRig(seed, 0);
    actions = BREACH;
    playUntil(0);
    List<String> sent = new ArrayList<>();
    while (nextMs < 50_000) {
      long untilMs = nextMs + (random.nextInt(12) == 0 ? random.nextLong(9000) : 0);
      if (untilMs > nextMs && random.nextBoolean()) {
        rig.crashUntil(untilMs);
      }
      rig.until(untilMs);
      for (String message : sayUntil(rig.nowMs() + 1)) {
        sent.add(message);
        if (!loses || random.nextInt(15) > 0) {
          send(message);
        }
        if (random.nextInt(4) == 0) {
          send(sent.get(random.nextInt(sent.size())));
        }
      }
    }
    playUntil(71_000);
    assertThat(rig.clearWindows()).doesNotContain(2L);
    assertThat(rig.collects()).doesNotHaveDuplicates().hasSizeLessThan(3);
    if (!loses) {
      assertThat(rig.collects()).containsExactly("imagery at 22000", "radio at 25000");
      assertThat(rig.clearWindows()).contains(0L, 1L, 4L, 5L, 6L);
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("gateway.seeds", 20));
  }
}
