package jigsaw.net;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's certificate authority. Keys are ECDSA P-256, which browsers accept too. */
public record Authority(ClusterTrust trust, PrivateKey key) {
  // A robot that boots with its clock unset must still be able to deliver its backlog.
  private static final Instant NOT_BEFORE = Instant.EPOCH;
  private static final Duration LIFETIME = Duration.ofDays(20 * 365);

  public static Authority create() {
    try {
      KeyPair pair = newKeyPair();
      X500Principal name = new X500Principal("CN=Swarm Jigsaw Monitor cluster");
      X509v3CertificateBuilder draft =
          draft(name, name, pair.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new Authority(new ClusterTrust(sign(draft, pair.getPrivate())), pair.getPrivate());
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate authority", e);
    }
  }

  /**
   * A new key and certificate for one of the first nodes. HTTP clients reach it at {@code host}.
   */
  public NodeIdentity issue(String nodeName, String host) {
    return issue(nodeName, host, PlacementStamp.NONE);
  }

  /** The same for a node that this version of the placement has, and has not revoked. */
  public NodeIdentity issue(String nodeName, String host, long placementVersion) {
    try {
      KeyPair pair = newKeyPair();
      X509Certificate own = trust.certificate();
      int hostKind = IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName;
      KeyPurposeId[] uses = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      X509v3CertificateBuilder draft =
          draft(
                  own.getSubjectX500Principal(),
                  new X500Principal("CN=" + nodeName),
                  pair.getPublic())
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(own.getPublicKey()))
              .addExtension(
                  Extension.subjectAlternativeName,
                  false,
                  new GeneralNames(
                      new GeneralName[] {
                        new GeneralName(hostKind, host), PlacementStamp.name(placementVersion)
                      }));
      return new NodeIdentity(trust, sign(draft, key), pair.getPrivate());
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate for " + nodeName, e);
    }
  }

  /**
   * This authority's certificate for browsers. It vouches only for these hosts, so whoever steals
   * the key cannot pose as any other website to a browser that trusts it. Robots keep the one with
   * no such limit, which therefore need not change when a host is added.
   */
  public ClusterTrust confinedTo(Collection<String> hosts) {
    try {
      X509Certificate own = trust.certificate();
      X500Principal name = own.getSubjectX500Principal();
      KeyPurposeId use = KeyPurposeId.id_kp_serverAuth;
      X509v3CertificateBuilder draft =
          draft(name, name, own.getPublicKey())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(use))
              .addExtension(Extension.nameConstraints, true, constraintsFor(hosts));
      return new ClusterTrust(sign(draft, key));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate for browsers", e);
    }
  }

  /** A kind of name that no constraint mentions is not limited at all, so each gets one. */
  private static NameConstraints constraintsFor(Collection<String> hosts) {
    return new NameConstraints(
        Stream.concat(Stream.of("invalid", "0.0.0.0"), hosts.stream())
            .distinct()
            .map(
                host ->
                    IPAddress.isValid(host)
                        ? new GeneralName(
                            GeneralName.iPAddress,
                            host + (IPAddress.isValidIPv4(host) ? "/32" : "/128"))
                        : new GeneralName(GeneralName.dNSName, host))
            .map(GeneralSubtree::new)
            .toArray(GeneralSubtree[]::new),
        null);
  }

  public String keyPem() {
    return Pem.of(key);
  }

  @Override
  public String toString() {
    return "the authority of cluster " + Long.toHexString(trust.clusterId());
  }

  private static KeyPair newKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, PublicKey key)
      throws GeneralSecurityException, IOException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(NOT_BEFORE),
            Date.from(Instant.now().plus(LIFETIME)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }
}
