package jigsaw.cli;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import jigsaw.files.text.Json;

/**
 * Most of a short query's time is the first use of TLS and JSON. This spends it on other cores
 * while the arguments and the cluster's folder are read.
 */
final class Preloading {
  private Preloading() {}

  static void start() {
    Thread.ofPlatform().daemon().start(Preloading::writeClientHello);
    Thread.ofPlatform().daemon().start(() -> Json.MAPPER.readTree("{\"a\":[1]}"));
  }

  private static void writeClientHello() {
    try {
      SSLContext tls = SSLContext.getInstance("TLSv1.3");
      tls.init(null, new TrustManager[0], null);
      SSLEngine engine = tls.createSSLEngine();
      engine.setUseClientMode(true);
      engine.wrap(
          ByteBuffer.allocate(0), ByteBuffer.allocate(engine.getSession().getPacketBufferSize()));
    } catch (GeneralSecurityException | SSLException _) {
      // The real connection meets the same fault, and reports it.
    }
  }
}
