package jigsaw.server;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import jigsaw.client.OperatorTokens;
import jigsaw.consensus.Group;
import jigsaw.host.Loop;
import jigsaw.mission.atlas.Atlas;
import jigsaw.mission.atlas.RegionMessages;
import jigsaw.mission.control.Order;
import jigsaw.schema.orders.StoredTokens;
import jigsaw.server.mirror.Partners;

/**
 * All regions take the same tokens. One that is cut off must be able to renew them, to shut a
 * stolen node out, so each offers its own to the others until they have them or later ones.
 */
final class SharedTokens {
  private static final String SERVICE = "tokens";
  private static final long LOOK_MICROS = 200_000;
  private static final long PATIENCE_MS = 10_000;

  private final Node node;
  private final Loop loop;

  /** By region, the generation that it has taken or is being offered. */
  private final Map<String, Long> offered = new HashMap<>();

  SharedTokens(Node node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  void start() {
    node.regionCalls().serve(SERVICE, loop, (_, request) -> take(request));
    loop.execute(this::look);
  }

  private void look() {
    Map<String, String> settings = node.control().current().settings();
    long generation = OperatorTokens.generationIn(settings);
    if (node.control().member().filter(Group::leading).isPresent()) {
      node.regionLinks().others().stream()
          .filter(region -> offered.getOrDefault(region, 0L) < generation)
          .filter(this::hasNoStolenNode)
          .forEach(
              region ->
                  offer(
                      region,
                      OperatorTokens.parse(
                          Objects.requireNonNull(settings.get(OperatorTokens.SETTING)))));
    }
    loop.schedule(LOOK_MICROS, this::look);
  }

  /** A region gives its tokens to all its nodes, also to a stand-in that it has yet to revoke. */
  private boolean hasNoStolenNode(String region) {
    Atlas atlas = node.control().current().atlas();
    return atlas.region(region).stream()
        .flatMap(Partners::inService)
        .noneMatch(one -> atlas.runsOnRevokedHost(one.name()));
  }

  private void offer(String region, OperatorTokens tokens) {
    offered.put(region, tokens.generation());
    StoredTokens stored =
        StoredTokens.newBuilder()
            .setGeneration(tokens.generation())
            .setAdminSha256(tokens.adminSha256())
            .setRead(tokens.read())
            .build();
    var _ =
        node.regionCalls()
            .call(region, SERVICE, stored.toByteArray(), PATIENCE_MS)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    offered.remove(region, tokens.generation());
                  }
                },
                loop);
  }

  private CompletableFuture<byte[]> take(byte[] request) {
    StoredTokens stored = RegionMessages.parse(StoredTokens.parser(), request);
    OperatorTokens tokens =
        new OperatorTokens(stored.getGeneration(), stored.getAdminSha256(), stored.getRead());
    if (!FolderKeeper.supersedes(tokens, node.control().current())) {
      return CompletableFuture.completedFuture(new byte[0]);
    }
    Order order =
        new Order(
            "tokens " + tokens.generation(),
            "the cluster",
            "tokens-renew",
            "another region has renewed them");
    return node.administration()
        .commit(order, FolderKeeper.renewal(tokens))
        .thenApply(_ -> new byte[0]);
  }
}
