package jigsaw.regions.reads;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import jigsaw.control.region.RegionAwayException;
import jigsaw.control.region.RegionCalls;
import jigsaw.host.Loop;

/** Carries readers' questions between regions. Any thread may call it. */
public interface FarCalls {
  /** For a cluster of one region. */
  FarCalls NONE =
      new FarCalls() {
        @Override
        public CompletableFuture<byte[]> call(String region, byte[] request) {
          return CompletableFuture.failedFuture(new RegionAwayException(region, "it has no nodes"));
        }

        @Override
        public void serve(Function<byte[], CompletableFuture<byte[]>> service) {}
      };

  /** Fails with {@link RegionAwayException} once no node of the region answers. */
  CompletableFuture<byte[]> call(String region, byte[] request);

  /** The service must not block. If it fails, the caller tries another node. */
  void serve(Function<byte[], CompletableFuture<byte[]>> service);

  static FarCalls over(RegionCalls calls, Loop loop) {
    return new FarCalls() {
      private static final String SERVICE = "view";

      // A region that is only busy is waited for, as a shard is.
      private static final long PATIENCE_MS = 55_000;

      @Override
      public CompletableFuture<byte[]> call(String region, byte[] request) {
        return calls.call(region, SERVICE, request, PATIENCE_MS);
      }

      @Override
      public void serve(Function<byte[], CompletableFuture<byte[]>> service) {
        calls.serve(SERVICE, loop, (_, request) -> service.apply(request));
      }
    };
  }
}
