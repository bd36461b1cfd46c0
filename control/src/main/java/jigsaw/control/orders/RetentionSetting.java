package jigsaw.control.orders;

import java.util.OptionalLong;
import jigsaw.api.configuration.Configuration;

/** For how long evidence is kept after its arrival. Until an operator says, it is kept for ever. */
public final class RetentionSetting {
  private static final String NAME = "retention-ms";
  private static final String FOR_EVER = "";

  private RetentionSetting() {}

  public static OptionalLong keepMs(Configuration configuration) {
    String value = configuration.settings().getOrDefault(NAME, FOR_EVER);
    return value.equals(FOR_EVER) ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(value));
  }

  public static Configuration with(Configuration configuration, OptionalLong keepMs) {
    return configuration.withSetting(
        NAME, keepMs.isPresent() ? Long.toString(keepMs.getAsLong()) : FOR_EVER);
  }
}
