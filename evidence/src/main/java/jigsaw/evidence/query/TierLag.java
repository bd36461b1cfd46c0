package jigsaw.evidence.query;

/**
 * How far one tier is behind with this node's work.
 *
 * @param tier {@link #SQUADS}, or {@link #ofShard}
 * @param behindMs how long work waits for it, or 0 while it keeps up
 * @param waiting the events that connected agents still owe the squads, or the facts and seals that
 *     the shard has yet to commit. It is 0 while the tier keeps up
 * @param catchUpMs how long that will take at the present rate, or {@link #NEVER}
 */
public record TierLag(String tier, long behindMs, long waiting, long catchUpMs) {
  public static final String SQUADS = "squads";

  /** The backlog is not shrinking. */
  public static final long NEVER = Long.MAX_VALUE;

  public static String ofShard(int shard) {
    return "shard-" + shard;
  }

  /** That of two stripes together. */
  TierLag plus(TierLag other) {
    return new TierLag(
        tier,
        Math.max(behindMs, other.behindMs),
        waiting + other.waiting,
        Math.max(catchUpMs, other.catchUpMs));
  }
}
