package jigsaw.operator.alert;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  private static final int VERSION = 2;
  private static final int MOST = 200_000;
  private static final int PAGE = 5000;

  /** Numbers start from the clock, so a restart's are higher. */
  private record Delivery(long number, long atMs) {}

  /** In order of their numbers. */
  private final LinkedHashMap<String, Delivery> byKey = new LinkedHashMap<>();

  private long next = System.currentTimeMillis() * 1000;

  synchronized long atMs(String key) {
    Delivery delivery = byKey.get(key);
    return delivery == null ? NEVER : delivery.atMs();
  }

  synchronized void add(String key, long atMs) {
    if (byKey.putIfAbsent(key, new Delivery(next++, atMs)) == null && byKey.size() > MOST) {
      byKey.pollFirstEntry();
    }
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
    document
        .put("through", page.isEmpty() ? after : page.getLast().getValue().number())
        .put("more", newestFirst.size() > PAGE);
  }

  /** Takes a page that another node has described. */
  void addAll(JsonNode page) {
    for (int i = 0; i < page.path("delivered").size(); i++) {
      add(page.path("delivered").path(i).asString(), page.path("delivered_ms").path(i).asLong());
    }
  }

  synchronized ByteWriter snapshot() {
    return new ByteWriter()
        .u8(VERSION)
        .list(
            byKey.entrySet(),
            (entry, to) -> to.text(entry.getKey()).varint(entry.getValue().atMs()));
  }

  void restore(ByteReader in) {
    int version = in.versionUpTo(VERSION, "the alerts' deliveries");
    for (int left = in.count(); left > 0; left--) {
      add(in.text(), version > 1 ? in.varint() : UNDATED);
    }
  }
}
