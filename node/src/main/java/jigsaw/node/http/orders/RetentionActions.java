package jigsaw.node.http.orders;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.RetentionSetting;
import jigsaw.files.text.Durations;
import jigsaw.files.text.Values;
import jigsaw.node.http.request.JsonFields;
import tools.jackson.databind.JsonNode;

/** Reads the order that sets retention. */
public final class RetentionActions {
  private static final String FOR_EVER = "forever";
  private static final long SHORTEST_MS = 1000;

  private RetentionActions() {}

  static void addTo(Map<String, AdminEndpoints.Action> actions) {
    actions.put("retention-set", AdminActions.of(RetentionActions::set, "keep"));
  }

  public static String describe(OptionalLong keepMs) {
    return keepMs.isPresent() ? Durations.format(keepMs.getAsLong()) : FOR_EVER;
  }

  private static Administration.Change set(JsonNode body) {
    String keep = JsonFields.text(body, "keep");
    OptionalLong keepMs =
        keep.equals(FOR_EVER)
            ? OptionalLong.empty()
            : OptionalLong.of(Durations.parse(Values.withOneReading(keep)));
    if (keepMs.orElse(SHORTEST_MS) < SHORTEST_MS) {
      throw new IllegalArgumentException("'keep' must be 1s or more, or 'forever'");
    }
    return (current, nowMs) -> {
      List<String> changes = new ArrayList<>();
      changes.add(
          "~ retention: " + describe(RetentionSetting.keepMs(current)) + " -> " + describe(keepMs));
      keepMs.ifPresent(
          ms ->
              changes.add(
                  "evidence that arrived before %s is deleted for good, unless a verdict needs it"
                      .formatted(Instant.ofEpochMilli(nowMs - ms))));
      return new Outcome(RetentionSetting.with(current, keepMs), changes);
    };
  }
}
