package jigsaw.operator.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Times;
import jigsaw.operator.report.PlaceTimeline.RuleAndPlace;
import jigsaw.operator.report.PlaceTimeline.Stretch;
import jigsaw.operator.report.ReportOrders.Order;

/**
 * The lines of a web page that accounts for all of a period at some places. It names no agent, and
 * nothing in it depends on when or where it was made, so that several nodes can sign the same page.
 */
public final class ReportPage {
  private static final String OUTSIDE = "Not in force: outside the mission";

  /** Some time with one verdict, in words. */
  private record Run(long fromMs, long toMs, String verdict) {}

  private record Row(Stretch stretch, String verdict) {}

  private final long fromMs;
  private final long toMs;

  /** A place's versions may be in different shards, so all is gathered before any is written. */
  private final Map<RuleAndPlace, List<Run>> runs =
      new TreeMap<>(Comparator.comparing(RuleAndPlace::rule).thenComparing(RuleAndPlace::place));

  /** The period is of whole windows. */
  public ReportPage(long fromMs, long toMs) {
    this.fromMs = fromMs;
    this.toMs = toMs;
  }

  /** {@code scope} says what was asked for. */
  public List<String> head(String mission, String scope) {
    return """
        <!doctype html>
        <html lang="en"><meta charset="utf-8"><title>Signed report of %1$s</title>
        <style>body{font-family:sans-serif;margin:2em}table{border-collapse:collapse}th,td{text-align:left;vertical-align:top;padding:.3em 1em .3em 0;border-bottom:1px solid #ccc}.rows td:nth-child(-n+4),.orders td:nth-child(-n+2){white-space:nowrap}</style>
        <h1>Signed report of %1$s</h1>
        <p>It covers %2$s, from %3$s to %4$s. The <a href="#orders">orders</a> that bore on it and the <a href="#totals">totals</a> follow the verdicts.</p>
        <p><b>This report is the cluster's word.</b> Its nodes have signed it, and it holds none of the robots' own signed logs, as a proof does.
        Check it with <code>jigsaw verify FILE --key KEY</code>, and get that key apart from this file.</p>
        <p>Clear: the rule was kept. Violation: it was broken. Unknown: evidence is missing, so it may have been broken.
        Nothing was judged while a rule was not in force, or outside the mission.
        A permit stands beside the time that it covers. What its holders did then does not count against the rule, then or later.</p>
        <h2>Verdicts</h2><table class="rows"><tr><th>Rule<th>Place<th>From<th>To<th>Verdict<th>Permits<th>Terms
        """
        .formatted(escaped(mission), escaped(scope), Times.format(fromMs), Times.format(toMs))
        .lines()
        .toList();
  }

  /** Gives a place its rows, even if it has no verdict in the period. */
  public void include(String rule, String place) {
    runs.putIfAbsent(new RuleAndPlace(rule, place), new ArrayList<>());
  }

  public void add(Mission mission, Verdict verdict) {
    String rule = mission.rules().get(verdict.rule()).name();
    String place = mission.rules().get(verdict.rule()).places().get(verdict.place()).name();
    List<Run> own = runs.computeIfAbsent(new RuleAndPlace(rule, place), _ -> new ArrayList<>());
    String words = wordsFor(verdict);
    boolean continues =
        !own.isEmpty()
            && own.getLast().toMs == verdict.fromMs()
            && own.getLast().verdict.equals(words);
    own.add(new Run(continues ? own.removeLast().fromMs : verdict.fromMs(), verdict.toMs(), words));
  }

  /**
   * All that follows the head.
   *
   * @param shown the mission or its slices, as far as the reader may see them
   * @param known the slices of all regions, whose other names no reason may give away
   */
  public List<String> body(
      List<Mission> shown, Supplier<List<Mission>> known, ReportOrders.Audit audit) {
    Map<RuleAndPlace, PlaceTimeline> timelines = PlaceTimeline.allOf(shown);
    timelines.keySet().retainAll(runs.keySet());
    List<String> lines = new ArrayList<>();
    TimeTotals totals = new TimeTotals(OUTSIDE);
    runs.forEach(
        (key, own) -> {
          for (Row row :
              rowsOf(own, timelines.getOrDefault(key, new PlaceTimeline(shown.getFirst())))) {
            totals.add(row.verdict, row.stretch.toMs() - row.stretch.fromMs());
            lines.add(lineOf(key, row));
          }
        });
    ReportOrders orders =
        new ReportOrders(
            shown, timelines, fromMs, toMs, audit, own -> new WithheldNames(known, own, true));
    addOrders(orders, lines);
    Set<String> gateways = orders.gatewaysAt(runs.keySet());
    if (!gateways.isEmpty()) {
      lines.add(
          "<h2 id=\"gateways\">Gateways</h2><p>Some robots that could reach these places did not sign their own logs. Those logs were signed by a gateway, from the messages that it received: %s.</p>"
              .formatted(escaped(String.join(", ", gateways))));
    }
    lines.add(
        "<h2 id=\"totals\">Totals</h2><table><tr><th>Verdict<th>Time, added up over rules and places<th>Share of the time within the mission");
    totals.all().forEach(total -> lines.add(cells(total.answer(), total.time(), total.share())));
    lines.add("</table>");
    return lines;
  }

