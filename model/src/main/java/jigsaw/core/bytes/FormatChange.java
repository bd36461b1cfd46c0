package jigsaw.core.bytes;

/**
 * Every change, since release 0.6.0, to what nodes store or tell each other. To make one:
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
  /** A hand-over carries revoked keys, lost places, breaches of limits and every mark. */
  WHOLE_HANDOVER(3),
  /** A shard notes when it has lost history, and agents get pulses by which to tell it. */
  LOST_HISTORY(3),

  /** A node tells how far the agreed time is from its own clock. */
  AGREED_TIME(3),
  /** Nodes compare digests of their first mission and placement. */
  FIRST_DIGESTS(3),
  /** A plan keeps its items as its author found them. */
  PLAN_BASES(3),
  /** A node carries messages to other regions for one that has lost its uplink. */
  DETOURS(3),

  /** Other regions copy planned places, so a plan is cancelled only once they have heard. */
  PLANNED_COPIES(3),
  /** A slice says which sites an unheard order may have changed, and collects wait for that. */
  AWAITED_SITES(3),
  /** A permit's name may have spaces, or say whether it is an agent's or a squad's. */
  PERMIT_NAMES(3),

  /**
   * An alert's id names the region that sends it, and regions keep copies of each other's routes.
   */
  REGIONAL_ALERTS(3),

  /** Coverage, doubts and checkpoints say which of its limits an agent's log has disproved. */
  DISPROVED_LIMITS(3),

  /** Agents may repeat an off, or mark a window after the end. An earlier node objects to both. */
  REPEATED_OFFS(3),

  /**
   * An order keeps the regions that were to carry it out, so that no other does when it is
   * repeated.
   */
  ORDER_PARTIES(3),
  /** A shard keeps many blinds once, and its places refer to them. */
  BLIND_BUNDLES(3),
  /** A host offers a further stand-in, and a take-over can be given again. */
  STAND_INS_MOVE(3),
  /** A mirror's image says that a region is about to be split off. */
  MIRRORED_GROWTH(3),
  /** A record can end an Unknown that no verdict will follow. */
  ENDED_UNKNOWNS(3),
  /** A route keeps the regions of the confined admin who gave it. */
  CONFINED_ROUTES(3),
  /** The audit log has the account of one who signed on. */
  AUDITED_ACCOUNTS(3),
  /** A sign-out names its browser too, whatever token each tab has. */
  BROWSER_SIGN_OUTS(3),
  /** A lag that a link's delay hides moves totals by seconds, and pieces over a window's start. */
  HIDDEN_MOVES(3),
  /** A split gives a renamed region's places to its heir. Both sides go by the halt's format. */
  HEIRS_IN_SPLITS(3),
  /** An order names the permit that it ends, and so reaches places that only plans give it at. */
  NAMED_PERMIT_ENDS(3),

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
  /** A shard can be asked which rules have had a fact. */
  MATCHED_RULES(4),
  /** A region tells its neighbours which shared places have too many agents to hint. */
  CROWDED_PLACES(4),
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
