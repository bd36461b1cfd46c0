package jigsaw.operator.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.files.text.Times;
import tools.jackson.databind.JsonNode;

/**
 * Finds the orders behind a change. A stored audit entry says what it did only in words, so this
 * reads the lines that {@code jigsaw.core.change} and the plans write.
 */
final class AuditIndex {
  private static final Pattern VERSION = Pattern.compile("version \\d+( from .*)?");
  private static final Pattern PLAN_HAS_COME = Pattern.compile("plan (\\d{1,18}) has come");
  private static final Pattern ABRIDGED = Pattern.compile("and \\d+ more");
  private static final Pattern APPLIES_FROM =
      Pattern.compile(
          "(?:^version \\d+|: (?:stood down|resumed|lost|retired)) from (\\d{4}-\\d\\d-\\d\\dT[\\d:]{8}Z)");

  /** The lines of one version of the mission, and the entry of the order that asked for it. */
  private record Step(JsonNode order, List<String> lines) {}

  private final Map<String, List<Step>> byTime = new HashMap<>();

  /** Takes the entries as the API gives them, each region's in their order. */
  AuditIndex(List<JsonNode> entries) {
    Map<String, JsonNode> byNumber = new HashMap<>();
    for (JsonNode entry : entries) {
      String region = entry.path("region").asString("") + "#";
      byNumber.put(region + entry.path("revision").asLong(), entry);
      JsonNode author = entry;
      Step step = null;
      for (String line : entry.path("changes").valueStream().map(JsonNode::asString).toList()) {
        Matcher plan = PLAN_HAS_COME.matcher(line);
        if (plan.matches()) {
          author = byNumber.getOrDefault(region + plan.group(1), entry);
        } else if (VERSION.matcher(line).matches()) {
          step = new Step(author, new ArrayList<>());
          author = entry;
        }
        if (step != null) {
          add(step, line);
        }
      }
    }
  }

  private void add(Step step, String line) {
    step.lines.add(line);
    Matcher time = APPLIES_FROM.matcher(line);
    if (time.find()) {
      List<Step> steps = byTime.computeIfAbsent(time.group(1), _ -> new ArrayList<>());
      if (steps.isEmpty() || !steps.getLast().equals(step)) {
        steps.add(step);
      }
    }
  }

  /** Their entries. An order that several regions carried out is given once. */
  List<JsonNode> ordersBehind(MissionChange change) {
    // The cluster's own entries only copy what an order did in another region.
    List<Step> then =
        byTime.getOrDefault(Times.format(change.fromMs()), List.of()).stream()
            .filter(step -> !step.order.path("who").asString().equals("the cluster"))
            .toList();
    List<Step> found =
        then.stream().filter(step -> step.lines.stream().anyMatch(change.isLine())).toList();
    if (found.isEmpty()) {
      // The log keeps only the first lines of a large order.
      found =
          then.stream()
              .filter(step -> ABRIDGED.matcher(step.lines.getLast()).matches())
              .filter(step -> step.order.path("action").asString().equals(change.action()))
              .toList();
    }
    Map<List<JsonNode>, JsonNode> distinct = new LinkedHashMap<>();
    found.forEach(
        step ->
            distinct.putIfAbsent(
                List.of(step.order.path("who"), step.order.path("reason")), step.order));
    return List.copyOf(distinct.values());
  }
}