  private List<Row> rowsOf(List<Run> own, PlaceTimeline timeline) {
    List<Row> rows = new ArrayList<>();
    long reachedMs = fromMs;
    for (Run run : own.stream().sorted(Comparator.comparingLong(Run::fromMs)).toList()) {
      addAbsences(timeline.stretches(reachedMs, run.fromMs), rows);
      timeline.stretches(run.fromMs, run.toMs).forEach(one -> add(new Row(one, run.verdict), rows));
      reachedMs = Math.max(reachedMs, run.toMs);
    }
    addAbsences(timeline.stretches(reachedMs, toMs), rows);
    return rows;
  }

  private static void addAbsences(List<Stretch> stretches, List<Row> rows) {
    for (Stretch stretch : stretches) {
      String words =
          switch (stretch.absence()) {
            case OUTSIDE_MISSION -> OUTSIDE;
            case NOT_IN_FORCE -> "Not in force";
            case NOT_SHOWN -> "Not shown: the verdict is another region's";
          };
      add(new Row(stretch, words), rows);
    }
  }

  private static void add(Row next, List<Row> rows) {
    boolean continues =
        !rows.isEmpty()
            && rows.getLast().verdict.equals(next.verdict)
            && rows.getLast().stretch.isContinuedBy(next.stretch);
    rows.add(
        continues
            ? new Row(rows.removeLast().stretch.until(next.stretch.toMs()), next.verdict)
            : next);
  }

  private static String lineOf(RuleAndPlace key, Row row) {
    return cells(
        key.rule(),
        key.place(),
        Times.format(row.stretch.fromMs()),
        Times.format(row.stretch.toMs()),
        row.verdict,
        String.join(" ", row.stretch.permits()),
        row.stretch.terms());
  }

  private void addOrders(ReportOrders orders, List<String> lines) {
    Map<Order, Map<String, List<String>>> places =
        new TreeMap<>(Order.IN_TIME.thenComparing(Order::who));
    for (RuleAndPlace key : runs.keySet()) {
      for (Order order : orders.changing(key)) {
        places
            .computeIfAbsent(order, _ -> new LinkedHashMap<>())
            .computeIfAbsent(key.rule(), _ -> new ArrayList<>())
            .add(key.place());
      }
    }
    orders.aboutAgentsAt(runs.keySet()).forEach(order -> places.put(order, Map.of()));
    lines.add("</table><h2 id=\"orders\">Orders</h2>");
    if (places.isEmpty()) {
      lines.add(
          "<p>No order changed these terms, or was about an agent that could reach these places.</p>");
      return;
    }
    lines.add(
        "<p>They changed these terms, or were about agents that could reach these places. An agent need send no evidence while it is stood down, or once it is retired or lost.</p>");
    lines.add(
        "<table class=\"orders\"><tr><th>Applies from<th>Given at<th>By<th>What it did<th>Reason");
    places.forEach((order, byRule) -> lines.add(lineOf(order, byRule)));
    lines.add("</table>");
  }

  private static String lineOf(Order order, Map<String, List<String>> placesByRule) {
    String where =
        placesByRule.entrySet().stream()
            .map(rule -> rule.getKey() + " at " + String.join(", ", rule.getValue()))
            .collect(Collectors.joining("; "));
    return cells(
        Times.format(order.fromMs()),
        order.at(),
        order.who(),
        order.what() + (where.isEmpty() ? "" : ": " + where),
        order.at().isEmpty() ? "(its entry in the audit log could not be read)" : order.reason());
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

  private static String cells(String... texts) {
    return Stream.of(texts)
        .map(ReportPage::escaped)
        .collect(Collectors.joining("<td>", "<tr><td>", ""));
  }

  private static String escaped(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace('\n', ' ').replace('\r', ' ');
  }
}
