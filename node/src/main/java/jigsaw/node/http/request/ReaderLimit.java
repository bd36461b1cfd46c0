package jigsaw.node.http.request;

import java.util.concurrent.Semaphore;

/**
 * Bounds how many readers of one kind a node streams to at once. Each holds a page in memory for as
 * long as it does not read.
 */
public final class ReaderLimit {
  private final int most;
  private final String what;
  private final Semaphore places;

  public ReaderLimit(int most, String what) {
    this.most = most;
    this.what = what;
    this.places = new Semaphore(most);
  }

  public Reply.Endpoint around(Reply.Endpoint endpoint) {
    return (request, reply) -> {
      if (!places.tryAcquire()) {
        request.header("Retry-After", "5");
        throw ApiException.unavailable(
            "this node already has its limit of %d readers of %s; try another node, or close some"
                .formatted(most, what));
      }
      try {
        endpoint.answer(request, reply);
        reply.flush();
      } finally {
        places.release();
      }
    };
  }
}
