package jigsaw.wire.keys;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Checks one key's signatures with a native library, once the process has named one. Such a library
 * refuses a few odd signatures that the one in Java takes, and all machines must agree. So only its
 * acceptance counts. Any thread may call it.
 */
public final class NativeCheck {
  private static final String ALGORITHM = "Ed25519";

  /** What RFC 8410 puts before the key's own bytes. */
  private static final byte[] KEY_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");

  private static volatile @Nullable Provider provider;

  private final byte[] keyBytes;
  private volatile @Nullable PublicKey key;

  NativeCheck(byte[] keyBytes) {
    this.keyBytes = keyBytes;
  }

  /** From now on all keys of this process use it. */
  public static void use(Provider library) throws NoSuchAlgorithmException {
    KeyFactory.getInstance(ALGORITHM, library);
    Signature.getInstance(ALGORITHM, library);
    provider = library;
  }

  boolean accepts(byte[] statement, byte[] signature) {
    Provider library = provider;
    if (library == null) {
      return false;
    }
    try {
      if (key == null) {
        byte[] encoded = new ByteWriter().raw(KEY_PREFIX).raw(keyBytes).toBytes();
        key =
            KeyFactory.getInstance(ALGORITHM, library)
                .generatePublic(new X509EncodedKeySpec(encoded));
      }
      Signature check = Signature.getInstance(ALGORITHM, library);
      check.initVerify(key);
      check.update(statement);
      return check.verify(signature);
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
