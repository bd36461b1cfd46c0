package jigsaw.consensus;

import io.microraft.RaftRole;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a candidate in its term until somebody refuses it. A voter syncs before it answers, so a
 * candidate that took a new term at each timeout would outrun a slow disk for ever.
 */
final class Candidacy {
  private @Nullable VoteRequest unrefused;

  void asked(VoteRequest request) {
    unrefused = request;
  }

  void answered(VoteResponse response) {
    if (unrefused != null && !response.isGranted() && response.getTerm() >= unrefused.getTerm()) {
      unrefused = null;
    }
  }

  /** What to ask again at an election's timeout. If nothing, the election is over or lost. */
  Optional<VoteRequest> toRepeat(RaftState state) {
    return Optional.ofNullable(unrefused)
        .filter(request -> state.role() == RaftRole.CANDIDATE && request.getTerm() == state.term());
  }
}
