package jigsaw.net;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A cluster's CA certificate: all that is needed to recognise its nodes. It is no secret. */
public record ClusterTrust(X509Certificate certificate) {
  public static ClusterTrust fromPem(String pem) {
    return new ClusterTrust(Pem.certificate(pem));
  }

  public String pem() {
    return Pem.of(certificate);
  }

  /** Names the cluster: part of the random serial number of its CA. */
  public long clusterId() {
    return certificate.getSerialNumber().longValue();
  }

  /** For HTTP clients. It trusts this cluster's nodes and nobody else. */
  public SSLContext sslContext() {
    return sslContext(new KeyManager[0]);
  }

  SSLContext sslContext(KeyManager[] keys) {
    try {
      KeyStore store = KeyStore.getInstance("PKCS12");
      store.load(null, null);
      store.setCertificateEntry("ca", certificate);
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keys, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("this JVM cannot set up TLS 1.3", e);
    }
  }
}
