package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Durations;
import jigsaw.files.text.Times;
import org.jspecify.annotations.Nullable;

/**
 * The lines of a web page with some places' verdicts over a period. It names no agent, and nothing
 * in it depends on when or where it was made, so that several nodes can sign the same page.
 */
public final class ReportPage {
  private record Row(
      String rule, String place, long fromMs, long toMs, String verdict, Set<String> permits) {
    boolean isContinuedBy(Row next) {
      return rule.equals(next.rule)
          && place.equals(next.place)
          && verdict.equals(next.verdict)
          && toMs == next.fromMs;
    }
  }

  private final Map<String, Long> totalMs = new TreeMap<>();
  private @Nullable Row open;

  /** {@code scope} says what was asked for. */
  public static List<String> head(String mission, String scope, long fromMs, long toMs) {
    return """
        <!doctype html>
        <html lang="en"><meta charset="utf-8"><title>Signed report of %1$s</title>
        <style>body{font-family:sans-serif;margin:2em}th,td{text-align:left;padding:.1em 1em .1em 0}</style>
        <h1>Signed report of %1$s</h1>
        <p>It covers %2$s, in each window that touches the time from %3$s to %4$s. The <a href="#totals">totals</a> are at the end.</p>
        <p><b>This report is the cluster's word.</b> Its nodes have signed it, and it holds none of the robots' own signed logs, as a proof does.
        Check it with <code>jigsaw verify FILE --key KEY</code>, and get that key apart from this file.</p>
        <p>Clear: the rule was kept. Violation: it was broken. Unknown: evidence is missing, so it may have been broken.
        Nothing was judged at a time that has no row: the mission, rule or place was not in force. A permit excuses its holders, and may cover only part of a row.</p>
        <table><tr><th>Rule<th>Place<th>From<th>To<th>Verdict<th>Permits
        """
        .formatted(escaped(mission), escaped(scope), Times.format(fromMs), Times.format(toMs))
        .lines()
        .toList();
  }

  /** Takes each place's verdicts in order of time, and gives the lines that are complete. */
  public List<String> add(Mission mission, Verdict verdict) {
    RuleSpec rule = mission.rules().get(verdict.rule());
    Row next =
        new Row(
            rule.name(),
            rule.places().get(verdict.place()).name(),
            verdict.fromMs(),
            verdict.toMs(),
            wordsFor(verdict),
            new TreeSet<>(
                rule.permitsBearingOn(verdict.place(), verdict.fromMs(), verdict.toMs())));
    totalMs.merge(next.verdict, next.toMs - next.fromMs, Long::sum);
    if (open != null && open.isContinuedBy(next)) {
      next.permits.addAll(open.permits);
      open = new Row(next.rule, next.place, open.fromMs, next.toMs, next.verdict, next.permits);
      return List.of();
    }
    List<String> complete = lineOf(open);
    open = next;
    return complete;
  }

  public List<String> foot() {
    List<String> lines = new ArrayList<>(lineOf(open));
    lines.add(
        "</table><h2 id=\"totals\">Totals</h2><table><tr><th>Verdict<th>Time, added up over rules and places");
    totalMs.forEach((verdict, ms) -> lines.add(cells(verdict, Durations.format(ms))));
    lines.add("</table>");
    return lines;
  }

  private static String wordsFor(Verdict verdict) {
    if (verdict.isUnavailable()) {
      throw new IllegalArgumentException("no report has an unavailable verdict");
    }
    return switch (verdict.answer()) {
      case VIOLATION -> verdict.contradicted() ? "Violation, since contradicted" : "Violation";
      case UNKNOWN ->
          verdict.shownEvidence() == Evidence.LOST
              ? "Unknown: evidence is lost"
              : "Unknown: evidence is awaited";
      case CLEAR ->
          verdict.isAllClear()
              ? "Clear"
              : verdict.contradicted()
                  ? "Contradicted: later evidence overturned the all-clear"
                  : "In doubt: later evidence put the all-clear in question";
    };
  }

  private static List<String> lineOf(@Nullable Row row) {
    return row == null
        ? List.of()
        : List.of(
            cells(
                row.rule,
                row.place,
                Times.format(row.fromMs),
                Times.format(row.toMs),
                row.verdict,
                String.join(" ", row.permits)));
  }

  private static String cells(String... texts) {
    return Stream.of(texts)
        .map(ReportPage::escaped)
        .collect(Collectors.joining("<td>", "<tr><td>", ""));
  }

  private static String escaped(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace('\n', ' ').replace('\r', ' ');
  }
}
