package jigsaw.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's own certificate for a node's console. Commands and other nodes call the node by
 * its host, and trust only the cluster's CA, so it is for every other name. New files are taken up
 * at once.
 */
public final class OwnCertificate {
  private static final Logger LOG = LoggerFactory.getLogger(OwnCertificate.class);

  record Pair(List<X509Certificate> chain, PrivateKey key) {}

  private final String host;
  private final Path chainFile;
  private final Path keyFile;
  private List<Long> readAt = List.of(0L, 0L);
  private @Nullable Pair pair;

  /** The files need not exist. */
  public OwnCertificate(String host, Path chainFile, Path keyFile) {
    this.host = host;
    this.chainFile = chainFile;
    this.keyFile = keyFile;
  }

  Optional<Pair> forName(String name) {
    return name.isEmpty() || name.equalsIgnoreCase(host) ? Optional.empty() : latest();
  }

  /** Files that are half renewed leave the last good pair in use. */
  private synchronized Optional<Pair> latest() {
    List<Long> changedAt =
        List.of(chainFile.toFile().lastModified(), keyFile.toFile().lastModified());
    if (!changedAt.equals(readAt)) {
      readAt = changedAt;
      try {
        pair = Files.exists(chainFile) ? read() : null;
      } catch (IOException | GeneralSecurityException e) {
        LOG.warn("cannot use {} with {}: {}", chainFile, keyFile, e.toString());
      }
    }
    return Optional.ofNullable(pair);
  }

  private Pair read() throws IOException, GeneralSecurityException {
    List<X509Certificate> chain = new ArrayList<>();
    PrivateKeyInfo key = null;
    for (Path file : List.of(chainFile, keyFile)) {
      try (PEMParser parts = new PEMParser(Files.newBufferedReader(file))) {
        for (Object part = parts.readObject(); part != null; part = parts.readObject()) {
          switch (part) {
            case X509CertificateHolder one when file.equals(chainFile) ->
                chain.add(new JcaX509CertificateConverter().getCertificate(one));
            case PEMKeyPair both -> key = both.getPrivateKeyInfo();
            case PrivateKeyInfo one -> key = one;
            default -> {}
          }
        }
      }
    }
    if (chain.isEmpty() || key == null) {
      throw new IOException("they must hold a certificate, and a key with no password, as PEM");
    }
    PublicKey certified = chain.getFirst().getPublicKey();
    PrivateKey own =
        KeyFactory.getInstance(certified.getAlgorithm())
            .generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded()));
    if (!NodeIdentity.belongTogether(certified, own)) {
      throw new IOException("the key is not that of the first certificate");
    }
    return new Pair(chain, own);
  }
}
