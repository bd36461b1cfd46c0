package jigsaw.node;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.NoSuchAlgorithmException;
import jigsaw.wire.keys.NativeCheck;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has this process check agents' signatures with AWS-LC, where that loads. */
final class NativeSignatures {
  private static final Logger LOG = LoggerFactory.getLogger(NativeSignatures.class);

  private NativeSignatures() {}

  /** Returns whether it is in use. It unpacks and tests the library, so no start should wait. */
  static boolean load() {
    // Otherwise each check converts its key anew.
    System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
    try {
      AmazonCorrettoCryptoProvider.INSTANCE.assertHealthy();
      NativeCheck.use(AmazonCorrettoCryptoProvider.INSTANCE);
      return true;
    } catch (NoSuchAlgorithmException | RuntimeException | LinkageError e) {
      LOG.info("Signatures are checked in Java, which takes twice as long: {}", e.toString());
      return false;
    }
  }
}
