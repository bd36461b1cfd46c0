package jigsaw.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import jigsaw.gateway.settings.Subscription.Content;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A message that stopped the gateway would stop it for all its robots, and again after each start,
 * since the broker sends it again. The simulated world fails the test if any task throws.
 */
class HostileMessagesTest {
  private static final List<String> FIELDS =
      List.of(
          "source source_seq feed feed_seq t type lat lon kind site amount until from concerns acting clock_set numbers_id numbers_clock_set first_start still only agl record headerId timestamp version agvPosition actionStates"
              .split(" ", -1));

  private static final List<String> VALUES =
      List.of(
          """
          0 1 -1 2 1023 1024 4294967295 9223372036854775807 -9223372036854775808 1e300 1e999 0.5 null true false [] {}
          253402300799999 NOW NOW PAST SOON "" "\\ud800" "\\u0000parked" "vda5050" "other" "alive" "end" "off" "blind"
          "recovered" "collect" "emit" "late" "imagery" ["position"] ["collect:imagery"] ["nothing"] "1-a"
          "999999999999999-a" "9999-12-31T23:59:59Z" "1970-01-01T00:00:00Z" {"t":1,"type":"collect","kind":"imagery"}
          {"x":1e999,"y":0,"mapId":"hall","positionInitialized":true} [{"actionId":"","actionStatus":"RUNNING"}]
          [{"actionId":"a","actionType":"scan","actionStatus":"RUNNING"},{"actionId":"a","actionStatus":"FAILED"}]
          """
              .strip()
              .split("\\s+", -1));

  private static final List<String> TYPES =
      List.of("position", "position", "alive", "alive", "blind", "off", "end", "recovered");

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("gateway.seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noMessageStopsTheGatewayOrDamagesItsSpool(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    GatewayRig rig = new GatewayRig(seed, 0);
    for (int number = 1; number <= 300; number++) {
      rig.until(rig.nowMs() + random.nextLong(400));
      Content content = Content.values()[Math.max(0, random.nextInt(5) - 2)];
      long nowMs = rig.world.wallMs();
      Map<String, String> fields = sound(content, number, nowMs, random);
      for (int changes = random.nextInt(3); changes > 0; changes--) {
        List<String> names = random.nextBoolean() ? FIELDS : List.copyOf(fields.keySet());
        fields.put(
            names.get(random.nextInt(names.size())), VALUES.get(random.nextInt(VALUES.size())));
      }
      rig.deliver(
          content,
          fields.entrySet().stream()
              .map(field -> "\"" + field.getKey() + "\":" + field.getValue())
              .collect(Collectors.joining(",", "{", "}"))
              .replace("NOW", Long.toString(nowMs))
              .replace("PAST", Long.toString(nowMs - 20_000))
              .replace("SOON", Long.toString(nowMs + 2000)));
      if (random.nextInt(60) == 0) {
        rig.crashUntil(rig.nowMs() + 100);
      }
    }
    assertThat(rig.log()).isNotEmpty().allMatch(event -> event.defect() == null);
  }

  private static Map<String, String> sound(
      Content content, int number, long nowMs, SplittableRandom random) {
    Map<String, String> fields = new LinkedHashMap<>();
    if (content != Content.LINES) {
      fields.put("headerId", Integer.toString(number));
      fields.put("timestamp", "\"" + Instant.ofEpochMilli(nowMs) + "\"");
      fields.put("version", "\"2.0.0\"");
      fields.put(
          "agvPosition", "{\"x\":1,\"y\":0,\"mapId\":\"hall\",\"positionInitialized\":true}");
      fields.put("actionStates", "[]");
      return fields;
    }
    String type = TYPES.get(random.nextInt(TYPES.size()));
    fields.put("source", "\"main\"");
    fields.put("source_seq", Integer.toString(number));
    fields.put("t", "NOW");
    fields.put("type", "\"" + type + "\"");
    switch (type) {
      case "position", "off" -> {
        fields.put("lat", "50");
        fields.put("lon", "10");
      }
      case "blind" -> fields.put("until", "SOON");
      case "recovered" -> {
        fields.put("from", "PAST");
        fields.put("until", "NOW");
      }
      default -> {}
    }
    return fields;
  }
}
