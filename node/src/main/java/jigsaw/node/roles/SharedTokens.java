package jigsaw.node.roles;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import jigsaw.api.configuration.Order;
import jigsaw.api.proto.RegionMessages;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.control.region.RegionCalls;
import jigsaw.host.Loop;
import jigsaw.regions.takeover.LostWithdrawals;
import jigsaw.schema.orders.StoredTokens;

/**
 * All regions take the same tokens. One that is cut off must be able to renew them, to shut a
 * stolen node out, so each of its nodes offers them to the others until they have them or later
 * ones.
 */
public final class SharedTokens {
  private static final String SERVICE = "tokens";
  private static final long LOOK_MICROS = 200_000;
  private static final long PATIENCE_MS = 10_000;

  private final Node node;
  private final Loop loop;

  /** By region, the generation that it has taken or is being offered. */
  private final Map<String, Long> offered = new HashMap<>();

  public SharedTokens(Node node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  public void start() {
    node.regionCalls().serve(SERVICE, loop, (_, request) -> take(request));
    loop.execute(this::look);
  }

  private void look() {
    Map<String, String> settings = node.control().current().settings();
    long generation = OperatorTokens.generationIn(settings);
    for (String region : node.regionLinks().others()) {
      if (offered.getOrDefault(region, 0L) < generation) {
        offered.put(region, generation);
        var _ =
            offer(node.regionCalls(), region, settings)
                .whenCompleteAsync(
                    (_, failure) -> {
                      if (failure != null) {
                        offered.remove(region, generation);
                      }
                    },
                    loop);
      }
    }
    loop.schedule(LOOK_MICROS, this::look);
  }

  /** Completes once the region has the tokens of these settings, or later ones. */
  public static CompletableFuture<?> offer(
      RegionCalls calls, String region, Map<String, String> settings) {
    String renewed = settings.get(OperatorTokens.SETTING);
    if (renewed == null) {
      return CompletableFuture.completedFuture(new byte[0]);
    }
    OperatorTokens tokens = OperatorTokens.parse(renewed);
    StoredTokens stored =
        StoredTokens.newBuilder()
            .setGeneration(tokens.generation())
            .setAdminSha256(tokens.adminSha256())
            .setRead(tokens.read())
            .build();
    return calls.call(region, SERVICE, stored.toByteArray(), PATIENCE_MS);
  }

  private CompletableFuture<byte[]> take(byte[] request) {
    StoredTokens stored = RegionMessages.parse(StoredTokens.parser(), request);
    OperatorTokens tokens =
        new OperatorTokens(stored.getGeneration(), stored.getAdminSha256(), stored.getRead());
    if (!tokens.supersede(node.control().current().settings())) {
      return CompletableFuture.completedFuture(new byte[0]);
    }
    Order order =
        new Order(
            "tokens " + tokens.generation(),
            "the cluster",
            "tokens-renew",
            "another region has renewed them");
    return node.administration()
        .commit(order, LostWithdrawals.renewal(tokens))
        .thenApply(_ -> new byte[0]);
  }
}
