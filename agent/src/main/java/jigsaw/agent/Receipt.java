package jigsaw.agent;

import jigsaw.agent.news.WouldBreak;
import org.jspecify.annotations.Nullable;

/**
 * What became of a line.
 *
 * @param seq the number of its event, or 0 if it gave none. While the event waits for the cluster's
 *     time or for another source, the number is a forecast: others may yet be put before it
 * @param undated its time is not known within the tolerance, so its event is a blind that quotes it
 * @param refusal why it is not recorded, or null. If it told of an action, doubt is recorded
 *     instead
 * @param wouldBreak set if it was given {@linkplain Line#unlessBreach unless it breaks a rule}, and
 *     is refused for that. This refusal is no doubt
 */
public record Receipt(
    long seq,
    boolean repeat,
    boolean undated,
    @Nullable String refusal,
    @Nullable WouldBreak wouldBreak) {
  static final Receipt NOTED = of(0);
  static final Receipt REPEAT = new Receipt(0, true, false, null);
  static final Receipt FULL = refused("the spool is full or has failed");
  static final Receipt SLOW = refused("the disk has not synced it in 30 s; it may still be stored");

  public Receipt(long seq, boolean repeat, boolean undated, @Nullable String refusal) {
    this(seq, repeat, undated, refusal, null);
  }

  public static Receipt of(WouldBreak breach) {
    String cause = "it would break %s at %s".formatted(breach.rule(), breach.place());
    return new Receipt(0, false, false, cause, breach);
  }

  /** Whether it was refused for now, and may be given again. */
  public boolean mayRetry() {
    return equals(FULL) || equals(SLOW);
  }

  public static Receipt of(long seq) {
    return new Receipt(seq, false, false, null);
  }

  static Receipt undated(long seq) {
    return new Receipt(seq, false, true, null);
  }

  static Receipt refused(String cause) {
    return new Receipt(0, false, false, cause);
  }
}
