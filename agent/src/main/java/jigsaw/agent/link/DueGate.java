package jigsaw.agent.link;

import jigsaw.core.log.EventBatch;
import jigsaw.core.spec.Mission;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/** After a node has rejected input as future-dated, holds back what its clock has not reached. */
final class DueGate {
  /** The node's clock may be the wrong one, or be corrected, so it is asked again after this. */
  private static final long VALID_MS = 5000;

  private final Loop loop;
  private final Mission mission;
  private long validUntilMs = Long.MIN_VALUE;
  private long nodeOffsetMs;

  DueGate(Loop loop, Mission mission) {
    this.loop = loop;
    this.mission = mission;
  }

  void rejectedAt(long nodeWallMs) {
    long nowMs = Alarm.nowMs(loop);
    nodeOffsetMs = nodeWallMs - nowMs;
    validUntilMs = nowMs + VALID_MS;
  }

  boolean holding() {
    return validUntilMs != Long.MIN_VALUE && dueThroughMs() != Long.MAX_VALUE;
  }

  boolean hasEverHeld() {
    return validUntilMs != Long.MIN_VALUE;
  }

  boolean windowDue(long window) {
    return mission.endOf(window) <= dueThroughMs();
  }

  /** The batch's first events, as far as they are due; null if none is. */
  @Nullable EventBatch duePart(EventBatch batch) {
    long dueThroughMs = dueThroughMs();
    if (dueThroughMs == Long.MAX_VALUE) {
      return batch;
    }
    int count = batch.events().size();
    while (count > 0 && batch.events().get(count - 1).timeMs() > dueThroughMs) {
      count--;
    }
    return count == 0 ? null : batch.slice(batch.firstSeq(), batch.firstSeq() + count - 1);
  }

  private long dueThroughMs() {
    long nowMs = Alarm.nowMs(loop);
    return nowMs < validUntilMs ? nowMs + nodeOffsetMs : Long.MAX_VALUE;
  }
}
