package jigsaw.swarm.play;

import java.util.List;
import java.util.stream.IntStream;

/**
 * How the fleet is dealt out. A share is the agents of one thread and spool; agents go round the
 * shares in turn, so a busy squad or a dark region loads them all alike.
 *
 * @param agents those of the portion
 * @param apart how many of the last agents go round a second set of as many shares
 */
record FleetLayout(Portion portion, int agents, int processes, int shares, int apart) {
  /** Smaller shares queue less after a fault. Larger ones wake and sync less, for few cores. */
  private static final int AGENTS_PER_SHARE = 750;

  private static final int MOST_AGENTS_PER_SHARE = 2 * AGENTS_PER_SHARE;

  /** Each process compiles the same code again, which a small machine feels for a minute. */
  private static final int AGENTS_PER_PROCESS = 10 * AGENTS_PER_SHARE;

  /** Two links, and room for those being replaced. */
  private static final double FILES_PER_AGENT = 2.5;

  private static final int FILES_RESERVED = 200;

  FleetLayout(Portion portion, int agents, int processes, int shares) {
    this(portion, agents, processes, shares, 0);
  }

  /**
   * Uses more processes than asked for if they could not open enough files, and never idle ones.
   */
  static FleetLayout of(
      Portion portion, int fleet, int wantedProcesses, long maxOpenFiles, int cores) {
    int agents = portion.sizeIn(fleet);
    long fitting = Math.max(1, (long) ((maxOpenFiles - FILES_RESERVED) / FILES_PER_AGENT));
    long wanted =
        wantedProcesses > 0
            ? Math.max(wantedProcesses, Math.ceilDiv(agents, fitting))
            : Math.ceilDiv(agents, Math.clamp(fitting * 19 / 20, 1, AGENTS_PER_PROCESS));
    int processes = Math.clamp(wanted, 1, Math.max(1, agents));
    int shares =
        Math.clamp(
            cores / 2,
            Math.ceilDiv(agents, MOST_AGENTS_PER_SHARE),
            Math.ceilDiv(agents, AGENTS_PER_SHARE));
    int sharesEach = Math.max(1, Math.ceilDiv(shares, processes));
    return new FleetLayout(portion, agents, processes, processes * sharesEach);
  }

  /**
   * Gives the agents from this one on threads of their own, if there are the cores. Their replay
   * then makes no other agent's lines late, as it would not on real robots.
   */
  FleetLayout withDarkApart(int firstDarkAgent, int cores) {
    int dark = agents - portion.sizeIn(firstDarkAgent);
    boolean fits = cores >= 2 * shares && Math.min(dark, agents - dark) >= shares;
    return fits ? new FleetLayout(portion, agents, processes, shares, dark) : this;
  }

  /** Or -1 for an agent that another machine plays. */
  int shareOf(int agent) {
    if (!portion.holds(agent)) {
      return -1;
    }
    int rank = portion.rankOf(agent);
    return rank < firstApart() ? rank % shares : shares + (rank - firstApart()) % shares;
  }

  /** Its place in {@link #agentsOf} its share. */
  int slotOf(int agent) {
    int rank = portion.rankOf(agent);
    return (rank < firstApart() ? rank : rank - firstApart()) / shares;
  }

  List<Integer> agentsOf(int share) {
    int first = share < shares ? share : firstApart() + share - shares;
    int end = share < shares ? firstApart() : agents;
    return IntStream.iterate(first, rank -> rank < end, rank -> rank + shares)
        .map(portion::agent)
        .boxed()
        .toList();
  }

  List<Integer> sharesOf(int process) {
    int all = apart == 0 ? shares : 2 * shares;
    return IntStream.iterate(process, share -> share < all, share -> share + processes)
        .boxed()
        .toList();
  }

  private int firstApart() {
    return agents - apart;
  }
}
