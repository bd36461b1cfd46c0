package jigsaw.wire;

/** The times that depend on each other across modules, and how. */
public final class Timings {
  /** How long a node may hold the acknowledgement of routine frames, to merge it with the next. */
  public static final long ACK_HOLD_MS = 1000;

  /** For this long after a Hello or a Ping, a node that keeps up holds no acknowledgement. */
  public static final long ACK_PROMPT_MS = 3000;

  /** How long routine events may take to become durable. */
  public static final long ROUTINE_ACK_MS = 350;

  /** How long an agent waits for an urgent frame's acknowledgement, on a short link. */
  public static final long URGENT_ACK_MS = 100;

  /** How long an agent waits for a pong. It outlasts TCP's resending of one lost packet. */
  public static final long PONG_MS = 400;

  /** A link that owes acknowledgements, and gives none for this long, has stalled. */
  public static final long STALL_MS = 5000;

  public static final long AGENT_HEARTBEAT_MS = 7000;

  /** The same for a standby while all is well. Each ping wakes its node, for one answer. */
  public static final long STANDBY_HEARTBEAT_MS = 20_000;

  /** An agent's link that has been silent for this long is a standby, or is jammed. */
  public static final long LINK_UNUSED_MS = 10_000;

  /** How often an agent pings a link that does not answer. */
  public static final long PROBE_INTERVAL_MS = 2000;

  /** A node closes an agent's link that has been silent for this long. */
  public static final long LINK_IDLE_MS = 30_000;

  /** A node whose live frames wait for longer is behind. */
  public static final long BEHIND_MS = 125;

  /** A node names the same silent peer to its agents again no sooner than this. */
  public static final long ACCUSE_AGAIN_MS = 8000;

  /** The least lag that a node that is behind reports. */
  public static final long LEAST_LAG_MS = 2 * BEHIND_MS;

  /** The most lag that a node admits to, and so the most by which agents stretch their waits. */
  public static final long MOST_LAG_MS = 2000;

  /** A replica that was left gets its agents back over one to two times this, once it is well. */
  public static final long HOLD_DOWN_MS = 12_000;

  /**
   * A standby gets urgent frames in place of the active link once it has been good for this long.
   */
  public static final long STANDBY_TRIAL_MS = 6000;

  /** An agent with one link calls a standby within this. */
  public static final long STANDBY_SPREAD_MS = 4000;

  /** The same after a node has closed a link. If it died, thousands of agents call. */
  public static final long BROKEN_SPREAD_MS = 10_000;

  /** After calling a replica for this long in vain, an agent calls the next one as well. */
  public static final long NEXT_CALL_MS = 1500;

  /** The same, if that replica has taken the call and the handshake is under way. */
  public static final long NEXT_HANDSHAKE_MS = 3000;

  /** The same after both replicas were down, when the whole fleet is queued at their ports. */
  public static final long QUEUED_HANDSHAKE_MS = 10_000;

  /** An agent that no replica answers asks another node every one to two times this. */
  public static final long SEARCH_PAUSE_MS = 2000;

  /** A stripe's tick, by which it notices what is late. */
  public static final long STRIPE_TICK_MS = 25;

  /** A stripe syncs and replicates routine batches together, once in each round. */
  public static final long STRIPE_ROUND_MS = 4 * STRIPE_TICK_MS;

  /**
   * How often a stripe reads its polled links. An agent's word that a link must no longer be polled
   * waits that long too, so it is less than a round.
   */
  public static final long POLL_MS = 2 * STRIPE_TICK_MS;

  /** A routine frame is durable within this, unless the nodes are far apart or behind. */
  public static final long ROUTINE_DURABLE_MS = STRIPE_ROUND_MS + STRIPE_TICK_MS;

  /** An urgent batch that is not durable by then goes to the second partner too. */
  public static final long HEDGE_MS = 3;

  /**
   * The same if the first is the primary. No Violation can do without that, so the second only
   * keeps the agent from giving up.
   */
  public static final long PRIMARY_HEDGE_MS = 30;

  /** A partner that owes a stream an answer is probed this often. */
  public static final long STREAM_PROBE_MS = 50;

  /** A live stream that is silent for this long may have lost its sender. */
  public static final long STREAM_SILENCE_MS = 150;

  /** A partner that has answered nothing for this long is not awaited for batches as old. */
  public static final long PARTNER_PATIENCE_MS = 4000;

  /** How often a stripe sends its peers a heartbeat, with its status. */
  public static final long PEER_HEARTBEAT_MS = 2 * STRIPE_TICK_MS;

  /**
   * A peer that is not heard for this long is <i>silent</i>. Others then do its work as well: a
   * standby takes over, agents are told, and logs are compared.
   */
  public static final long SILENT_MS = 5 * STRIPE_TICK_MS;

  /**
   * A peer, a shard or a pinged link that is not heard for this long is <i>dead</i>, and nothing
   * waits for it any more.
   */
  public static final long DEAD_MS = 1000;

  /** A busy loop or disk holds a stripe up for this long. One that is no later is prompt. */
  public static final long USUAL_DELAY_MS = 50;

  /** A replica whose syncs take longer than this has a slow disk. */
  public static final long SLOW_SYNC_MS = 100;

  /** A replica's reports are slow if they take this much longer than twice a standby's own. */
  public static final long SLOW_COMMIT_MS = 1500;

  /** A peer's link is slow if its round trip is this much longer than twice the quickest. */
  public static final long SLOW_ROUND_TRIP_MS = 1000;

  /** A standby that is held up itself gives a peer more time, but no more than this. */
  public static final long MOST_GRACE_MS = DEAD_MS;

