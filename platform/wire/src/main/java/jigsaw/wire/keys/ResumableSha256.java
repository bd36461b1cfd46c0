package jigsaw.wire.keys;

import java.security.MessageDigest;
import jigsaw.core.bytes.MalformedException;
import org.bouncycastle.crypto.digests.SHA256Digest;

/** A SHA-256 that another process can carry on from where it stands, which the JDK's cannot. */
public final class ResumableSha256 extends MessageDigest {
  private final SHA256Digest digest;

  public ResumableSha256() {
    this(new SHA256Digest());
  }

  private ResumableSha256(SHA256Digest digest) {
    super("SHA-256");
    this.digest = digest;
  }

  /** Throws MalformedException for what is no {@link #state}. */
  public static ResumableSha256 resuming(byte[] state) {
    try {
      var _ = new ResumableSha256(new SHA256Digest(state)).digest();
      return new ResumableSha256(new SHA256Digest(state));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new MalformedException("a digest's state cannot be read: " + e.getMessage());
    }
  }

  public byte[] state() {
    return digest.getEncodedState();
  }

  @Override
  protected void engineUpdate(byte input) {
    digest.update(input);
  }

  @Override
  protected void engineUpdate(byte[] input, int offset, int length) {
    digest.update(input, offset, length);
  }

  @Override
  protected byte[] engineDigest() {
    byte[] hash = new byte[digest.getDigestSize()];
    digest.doFinal(hash, 0);
    return hash;
  }

  @Override
  protected void engineReset() {
    digest.reset();
  }
}
