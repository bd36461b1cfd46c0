package jigsaw.swarm.play;

import java.util.List;
import java.util.stream.IntStream;

/**
 * How the fleet is dealt out. A share is the agents of one thread and spool; agents go round the
 * shares in turn, so a busy squad or a dark region loads them all alike.
 */
record Layout(int agents, int processes, int shares) {
  private static final int AGENTS_PER_SHARE = 750;

  /** Each process compiles the same code again, which a small machine feels for a minute. */
  private static final int AGENTS_PER_PROCESS = 3 * AGENTS_PER_SHARE;

  /** Two links of three sockets each, the proxy's included, and room for those being replaced. */
  private static final double FILES_PER_AGENT = 6.5;

  private static final int FILES_RESERVED = 200;

  /**
   * Uses more processes than asked for if they could not open enough files, and never idle ones.
   */
  static Layout of(int agents, int wantedProcesses, long maxOpenFiles) {
    long fitting = Math.max(1, (long) ((maxOpenFiles - FILES_RESERVED) / FILES_PER_AGENT));
    long wanted =
        wantedProcesses > 0
            ? Math.max(wantedProcesses, Math.ceilDiv(agents, fitting))
            : Math.ceilDiv(agents, Math.clamp(fitting * 2 / 3, 1, AGENTS_PER_PROCESS));
    int processes = Math.clamp(wanted, 1, Math.max(1, agents));
    int sharesEach = Math.max(1, Math.ceilDiv(agents, processes * AGENTS_PER_SHARE));
    return new Layout(agents, processes, processes * sharesEach);
  }

  int shareOf(int agent) {
    return agent % shares;
  }

  List<Integer> agentsOf(int share) {
    return IntStream.iterate(share, agent -> agent < agents, agent -> agent + shares)
        .boxed()
        .toList();
  }

  List<Integer> sharesOf(int process) {
    return IntStream.iterate(process, share -> share < shares, share -> share + processes)
        .boxed()
        .toList();
  }
}