  /** It gives this much where either is far behind, as a takeover would add to the load. */
  public static final long BEHIND_GRACE_MS = MOST_LAG_MS;

  /** A standby that is far behind lets a peer's reports stall for this long. So do its own. */
  public static final long BEHIND_STALL_MS = 20_000;

  /** A standby leaves this long to each healthy one that ranks above it. */
  public static final long TAKEOVER_TURN_MS = 3 * STRIPE_TICK_MS;

  /** A replica may take this long to reconcile, as all do after a start. */
  public static final long RECONCILE_MS = 1000;

  /** How long a peer may take to make itself heard after a stripe has learned of it. */
  public static final long INTRODUCTION_MS = 3000;

  /** How long a peer must have been healthy before a squad is left to it again. */
  public static final long PROBATION_MS = 5000;

  /** How long routine facts gather. They are reported one tick after the end of each round. */
  public static final long REPORT_BATCH_MS = STRIPE_ROUND_MS;

  /** How often a shard's leader says what is hot, if nothing changes. */
  public static final long HOT_REFRESH_MS = 90;

  /** With no newer word of what is hot, a fact that is held back could complete a Violation. */
  public static final long HOT_LIFE_MS = 220;

  /** A crowd that stays is proved anew by a window's first events, which markers must not delay. */
  public static final long MARKER_LEAST_DELAY_MS = 100;

  /** An agent keeps to this until a node tells it of a wider spread. */
  public static final long LEAST_MARKER_SPREAD_MS = 500;

  /** The Clears follow the last marker, and are due 2 s after the window's end. */
  public static final long MOST_MARKER_SPREAD_MS = 1000;

  private static final long MARKERS_PER_MS = 15;

  /** Whatever could complete a Violation leaves each tier within this. */
  private static final long TIER_BOUND_MS = 250;

  /** A Violation is shown within this. */
  private static final long PROMISED_WAIT_MS = 5000;

  static {
    require(2 * PEER_HEARTBEAT_MS < SILENT_MS, "one lost heartbeat is no takeover");
    require(PEER_HEARTBEAT_MS < TAKEOVER_TURN_MS, "a standby hears that another has taken over");
    require(USUAL_DELAY_MS < SLOW_SYNC_MS, "a usual delay is no slow disk");
    require(SLOW_SYNC_MS < BEHIND_MS, "a slow disk is known before it counts as load");
    require(DEAD_MS < SLOW_COMMIT_MS, "a shard that has lost its leader makes no replica slow");
    require(
        SILENT_MS + BEHIND_GRACE_MS + TAKEOVER_TURN_MS + RECONCILE_MS < PROMISED_WAIT_MS,
        "a dead replica's squads are taken over in time, whatever the load");
    require(PROBATION_MS < HOLD_DOWN_MS, "a primary can have its squads back before its agents");
    require(STRIPE_ROUND_MS + REPORT_BATCH_MS < TIER_BOUND_MS, "a routine fact leaves in time");
    require(STRIPE_ROUND_MS % POLL_MS == 0, "the polled links are read just before a round ends");
    require(POLL_MS + PRIMARY_HEDGE_MS < URGENT_ACK_MS, "the end of polling is no failure");
    require(2 * HOT_REFRESH_MS < HOT_LIFE_MS, "one word of what is hot may be lost");
    require(HOT_LIFE_MS + STRIPE_TICK_MS < TIER_BOUND_MS, "a fact held back leaves in time");
    require(
        2 * PRIMARY_HEDGE_MS < URGENT_ACK_MS,
        "a node tries both partners before its agent gives up");
    require(ROUTINE_DURABLE_MS + STREAM_PROBE_MS < ROUTINE_ACK_MS, "a lost block is no failure");
    require(2 * STREAM_PROBE_MS + STRIPE_TICK_MS < STREAM_SILENCE_MS, "one probe may be lost");
    require(PARTNER_PATIENCE_MS < STALL_MS, "a node refuses a link before its agent sees a stall");
    require(ACK_HOLD_MS + ROUTINE_ACK_MS + MOST_LAG_MS < STALL_MS, "late comes before stalled");
    require(URGENT_ACK_MS < PONG_MS && PONG_MS < DEAD_MS, "suspect comes before failed");
    require(PROBE_INTERVAL_MS < AGENT_HEARTBEAT_MS, "a suspect link is asked more often");
    require(3 * AGENT_HEARTBEAT_MS < LINK_IDLE_MS, "a quiet link outlives two late heartbeats");
    require(STANDBY_HEARTBEAT_MS + STALL_MS < LINK_IDLE_MS, "a standby outlives a late heartbeat");
    require(
        AGENT_HEARTBEAT_MS + ACK_HOLD_MS < LINK_UNUSED_MS && LINK_UNUSED_MS < STANDBY_HEARTBEAT_MS,
        "a standby can be told from a quiet agent's active link");
    require(ACCUSE_AGAIN_MS < HOLD_DOWN_MS, "a peer can be named again before agents return");
    require(BROKEN_SPREAD_MS < HOLD_DOWN_MS, "agents have a standby before they move again");
  }

  private Timings() {}

  /**
   * A fleet's markers fall due together, so they are sent over this long, after the least delay.
   */
  public static long markerSpreadMs(int agents, long windowMs) {
    long wantedMs = Math.min(agents / MARKERS_PER_MS, windowMs / 4);
    return Math.clamp(wantedMs, LEAST_MARKER_SPREAD_MS, MOST_MARKER_SPREAD_MS);
  }

  private static void require(boolean holds, String relation) {
    if (!holds) {
      throw new AssertionError("the timings no longer ensure that " + relation);
    }
  }
}
