package jigsaw.core.spec;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import org.jspecify.annotations.Nullable;

/** One agent's roster rows over time. Its squad, region and limits can all change. */
public record RosterHistory(AgentSpec latest, ServicePeriod service) {

  public String firstSquad() {
    return rowAt(Long.MIN_VALUE).spec().squad();
  }

  /** When its latest row came into force, or 0. */
  public long amendedMs() {
    return service.earlierRows().isEmpty() ? 0 : service.earlierRows().getLast().untilMs();
  }

  public AgentSpec at(long timeMs) {
    return hasOneRow() ? latest : rowAt(timeMs).spec();
  }

  /** The row in force then. Its range is measured from where the agent last resumed. */
  public ServicePeriod.Row rowAt(long timeMs) {
    ServicePeriod.Row stated = statedAt(timeMs);
    RangeLimit rangeLimit = stated.spec().rangeLimit();
    StandDowns standDowns = service.standDowns();
    if (rangeLimit == null || standDowns.isEmpty()) {
      return stated;
    }
    StandDown last = standDowns.overBy(timeMs);
    return new ServicePeriod.Row(
        last == null ? stated.spec() : stated.spec().withRangeLimit(rangeLimit.around(last.base())),
        Math.min(stated.untilMs(), standDowns.servesFromMs(standDowns.promiseEndMs(timeMs))));
  }

  /** Every row that {@link #rowAt} gives, in order. */
  public List<ServicePeriod.Row> rows() {
    List<ServicePeriod.Row> rows = new ArrayList<>(List.of(rowAt(Long.MIN_VALUE)));
    while (rows.getLast().untilMs() < Mission.NO_END) {
      rows.add(rowAt(rows.getLast().untilMs()));
    }
    return rows;
  }

  private boolean hasOneRow() {
    return service.earlierRows().isEmpty()
        && (latest.rangeLimit() == null || service.standDowns().isEmpty());
  }

  /** The row as a roster states it. */
  public ServicePeriod.Row statedAt(long timeMs) {
    for (ServicePeriod.Row row : service.earlierRows()) {
      if (timeMs < row.untilMs()) {
        return row;
      }
    }
    return new ServicePeriod.Row(latest, Mission.NO_END);
  }

  /** Limits that allow all that any row from that time on allows. */
  public AgentSpec loosestSince(long timeMs) {
    return loosestDuring(timeMs, Event.MAX_TIME_MS);
  }

  /** The limits that bound what it did after being sealed through a time, from its last fix. */
  public AgentSpec loosestSince(long timeMs, @Nullable Fix anchor) {
    return loosestSince(anchor == null ? timeMs : Math.min(timeMs, anchor.timeMs()));
  }

  /** The same, up to the end of that time's serving period. */
  public AgentSpec loosestInServingPeriod(long timeMs, @Nullable Fix anchor) {
    return loosestDuring(
        anchor == null ? timeMs : Math.min(timeMs, anchor.timeMs()),
        service.standDowns().nextFromMs(timeMs) - 1);
  }

  public AgentSpec loosestDuring(long fromMs, long throughMs) {
    if (hasOneRow()) {
      return latest;
    }
    ServicePeriod.Row row = rowAt(fromMs);
    AgentSpec loosest = row.spec();
    while (row.untilMs() <= Math.min(throughMs, Event.MAX_TIME_MS)) {
      row = rowAt(row.untilMs());
      loosest = looser(loosest, row.spec());
    }
    return loosest;
  }

  /** How far it could go between those times, at the top speed that was in force at each moment. */
  public double furthestM(long fromMs, long toMs) {
    double metres = 0;
    for (long atMs = fromMs; atMs < toMs; ) {
      ServicePeriod.Row row = rowAt(atMs);
      long untilMs = Math.min(toMs, row.untilMs());
      metres += row.spec().maxSpeedMps() * (double) (untilMs - atMs) / 1000;
      atMs = untilMs;
    }
    return metres;
  }

  /** The first row, with limits that allow all that either does. */
  public static AgentSpec looser(AgentSpec one, AgentSpec other) {
    return new AgentSpec(
        one.name(),
        one.squad(),
        one.region(),
        one.start(),
        Math.max(one.maxSpeedMps(), other.maxSpeedMps()),
        Stream.concat(one.kinds().stream(), other.kinds().stream()).distinct().toList(),
        Math.max(one.sensorRangeM(), other.sensorRangeM()),
        Math.max(one.maxEmit(), other.maxEmit()),
        one.area() == other.area() ? one.area() : AgentSpec.NO_AREA,
        one.key(),
        looser(one.rangeLimit(), other.rangeLimit()),
        Stream.concat(one.tags().stream(), other.tags().stream()).distinct().toList(),
        Math.max(one.maxHeightM(), other.maxHeightM()),
        one.gateway());
  }

  private static @Nullable RangeLimit looser(@Nullable RangeLimit one, @Nullable RangeLimit other) {
    if (one == null || other == null || !one.sharesBaseWith(other)) {
      return null;
    }
    return one.rangeM() >= other.rangeM() ? one : other;
  }
}
