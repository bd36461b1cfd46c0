package jigsaw.node.http.request;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.javalin.http.Context;
import io.javalin.http.Cookie;
import io.javalin.http.SameSite;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.Objects;
import java.util.Optional;
import jigsaw.client.folder.OperatorTokens;

/** Cookies that no script can read and only this node can make. They go when the browser closes. */
final class SealedCookies {
  private static final int WITH_THE_BROWSER = -1;

  private final String node;
  private final String secret;

  SealedCookies(String node, String secret) {
    this.node = node;
    this.secret = secret;
  }

  void put(Context request, String kind, JWTClaimsSet.Builder claims, Instant until) {
    SignedJWT sealed =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.HS256), claims.expirationTime(Date.from(until)).build());
    try {
      sealed.sign(new MACSigner(keyFor(kind)));
    } catch (JOSEException e) {
      throw new IllegalStateException("this JVM has no HMAC", e);
    }
    set(request, kind, sealed.serialize(), WITH_THE_BROWSER);
  }

  Optional<JWTClaimsSet> get(Context request, String kind, Instant now) {
    try {
      SignedJWT sealed =
          SignedJWT.parse(Objects.requireNonNullElse(request.cookie(nameOf(kind)), ""));
      return sealed.verify(new MACVerifier(keyFor(kind)))
          ? Optional.of(sealed.getJWTClaimsSet())
              .filter(claims -> claims.getExpirationTime().toInstant().isAfter(now))
          : Optional.empty();
    } catch (ParseException | JOSEException notThisNodes) {
      return Optional.empty();
    }
  }

  void remove(Context request, String kind) {
    set(request, kind, "", 0);
  }

  /** Lax, since the browser comes back from the provider's site. */
  private void set(Context request, String kind, String value, int maxAge) {
    request.cookie(new Cookie(nameOf(kind), value, "/", maxAge, true, true, null, SameSite.LAX));
  }

  /**
   * Nodes on one host share their cookies, whatever their ports. The node's name is encoded, since
   * a stand-in's has an at sign, which a cookie's name may not have.
   */
  private String nameOf(String kind) {
    return "__Host-jigsaw-" + URLEncoder.encode(node, StandardCharsets.UTF_8) + "-" + kind;
  }

  private String keyFor(String kind) {
    return OperatorTokens.sha256(kind + " " + secret);
  }
}
