package jigsaw.control.region;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import jigsaw.host.Loop;
import jigsaw.schema.atlas.CallProgress;
import jigsaw.schema.atlas.CallStep;
import org.jspecify.annotations.Nullable;

/**
 * The caller's end of one call. It asks one node, and one more whenever all that it has asked are
 * quiet, so a dead node costs little and a slow one is not given up. While none has answered, those
 * to which it has no link are also asked by {@link Detours}. One loop owns it.
 */
final class RegionCall {
  private static final long TICK_MS = 20;
  private static final long REPEAT_MS = 250;
  private static final long AWAY_MS = 1500;

  /** A node that has answered before may be behind a narrow link, with a large piece under way. */
  private static final long STALLED_MS = 2500;

  /** To that node of the other region, from that node of this one. */
  private record Way(int node, int carrier) {}

  /** The call as one node has it. */
  private static final class Attempt {
    final CallBody answer = new CallBody();
    int requestedBytes;
    long repeatAtMs;
    long pauseMs = REPEAT_MS;
    boolean failed;

    /** Whether its latest step has left this node. */
    boolean sent = true;
  }

  private final RegionLinks links;
  private final @Nullable Detours detours;
  private final Loop loop;
  private final String region;
  private final CallStep heading;
  private final byte[] request;
  private final long startNanos;
  private final CompletableFuture<byte[]> result = new CompletableFuture<>();
  private final List<Integer> unasked;
  private final Map<Way, Attempt> attempts = new LinkedHashMap<>();
  private long askAnotherAtMs;
  private long giveUpAtMs = AWAY_MS;
  private String cause = "none of its nodes answers";
  private int answerer;
  private boolean answered;

  RegionCall(
      RegionLinks links,
      @Nullable Detours detours,
      Loop loop,
      String region,
      CallStep heading,
      byte[] request) {
    this.links = links;
    this.detours = detours;
    this.loop = loop;
    this.region = region;
    this.heading = heading;
    this.request = request;
    startNanos = loop.monotonicNanos();
    unasked = new ArrayList<>(links.nodesOf(region));
  }

  CompletableFuture<byte[]> start(int firstNode, long patienceMs) {
    Collections.rotate(unasked, -Math.max(0, unasked.indexOf(firstNode)));
    tick(patienceMs);
    return result;
  }

  int answerer() {
    return answerer;
  }

  void hear(int node, int carrier, CallProgress progress) {
    Way way = new Way(node, carrier);
    Attempt attempt = attempts.get(way);
    if (attempt == null || attempt.failed) {
      return;
    }
    if (progress.hasFailure()) {
      attempts.forEach((other, same) -> same.failed |= other.node == node);
      cause = progress.getFailure();
      askAnotherAtMs = 0;
      return;
    }
    // One way to a node is enough, and a long answer must not cross the link twice.
    attempts.keySet().removeIf(other -> other.node == node && !other.equals(way));
    answered = true;
    askAnotherAtMs = nowMs() + 3 * REPEAT_MS;
    giveUpAtMs = nowMs() + STALLED_MS;
    boolean further = progress.getRequestedBytes() > attempt.requestedBytes;
    attempt.requestedBytes = progress.getRequestedBytes();
    attempt.pauseMs = REPEAT_MS;
    further |= progress.hasAnswer() && attempt.answer.take(progress.getAnswer());
    if (attempt.answer.isWhole()) {
      answerer = node;
      result.complete(attempt.answer.bytes());
    } else if (further && (progress.hasAnswer() || attempt.requestedBytes < request.length)) {
      send(way, attempt);
    }
  }

  private void tick(long patienceMs) {
    if (result.isDone()) {
      return;
    }
    long nowMs = nowMs();
    boolean allFailed =
        unasked.isEmpty() && attempts.values().stream().allMatch(attempt -> attempt.failed);
    if (allFailed || nowMs >= Math.min(giveUpAtMs, patienceMs)) {
      result.completeExceptionally(
          new RegionAwayException(
              region, allFailed || nowMs >= giveUpAtMs ? cause : "it has not answered in time"));
      return;
    }
    if (nowMs >= askAnotherAtMs && !unasked.isEmpty()) {
      attempts.put(new Way(unasked.removeFirst(), links.self()), new Attempt());
      askAnotherAtMs = nowMs + REPEAT_MS;
    }
    if (detours != null && !answered && nowMs >= REPEAT_MS) {
      addWaysBy(detours.carriers());
    }
    attempts.forEach(
        (way, attempt) -> {
          if (!attempt.failed && nowMs >= attempt.repeatAtMs) {
            send(way, attempt);
          }
        });
    loop.schedule(TICK_MS * 1000, () -> tick(patienceMs));
  }

  private void addWaysBy(List<Integer> carriers) {
    for (Map.Entry<Way, Attempt> tried : List.copyOf(attempts.entrySet())) {
      Attempt attempt = tried.getValue();
      if (tried.getKey().carrier == links.self() && !attempt.sent && !attempt.failed) {
        for (int carrier : carriers) {
          attempts.computeIfAbsent(new Way(tried.getKey().node, carrier), _ -> new Attempt());
        }
      }
    }
  }

  private void send(Way way, Attempt attempt) {
    CallStep step =
        heading.toBuilder()
            .setRequest(CallBody.pieceOf(request, attempt.requestedBytes))
            .setAnsweredBytes(attempt.answer.size())
            .build();
    attempt.sent =
        (detours == null || way.carrier == links.self())
            ? links.send(region, way.node, RegionCalls.STEPS, step.toByteArray())
            : detours.hand(way.carrier, region, way.node, step.toByteArray());
    if (attempt.sent) {
      attempt.repeatAtMs = nowMs() + attempt.pauseMs;
      attempt.pauseMs += REPEAT_MS;
    }
  }

  private long nowMs() {
    return (loop.monotonicNanos() - startNanos) / 1_000_000;
  }
}
