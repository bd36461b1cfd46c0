package jigsaw.shard.answer;

import java.util.List;
import java.util.Set;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;

/**
 * The mission so far.
 *
 * @param rules one for each rule, then one for limits
 * @param blockers those that block most places first
 * @param broken on a regional cluster, the places that have had a Violation. Those of other regions
 *     are here alone, and in none of the counts
 * @param limitsBreaches on a regional cluster, some thousands of the counted Violations of limits.
 *     An agent's home and a region where it is a guest may both have the same one
 */
public record MissionStatus(
    List<Rule> rules,
    List<Blocker> blockers,
    List<Shard> shards,
    Latest latest,
    List<Broken> broken,
    List<Verdict> limitsBreaches) {
  public MissionStatus(
      List<Rule> rules, List<Blocker> blockers, List<Shard> shards, Latest latest) {
    this(rules, blockers, shards, latest, List.of(), List.of());
  }

  /**
   * A place's windows that are Violations or contradicted Clears.
   *
   * @param ended how many of them have ended
   * @param now whether they reach the latest window to have ended, or a later one
   */
  public record Broken(int rule, int place, long windows, long ended, boolean now) {
    Broken plus(Broken more) {
      return new Broken(rule, place, windows + more.windows, ended + more.ended, now || more.now);
    }
  }

  /**
   * The runs that reach the latest window to have ended, or a later one. A Violation names one
   * range of each of its agents, and each agent's limits are Clear as far as it is sealed.
   *
   * @param endMs that window's end
   * @param heldRules those whose roll-up of that window waits for a place outside the reader's
   *     focus
   */
  public record Latest(
      long endMs,
      List<Verdict> verdicts,
      List<Verdict.Subject> unavailable,
      Set<Integer> heldRules) {
    public static final Latest NONE = new Latest(0, List.of(), List.of());

    public Latest(long endMs, List<Verdict> verdicts, List<Verdict.Subject> unavailable) {
      this(endMs, verdicts, unavailable, Set.of());
    }
  }

  /**
   * A rule's roll-up over every window that has ended, and any Violation in the present one. Counts
   * are of place-windows; for limits, of agent-windows, which are Clear where sealed.
   *
   * @param lost how many of the unknown ones can never be decided
   * @param contradicted Clears that were proved wrong, which {@code clear} leaves out
   */
  public record Rule(
      int rule,
      Answer answer,
      long clear,
      long violation,
      long unknown,
      long lost,
      long contradicted,
      long unavailable) {}

  /**
   * An agent whose evidence is awaited for windows that have ended, and how many places wait.
   *
   * @param orMore so much of the fleet is silent that not all places were counted
   */
  public record Blocker(int agent, List<Missing> missing, int places, boolean orMore) {}

  /**
   * A shard's health. The numbers mean nothing unless it is available.
   *
   * @param leader a node
   * @param timeMs the shard's own time
   * @param records the length of its feed
   */
  public record Shard(int shard, boolean available, int leader, long timeMs, long records) {
    public static Shard away(int shard) {
      return new Shard(shard, false, -1, 0, 0);
    }
  }
}
