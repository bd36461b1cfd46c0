package jigsaw.core.log;

/**
 * Room for one event at a time. It keeps what the rules and the limits read, so no extra fields,
 * and texts only for a collect or a blind.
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

  private boolean repeatedFix;
  private String label = "";
  private String site = "";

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
    repeatedFix = event.isRepeatedFix();
    if (hasTexts()) {
      label = event.label();
      site = event.site();
    }
    return this;
  }

  void set(EventReader event) {
    set(event.seq(), event.timeMs(), event.type(), event.latE7(), event.lonE7(), event.value());
    repeatedFix = event.isRepeatedFix();
    if (hasTexts()) {
      label = event.text(0);
      site = event.text(1);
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

  private boolean hasTexts() {
    return type == COLLECT || type == BLIND;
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
    return hasTexts() ? label : "";
  }

  @Override
  public String site() {
    return hasTexts() ? site : "";
  }

  @Override
  public boolean isRepeatedFix() {
    return repeatedFix;
  }

  @Override
  public Event toEvent() {
    return new Event(seq, timeMs, type(), latE7, lonE7, value, label(), site(), "");
  }
}
