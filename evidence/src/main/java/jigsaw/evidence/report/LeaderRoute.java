package jigsaw.evidence.report;

import java.util.List;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.StripeContext;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.ToShard;

/**
 * A stripe's way to one shard's leader: directly, or through another member if the leader's own
 * link is lost or slow.
 */
final class LeaderRoute {
  /** Reports that make no progress for this long try another way to the leader. */
  static final long DETOUR_AFTER_MS = 500;

  /** Reports that wait this long for a slow leader, whichever way they take, draw a complaint. */
  private static final long COMPLAIN_AFTER_MS = 1000;

  /** Then the direct way gets another chance. */
  private static final long RELAY_FOR_MS = 30_000;

  private static final long TERM_MEMORY_MS = 3000;
  private static final int DIRECT = -1;

  /** What a message from the shard has changed. After a change, what was sent may be lost. */
  enum Change {
    NONE,
    WAY,
    LEADER
  }

  private final StripeContext stripe;
  private final String topic;
  private final String urgentTopic;
  private final String complaintTopic;
  private final MemberLinks links = new MemberLinks();
  private List<Integer> members;
  private int leader;
  private long term;
  private long termHeardMs;

  /** The member through which it reaches the leader, and when it last chose its way. */
  private int relay = DIRECT;

  private long routedMs = Long.MIN_VALUE / 2;

  /** Whether it keeps to a relay until the leader's own link is prompt again. */
  private boolean leaderIsSlow;

  private long leaderSlowMs = Long.MIN_VALUE / 2;

  LeaderRoute(StripeContext stripe, int shard, List<Integer> members) {
    this.stripe = stripe;
    this.members = members;
    topic = ToShard.topic(shard);
    urgentTopic = ToShard.urgentTopic(shard);
    complaintTopic = ToShard.complaintTopic(shard);
    leader = members.getFirst();
  }

  void setMembers(List<Integer> newMembers) {
    members = newMembers;
  }

  int leader() {
    return leader;
  }

  void send(byte[] message) {
    send(leader, topic, message);
  }

  /** Sends on a connection that carries no reports, if all nodes listen to it yet. */
  void sendUrgent(int node, byte[] message) {
    send(node, ToShard.hasUrgentTopic() ? urgentTopic : topic, message);
  }

  /** A member that does not lead answers with the one that does. */
  void sendToOthers(byte[] message) {
    for (int member : members) {
      if (member != leader || relay != DIRECT) {
        stripe.count(Counters.Name.RESENT_BYTES_TO_MISSION_TIER, message.length);
        sendDirectly(member, topic, message);
      }
    }
  }

  /** What is for the leader, or answers it, goes through the relay if there is one. */
  private void send(int node, String onTopic, byte[] message) {
    if (relay != DIRECT && (node == leader || node == relay)) {
      int self = stripe.peers().self();
      sendDirectly(relay, onTopic, new ToShard.Relayed(stripe.index(), self, message).toBytes());
    } else {
      sendDirectly(node, onTopic, message);
    }
  }

  private void sendDirectly(int node, String onTopic, byte[] message) {
    if (stripe.peers().send(node, onTopic, message)) {
      stripe.count(Counters.Name.BYTES_TO_MISSION_TIER, message.length);
    }
  }

  void onAck(int from) {
    if (from == leader && !leaderIsSlow) {
      // The leader answers by the way on which it last heard this stripe.
      relay = DIRECT;
    }
  }

  /** {@code stalled} says that the leader has not answered the reports for too long. */
  Change onLeader(int from, FromShard.Leader news, boolean stalled) {
    long nowMs = stripe.nowMs();
    if (news.node() == FromShard.Leader.NOBODY
        || (news.term() < term && nowMs - termHeardMs < TERM_MEMORY_MS)) {
      return Change.NONE;
    }
    termHeardMs = nowMs;
    if (news.term() != term || news.node() != leader) {
      term = news.term();
      leader = news.node();
      leaderIsSlow = false;
      goVia(DIRECT);
      return Change.LEADER;
    }
    // That member hears both this stripe and the leader.
    return from != leader && from != relay && stalled && nowMs - routedMs > DETOUR_AFTER_MS
        ? goVia(from)
        : Change.NONE;
  }

  Change onEcho(int from, FromShard.Echo echo) {
    long nowMs = stripe.nowMs();
    if (!links.onEcho(from, echo.sentMs(), nowMs)) {
      return Change.NONE;
    }
    if (from == leader) {
      relay = leaderIsSlow ? DIRECT : relay;
      leaderIsSlow = false;
    } else if (links.isSlow(leader, nowMs)) {
      leaderIsSlow = true;
      leaderSlowMs = nowMs;
      if (relay == DIRECT || links.isSlow(relay, nowMs)) {
        return goVia(from);
      }
    }
    return Change.NONE;
  }

  private Change goVia(int member) {
    relay = member;
    routedMs = stripe.nowMs();
    return Change.WAY;
  }

  /** Takes the age of the oldest report that is not committed. */
  void tick(long commitWaitMs) {
    long nowMs = stripe.nowMs();
    if (nowMs - routedMs > RELAY_FOR_MS && !leaderIsSlow) {
      relay = DIRECT;
    }
    if ((leaderIsSlow || commitWaitMs > DETOUR_AFTER_MS) && links.beginRound(nowMs)) {
      byte[] echo = new ToShard.Echo(stripe.index(), nowMs).toBytes();
      members.forEach(member -> sendDirectly(member, topic, echo));
      if (commitWaitMs > COMPLAIN_AFTER_MS && nowMs - leaderSlowMs < commitWaitMs) {
        stripe.peers().send(leader, complaintTopic, new byte[1]);
      }
    }
  }
}
