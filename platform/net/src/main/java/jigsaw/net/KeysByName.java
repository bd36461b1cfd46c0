package jigsaw.net;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the HTTP server's certificate by the name that a caller asks for. That name is the alias.
 */
final class KeysByName extends X509ExtendedKeyManager {
  private final OwnCertificate.Pair ofNode;
  private final OwnCertificate own;

  KeysByName(OwnCertificate.Pair ofNode, OwnCertificate own) {
    this.ofNode = ofNode;
    this.own = own;
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String keyType, Principal[] issuers, SSLEngine engine) {
    return aliasFor(
        keyType,
        ((ExtendedSSLSession) engine.getHandshakeSession())
            .getRequestedServerNames().stream()
                .map(name -> name instanceof SNIHostName host ? host.getAsciiName() : "")
                .findFirst()
                .orElse(""));
  }

  @Override
  public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return aliasFor(keyType, "");
  }

  private @Nullable String aliasFor(String keyType, String name) {
    return getPrivateKey(name).getAlgorithm().equals(keyType) ? name : null;
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return own.forName(alias).orElse(ofNode).chain().toArray(X509Certificate[]::new);
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return own.forName(alias).orElse(ofNode).key();
  }

  @Override
  public String @Nullable [] getServerAliases(String keyType, Principal[] issuers) {
    return null;
  }

  @Override
  public String @Nullable [] getClientAliases(String keyType, Principal[] issuers) {
    return null;
  }

  @Override
  public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return null;
  }
}
