package jigsaw.core.bytes;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The one hash, for logs, tokens, proofs and backups. */
public final class Sha256 {
  private Sha256() {}

  public static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }
}
