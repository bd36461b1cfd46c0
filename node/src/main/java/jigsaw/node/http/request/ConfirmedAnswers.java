package jigsaw.node.http.request;

import io.javalin.http.HttpStatus;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jigsaw.control.admin.Administration;

/**
 * Keeps a node that is cut off from passing off its copy of the configuration as the cluster's. It
 * first has the control group confirm the copy, by a linearizable read.
 */
public record ConfirmedAnswers(Administration administration) {
  /** The parameter by which a caller takes a copy that says whether it is confirmed. */
  public static final String UNCONFIRMED = "unconfirmed";

  /** Long enough for an election, and shorter than a reader's patience. */
  private static final long PATIENCE_MS = 3000;

  private static final long BRIEF_PATIENCE_MS = 500;

  /** Fails with 503 unless the node now knows all that was committed before this call. */
  public void require() {
    Reply.awaitSilently(administration.confirm(PATIENCE_MS));
  }

  Reply.Endpoint of(Reply.Endpoint endpoint) {
    return (request, reply) -> {
      require();
      endpoint.answer(request, reply);
    };
  }

  /** Whether the copy is confirmed. It must be, unless the caller takes one that is not. */
  public boolean check(Parameters parameters) {
    if (!parameters.flag(UNCONFIRMED).orElse(false)) {
      require();
      return true;
    }
    return Reply.awaitSilently(tryBriefly());
  }

  /** Whether the copy is confirmed, for an answer that is given either way. */
  public CompletableFuture<Boolean> tryBriefly() {
    return administration.confirm(BRIEF_PATIENCE_MS).handle((_, failure) -> failure == null);
  }

  /** "There is no such rule" and "it is already revoked" are answers from the copy too. */
  public Reply.Endpoint withConfirmedRefusals(Supplier<Reply.Endpoint> endpoint) {
    return (request, reply) -> {
      long revision = administration.current().revision();
      try {
        endpoint.get().answer(request, reply);
      } catch (ApiException failure) {
        if (failure.status() != HttpStatus.NOT_FOUND.getCode()
            && failure.status() != HttpStatus.CONFLICT.getCode()) {
          throw failure;
        }
        require();
        if (administration.current().revision() == revision) {
          throw failure;
        }
        endpoint.get().answer(request, reply);
      }
    };
  }
}
