package jigsaw.core.rule;

import java.util.Locale;

/** How a verdict's evidence compares with a limit, in figures and for a person. */
public record Measure(double used, double limit, String text) {
  @SuppressWarnings("AnnotateFormatMethod")
  public static Measure of(double used, double limit, String format, Object... values) {
    return new Measure(used, limit, String.format(Locale.ROOT, format, values));
  }
}
