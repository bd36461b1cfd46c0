package jigsaw.squad;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.keys.VerifyingKey;

/**
 * Checks agents' signatures away from the stripe's loop, and answers on it. Backlogs have their own
 * worker, so that they delay neither a new link nor a live marker.
 */
final class Signatures {
  private final StripeContext stripe;
  private final Loop liveWorker;
  private final Loop replayWorker;
  private final Map<Integer, Optional<VerifyingKey>> keys = new ConcurrentHashMap<>();

  Signatures(StripeContext stripe, Host host) {
    this.stripe = stripe;
    this.liveWorker = host.newBackgroundWorker("signatures-" + stripe.index());
    this.replayWorker = host.newBackgroundWorker("replay-signatures-" + stripe.index());
  }

  void check(int agent, FromAgent.Hello hello, byte[] binding, Consumer<Boolean> authentic) {
    liveWorker.execute(
        () -> {
          boolean signed = key(agent).map(key -> key.signed(hello, binding)).orElse(false);
          stripe.loop().execute(() -> authentic.accept(signed));
        });
  }

  /** Answers with the markers that the agent signed for this mission (true) and the rest. */
  void check(Lane lane, List<Marker> markers, Consumer<Map<Boolean, List<Marker>>> sorted) {
    (lane == Lane.LIVE ? liveWorker : replayWorker)
        .execute(
            () -> {
              Map<Boolean, List<Marker>> bySigned =
                  markers.stream().collect(Collectors.partitioningBy(this::isSigned));
              stripe.loop().execute(() -> sorted.accept(bySigned));
            });
  }

  private boolean isSigned(Marker marker) {
    Mission mission = stripe.mission();
    String name = mission.agents().get(marker.agent()).name();
    return key(marker.agent()).map(key -> key.signed(mission.name(), name, marker)).orElse(false);
  }

  private Optional<VerifyingKey> key(int agent) {
    return keys.computeIfAbsent(agent, this::decodeKey);
  }

  /** An agent whose roster row has no usable key can sign nothing. */
  private Optional<VerifyingKey> decodeKey(int agent) {
    try {
      return Optional.of(VerifyingKey.fromBase64(stripe.mission().agents().get(agent).key()));
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }
}
