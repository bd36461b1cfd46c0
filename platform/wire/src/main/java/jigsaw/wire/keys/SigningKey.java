package jigsaw.wire.keys;

import java.security.SecureRandom;
import java.util.Base64;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Marker;
import jigsaw.wire.agent.FromAgent;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** An agent's secret Ed25519 key. Immutable; any thread may sign. */
public final class SigningKey {
  public static final int SEED_BYTES = Ed25519.SECRET_KEY_SIZE;

  private final byte[] seed;
  private final byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];

  /** The key with this RFC 8032 seed. */
  public SigningKey(byte[] seed) {
    if (seed.length != SEED_BYTES) {
      throw new MalformedException("a secret key has " + seed.length + " bytes, not " + SEED_BYTES);
    }
    this.seed = seed.clone();
    Ed25519.generatePublicKey(seed, 0, publicKey, 0);
  }

  public static SigningKey generate(SecureRandom random) {
    byte[] seed = new byte[SEED_BYTES];
    Ed25519.generatePrivateKey(random, seed);
    return new SigningKey(seed);
  }

  /** Reads what {@link #secretBase64} gave, or throws {@link MalformedException}. */
  public static SigningKey fromBase64(String secret) {
    return new SigningKey(VerifyingKey.decodeBase64(secret));
  }

  public String secretBase64() {
    return Base64.getEncoder().encodeToString(seed);
  }

  /** The public key, as the roster's {@code key} column has it. */
  public String publicBase64() {
    return Base64.getEncoder().encodeToString(publicKey);
  }

  public FromAgent.Hello hello(String mission, String agent, long wallMs, byte[] binding) {
    return new FromAgent.Hello(
        FromAgent.VERSION, mission, agent, wallMs, sign(Statements.hello(mission, agent, binding)));
  }

  /** The same account with this key's signature in place of any that it had. */
  public Marker sign(String mission, String agent, Marker account) {
    return new Marker(
        account.agent(),
        account.window(),
        account.lastSeq(),
        account.digest(),
        account.withinLimits(),
        account.reported(),
        sign(Statements.marker(mission, agent, account)));
  }

  /** Shows that the report comes from the gateway that holds this agent's key. */
  public byte[] signGatewayReport(String mission, String agent, String report) {
    return sign(Statements.gatewayReport(mission, agent, report));
  }

  private byte[] sign(byte[] statement) {
    byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
    Ed25519.sign(seed, 0, publicKey, 0, statement, 0, statement.length, signature, 0);
    return signature;
  }
}
