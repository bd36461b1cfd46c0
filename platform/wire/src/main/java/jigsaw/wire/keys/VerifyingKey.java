package jigsaw.wire.keys;

import java.util.Base64;
import java.util.Optional;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Marker;
import jigsaw.wire.agent.FromAgent;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * An agent's public Ed25519 key, decoded to its curve point once. Immutable; any thread may check.
 */
public final class VerifyingKey {
  private final Ed25519.PublicPoint point;
  private final NativeCheck quick;

  private VerifyingKey(Ed25519.PublicPoint point, byte[] bytes) {
    this.point = point;
    quick = new NativeCheck(bytes);
  }

  /** Reads a roster's {@code key}, or throws {@link MalformedException}. */
  public static VerifyingKey fromBase64(String key) {
    byte[] bytes = decodeBase64(key);
    if (bytes.length != Ed25519.PUBLIC_KEY_SIZE) {
      throw new MalformedException(
          "a public key has " + bytes.length + " bytes, not " + Ed25519.PUBLIC_KEY_SIZE);
    }
    Ed25519.PublicPoint point = Ed25519.validatePublicKeyPartialExport(bytes, 0);
    if (point == null) {
      throw new MalformedException("a public key is no usable point of Ed25519's curve");
    }
    return new VerifyingKey(point, bytes);
  }

  /** Whether this key signed the names in the hello for the link with this binding. */
  public boolean signed(FromAgent.Hello hello, byte[] binding) {
    return verifies(Statements.hello(hello.mission(), hello.agent(), binding), hello.signature());
  }

  /** Whether this key signed the marker as this agent of this mission. */
  public boolean signed(String mission, String agent, Marker marker) {
    return verifies(Statements.marker(mission, agent, marker), marker.signature());
  }

  public boolean signedGatewayReport(
      String mission, String agent, String report, byte[] signature) {
    return verifies(Statements.gatewayReport(mission, agent, report), signature);
  }

  /** An agent whose roster row has no usable key can sign nothing. */
  public static Optional<VerifyingKey> ifUsable(String key) {
    try {
      return Optional.of(fromBase64(key));
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }

  static byte[] decodeBase64(String key) {
    try {
      return Base64.getDecoder().decode(key.strip());
    } catch (IllegalArgumentException e) {
      throw new MalformedException("a key is not base64: " + e.getMessage());
    }
  }

  private boolean verifies(byte[] statement, byte[] signature) {
    return signature.length == Ed25519.SIGNATURE_SIZE
        && (quick.accepts(statement, signature)
            || Ed25519.verify(signature, 0, point, statement, 0, statement.length));
  }
}
