package jigsaw.evidence.intake;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import jigsaw.core.log.Marker;
import jigsaw.evidence.context.StripeContext;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.keys.KeyRing;
import jigsaw.wire.keys.VerifyingKey;

/**
 * Checks agents' signatures away from the stripe's loop, and answers on it. New links, live markers
 * and backlogs each have their own worker, so that none delays another. The first has the priority
 * of the handshakes, which would otherwise outrun it until their agents give up.
 */
public final class Signatures {
  private static final int ANSWERS_PER_STEP = 8;

  private final StripeContext stripe;
  private final Loop helloWorker;
  private final Loop liveWorker;
  private final Loop replayWorker;
  private final Map<String, Optional<VerifyingKey>> keys = new ConcurrentHashMap<>();
  private final Supplier<KeyRing> ring;

  /** Routine markers wait for the tick's sync in any case, so they do not wake the loop. */
  private final Queue<Runnable> answers = new ConcurrentLinkedQueue<>();

  public Signatures(StripeContext stripe, Host host, Supplier<KeyRing> ring) {
    this.ring = ring;
    this.stripe = stripe;
    this.helloWorker = host.newWorker("hellos-" + stripe.index());
    this.liveWorker = host.newBackgroundWorker("signatures-" + stripe.index());
    this.replayWorker = host.newBackgroundWorker("replay-signatures-" + stripe.index());
  }

  /** Whether a link that was opened with this key may stay open. */
  boolean opensLinks(int agent, String key) {
    return ring.get().opensLinks(stripe.mission(), agent, key, stripe.loop().wallMs());
  }

  /** Answers with the key that signed it, if one of the agent's did. */
  void check(
      int agent, FromAgent.Hello hello, byte[] binding, Consumer<Optional<String>> authentic) {
    List<String> candidates = linkKeys(agent, stripe.loop().wallMs());
    helloWorker.execute(
        () -> {
          Optional<String> signed =
              candidates.stream()
                  .filter(key -> decoded(key).filter(k -> k.signed(hello, binding)).isPresent())
                  .findFirst();
          stripe.loop().execute(() -> authentic.accept(signed));
        });
  }

  /**
   * Answers with the markers that the agent signed for this mission (true) and the rest. Urgent
   * ones pass the queue of a window's end. With {@code onTick} the answer waits for {@link
   * #answerSome}.
   */
  void check(
      Lane lane,
      boolean urgent,
      boolean onTick,
      List<Marker> markers,
      Consumer<Map<Boolean, List<Marker>>> sorted) {
    (urgent ? helloWorker : lane == Lane.LIVE ? liveWorker : replayWorker)
        .execute(
            () -> {
              Map<Boolean, List<Marker>> bySigned =
                  markers.stream().collect(Collectors.partitioningBy(this::isSigned));
              Executor back = onTick ? answers::add : stripe.loop();
              back.execute(() -> sorted.accept(bySigned));
            });
  }

  /** Gives a few of the answers that wait for the tick, and says whether there are more. */
  public boolean answerSome() {
    for (int left = ANSWERS_PER_STEP; left > 0 && !answers.isEmpty(); left--) {
      answers.remove().run();
    }
    return !answers.isEmpty();
  }

  /** It checks on the calling thread, so it is only for the few agents that had a key revoked. */
  public boolean isSignedByUnrevoked(Marker marker) {
    return ring.get().signedByUnrevoked(stripe.mission(), marker, this::decoded);
  }

  private boolean isSigned(Marker marker) {
    return ring.get().signed(stripe.mission(), marker, this::decoded);
  }

  private List<String> linkKeys(int agent, long nowMs) {
    return ring.get().forLinks(stripe.mission(), agent, nowMs);
  }

  private Optional<VerifyingKey> decoded(String key) {
    return keys.computeIfAbsent(key, VerifyingKey::ifUsable);
  }
}
