package jigsaw.node.http.orders;

import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jigsaw.api.configuration.Order;
import jigsaw.client.admin.NodeBackup;
import jigsaw.client.reading.Polling;
import jigsaw.control.admin.Outcome;
import jigsaw.node.backup.FreezableHost;
import jigsaw.node.backup.FrozenData;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Tokens;

/** Puts a backup of this node on record, and sends it. */
public record BackupEndpoint(
    String node, NodeServices services, FreezableHost data, Supplier<Tokens> tokens) {
  /** Time for a node that has just started to compare its disk. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final Duration READ_PATIENCE = Duration.ofSeconds(1);

  private record Terms(Order order, boolean acceptLoss) {}

  public void backup(Context request, Reply reply) throws IOException {
    Terms terms = AdminEndpoints.readOrder(request, "backup", "accept_loss", Terms::new);
    CompletableFuture<Boolean> rewriting = services.rewriteJournals().get();
    CompletableFuture<Boolean> reading = services.readThrough().get();
    // What it finds this early is repaired before the node is up to date.
    boolean isRead = Polling.until(READ_PATIENCE, reading::isDone);
    boolean upToDate = Polling.until(PATIENCE, () -> Readiness.missing(services, false).isEmpty());
    if (!upToDate && !terms.acceptLoss) {
      throw ApiException.unavailable(
          "it may lack acknowledged evidence or verdicts. 'jigsaw cluster ready' says why, and waits"
              + " for it; --accept-loss copies it as it is");
    }
    List<String> changes =
        List.of("a copy of the data of " + node + (upToDate ? "" : ", which is not up to date"));
    Reply.awaitSilently(
        services
            .administration()
            .commit(
                terms.order, tokens.get().guard(request, (now, _) -> new Outcome(now, changes))));
    data.requireNotFrozen();
    NodeBackup.Archive archive = new NodeBackup.Archive(reply.begin("application/zip"));
    while (!Polling.until(READ_PATIENCE, rewriting::isDone) && !terms.acceptLoss) {
      archive.keepAlive();
    }
    try (FrozenData frozen = data.freeze()) {
      frozen.addTo(archive);
    }
    while (!terms.acceptLoss && !Polling.until(READ_PATIENCE, reading::isDone)) {
      archive.keepAlive();
    }
    if (terms.acceptLoss || isRead || reading.join()) {
      archive.finish();
    } else {
      archive.abandon(
          "it has found damage on its disk, which it repairs from the other nodes. Run 'jigsaw cluster ready', and back it up again");
    }
  }
}
