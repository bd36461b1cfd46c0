package jigsaw.operator.alert;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What receivers have accepted, by this node's word or another's. Forgetting costs only a repeat.
 */
public final class Deliveries {
  private static final int MOST = 200_000;
  private static final int PAGE = 5000;

  /**
   * Each delivery's number, in that order. Numbers start from the clock, so a restart's are higher.
   */
  private final LinkedHashMap<String, Long> numbers = new LinkedHashMap<>();

  private long next = System.currentTimeMillis() * 1000;

  synchronized boolean has(String key) {
    return numbers.containsKey(key);
  }

  synchronized void add(String key) {
    if (numbers.putIfAbsent(key, next++) == null && numbers.size() > MOST) {
      numbers.pollFirstEntry();
    }
  }

  synchronized long mark() {
    return next;
  }

  /** Adds the next page after a number to the document, with the number to go on from. */
  synchronized void describeAfter(long after, ObjectNode document) {
    List<Map.Entry<String, Long>> newestFirst =
        numbers.reversed().entrySet().stream()
            .takeWhile(entry -> entry.getValue() > after)
            .toList();
    List<Map.Entry<String, Long>> page =
        newestFirst.reversed().subList(0, Math.min(PAGE, newestFirst.size()));
    ArrayNode delivered = document.putArray("delivered");
    page.forEach(entry -> delivered.add(entry.getKey()));
    document
        .put("through", page.isEmpty() ? after : page.getLast().getValue())
        .put("more", newestFirst.size() > PAGE);
  }

  synchronized ByteWriter snapshot() {
    return new ByteWriter().u8(1).list(numbers.keySet(), (key, to) -> to.text(key));
  }

  void restore(ByteReader in) {
    in.version(1, "the alerts' deliveries");
    in.list(ByteReader::text).forEach(this::add);
  }
}
