package jigsaw.operator.alert;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What receivers have accepted, by this node's word or another's. Forgetting costs only a repeat.
 */
public final class Deliveries {
  static final long NEVER = Long.MAX_VALUE;

  /** Release 0.3.0 kept no times. */
  static final long UNDATED = 0;

  private static final int VERSION = 4;
  private static final int MOST = 200_000;
  private static final int PAGE = 5000;

  /** Only the latest matter, and they must not crowd out what does. */
  private static final int MOST_HEARTBEATS = 1000;

  /**
   * Kept under this key: the last delivery of a release that numbered episodes otherwise, and gave
   * Alertmanager no label for the cluster.
   */
  private static final String EARLIER_RELEASE = "0.4.0";

  /**
   * When a receiver first and last accepted a message.
   *
   * @param number it starts from the clock, since release 0.4.0 takes a restart's to be higher
   * @param region the label that the first had, or a page's members, or empty
   */
  private record Delivery(long number, long atMs, long lastMs, String region) {}

  private final Deque<String> heartbeats = new ArrayDeque<>();

  /** In order of their numbers. */
  private final LinkedHashMap<String, Delivery> byKey = new LinkedHashMap<>();

  private final String run = UUID.randomUUID().toString();
  private long next = System.currentTimeMillis() * 1000;

  synchronized long atMs(String key) {
    Delivery delivery = byKey.get(key);
    return delivery == null ? NEVER : delivery.atMs();
  }

  /** 0 if never. */
  synchronized long lastMs(String key) {
    Delivery delivery = byKey.get(key);
    return delivery == null ? 0 : delivery.lastMs();
  }

  /** Whether any route has been sent the alert. It reads every key. */
  synchronized boolean hasFired(String id) {
    String start = id + "+";
    return byKey.keySet().stream().anyMatch(key -> key.startsWith(start));
  }

  /** That of any key with this start, or empty. It reads every key. */
  synchronized String labelOfAny(String start) {
    return byKey.keySet().stream()
        .filter(key -> key.startsWith(start))
        .findAny()
        .map(this::label)
        .orElse("");
  }

  synchronized String label(String key) {
    Delivery delivery = byKey.get(key);
    return delivery == null ? "" : delivery.region();
  }

  /** Until when an earlier release sent the alerts, or 0. */
  long upgradedMs() {
    return lastMs(EARLIER_RELEASE);
  }

  void add(String key, long atMs) {
    add(key, atMs, atMs, "");
  }

  /** Nodes reach the same entry in whatever order they hear of its deliveries. */
  synchronized void add(String key, long atMs, long lastMs, String region) {
    Delivery held = byKey.get(key);
    if (held == null) {
      byKey.put(key, new Delivery(next++, atMs, lastMs, region));
      if (key.startsWith(Alert.HEARTBEAT)) {
        heartbeats.add(key);
      }
    } else if (atMs < held.atMs || lastMs > held.lastMs) {
      byKey.putLast(
          key,
          new Delivery(
              next++,
              Math.min(atMs, held.atMs),
              Math.max(lastMs, held.lastMs),
              atMs < held.atMs ? region : held.region));
    }
    if (heartbeats.size() > MOST_HEARTBEATS) {
      byKey.remove(heartbeats.remove());
    }
    if (byKey.size() > MOST) {
      byKey.pollFirstEntry();
    }
  }

  /** The keys whose entries have changed since the {@link #mark} was that. */
  synchronized List<String> changedSince(long mark) {
    return byKey.reversed().entrySet().stream()
        .takeWhile(entry -> entry.getValue().number() >= mark)
        .map(Map.Entry::getKey)
        .toList();
  }

  synchronized long mark() {
    return next;
  }

  /** Adds the next page after a number to the document, with the number to go on from. */
  synchronized void describeAfter(long after, ObjectNode document) {
    List<Map.Entry<String, Delivery>> newestFirst =
        byKey.reversed().entrySet().stream()
            .takeWhile(entry -> entry.getValue().number() > after)
            .toList();
    List<Map.Entry<String, Delivery>> page =
        newestFirst.reversed().subList(0, Math.min(PAGE, newestFirst.size()));
    ArrayNode delivered = document.putArray("delivered");
    page.forEach(entry -> delivered.add(entry.getKey()));
    ArrayNode times = document.putArray("delivered_ms");
    page.forEach(entry -> times.add(entry.getValue().atMs()));
    ArrayNode lastTimes = document.putArray("delivered_last_ms");
    page.forEach(entry -> lastTimes.add(entry.getValue().lastMs()));
    ArrayNode regions = document.putArray("delivered_region");
    page.forEach(entry -> regions.add(entry.getValue().region()));
    document
        .put("run", run)
        .put("through", page.isEmpty() ? after : page.getLast().getValue().number())
        .put("more", newestFirst.size() > PAGE);
  }

  /** Takes a page that another node has described. */
  void addAll(JsonNode page) {
    for (int i = 0; i < page.path("delivered").size(); i++) {
      add(
          page.path("delivered").path(i).asString(),
          page.path("delivered_ms").path(i).asLong(),
          page.path("delivered_last_ms").path(i).asLong(),
          page.path("delivered_region").path(i).asString(""));
    }
  }

  synchronized ByteWriter snapshot() {
    return new ByteWriter()
        .u8(VERSION)
        .list(
            byKey.entrySet(),
            (entry, to) ->
                to.text(entry.getKey())
                    .varint(entry.getValue().atMs())
                    .varint(entry.getValue().lastMs())
                    .text(entry.getValue().region()));
  }

  void restore(ByteReader in) {
    int version = in.versionUpTo(VERSION, "the alerts' deliveries");
    for (int left = in.count(); left > 0; left--) {
      String key = in.text();
      long atMs = version > 1 ? in.varint() : UNDATED;
      if (version > 2) {
        add(key, atMs, in.varint(), in.text());
      } else {
        add(key, atMs);
      }
      if (version < VERSION) {
        add(EARLIER_RELEASE, atMs);
      }
    }
  }
}
