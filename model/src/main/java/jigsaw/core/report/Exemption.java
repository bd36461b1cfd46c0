package jigsaw.core.report;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;
import org.jspecify.annotations.Nullable;

/**
 * Every column of the roster that excuses an unheard agent from some places, or bounds its risk.
 * Other regions hear of it before it widens, and it stops counting once the log disproves it.
 */
public enum Exemption {
  MAX_SPEED,
  SENSOR_RANGE,
  AREA,
  RANGE,
  TAGS,
  KINDS,
  MAX_EMIT,
  MAX_HEIGHT;

  /** Whether the first row allows all that the second does. Both refer to these areas. */
  public static boolean allCover(AgentSpec wide, AgentSpec narrow, List<PlaceSpec> areas) {
    return Arrays.stream(values()).allMatch(column -> column.covers(wide, narrow, areas));
  }

  private boolean covers(AgentSpec wide, AgentSpec narrow, List<PlaceSpec> areas) {
    return switch (this) {
      case MAX_SPEED -> wide.maxSpeedMps() >= narrow.maxSpeedMps();
      case SENSOR_RANGE -> wide.sensorRangeM() >= narrow.sensorRangeM();
      case AREA ->
          wide.area() == AgentSpec.NO_AREA
              || wide.area() == narrow.area()
              || (narrow.area() != AgentSpec.NO_AREA
                  && areas.get(wide.area()).shape().covers(areas.get(narrow.area()).shape()));
      case RANGE -> covers(wide.rangeLimit(), narrow.rangeLimit());
      case TAGS -> wide.tags().containsAll(narrow.tags());
      case KINDS -> wide.kinds().containsAll(narrow.kinds());
      case MAX_EMIT -> wide.maxEmit() >= narrow.maxEmit();
      case MAX_HEIGHT -> wide.maxHeightM() >= narrow.maxHeightM();
    };
  }

  private static boolean covers(@Nullable RangeLimit wide, @Nullable RangeLimit narrow) {
    return wide == null
        || (narrow != null && wide.sharesBaseWith(narrow) && wide.rangeM() >= narrow.rangeM());
  }

  /** What the event shows of this column, or NaN if nothing that a {@link Disproof} keeps. */
  double amountIn(EventView event) {
    return switch (this) {
      case KINDS -> event.type() == EventType.COLLECT ? 1 : Double.NaN;
      case MAX_EMIT -> event.type() == EventType.EMIT ? (double) event.value() : Double.NaN;
      case MAX_HEIGHT -> event.height().aglM();
      // The last sealed fix itself says whether the agent has left these.
      case AREA, RANGE -> Double.NaN;
      // These are measured from that fix, and no event can contradict a tag.
      case MAX_SPEED, SENSOR_RANGE, TAGS -> Double.NaN;
    };
  }

  /** Whether the row allows an event with that amount and kind. */
  boolean allows(AgentSpec row, double amount, String kind, Mission mission) {
    return switch (this) {
      case KINDS -> Unicode.contains(row.kinds(), kind);
      case MAX_EMIT -> amount <= (double) row.maxEmit();
      case MAX_HEIGHT -> amount <= row.maxHeightM() + mission.tolerance().heightM();
      case MAX_SPEED, SENSOR_RANGE, AREA, RANGE, TAGS -> true;
    };
  }

  /** The row, once an event of that kind has disproved this column. An empty kind is any. */
  AgentSpec dropFrom(AgentSpec row, String kind, Mission mission) {
    return switch (this) {
      case KINDS -> {
        Stream<String> seen =
            kind.isEmpty()
                ? mission.rules().stream().flatMap(RuleSpec::namedKinds)
                : Stream.of(kind);
        yield row.withKinds(Stream.concat(row.kinds().stream(), seen).distinct().toList());
      }
      case MAX_EMIT -> row.ableToDoAll(row.kinds());
      case MAX_HEIGHT -> row.withMaxHeight(AgentSpec.ANY_HEIGHT);
      case MAX_SPEED, SENSOR_RANGE, AREA, RANGE, TAGS -> row;
    };
  }
}
