package jigsaw.net.link;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import jigsaw.net.ClusterTrust;
import jigsaw.net.NodeIdentity;
import jigsaw.wire.Placement;

/** TLS 1.3 under the cluster's CA: BoringSSL where it loads, and the JDK's elsewhere. */
final class Tls {
  private Tls() {}

  /** An agent has no certificate: it proves its roster key inside the session. */
  static SslContext fromAgents(NodeIdentity node) {
    return build(SslContextBuilder.forServer(node.key(), node.certificate()));
  }

  static SslContext fromPeers(NodeIdentity node) {
    return build(
        SslContextBuilder.forServer(node.key(), node.certificate())
            .trustManager(node.trust().certificate())
            .clientAuth(ClientAuth.REQUIRE));
  }

  static Supplier<SslContext> toNodes(ClusterTrust trust) {
    SslContext context = build(client(trust));
    return () -> context;
  }

  static SslContext toPeers(NodeIdentity node) {
    return build(client(node.trust()).keyManager(node.key(), node.certificate()));
  }

  /** Whether the other end has proved that it is the named node. */
  static boolean isNode(Connection connection, String name) {
    try {
      return connection
          .tlsDetails()
          .getPeerPrincipal()
          .getName()
          .equals("CN=" + Placement.Node.certifiedAs(name));
    } catch (SSLPeerUnverifiedException e) {
      return false;
    }
  }

  private static SslContextBuilder client(ClusterTrust trust) {
    // The node's name is checked in place of its host's, so that relays and NAT work.
    return SslContextBuilder.forClient()
        .trustManager(trust.certificate())
        .endpointIdentificationAlgorithm(null);
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return builder
          .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
          .protocols("TLSv1.3")
          // A handshake runs whole on the loop that reads it.
          .option(OpenSslContextOption.USE_TASKS, false)
          // The store never leaves memory, and PKCS12 would spend 20,000 rounds on hiding the key.
          .keyStoreType("JKS")
          // The default group adds 2 KB to each handshake, which a jammed radio repeats often.
          .option(OpenSslContextOption.GROUPS, new String[] {"x25519", "secp256r1"})
          // By default Netty deflates the one small certificate anew for each handshake.
          .option(
              OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
              OpenSslCertificateCompressionConfig.newBuilder().build())
          .build();
    } catch (SSLException e) {
      throw new IllegalStateException("cannot set up TLS 1.3: " + e.getMessage(), e);
    }
  }
}
