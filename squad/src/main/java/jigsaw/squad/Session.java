package jigsaw.squad;

import jigsaw.core.log.RangeSet;
import jigsaw.core.report.HotPlaces;
import jigsaw.host.Link;
import jigsaw.wire.agent.Credit;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;

/** One link of an agent that has proved its key: its credit, and what it has yet to be told. */
final class Session {
  /** By lane, how far an agent may be ahead of what has been dealt with. Equal for all agents. */
  private static final int[] WINDOW_BYTES = {16 << 10, 32 << 10};

  /** An agent may begin a frame of this size with one byte of credit. */
  private static final int OVERSHOOT_BYTES = 32 << 10;

  /** An agent that leaves this much unread has stopped reading. */
  private static final long UNREAD_BYTES = 256 << 10;

  final AgentReplica agent;
  final String key;
  long nextPageMs = Long.MIN_VALUE;
  private final StripeContext stripe;
  private final Link link;
  private final int version;
  private final long[] receivedBytes = new long[2];
  private final long[] releasedBytes = new long[2];
  private final long[] grantedBytes = new long[2];
  private Holdings unacknowledged = Holdings.none();
  private long hotRules;
  private long lastFrameMs;
  private long promptUntilMs;
  private boolean open = true;

  Session(StripeContext stripe, AgentReplica agent, Link link, String key, int version) {
    this.version = version;
    this.key = key;
    this.stripe = stripe;
    this.agent = agent;
    this.link = link;
    heard();
  }

  boolean isOpen() {
    return open;
  }

  void heard() {
    lastFrameMs = stripe.nowMs();
    agent.lastHeardMs = stripe.loop().wallMs();
  }

  long silentForMs() {
    return stripe.nowMs() - lastFrameMs;
  }

  void welcome() {
    bePrompt();
    send(new ToAgent.Welcome(version, stripe.loop().wallMs(), grant()));
  }

  void pong(FromAgent.Ping ping) {
    long clusterMs = ToAgent.Pong.NO_TIME;
    if (ping.wallMs() != ToAgent.Pong.NO_TIME) {
      clusterMs = stripe.loop().wallMs();
      agent.clockOffsetMs = ping.wallMs() - clusterMs;
    }
    send(new ToAgent.Pong(clusterMs));
  }

  void bePrompt() {
    promptUntilMs = stripe.nowMs() + ToAgent.Ack.PROMPT_MS;
  }

  boolean takesHeldAcks(long nowMs) {
    return version > 1 && nowMs >= promptUntilMs;
  }

  /** A standby link is told only of other nodes, and one that is busy only of this node. */
  void nudge(int node, long nowMs) {
    boolean everUsed = receivedBytes[Lane.LIVE.ordinal()] > 0;
    boolean busy = nowMs >= promptUntilMs && nowMs - lastFrameMs < ToAgent.Ack.HOLD_MS;
    if (version > 1 && (node == stripe.peers().self() ? everUsed : !busy)) {
      send(new ToAgent.Nudge(node));
    }
  }

  /** Counts a frame against its lane's credit; false if there was none for it. */
  boolean spend(Lane lane, int bytes) {
    int index = lane.ordinal();
    boolean covered = receivedBytes[index] < grantedBytes[index] && bytes <= OVERSHOOT_BYTES;
    receivedBytes[index] += bytes;
    return covered;
  }

  /** Frees a frame's credit; true if the agent may soon run out unless it is told. */
  boolean release(Lane lane, int bytes) {
    int index = lane.ordinal();
    releasedBytes[index] += bytes;
    return grantedBytes[index] - receivedBytes[index] < WINDOW_BYTES[index] / 2;
  }

  private Credit grant() {
    for (int lane = 0; lane < grantedBytes.length; lane++) {
      grantedBytes[lane] = releasedBytes[lane] + WINDOW_BYTES[lane];
    }
    return new Credit(grantedBytes[Lane.LIVE.ordinal()], grantedBytes[Lane.REPLAY.ordinal()]);
  }

  void noteDurable(Log log, long first, long last) {
    unacknowledged.of(log).add(first, last);
  }

  void acknowledge() {
    send(new ToAgent.Ack(unacknowledged.events(), unacknowledged.windows(), grant()));
    unacknowledged = Holdings.none();
  }

  void reject(ToAgent.Reject.Cause cause, Log log, RangeSet numbers) {
    Holdings rejected = Holdings.none();
    rejected.of(log).addAll(numbers);
    send(new ToAgent.Reject(cause, rejected.events(), rejected.windows(), stripe.loop().wallMs()));
  }

  boolean isHinted() {
    return hotRules != 0;
  }

  /** Tells an agent that uses this link which rules are near their limit where it is. */
  void hint(HotPlaces hot) {
    if (receivedBytes[Lane.LIVE.ordinal()] > 0 && !agent.squad.dropped) {
      long rules = agent.squad.positions.hotRules(agent.index, hot);
      if (rules != hotRules) {
        hotRules = rules;
        send(new ToAgent.Hint(rules));
      }
    }
  }

  void send(ToAgent message) {
    if (link.queuedBytes() > UNREAD_BYTES) {
      close();
    } else if (open) {
      link.send(message.encode());
    }
  }

  void refuse(ToAgent.Refused.Cause cause, String detail) {
    if (open) {
      stripe.count(Counters.Name.LINKS_REFUSED, 1);
      send(new ToAgent.Refused(cause, detail));
      close();
    }
  }

  void close() {
    if (open) {
      open = false;
      link.close();
    }
  }
}
