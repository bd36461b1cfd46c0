package jigsaw.gateway.settings;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Optional;
import javax.net.ssl.TrustManagerFactory;
import jigsaw.files.text.InputException;
import jigsaw.files.text.TextFile;
import jigsaw.files.text.YamlSection;
import org.jspecify.annotations.Nullable;

/**
 * How a gateway reaches its broker.
 *
 * @param trust the authorities that may vouch for the broker, or null for the system's
 */
public record BrokerAccess(
    URI address,
    @Nullable String username,
    @Nullable String password,
    @Nullable TrustManagerFactory trust) {
  private static final URI STAND_IN = URI.create("mqtts://broker");

  static BrokerAccess read(YamlSection file, Path path) {
    URI address = file.required("broker", BrokerAccess::address, STAND_IN);
    BrokerAccess access =
        new BrokerAccess(
            address,
            file.mentions("username") ? file.required("username", name -> name, "") : null,
            file.mentions("password_file")
                ? file.required("password_file", name -> password(path.resolveSibling(name)), "")
                : null,
            file.optional(
                    "ca_file",
                    name -> Optional.of(trust(path.resolveSibling(name))),
                    Optional.<TrustManagerFactory>empty())
                .orElse(null));
    if (file.mentions("ca_file") && !access.usesTls()) {
      file.error("ca_file", "a 'ca_file' needs a broker that begins with mqtts://");
    }
    if (file.mentions("password_file") && !file.mentions("username")) {
      file.error("password_file", "a 'password_file' needs a 'username'");
    }
    return access;
  }

  public boolean usesTls() {
    return address.getScheme().equals("mqtts");
  }

  public int port() {
    return address.getPort() >= 0 ? address.getPort() : usesTls() ? 8883 : 1883;
  }

  /** It leaves the password out. */
  @Override
  public String toString() {
    return address.toString();
  }

  private static URI address(String text) {
    try {
      URI address = new URI(text);
      if (text.matches("mqtts?://[^/?#@]+/?")
          && address.getHost() != null
          && address.getPort() <= 65_535) {
        return address;
      }
    } catch (URISyntaxException _) {
      // The form that is wanted says more than the parser's complaint.
    }
    throw new IllegalArgumentException(
        "write mqtt://HOST:PORT or mqtts://HOST:PORT, with no user or path");
  }

  private static String password(Path file) {
    try {
      return TextFile.read(file).lines().findFirst().orElse("");
    } catch (InputException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static TrustManagerFactory trust(Path file) {
    try (InputStream pem = Files.newInputStream(file)) {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (Certificate one : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), one);
      }
      if (authorities.size() == 0) {
        throw new GeneralSecurityException("it is empty");
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(authorities);
      return trust;
    } catch (IOException e) {
      throw new IllegalArgumentException(InputException.of(file.toString(), e).getMessage(), e);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(file + " holds no certificate: " + e.getMessage(), e);
    }
  }
}
