package jigsaw.consensus;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import jigsaw.consensus.log.Channel;
import jigsaw.consensus.log.LogPosition;
import jigsaw.consensus.log.RaftMembers;
import jigsaw.consensus.log.Standing;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.wire.GroupSettings;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks a group to two while its third member is silent, so that either can restart from the
 * other. A member promises its partner to exchange Raft's messages with nobody else. The partner
 * then has all that the member helps to commit, and vouches for that at the member's next gate.
 *
 * <p>Promises are kept in memory alone, because no disk can be trusted to say that one still holds.
 * The protocol and its invariants are in journal/restart-beside-a-dead-node.md.
 */
final class Pairing {
  /** While every member answers, only every so many beats call them. */
  private static final int MOST_BEATS_PER_CALL = 16;

  /**
   * What its giver held when it stopped hearing others.
   *
   * @param membersIndex the last change of members that the giver knows to be committed, which is
   *     brought up to date for as long as the promise stands
   */
  private record Promise(int term, LogPosition end, long membersIndex) {}

  private static final class Other {
    /** What this member promises it now. */
    @Nullable Promise given;

    /** Whether it may still hold a promise of this member's, even one that was asked back. */
    boolean owed;

    long answeredBeat;
    long answeredCall;

    /** The first call that said what {@link #given} says now. */
    long changedCall;

    /** What it has promised this member. That outlasts the run which gave it. */
    @Nullable Promise held;

    long heardCall;
    boolean rejoined;

    /** The index of its committed members, if it last said that this member is not among them. */
    long outSinceIndex;
  }

  private final Channel channel;
  private final HistoryStore store;
  private final IntConsumer onRejoined;
  private final long silentBeats;
  private final long beatsPerCall;
  private final Map<Integer, Other> others = new TreeMap<>();
  private RaftMembers members = new RaftMembers(0, List.of(), List.of());
  private boolean running;
  private boolean fromRunningMembers;
  private int owedCount;
  private long beats;
  private long calls;

  /** When a node last called that knows later members than this one does. */
  private long strangerBeat;

  /** {@code onRejoined} is {@link StateMachine#onRejoined}. */
  Pairing(Channel channel, HistoryStore store, GroupSettings settings, IntConsumer onRejoined) {
    this.channel = channel;
    this.store = store;
    this.onRejoined = onRejoined;
    silentBeats = Math.ceilDiv(settings.shrinkAfterMs(), settings.heartbeatMs());
    beatsPerCall = Math.clamp(silentBeats / 4, 1, MOST_BEATS_PER_CALL);
    strangerBeat = -silentBeats;
  }

  /** It answers calls from now on, also behind the gate and after it has left the group. */
  void listen() {
    channel.on(Channel.Kind.CALL, this::onCall);
    channel.on(Channel.Kind.CALL_ANSWER, (node, in) -> onAnswer(node, in.varint(), in.varint()));
  }

  /** Call it once the store has adopted the history, and before Raft runs. */
  void start(Gate.Passage passage) {
    running = true;
    fromRunningMembers = passage.fromRunningMembers();
    members = passage.history().summary().members();
    for (int holder : passage.promiseHolders()) {
      promise(other(holder));
    }
    call(true);
  }

  void stop() {
    running = false;
  }

  void onNewRun(int node) {
    other(node).heardCall = 0;
    other(node).rejoined = false;
  }

  /** Whether a later change has removed this member. Raft never sends it that change. */
  boolean isRemoved() {
    return members.all().stream().anyMatch(node -> other(node).outSinceIndex > members.index());
  }

  /** Whether this member still depends on one other alone. */
  boolean isPaired() {
    return owedCount > 0;
  }

  /** Whether Raft's messages may pass between this member and that node. */
  boolean allows(int node) {
    return owedCount == 0 || (owedCount == 1 && other(node).owed);
  }

  /**
   * Call it at each heartbeat, between Raft's steps. A pause of this member is nobody's silence.
   */
  void tick(RaftMembers nowMembers) {
    members = nowMembers;
    beats++;
    boolean round = beats % beatsPerCall == 0;
    if (round || !isAllWell()) {
      reconsider();
      call(round);
    }
  }

  /** Whether three or more members answer in time and nothing is promised, as nearly always. */
  private boolean isAllWell() {
    if (owedCount > 0 || members.all().size() < 3) {
      return false;
    }
    for (int node : members.all()) {
      if (node != channel.self() && (isLate(other(node)) || isSilent(other(node)))) {
        return false;
      }
    }
    return true;
  }

  /** Promises a lone partner, and asks a promise back as soon as anybody else answers. */
  private void reconsider() {
    int self = channel.self();
    List<Integer> heard =
        members.all().stream().filter(node -> node != self && !isSilent(other(node))).toList();
    boolean alone = beats - strangerBeat >= silentBeats;
    // A removed member helps no partner, and a promise would keep it from being added again.
    boolean mayPromise = alone && !isRemoved();
    others.forEach(
        (node, other) -> {
          boolean fits =
              mayPromise
                  && !channel.isShutOut(node)
                  && members.needOneOf(self, node)
                  && heard.stream().allMatch(node::equals);
          if (other.given != null && !fits) {
            other.given = null;
            other.changedCall = calls + 1;
          } else if (other.given == null
              && fits
              && allows(node)
              && !isLate(other)
              && hasOutlastedTheRest(node)
              && other.answeredCall > 0) {
            promise(other);
          }
        });
  }

