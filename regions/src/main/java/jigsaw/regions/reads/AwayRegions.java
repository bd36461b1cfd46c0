package jigsaw.regions.reads;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import jigsaw.control.region.RegionAwayException;
import jigsaw.schema.view.ViewCall;

/**
 * Spares readers the wait for a region that has just been found away. Until it answers again, a
 * call waits only a moment for a probe that all share.
 */
public final class AwayRegions implements FarCalls {
  /** Longer than a round trip. If the probe's answer is later, the next call goes through. */
  private static final long PATIENCE_MS = 300;

  private final FarCalls calls;

  /** For each region that is away, its latest probe. */
  private final Map<String, CompletableFuture<Boolean>> probes = new ConcurrentHashMap<>();

  public AwayRegions(FarCalls calls) {
    this.calls = calls;
  }

  @Override
  public CompletableFuture<byte[]> call(String region, byte[] request) {
    CompletableFuture<Boolean> probe =
        probes.computeIfPresent(
            region, (_, last) -> !last.isDone() ? last : last.resultNow() ? null : probe(region));
    if (probe == null) {
      return send(region, request);
    }
    return probe
        .copy()
        .completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS)
        .thenCompose(
            heard ->
                heard
                    ? send(region, request)
                    : CompletableFuture.failedFuture(
                        new RegionAwayException(region, "none of its nodes answers")));
  }

  @Override
  public void serve(Function<byte[], CompletableFuture<byte[]>> service) {
    calls.serve(service);
  }

  private CompletableFuture<byte[]> send(String region, byte[] request) {
    return calls
        .call(region, request)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                probes.putIfAbsent(region, CompletableFuture.completedFuture(false));
              }
            });
  }

  private CompletableFuture<Boolean> probe(String region) {
    return calls
        .call(region, ViewCall.getDefaultInstance().toByteArray())
        .handle((_, failure) -> failure == null);
  }
}
