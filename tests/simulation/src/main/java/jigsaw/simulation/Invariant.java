package jigsaw.simulation;

/** What must hold in every run: the contract's five promises and the design's fixed points. */
public enum Invariant {
  /**
   * Promise 1: whatever is acknowledged has been synced on two machines. For a marker whose window
   * has expired, the later one that sealed it has.
   */
  ACKNOWLEDGED_IS_DURABLE,
  /** Promise 1: no answer about evidence skips, repeats or alters an acknowledged event. */
  ACKNOWLEDGED_SURVIVES,
  /** Promise 2: a Clear is true, and no agent that could reach its place was unsealed. */
  CLEAR_IS_COMPLETE,
  /** Promise 2: an Unknown names its blockers, and only them. */
  UNKNOWN_NAMES_BLOCKERS,
  /** Promise 3: no reader is shown a state older than one that any reader has been shown. */
  VERDICT_IS_FINAL,
  /** Promise 3: all readers find the same record at each position of the feed, and skip none. */
  FEED_IS_WRITTEN_ONCE,
  /** Promise 4: a Violation is true, and the events that it names were durable and prove it. */
  VIOLATION_IS_PROVED,
  /** Promise 4: a Violation follows its last piece in time, while one machine at most is faulty. */
  VIOLATION_IS_PROMPT,
  /** Under the same terms, what a working robot has sent is acknowledged in time. */
  ACKNOWLEDGEMENT_IS_PROMPT,
  /**
   * Promise 5: with one machine and one radio still faulty, all else is acknowledged and decided.
   */
  NOTHING_IS_DROPPED,
  /** Once faults end, every node serves and every replica holds all evidence. */
  REDUNDANCY_RETURNS,

  /** Promise 8: once two say that they hold everything, either restarts without the third. */
  RESTART_NEEDS_NO_THIRD,
  /** An agent never sends two accounts of one number or window, however it crashes. */
  NO_NUMBER_IS_REUSED,
  /** An agent writes nothing behind its own marker, nor backwards in time. */
  NOTHING_BEHIND_A_MARKER,
  /** Each action of a robot is in its log, or within a blind span. */
  ACTION_IS_LOGGED_OR_BLIND,
  /** A replica reports as received or sealed only what is synced on two machines. */
  COVERAGE_IS_DURABLE,
  /** Coverage never leaves before the totals that it covers. */
  COVERAGE_FOLLOWS_STATE,
  /** A squad is complete for a verdict only by one replica's reports, never by a mix. */
  ONE_REPLICA_COMPLETES,
  /** A reported total is at most what the squad has durably emitted: nothing counts twice. */
  EVENT_COUNTS_ONCE,
  /** A shard never forgets a report that it has acknowledged. */
  ACKNOWLEDGED_REPORT_IS_KEPT,
  /** A term has one leader, which has applied all that earlier terms' leaders had. */
  A_GROUP_HAS_ONE_LOG,

  /** Other content for a stored number is never acknowledged, and raises {@code limits}. */
  SECOND_ACCOUNT_IS_REFUSED,
  /** No node takes a link that is signed with a key which it knows to be revoked. */
  REVOKED_KEY_OPENS_NOTHING,
  /** Once a revocation has listed the Clears that rest on the key, no more come to rest on it. */
  STOLEN_KEY_CLEARS_NOTHING,
  /** A query shows each verdict or says that it is unavailable, and rolls up no false Clear. */
  UNAVAILABLE_IS_NOT_ABSENT,
  /** Evidence expires only when it is old enough, and never if a verdict names or awaits it. */
  ONLY_THE_UNNEEDED_EXPIRES,

  /** What may expire does, on every replica, and a node keeps no squad that has moved away. */
  EVIDENCE_EXPIRES,

  /** Only an injected fault stops a process, and no message or record is malformed. */
  ONLY_FAULTS_STOP_A_PROCESS,

  /** One history ends with the same Clears, in whatever order it arrives. */
  ARRIVAL_DECIDES_NOTHING,

  /** After a restore nothing later is decided until the operator resumes. */
  RESTORE_AWAITS_ORDERS,
  /**
   * A release that lacks a format in use does not start, or after the loss of a whole disk is never
   * confirmed.
   */
  ALL_READ_THE_FORMAT,
  /** Each breach in the feed lies in an incident, whose id lasts and is the same on every node. */
  BREACH_HAS_AN_INCIDENT,
  /** Each such incident is paged. */
  BREACH_IS_PAGED,
  /** At each route that a breach concerns, an alert fires until its owner says Clear, and ends. */
  ALERTS_FOLLOW_VERDICTS,

  /** Only a place's owner says Clear or Unknown of it. */
  ONE_OWNER,
  /** A region that is cut off restarts, acknowledges, and shows what its own evidence proves. */
  HOME_IS_ENOUGH,

  /** A partner comes to serve a region that is gone. */
  A_REGION_CAN_BE_LOST,
  /** An order counts once, however many nodes it is put to at the same time. */
  ORDER_COUNTS_ONCE
}
