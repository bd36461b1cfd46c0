package jigsaw.net;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import jigsaw.core.bytes.MalformedException;
import jigsaw.wire.Placement;

/** How a node proves its name to agents, peers and operators. */
public record NodeIdentity(ClusterTrust trust, X509Certificate certificate, PrivateKey key) {
  public String certificatePem() {
    return Pem.of(certificate);
  }

  public String keyPem() {
    return Pem.of(key);
  }

  /**
   * Checks that it would be accepted as that node.
   *
   * @throws MalformedException if it would not
   */
  public NodeIdentity checkedFor(String name) {
    try {
      certificate.verify(trust.certificate().getPublicKey());
      if (belongTogether(certificate.getPublicKey(), key)
          && certificate
              .getSubjectX500Principal()
              .getName()
              .equals("CN=" + Placement.Node.certifiedAs(name))) {
        return this;
      }
    } catch (GeneralSecurityException e) {
      throw new MalformedException("not a certificate of this cluster: " + e.getMessage());
    }
    throw new MalformedException("not a certificate for " + name + " with its own key");
  }

  static boolean belongTogether(PublicKey certified, PrivateKey key)
      throws GeneralSecurityException {
    Signature proof =
        Signature.getInstance(
            key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
    proof.initSign(key);
    byte[] signed = proof.sign();
    proof.initVerify(certified);
    return proof.verify(signed);
  }

  /** For the HTTP server. */
  public SSLContext sslContext(OwnCertificate forOtherNames) {
    return trust.sslContext(
        new KeyManager[] {
          new KeysByName(new OwnCertificate.Pair(List.of(certificate), key), forOtherNames)
        });
  }

  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().getName();
  }
}
