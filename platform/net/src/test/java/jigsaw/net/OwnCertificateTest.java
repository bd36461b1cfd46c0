package jigsaw.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnCertificateTest {
  private final Authority company = Authority.create();
  @TempDir private Path folder;
  private long writes;

  @Test
  void otherNamesGetTheLatestPairThatFits() throws IOException {
    NodeIdentity first = company.issue("console", "console.test");
    NodeIdentity renewed = company.issue("console", "console.test");
    OwnCertificate own =
        new OwnCertificate("n1.test", folder.resolve("pem"), folder.resolve("key"));
    assertThat(own.forName("console.test")).isEmpty();

    write("pem", first.certificatePem() + company.trust().pem());
    write("key", first.keyPem().replace("\n", "\r\n"));
    assertThat(chainOf(own)).containsExactly(first.certificate(), company.trust().certificate());
    assertThat(own.forName("N1.test")).isEmpty();
    assertThat(own.forName("")).isEmpty();

    write("pem", renewed.certificatePem());
    assertThat(chainOf(own)).startsWith(first.certificate());
    write("key", renewed.keyPem());
    assertThat(chainOf(own)).containsExactly(renewed.certificate());

    Files.delete(folder.resolve("pem"));
    assertThat(own.forName("console.test")).isEmpty();
  }

  private static List<X509Certificate> chainOf(OwnCertificate own) {
    return own.forName("console.test").orElseThrow().chain();
  }

  private void write(String name, String text) throws IOException {
    Files.setLastModifiedTime(
        Files.writeString(folder.resolve(name), text), FileTime.fromMillis(++writes * 1000));
  }
}
