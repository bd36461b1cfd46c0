package jigsaw.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.gateway.settings.Subscription.Content;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A vehicle that sends a state each second. An action is written as "id type status". */
class Vda5050Test {
  private final GatewayRig rig = new GatewayRig();
  private long headerId = 7;
  private long nextMs = -1000;
  private double xM;
  private String map = "hall";

  private String message(long timeMs, String rest) {
    return """
        {"timestamp":"%s","agvPosition":{"x":%s,"y":0,"mapId":"%s","positionInitialized":true}%s}"""
        .formatted(Instant.ofEpochMilli(GatewayRig.START_MS + timeMs), xM, map, rest);
  }

  /** The next state, which is not delivered. */
  private String say(String... actions) {
    String list =
        Stream.of(actions)
            .map(action -> action.split(" ", -1))
            .map(
                words ->
                    "{\"actionId\":\"%s\",%s\"actionStatus\":\"%s\"}"
                        .formatted(
                            words[0],
                            words[1].equals("?") ? "" : "\"actionType\":\"" + words[1] + "\",",
                            words[2]))
            .collect(Collectors.joining(","));
    rig.until(nextMs);
    nextMs += 1000;
    return message(
        nextMs - 1000,
        ",\"version\":\"2.1.0\",\"headerId\":%d,\"actionStates\":[%s]".formatted(headerId++, list));
  }

  private void send(String state) {
    rig.deliver(Content.VDA5050_STATE, state);
  }

  private void playUntil(long timeMs, String... actions) {
    while (nextMs < timeMs) {
      send(say(actions));
    }
  }

  private void show(long timeMs) {
    rig.until(timeMs);
    rig.deliver(Content.VDA5050_VISUALIZATION, message(timeMs, ""));
  }

  @Test
  void anActionCountsOnceAndLeavesItsSiteClearIfThereIsRoomForIt() {
    playUntil(12_000, "a takePicture WAITING", "b pick RUNNING");
    playUntil(14_000, "a takePicture RUNNING", "b pick FAILED");
    String last = say("a takePicture FINISHED");
    send(last);
    rig.crashUntil(14_100);
    send(last);
    playUntil(31_000, "a takePicture FINISHED");
    assertThat(rig.collects()).containsExactly("imagery at 12000");
    assertThat(rig.clearWindows()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void aClearAllowsForAnActionAtAnyTimeSinceTheStateBefore() {
    playUntil(5000);
    playUntil(8000, "a scan FINISHED");
    nextMs = 25_000;
    playUntil(51_000, "a scan FINISHED", "b takePicture FINISHED");
    assertThat(rig.collects()).containsExactly("radio at 5000", "imagery at 25000");
    assertThat(rig.clearWindows()).containsExactly(2L, 3L, 4L);
  }

  @Test
  void anIdThatLeavesTheListOrWaitsAgainIsANewAction() {
    playUntil(1000);
    for (String status : List.of("FINISHED", "WAITING", "FINISHED")) {
      send(say("a takePicture " + status));
    }
    send(say());
    playUntil(8000, "a takePicture FINISHED");
    assertThat(rig.collects())
        .containsExactly("imagery at 1000", "imagery at 3000", "imagery at 5000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a ? FINISHED",
        "a takePicture FAILED",
        "a takePicture PAUSED",
        "a takePicture INITIALIZING",
        "a TakePicture FINISHED",
        "a takePicture DONE"
      })
  void anActionThatMayHaveHappenedIsDoubt(String action) {
    playUntil(15_000);
    send(say(action));
    playUntil(41_000);
    assertThat(rig.collects()).isEmpty();
    assertThat(rig.clearWindows()).containsExactly(0L, 3L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, -1, -20})
  void aNumberThatSkipsOrGoesBackIsBlind(long jump) {
    playUntil(15_000);
    headerId += jump;
    playUntil(41_000);
    assertThat(rig.clearWindows()).containsExactly(0L, 3L);
  }

  @Test
  void anOvertakenStateDoesNotMakeAnActionBeginAgain() {
    playUntil(12_000);
    String overtaken = say("a takePicture WAITING");
    playUntil(15_000, "a takePicture RUNNING");
    send(overtaken);
    playUntil(20_000, "a takePicture FINISHED");
    assertThat(rig.collects()).containsExactly("imagery at 13000");
  }

  @Test
  void whatTheFirstStateShowsIsDoubtAsIsTheTimeBeforeIt() {
    nextMs = 15_000;
    playUntil(41_000, "a takePicture FINISHED");
    assertThat(rig.collects()).isEmpty();
    assertThat(rig.clearWindows()).containsExactly(3L);
  }

  @Test
  void anActionThatRunsForOverAWindowIsDoubt() {
    playUntil(1000);
    playUntil(15_000, "a takePicture RUNNING");
    playUntil(41_000, "a takePicture FINISHED");
    assertThat(rig.collects()).containsExactly("imagery at 1000");
    assertThat(rig.clearWindows()).containsExactly(0L, 3L);
  }

  @Test
  void anActionThatRunsWhileTheVehicleStraysBetweenTwoStatesIsDoubt() {
    playUntil(12_000);
    send(say("a takePicture RUNNING"));
    xM = 8;
    show(12_500);
    xM = 0;
    playUntil(41_000, "a takePicture FINISHED");
    assertThat(rig.clearWindows()).containsExactly(0L, 3L);
  }

  @Test
  void aVisualizationAddsFixesAndVouchesForNothing() {
    playUntil(6000);
    xM = 10;
    for (long timeMs = 6000; timeMs < 25_000; timeMs += 1000) {
      show(timeMs);
    }
    assertThat(rig.clearWindows()).isEmpty();
    nextMs = 29_000;
    playUntil(31_000);
    // The map's x axis points north, where 10 m are 899 units of latitude.
    assertThat(rig.log())
        .filteredOn(event -> event.timeMs() == GatewayRig.START_MS + 15_000)
        .extracting(Event::type, Event::latE7, Event::lonE7)
        .containsExactly(tuple(EventType.POSITION, 500_000_899, 100_000_000));
    assertThat(rig.clearWindows()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void aLostStateIsNotLiftedWhenTheStatesGoOnAfterALongSilence() {
    playUntil(6000);
    for (long timeMs = 6000; timeMs < 50_000; timeMs += 1000) {
      show(timeMs);
    }
    headerId++;
    nextMs = 50_000;
    playUntil(81_000);
    assertThat(rig.clearWindows()).containsExactly(7L);
  }

  @Test
  void aMapThatIsNotListedGivesNoFix() {
    map = "hal";
    playUntil(3000);
    assertThat(rig.log()).isNotEmpty().noneMatch(Event::hasFix);
    assertThat(rig.remarks).anyMatch(remark -> remark.contains("did you mean 'hall'"));
  }
}
