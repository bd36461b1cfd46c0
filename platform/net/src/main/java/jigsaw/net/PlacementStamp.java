package jigsaw.net;

import java.security.cert.Certificate;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.bouncycastle.asn1.x509.GeneralName;

/**
 * The version of a placement in which a certificate's node was in service. Any revocation of that
 * node came later, so an agent that knows only an earlier placement has none to hold against it.
 */
public final class PlacementStamp {
  static final long NONE = 0;
  private static final String PREFIX = "urn:jigsaw:placement:";

  private PlacementStamp() {}

  static GeneralName name(long placementVersion) {
    return new GeneralName(GeneralName.uniformResourceIdentifier, PREFIX + placementVersion);
  }

  public static long ofPeer(SSLSession session) {
    try {
      Certificate[] chain = session.getPeerCertificates();
      Collection<List<?>> names = ((X509Certificate) chain[0]).getSubjectAlternativeNames();
      for (List<?> name : Objects.requireNonNullElse(names, List.<List<?>>of())) {
        if (name.get(1) instanceof String text && text.startsWith(PREFIX)) {
          return Long.parseLong(text.substring(PREFIX.length()));
        }
      }
      return NONE;
    } catch (SSLPeerUnverifiedException | CertificateParsingException _) {
      return NONE;
    }
  }
}
