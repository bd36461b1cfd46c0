package jigsaw.wire.keys;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;

/**
 * The keys of the agents whose first key, the roster's, has been rotated or revoked.
 *
 * @param changed by agent, all the keys that it has had, newest first
 */
public record KeyRing(Map<Integer, List<KeyRing.Key>> changed) {
  public static final KeyRing NONE = new KeyRing(Map.of());
  private static final int FORMAT = 1;

  /**
   * A public key, and what it is good for.
   *
   * @param linksUntilMs by the cluster's clock; 0 once it is revoked
   * @param markersUntilMs it may sign for windows that end by then, however late they arrive
   */
  public record Key(String base64, long linksUntilMs, long markersUntilMs) {
    public static Key unlimited(String base64) {
      return new Key(base64, Mission.NO_END, Mission.NO_END);
    }

    public boolean isRevoked() {
      return linksUntilMs == 0;
    }

    public Key limitedTo(long linksMs, long markersMs) {
      return new Key(base64, Math.min(linksUntilMs, linksMs), Math.min(markersUntilMs, markersMs));
    }
  }

  /** Newest first. */
  public List<Key> of(Mission mission, int agent) {
    List<Key> keys = changed.get(agent);
    return keys != null ? keys : List.of(Key.unlimited(mission.agents().get(agent).key()));
  }

  /** The keys that may open a link now. */
  public List<String> forLinks(Mission mission, int agent, long nowMs) {
    return of(mission, agent).stream()
        .filter(k -> nowMs < k.linksUntilMs)
        .map(Key::base64)
        .toList();
  }

  /** Whether the key is among those. A node asks this of each link every few seconds. */
  public boolean opensLinks(Mission mission, int agent, String key, long nowMs) {
    return changed.containsKey(agent)
        ? forLinks(mission, agent, nowMs).contains(key)
        : mission.agents().get(agent).key().equals(key);
  }

  /** Whether a key that has not been revoked has signed it, so that it is good for later times. */
  public boolean signedByUnrevoked(
      Mission mission, Marker marker, Function<String, Optional<VerifyingKey>> decode) {
    return signed(mission, marker, key -> key.linksUntilMs > 0, decode);
  }

  /** Whether a key that is good for the marker's window has signed it. */
  public boolean signed(
      Mission mission, Marker marker, Function<String, Optional<VerifyingKey>> decode) {
    return signed(mission, marker, _ -> true, decode);
  }

  /** Until when the key that has signed it may sign, or 0 if none that is good for it has. */
  public long signerGoodUntilMs(
      Mission mission, Marker marker, Function<String, Optional<VerifyingKey>> decode) {
    return of(mission, marker.agent()).stream()
        .filter(key -> signed(mission, marker, key::equals, decode))
        .mapToLong(Key::markersUntilMs)
        .findFirst()
        .orElse(0);
  }

  private boolean signed(
      Mission mission,
      Marker marker,
      Predicate<Key> tried,
      Function<String, Optional<VerifyingKey>> decode) {
    String agent = mission.agents().get(marker.agent()).name();
    for (Key key : of(mission, marker.agent())) {
      if (tried.test(key) && mission.endOf(marker.window()) <= key.markersUntilMs) {
        VerifyingKey decoded = decode.apply(key.base64).orElse(null);
        if (decoded != null && decoded.signed(mission.name(), agent, marker)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The mission with each agent's newest key in the roster, which is what an agent enrols with. */
  public Mission withNewestKeys(Mission mission) {
    return mission.withAgents(
        IntStream.range(0, mission.agents().size())
            .mapToObj(
                agent -> mission.agents().get(agent).withKey(of(mission, agent).getFirst().base64))
            .toList());
  }

  /** All that an agent or an operator's command needs. It does not grow with each rotation. */
  public KeyRing newestOnly() {
    Map<Integer, List<Key>> newest = new TreeMap<>();
    changed.forEach((agent, keys) -> newest.put(agent, List.of(keys.getFirst())));
    return new KeyRing(newest);
  }

  /** Those of the logs that a part of the mission has, by its numbers. */
  public KeyRing ofPart(Mission mission, Mission part) {
    record Log(String agent, int number) {
      Log(Mission in, int index) {
        this(in.agents().get(index).name(), in.logNumber(index));
      }
    }
    Map<Log, List<Key>> byLog = new HashMap<>();
    changed.forEach(
        (agent, keys) -> {
          if (agent < mission.agents().size()) {
            byLog.put(new Log(mission, agent), keys);
          }
        });
    Map<Integer, List<Key>> its = new TreeMap<>();
    for (int agent = 0; agent < part.agents().size(); agent++) {
      List<Key> keys = byLog.get(new Log(part, agent));
      if (keys != null) {
        its.put(agent, keys);
      }
    }
    return new KeyRing(its);
  }

  /** All the public keys that any agent has had. */
  public Set<String> everyKey(Mission mission) {
    return IntStream.range(0, mission.agents().size())
        .mapToObj(agent -> of(mission, agent))
        .flatMap(List::stream)
        .map(Key::base64)
        .collect(Collectors.toSet());
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().u8(FORMAT).varint(changed.size());
    new TreeMap<>(changed)
        .forEach(
            (agent, keys) ->
                out.varint(agent)
                    .list(
                        keys,
                        (key, to) ->
                            to.text(key.base64)
                                .varint(key.linksUntilMs)
                                .varint(key.markersUntilMs)));
    return out.toBytes();
  }

  public static KeyRing decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    in.version(FORMAT, "the key ring");
    Map<Integer, List<Key>> changed = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      changed.put(in.index(), in.list(from -> new Key(from.text(), from.varint(), from.varint())));
    }
    return new KeyRing(changed);
  }
}
