package jigsaw.swarm.bench;

import java.util.List;
import jigsaw.core.verdict.Verdict;

/** Tells a monitor that is still catching up from one that is stuck. */
final class SettlingWatch {
  private final long patienceMs;
  private long progressMs;
  private long leastOpenMs = Long.MAX_VALUE;

  SettlingWatch(long patienceMs, long nowMs) {
    this.patienceMs = patienceMs;
    progressMs = nowMs;
  }

  /** Only less open time than ever before is progress, so the wait has an end. */
  void see(List<Verdict> open, long nowMs) {
    long openMs = open.stream().mapToLong(one -> one.toMs() - one.fromMs()).sum();
    if (openMs < leastOpenMs) {
      leastOpenMs = openMs;
      progressMs = nowMs;
    }
  }

  boolean isOver(long nowMs) {
    return leastOpenMs == 0 || nowMs - progressMs > patienceMs;
  }
}
