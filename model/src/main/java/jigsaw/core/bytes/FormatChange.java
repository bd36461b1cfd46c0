package jigsaw.core.bytes;

/**
 * Every change, since release 0.7.0, to what nodes store or tell each other. To make one:
 *
 * <ol>
 *   <li>Add a constant here, whose format is one more than the last release's newest.
 *   <li>Have the reader take both forms, and tell them apart by the bytes alone.
 *   <li>Have the writer ask {@link #isInUse} once for each item, and else write the old form. An
 *       order that needs the new form is refused until then.
 * </ol>
 *
 * <p>{@code FormatGuardTest} fails if an encoder changes in any other way.
 */
public enum FormatChange {
  /** Regions tell an order when they have each permit, so that it finds which permits it ends. */
  PERMIT_TIMELINES(4),
  /** An order can add one permit to a place, without restating the place. */
  NAMED_PERMIT_GRANTS(4),

  /** A roster row can name the gateway that signs for its robot. */
  GATEWAYS(4),

  /** Replicas tell each other when two of them have lost their disks. */
  LOST_REPLICAS(4),
  /** A shard gives credit for reports, and urgent facts have a topic of their own. */
  REPORT_CREDIT(4),
  /** A mission may have the types of rule that name this change, with their facts and requests. */
  NEW_RULE_TYPES(4),
  /**
   * Warnings say since when and what is lacking, rules and routes have settings for them, and
   * agents can follow the news of the places around them.
   */
  WARNINGS(4),

  /** A shard can be asked which rules have had a fact. */
  MATCHED_RULES(4),
  /** A region tells its neighbours which shared places have too many agents to hint. */
  CROWDED_PLACES(4),
  /** A shard may commit a window's start a moment early, and its members wait for that time. */
  EARLY_WINDOW_STARTS(4),
  /** The news of an incident is numbered by its time, and saved incidents keep those numbers. */
  TIMED_NEWS(4),
  /** A marker may list the actions that its log accounts for. */
  REPORTED_ACTIONS(4),
  /** A record can name the cause `parked`. Until then such a window is too close to call. */
  PARKED_CAUSE(4),
  /** A mirror's changes are compressed with zstd, and not deflated. */
  ZSTD_MIRRORS(4),
  /** A partner says what room it has for a take-over. */
  PARTNERS_HEADROOM(4),
  /** A journal of evidence notes what has become durable. */
  JOURNALED_DURABILITY(4),
  /** Squads hold back a zone's totals, for which an earlier shard would not allow. */
  HELD_TOTALS(4),
  /** An index of evidence says how far back each block's late records reach. */
  INDEXED_LATE_RECORDS(4),
  /** After a take-over, a Violation says that it is unknown whether its evidence is complete. */
  UNAVAILABLE_EVIDENCE(4),
  /** A roll-up can say that it awaits another region's places. Until then it awaits a decision. */
  AWAITED_OTHER_PLACES(4),
  ;

  private final int format;

  FormatChange(int format) {
    this.format = format;
  }

  public int format() {
    return format;
  }

  /**
   * Whether the cluster has been finalized at its format. That may come at any moment, on each node
   * at its own.
   */
  public boolean isInUse() {
    return Release.current().formatInUse() >= format;
  }
}
