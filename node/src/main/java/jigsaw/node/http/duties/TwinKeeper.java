package jigsaw.node.http.duties;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.files.text.Json;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.KnownRegions;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.operator.alert.TwinWaits;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentAcknowledgements;
import jigsaw.operator.incident.IncidentTracker;
import jigsaw.operator.incident.NamedHomes;
import jigsaw.operator.incident.TwinNote;

/**
 * Keeps this region's pages in step with another's about the same matter. It copies a note that was
 * given there, and ends a breach at a foreign place once its owner has said Clear. It asks only
 * about incidents that still need that, so it outlasts any cut and otherwise costs nothing.
 */
record TwinKeeper(
    Gateway gateway,
    TwinFinder finder,
    IncidentTracker tracker,
    TwinWaits waits,
    Administration administration) {
  private static final Duration ROUND = Duration.ofSeconds(1);

  /** Runs until the thread is interrupted. */
  void run() throws InterruptedException {
    while (true) {
      Thread.sleep(ROUND);
      if (!gateway.known().own().isEmpty() && tracker.isCaughtUp()) {
        ReaderScope scope = gateway.known().scopeOf(List.of());
        wanting().entrySet().stream()
            .map(asked -> compare(asked.getKey(), scope, asked.getValue()))
            .toList()
            .forEach(CompletableFuture::join);
      }
    }
  }

  /** By the region that may have a twin. */
  private Map<String, List<Incident>> wanting() {
    KnownRegions known = gateway.known();
    NamedHomes homes = known.slice(known.own()).get(NamedHomes.class, NamedHomes::new);
    IncidentAcknowledgements notes = tracker.acknowledgements();
    Map<String, List<Incident>> wanting = new HashMap<>();
    for (Incident one : tracker.recentIncidents().stream().filter(notes::isPending).toList()) {
      boolean breach = one.kind() == Incident.Kind.BREACH;
      boolean unseen = !notes.isAcknowledged(one);
      Stream<String> others =
          homes.isBorrowed(one)
              ? Stream.of(homes.of(one)).filter(_ -> breach || unseen)
              : one.regions().stream().filter(_ -> breach && unseen).map(known::homeOf);
      others
          .distinct()
          .filter(region -> !region.equals(known.own()))
          .forEach(region -> wanting.computeIfAbsent(region, _ -> new ArrayList<>()).add(one));
    }
    return wanting;
  }

  private CompletableFuture<?> compare(String region, ReaderScope scope, List<Incident> own) {
    return finder
        .ask(region, scope, own.stream().map(Incident::toJson).toList())
        .exceptionally(_ -> Json.MAPPER.createObjectNode())
        .thenAccept(
            answer -> {
              for (int i = 0; i < own.size(); i++) {
                Incident one = own.get(i);
                long clearedToMs = answer.path(TwinFinder.CLEARED_TO).path(i).asLong(0);
                if (one.isBreachOpenBefore(clearedToMs)) {
                  tracker.clearedByOwner(one, clearedToMs);
                }
                TwinNote.of(one, tracker.acknowledgements(), answer.path(TwinFinder.TWINS).path(i))
                    .ifPresentOrElse(this::commit, () -> waits.release(one));
              }
            });
  }

  /** Every node gives the same order, which counts once. One that fails is given again. */
  private void commit(TwinNote note) {
    var _ =
        administration.commit(note.order(), (current, _) -> new Outcome(current, note.changes()));
  }
}
