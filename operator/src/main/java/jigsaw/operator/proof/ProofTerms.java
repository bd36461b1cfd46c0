package jigsaw.operator.proof;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.core.bytes.Sha256;
import jigsaw.core.log.Marker;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.scope.WithheldMission;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.wire.keys.KeyRing;
import jigsaw.wire.keys.VerifyingKey;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * All that a proof takes on trust, and so all that its fingerprint covers.
 *
 * @param witnesses null in a proof of version 1 or 2, which no node has signed
 */
public record ProofTerms(Mission mission, KeyRing ring, @Nullable Witnesses witnesses) {
  /** {@code authority} is the cluster's CA certificate. */
  public static ProofTerms of(ClusterClient cluster, X509Certificate authority) {
    if (WithheldMission.is(cluster.mission())) {
      throw new RefusedException(
          "a proof rests on all of the mission, which this name may not see");
    }
    return new ProofTerms(cluster.mission(), cluster.allKeys(), Witnesses.of(cluster, authority));
  }

  static ProofTerms read(JsonNode header) {
    return new ProofTerms(
        MissionCodec.decode(header.required("mission").binaryValue()),
        KeyRing.decode(header.required("keys").binaryValue()),
        header.has("cluster") ? Witnesses.decode(header.get("cluster").binaryValue()) : null);
  }

  void addTo(ObjectNode header) {
    header.put("keys", ring.encode()).put("mission", MissionCodec.encode(mission));
    if (witnesses != null) {
      header.put("cluster", witnesses.encode());
    }
  }

  /** A proof has the guests' own logs, so it judges them as it does any agent's. */
  Rulebook rulebook() {
    return new Rulebook(mission.withHomes(Homes.NONE));
  }

  /** For whole terms. It pins them, and that two nodes have signed any Clear. */
  public String fingerprint() {
    return witnesses == null ? digest() : fingerprintOf(new MissionExcerpts(this).digest());
  }

  static String fingerprintOf(String digest) {
    byte[] demand = ("two nodes sign " + digest).getBytes(StandardCharsets.UTF_8);
    return HexFormat.of().formatHex(Sha256.newDigest().digest(demand));
  }

  /**
   * What nodes' statements name in a proof that has the whole mission, as those up to version 4 do.
   * Up to release 0.6.0 it was the fingerprint, and one node signed.
   */
  String digest() {
    MessageDigest digest = Sha256.newDigest();
    digest.update(MissionCodec.encode(mission));
    if (!ring.changed().isEmpty()) {
      digest.update(ring.encode());
    }
    if (witnesses != null) {
      digest.update(witnesses.encode());
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Says whether a key that is good for a marker's window signed it. For one thread. */
  Predicate<Marker> signatureCheck() {
    Map<String, Optional<VerifyingKey>> keys = new HashMap<>();
    return marker ->
        ring.signed(mission, marker, key -> keys.computeIfAbsent(key, VerifyingKey::ifUsable));
  }

  /** See {@link KeyRing#signerGoodUntilMs}. */
  long keyGoodUntilMs(Marker marker) {
    return ring.signerGoodUntilMs(mission, marker, VerifyingKey::ifUsable);
  }

  /** Whether a key that has not been revoked signed it. */
  boolean isSignedByUnrevoked(Marker marker) {
    return ring.signedByUnrevoked(mission, marker, VerifyingKey::ifUsable);
  }
}
