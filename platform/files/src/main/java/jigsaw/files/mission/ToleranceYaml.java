package jigsaw.files.mission;

import java.util.List;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.text.Durations;
import jigsaw.files.text.Values;
import jigsaw.files.text.YamlSection;
import tools.jackson.databind.node.ObjectNode;

/** The mission file's {@code tolerance}: the word {@code none}, or any of its settings. */
final class ToleranceYaml {
  static final String KEY = "tolerance";

  private ToleranceYaml() {}

  static Tolerance read(YamlSection top) {
    YamlSection settings = top.section(KEY);
    Tolerance usual = Tolerance.DEFAULT;
    if (settings == null) {
      return top.optional(KEY, ToleranceYaml::none, usual);
    }
    settings.allowOnly(List.of("clock", "fix", "silence", "height"), "tolerance key");
    return new Tolerance(
        settings.optional(
            "clock", text -> duration(text, 0, Tolerance.MAX_CLOCK_MS), usual.clockMs()),
        settings.optional(
            "fix", text -> Values.atMost(Values.metres(text), Tolerance.MAX_FIX_M), usual.fixM()),
        settings.optional(
            "silence", text -> duration(text, 1, Tolerance.MAX_SILENCE_MS), usual.silenceMs()),
        settings.optional(
            "height",
            text -> Values.atMost(Values.metres(text), Tolerance.MAX_FIX_M),
            usual.heightM()));
  }

  static void write(Tolerance tolerance, ObjectNode top) {
    if (tolerance.isNone()) {
      top.put(KEY, "none");
    } else {
      top.putObject(KEY)
          .put("clock", Durations.format(tolerance.clockMs()))
          .put("fix", Values.format(tolerance.fixM()) + "m")
          .put("silence", Durations.format(tolerance.silenceMs()));
      if (tolerance.heightM() != Tolerance.DEFAULT.heightM()) {
        top.withObjectProperty(KEY).put("height", Values.format(tolerance.heightM()) + "m");
      }
    }
  }

  private static Tolerance none(String text) {
    if (!text.equalsIgnoreCase("none")) {
      throw new IllegalArgumentException(
          "expected 'none', or the keys clock, fix, silence and height, not '" + text + "'");
    }
    return Tolerance.NONE;
  }

  private static long duration(String text, long minMs, long maxMs) {
    long lengthMs = text.equals("0") ? 0 : Durations.parse(text);
    if (lengthMs < minMs || lengthMs > maxMs) {
      throw new IllegalArgumentException(
          "it must be from %s to %s, not %s"
              .formatted(Durations.format(minMs), Durations.format(maxMs), text));
    }
    return lengthMs;
  }
}
