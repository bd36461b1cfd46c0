package jigsaw.squad;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.fold.FoldExtent;
import jigsaw.wire.report.StreamPosition;

/**
 * Decides which of a stripe's replicas speak for their squads. Once a round, a speaker sends all
 * that it holds with an outline, and when that is committed it vouches for it to the other two.
 */
final class Speakers {
  /** Within {@code FoldSink.LONGEST_DEFERRAL_MS}, with room for the age of live input. */
  private static final long LONGEST_ROUND_MS = 10_000;

  /** How long after a round its vouch may come. */
  private static final long PATIENCE_MS = 2000;

  /**
   * A hiccup is over by then, and the speaker's coverage has done. Nodes hiccup at a window's end.
   */
  private static final long COVER_AFTER_MS = 1500;

  /** Spreads the squads' rounds. */
  private static final long STAGGER_MS = 1733;

  /** A vouch that waits for its reports to be sent, and then to be committed. */
  private static final class Draft {
    final SquadReplica squad;
    final FoldExtent extent;
    final long madeMs;
    final List<StreamPosition> byShard = new ArrayList<>();

    Draft(SquadReplica squad, long madeMs) {
      this.squad = squad;
      this.extent = squad.fold.extent();
      this.madeMs = madeMs;
    }
  }

  private final StripeContext stripe;
  private final Replicas replicas;
  private final Reports reports;
  private final PeerChannels channels;
  private final List<Draft> drafts = new ArrayList<>();
  private final long roundMs;

  /** A quiet replica sets its facts aside this long before the speaker's next round. */
  private final long leadMs;

  private long tickedMs;

  Speakers(StripeContext stripe, Replicas replicas, Reports reports, PeerChannels channels) {
    this.stripe = stripe;
    this.replicas = replicas;
    this.reports = reports;
    this.channels = channels;
    this.roundMs = Math.min(LONGEST_ROUND_MS, stripe.mission().windowMs());
    this.leadMs = Math.min(PATIENCE_MS, roundMs / 2);
    this.tickedMs = stripe.nowMs();
  }

  /** Returns whether this replica has begun to speak for a squad. */
  boolean tick() {
    long nowMs = stripe.nowMs();
    boolean steady = stripe.steadiness().isSteady();
    stripe.count(Counters.Name.UNSTEADY_MS, steady ? 0 : nowMs - tickedMs);
    boolean tookOver = false;
    for (SquadReplica squad : replicas.squads()) {
      if (!squad.reconciled) {
        stripe.steadiness().upset();
      }
      boolean allSteady = steady && squad.arePeersSteady();
      if (squad.reports.setSpeaking(squad.speaker || !allSteady)) {
        tookOver = true;
        squad.fold.foldDeferred();
      }
      if (!squad.reports.isSpeaking()) {
        squad.quietAtMs = nowMs;
      }
      boolean lasts = nowMs - squad.quietAtMs > COVER_AFTER_MS || squad.hasSilentPeer(nowMs);
      if (squad.reports.setCovering(squad.reports.isSpeaking() && (squad.speaker || lasts))) {
        tookOver = true;
        squad.fold.reportOutline();
      }
      if (squad.reports.isSpeaking()) {
        speak(squad, nowMs);
      } else if (nowMs >= squad.setAsideAtMs) {
        squad.setAsideAtMs = nowMs + leadMs + PATIENCE_MS;
        squad.reports.awaitVouch(squad.fold.extent());
      }
    }
    tickedMs = nowMs;
    return tookOver;
  }

  private void speak(SquadReplica squad, long nowMs) {
    squad.setAsideAtMs = nowMs + roundMs + PATIENCE_MS;
    long offsetMs = STAGGER_MS * squad.index;
    if (Math.floorDiv(nowMs + offsetMs, roundMs) != Math.floorDiv(tickedMs + offsetMs, roundMs)) {
      squad.reports.releaseState();
      squad.fold.reportOutline();
      if (squad.speaker) {
        drafts.add(new Draft(squad, nowMs));
      }
    }
  }

  /** Sends the vouches whose reports are committed. Call it just after a batch has left. */
  void vouch() {
    drafts.removeIf(
        draft ->
            draft.squad.dropped || stripe.nowMs() - draft.madeMs > PATIENCE_MS || trySend(draft));
  }

  private boolean trySend(Draft draft) {
    List<ReportStream> streams = reports.streams();
    while (draft.byShard.size() < streams.size()) {
      StreamPosition sent = streams.get(draft.byShard.size()).sentThrough();
      if (sent == null) {
        return false;
      }
      draft.byShard.add(sent);
    }
    if (!IntStream.range(0, streams.size())
        .allMatch(shard -> streams.get(shard).hasCommitted(draft.byShard.get(shard)))) {
      return false;
    }
    channels.send(
        draft.squad.peers,
        Priority.LIVE,
        new PeerMessage.Vouch(draft.squad.index, draft.extent, draft.byShard));
    return true;
  }

  void onVouch(Peer peer, PeerMessage.Vouch vouch) {
    SquadReplica squad = replicas.squad(vouch.squad());
    if (squad != null
        && squad.peers.contains(peer)
        && vouch.byShard().size() == reports.streams().size()) {
      squad.reports.onVouch(peer.node, vouch);
      squad.setAsideAtMs = stripe.nowMs() + roundMs - leadMs;
    }
  }
}
