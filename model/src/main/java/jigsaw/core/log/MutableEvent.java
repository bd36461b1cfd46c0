package jigsaw.core.log;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Room for one event at a time. It keeps what the rules and the limits read, so a label and a site
 * only for a collect, a blind, and another type whose name is asked for.
 */
public final class MutableEvent implements EventView {
  private static final int COLLECT = EventType.COLLECT.ordinal();
  private static final int BLIND = EventType.BLIND.ordinal();

  private long seq;
  private long timeMs;
  private long value;
  private int latE7;
  private int lonE7;

  /** An ordinal, since storing a reference makes work for the collector. */
  private int type;

  private String label = "";
  private String site = "";

  /** Whether {@link #extra} is this event's. Most have none, and then store no reference. */
  private boolean hasExtra;

  private String extra = "";

  /** Read from the other fields when it is first asked for. */
  private @Nullable Height height;

  private @Nullable Map<String, String> fields;
  private boolean hasTexts;

  /** Whether it has never been set. */
  public boolean isEmpty() {
    return seq == 0;
  }

  /** As {@link jigsaw.core.rule.Track#prefetch}. */
  public long prefetch() {
    return seq + type;
  }

  public MutableEvent set(EventView event) {
    set(event.seq(), event.timeMs(), event.type(), event.latE7(), event.lonE7(), event.value());
    hasTexts = type == COLLECT || type == BLIND;
    if (hasTexts) {
      label = event.label();
      site = event.site();
    }
    hasExtra = !event.extra().isEmpty();
    if (hasExtra) {
      extra = event.extra();
      fields = null;
      height = null;
    }
    return this;
  }

  void set(EventReader event, boolean named) {
    set(event.seq(), event.timeMs(), event.type(), event.latE7(), event.lonE7(), event.value());

    hasTexts = named || type == COLLECT || type == BLIND;
    if (hasTexts) {
      label = event.text(0);
      site = event.text(1);
    }
    hasExtra = event.mayHaveExtra();
    if (hasExtra) {
      extra = event.text(2);
      fields = null;
      height = null;
    }
  }

  private void set(long newSeq, long newMs, EventType newType, int lat, int lon, long newValue) {
    seq = newSeq;
    timeMs = newMs;
    type = newType.ordinal();
    latE7 = lat;
    lonE7 = lon;
    value = newValue;
  }

  @Override
  public long seq() {
    return seq;
  }

  @Override
  public long timeMs() {
    return timeMs;
  }

  @Override
  public EventType type() {
    return EventCodec.typeOf(type);
  }

  @Override
  public int latE7() {
    return latE7;
  }

  @Override
  public int lonE7() {
    return lonE7;
  }

  @Override
  public long value() {
    return value;
  }

  @Override
  public String label() {
    return hasTexts ? label : "";
  }

  @Override
  public String site() {
    return hasTexts ? site : "";
  }

  @Override
  public boolean isRepeatedFix() {
    return hasExtra
        && (type() == EventType.POSITION || type() == EventType.OFF)
        && Event.saysStill(extra);
  }

  @Override
  public Event toEvent() {
    return new Event(seq, timeMs, type(), latE7, lonE7, value, label(), site(), extra());
  }

  @Override
  public String extra() {
    return hasExtra ? extra : "";
  }

  @Override
  public Height height() {
    if (!hasExtra) {
      return Height.UNKNOWN;
    }
    if (height == null) {
      height = Height.in(extra);
    }
    return height;
  }

  @Override
  public Map<String, String> fields() {
    if (!hasExtra) {
      return Map.of();
    }
    if (fields == null) {
      fields = EventFields.of(extra);
    }
    return fields;
  }
}