  /** A partner that fell silent only a little later than the third would hold this member up. */
  private boolean hasOutlastedTheRest(int partner) {
    long answeredBeat = other(partner).answeredBeat;
    return members.all().stream()
        .filter(node -> node != channel.self() && node != partner)
        .allMatch(node -> answeredBeat - other(node).answeredBeat >= silentBeats);
  }

  private boolean isLate(Other other) {
    return beats - other.answeredBeat > beatsPerCall + 1;
  }

  /** A pair is not broken up for a member that it has never heard. */
  private boolean isSilent(Other other) {
    return beats - other.answeredBeat >= silentBeats || (owedCount > 0 && other.answeredCall == 0);
  }

  private void promise(Other partner) {
    RaftHistory history = history();
    partner.given = new Promise(history.term(), history.end(), history.committedMembersIndex());
    partner.changedCall = calls + 1;
    owedCount += partner.owed ? 0 : 1;
    partner.owed = true;
  }

  private void free(Other partner) {
    owedCount -= partner.owed ? 1 : 0;
    partner.owed = false;
    partner.given = null;
  }

  /** Between rounds it calls a partner that has news to hear, and those that it misses. */
  private void call(boolean round) {
    calls++;
    members.all().forEach(this::other);
    others.forEach(
        (node, other) -> {
          boolean due =
              other.owed
                  ? round || other.answeredCall < other.changedCall
                  : members.all().contains(node) && (round || owedCount > 0 || isLate(other));
          if (due && node != channel.self()) {
            channel.send(node, Channel.Kind.CALL, out -> writeCall(other.given, out));
          }
        });
  }

  private void writeCall(@Nullable Promise given, ByteWriter out) {
    out.varint(calls).bool(fromRunningMembers).varint(history().committedMembersIndex());
    out.bool(given != null);
    if (given != null) {
      given.end.write(out.varint(given.term));
    }
  }

  private void onCall(int node, ByteReader in) {
    long call = in.varint();
    boolean rejoined = in.bool();
    long membersIndex = in.varint();
    Promise promise =
        in.bool() ? new Promise(in.index(), LogPosition.read(in), membersIndex) : null;
    Other caller = other(node);
    if (call > caller.heardCall) {
      caller.heardCall = call;
      caller.held = promise;
    }
    boolean isStranger = running && !members.all().contains(node);
    long outSinceIndex =
        isStranger && members.index() <= history().committedMembersIndex() ? members.index() : 0;
    channel.send(node, Channel.Kind.CALL_ANSWER, out -> out.varint(call).varint(outSinceIndex));
    if (isStranger && membersIndex > history().committedMembersIndex()) {
      strangerBeat = beats;
    }
    if (rejoined && !caller.rejoined) {
      caller.rejoined = true;
      onRejoined.accept(node);
    }
  }

  private void onAnswer(int node, long call, long outSinceIndex) {
    Other other = other(node);
    other.outSinceIndex = outSinceIndex;
    boolean returned = running && owedCount > 0 && !other.owed && isSilent(other);
    other.answeredBeat = beats;
    other.answeredCall = Math.max(other.answeredCall, call);
    if (other.given == null && call >= other.changedCall) {
      free(other);
    }
    if (returned) {
      reconsider();
      call(false);
    }
  }

  /** What that node's gate is told of a promise from one of its earlier runs. */
  Standing.HeldPromise heldOf(int node) {
    Promise held = other(node).held;
    return held == null
        ? Standing.HeldPromise.NONE
        : new Standing.HeldPromise(true, vouchesFor(node), held.term);
  }

  /** Whether this member has all that the node can have helped to commit. */
  private boolean vouchesFor(int node) {
    Promise held = other(node).held;
    return held != null
        && running
        && !held.end.isAfter(history().end())
        && history().hasNeededOneOf(channel.self(), node, held.membersIndex);
  }

  /** The nodes that could restart from this member alone. */
  List<Integer> vouchedFor() {
    return others.keySet().stream().filter(this::vouchesFor).toList();
  }

  /** The nodes that have yet to give a promise back. */
  List<Integer> awaited() {
    return others.keySet().stream()
        .filter(
            node -> {
              Other other = other(node);
              return other.owed && other.given == null && isLate(other);
            })
        .toList();
  }

  /**
   * Takes the operator's word that the {@link #awaited} nodes have stopped. A revocation is no such
   * word: a revoked node may run on unawares, and still vouch to a disk from before it.
   */
  void override() {
    awaited().forEach(node -> free(other(node)));
  }

  private RaftHistory history() {
    return Objects.requireNonNull(store.history());
  }

  private Other other(int node) {
    Other known = others.get(node);
    if (known == null) {
      known = new Other();
      known.answeredBeat = beats;
      others.put(node, known);
    }
    return known;
  }
}
