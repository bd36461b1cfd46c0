package jigsaw.consensus;

import io.microraft.RaftRole;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.Optional;
import jigsaw.consensus.log.Endpoint;
import jigsaw.consensus.log.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a candidate in its term until somebody refuses it. A voter syncs before it answers, so a
 * candidate that took a new term at each timeout would outrun a slow disk for ever. So would two
 * that refuse each other, which therefore wait longer for the third with each term in a row.
 */
final class Candidacy {
  private static final int MOST_PATIENCE = 7;

  /** Two that waited alike would go on taking each term together. */
  private static final int OUTRANKED_PATIENCE_FACTOR = 8;

  private @Nullable VoteRequest latest;
  private boolean refused;
  private boolean outranked;

  /** For how many timeouts it goes on after a refusal, and how many of those have passed. */
  private int patience;

  private int waited;

  void asked(VoteRequest request) {
    if (latest == null || request.getTerm() != latest.getTerm()) {
      boolean inARow = latest != null && refused && request.getTerm() == latest.getTerm() + 1;
      patience = inARow ? Math.min(2 * patience + 1, MOST_PATIENCE) : 0;
      waited = 0;
      refused = false;
      outranked = false;
    }
    latest = request;
  }

  /**
   * Of two candidates in one term, the better log or else the lower number takes the next first.
   */
  void met(VoteRequest rival) {
    if (latest != null && rival.getTerm() == latest.getTerm()) {
      LogPosition own = new LogPosition(latest.getLastLogTerm(), latest.getLastLogIndex());
      LogPosition theirs = new LogPosition(rival.getLastLogTerm(), rival.getLastLogIndex());
      outranked |=
          theirs.equals(own)
              ? Endpoint.nodeOf(rival.getSender()) < Endpoint.nodeOf(latest.getSender())
              : theirs.isAfter(own);
    }
  }

  void answered(VoteResponse response) {
    refused |= latest != null && !response.isGranted() && response.getTerm() >= latest.getTerm();
  }

  /** What to ask again at an election's timeout. If nothing, the election is over or lost. */
  Optional<VoteRequest> toRepeat(RaftState state) {
    if (refused && waited++ >= patience * (outranked ? OUTRANKED_PATIENCE_FACTOR : 1)) {
      return Optional.empty();
    }
    return Optional.ofNullable(latest)
        .filter(request -> state.role() == RaftRole.CANDIDATE && request.getTerm() == state.term());
  }
}
