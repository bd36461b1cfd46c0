package jigsaw.wire;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/**
 * Which nodes hold one squad in one epoch, and the steps by which one takes another's place. Any
 * two {@link #voters} are a quorum, and every quorum of an epoch meets every quorum of the next. A
 * squad also shrinks and grows by epochs. The protocol is in docs/internals/squad-moves.md.
 *
 * @param epoch rises by one with each step
 * @param members three nodes, with the leaver among them until the move ends
 * @param givenUp nodes that were left out of a move although they may have had the only copy of
 *     something. They never delete the squad's evidence
 */
public record Membership(
    long epoch,
    State state,
    List<Integer> members,
    int leaver,
    int learner,
    List<Integer> givenUp,
    Absence absence) {
  /** Why a node that is a member of nothing may still be needed. */
  public static final String STILL_RETURNING =
      "it is still giving restored evidence to squads that have left it";

  /** The leaver and the learner of a stable squad. */
  public static final int NOBODY = -1;

  /** Is added to the stored state if an absence follows. */
  private static final int WITH_ABSENCE = 0x10;

  /**
   * A member that has had no vote since that epoch, because it is silent. Every event that is
   * acknowledged meanwhile is on both the others.
   */
  public record Absence(int node, long sinceEpoch) {
    public static final Absence NONE = new Absence(NOBODY, 0);
  }

  /** How far a move has come. */
  public enum State {
    /** The three members vote. */
    STABLE,
    /** They still do, while the learner copies what is durable. */
    LEARNING,
    /** Only the two that stay vote: no other pair is a majority of both the old and the new set. */
    JOINT
  }

  public Membership {
    boolean consistent =
        state == State.STABLE
            ? leaver == NOBODY && learner == NOBODY
            : members.contains(leaver) && learner >= 0 && !members.contains(learner);
    if (absence.node != NOBODY
        && (!members.contains(absence.node) || (state == State.JOINT && absence.node != leaver))) {
      throw new MalformedException(
          "a %s squad on %s cannot do without %d".formatted(state, members, absence.node));
    }
    if (!consistent) {
      throw new MalformedException(
          "a %s squad on %s cannot move from %d to %d".formatted(state, members, leaver, learner));
    }
  }

  /** That of a squad which has never moved. */
  public static Membership first(List<Integer> members) {
    return new Membership(0, State.STABLE, members, NOBODY, NOBODY, List.of(), Absence.NONE);
  }

  public boolean isMoving() {
    return state != State.STABLE;
  }

  /** The nodes whose copies count towards an acknowledgement. */
  public List<Integer> voters() {
    return state == State.JOINT ? survivors() : without(members, absence.node);
  }

  public boolean hasShrunk() {
    return absence.node != NOBODY;
  }

  /** The members that stay. */
  public List<Integer> survivors() {
    return without(members, leaver);
  }

  /** The nodes that have a replica. */
  public List<Integer> holders() {
    return isMoving() ? with(members, learner) : members;
  }

  /** The members once the move has ended. The learner takes the leaver's position. */
  public List<Integer> destination() {
    return members.stream().map(node -> node == leaver ? learner : node).toList();
  }

  /** The nodes that must have caught up in this epoch before {@link #advance}. */
  public List<Integer> awaited() {
    return state == State.JOINT ? survivors() : destination();
  }

  public boolean isLeaverGivenUp() {
    return givenUp.contains(leaver);
  }

  /** Whether a move has made the node's copy needless. */
  public boolean releases(int node) {
    return epoch > 0 && !holders().contains(node) && !givenUp.contains(node);
  }

  /** Whether {@link #shrink} may take that node's vote. A joint epoch soon ends by itself. */
  public boolean mayDoWithout(int node) {
    return members.contains(node) && !hasShrunk() && state != State.JOINT;
  }

  public Membership shrink(int silent) {
    require(mayDoWithout(silent));
    return with(new Absence(silent, epoch + 1));
  }

  public Membership grow() {
    require(hasShrunk());
    return with(Absence.NONE);
  }

  public Membership begin(int from, int to) {
    require(!isMoving());
    return new Membership(epoch + 1, State.LEARNING, members, from, to, givenUp, absence);
  }

  /** The next state, once all that are {@link #awaited} have caught up. */
  public Membership advance() {
    require(isMoving());
    return state == State.LEARNING
        ? next(State.JOINT, givenUp)
        : stable(destination(), without(givenUp, learner));
  }

  /** Lets the leaver vote again, because a survivor has failed or the leaver is back. */
  public Membership retreat() {
    return next(State.LEARNING, without(givenUp, leaver));
  }

  /** Goes on without the leaver's disk. */
  public Membership giveUpLeaver() {
    require(state == State.LEARNING && !isLeaverGivenUp());
    return next(State.LEARNING, with(givenUp, leaver));
  }

  /** Ends the move with the old members. */
  public Membership cancel() {
    require(isMoving());
    return stable(members, without(givenUp, leaver));
  }

  /** With other members and no move. Only for a backup, from which no replica has started. */
  public Membership restoredOnto(List<Integer> nextMembers) {
    return stable(nextMembers, givenUp.stream().filter(n -> !nextMembers.contains(n)).toList());
  }

  private Membership next(State next, List<Integer> nextGivenUp) {
    // A survivor that has caught up is there after all.
    Absence lasting = next == State.JOINT && absence.node != leaver ? Absence.NONE : absence;
    return new Membership(epoch + 1, next, members, leaver, learner, nextGivenUp, lasting);
  }

  private Membership with(Absence next) {
    return new Membership(epoch + 1, state, members, leaver, learner, givenUp, next);
  }

  private Membership stable(List<Integer> nextMembers, List<Integer> nextGivenUp) {
    Absence lasting = nextMembers.equals(members) ? absence : Absence.NONE;
    return new Membership(
        epoch + 1, State.STABLE, nextMembers, NOBODY, NOBODY, nextGivenUp, lasting);
  }

  private void require(boolean allowed) {
    if (!allowed) {
      throw new IllegalStateException("no such step from " + this);
    }
  }

  private static List<Integer> with(List<Integer> nodes, int added) {
    return Stream.concat(nodes.stream(), Stream.of(added)).toList();
  }

  private static List<Integer> without(List<Integer> nodes, int removed) {
    return nodes.stream().filter(node -> node != removed).toList();
  }

  /** Leaves out the members, which the placement lists anyway. */
  void write(ByteWriter out) {
    out.varint(epoch).u8(state.ordinal() + (hasShrunk() ? WITH_ABSENCE : 0));
    out.varint(leaver + 1L).varint(learner + 1L).list(givenUp, (node, to) -> to.varint(node));
    if (hasShrunk()) {
      out.varint(absence.node).varint(absence.sinceEpoch);
    }
  }

  static Membership read(ByteReader in, List<Integer> members) {
    long epoch = in.varint();
    int stored = in.index(WITH_ABSENCE + State.values().length);
    if (stored % WITH_ABSENCE >= State.values().length) {
      throw new MalformedException("a squad has the unknown state " + stored);
    }
    return new Membership(
        epoch,
        State.values()[stored % WITH_ABSENCE],
        members,
        in.index() - 1,
        in.index() - 1,
        in.list(ByteReader::index),
        stored >= WITH_ABSENCE ? new Absence(in.index(), in.varint()) : Absence.NONE);
  }
}
