package jigsaw.judge.oracle;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.core.log.Event;

/** Numbers what events say apart from their time and position, of which a trace has few kinds. */
final class Contents {
  private final Map<Event, Integer> codes = new ConcurrentHashMap<>();
  private volatile Event[] byCode = new Event[64];

  /** Any thread may call this. */
  int codeOf(Event e) {
    Event bare = new Event(0, 0, e.type(), 0, 0, e.value(), e.label(), e.site(), e.extra());
    Integer known = codes.get(bare);
    return known != null ? known : add(bare);
  }

  Event get(int code) {
    return byCode[code];
  }

  private synchronized int add(Event bare) {
    int code = codes.getOrDefault(bare, codes.size());
    Event[] all = code < byCode.length ? byCode : Arrays.copyOf(byCode, 2 * code);
    all[code] = bare;
    byCode = all;
    codes.put(bare, code);
    return code;
  }
}
