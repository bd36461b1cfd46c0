package jigsaw.control;

import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.core.bytes.FormatChange;

/**
 * From when the news of incidents is numbered by time. Each node numbers the feed's records by
 * itself, so all must change over at the same record.
 */
public final class TimedNews {
  private static final String SETTING = "timed-news-from";

  /** Each node has this long to hear of the order before a record is numbered by it. */
  private static final long NOTICE_MS = 10_000;

  private TimedNews() {}

  /** The first time of decision that is numbered so. It is 0 if the cluster began that way. */
  public static long fromMs(Configuration configuration) {
    return isInUse(configuration)
        ? Long.parseLong(configuration.settings().getOrDefault(SETTING, "0"))
        : Long.MAX_VALUE;
  }

  /** The finalized configuration, with the time of the change-over if it brings one. */
  public static Configuration noted(Configuration before, Configuration finalized, long nowMs) {
    return isInUse(finalized) && !isInUse(before)
        ? finalized.withSetting(SETTING, Long.toString(nowMs + NOTICE_MS))
        : finalized;
  }

  private static boolean isInUse(Configuration configuration) {
    return FormatSetting.of(configuration) >= FormatChange.TIMED_NEWS.format();
  }
}
