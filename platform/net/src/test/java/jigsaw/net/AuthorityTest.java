package jigsaw.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.x509.Extension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthorityTest {
  private final Authority authority = Authority.create();

  @ParameterizedTest
  @CsvSource({
    "n1.example.org 10.0.0.1 fd00::1, n1.example.org, true",
    "n1.example.org 10.0.0.1 fd00::1, 10.0.0.1, true",
    "n1.example.org 10.0.0.1 fd00::1, fd00::1, true",
    "n1.example.org 10.0.0.1 fd00::1, example.org, false",
    "n1.example.org 10.0.0.1 fd00::1, 10.0.0.2, false",
    "10.0.0.1, bank.example, false",
    "10.0.0.1, fd00::1, false",
    "n1.example.org, 10.0.0.1, false"
  })
  void theBrowsersCertificateVouchesOnlyForTheNodesHosts(String hosts, String host, boolean taken)
      throws Exception {
    ClusterTrust confined = authority.confinedTo(List.of(hosts.split(" ", -1)));
    // Unlike a browser, the JDK takes the node's name for a host if the certificate has only an
    // address.
    X509Certificate site = authority.issue("n1.invalid", host).certificate();
    site.verify(confined.certificate().getPublicKey());

    // The JDK ignores the constraints of a root, so its selector applies them, as a browser does.
    X509CertSelector browser = new X509CertSelector();
    byte[] constraints =
        confined.certificate().getExtensionValue(Extension.nameConstraints.getId());
    browser.setNameConstraints(ASN1OctetString.getInstance(constraints).getOctets());

    assertThat(browser.match(site)).isEqualTo(taken);
  }
}
