package jigsaw.shard.state;

import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.decide.region.state.HomeHistory;

/** What a shard has committed of other regions' histories. Immutable. */
record HomeHistories(Map<String, HomeHistory> byRegion) {
  static final HomeHistories NONE = new HomeHistories(Map.of());

  HomeHistories with(String region, HomeHistory news) {
    Map<String, HomeHistory> all = new TreeMap<>(byRegion);
    all.merge(region, news, HomeHistory::plus);
    return new HomeHistories(all);
  }

  /**
   * The windows of a loss that is news, in which that region may have shown what this shard never
   * heard. A breach is shown in its window or soon after, so they begin one before the last word.
   */
  RangeSet unheardWindows(String region, RangeSet lostTimes, Mission mission) {
    HomeHistory known = byRegion.getOrDefault(region, HomeHistory.NONE);
    RangeSet news = lostTimes.minus(known.lostTimes());
    RangeSet windows = new RangeSet();
    for (int i = 0; i < news.rangeCount(); i++) {
      windows.add(mission.windowOf(news.first(i)), mission.windowOf(news.last(i)));
    }
    return windows.within(mission.windowOf(known.heardMs()) - 1, Long.MAX_VALUE);
  }

  /** By region, the later of its own word and what the region map says of its take-over. */
  Map<String, Long> lostUntilMs(Map<String, Long> takenOverMs) {
    Map<String, Long> all = new TreeMap<>(takenOverMs);
    byRegion.forEach((region, history) -> all.merge(region, history.lostUntilMs(), Math::max));
    return all;
  }

  void write(ByteWriter out) {
    byRegion.forEach((region, history) -> history.write(out.text(region)));
  }

  static HomeHistories read(ByteReader in) {
    Map<String, HomeHistory> all = new TreeMap<>();
    while (in.remaining() > 0) {
      all.put(in.text(), HomeHistory.read(in));
    }
    return new HomeHistories(all);
  }
}
