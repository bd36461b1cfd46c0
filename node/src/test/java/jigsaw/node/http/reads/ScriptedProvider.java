package jigsaw.node.http.reads;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sign-on provider on this machine, which publishes its latest key and signs any claims. */
public final class ScriptedProvider implements AutoCloseable {
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  public final String issuer = "http://localhost:" + server.getAddress().getPort();
  private volatile ECKey key = newKey();

  public ScriptedProvider() throws IOException, JOSEException {
    String terms =
        """
        {"issuer": "%1$s", "jwks_uri": "%1$s/keys", "authorization_endpoint": "%1$s/in",
         "subject_types_supported": ["public"], "scopes_supported": ["openid", "groups"]}
        """
            .formatted(issuer);
    server.createContext(
        "/",
        call -> {
          String answer =
              call.getRequestURI().getPath().equals("/keys") ? new JWKSet(key).toString() : terms;
          call.getResponseHeaders().add("Content-Type", "application/json");
          call.sendResponseHeaders(200, 0);
          call.getResponseBody().write(answer.getBytes(StandardCharsets.UTF_8));
          call.close();
        });
    server.start();
  }

  public void changeKey() throws JOSEException {
    key = newKey();
  }

  public String token(String subject, List<String> groups, Instant until) throws JOSEException {
    return token(subject, null, groups, until);
  }

  /** The same claims, signed again under a header that has a line break after its brace. */
  public String indented(String token) throws JOSEException, ParseException {
    SignedJWT plain = SignedJWT.parse(token);
    String header = plain.getHeader().toString().replace("{", "{\n  ");
    SignedJWT again =
        new SignedJWT(JWSHeader.parse(Base64URL.encode(header)), plain.getJWTClaimsSet());
    again.sign(new ECDSASigner(key));
    return again.serialize();
  }

  String token(String subject, @Nullable String name, List<String> groups, Instant until)
      throws JOSEException {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(),
            new JWTClaimsSet.Builder()
                .issuer(issuer)
                .audience("jigsaw")
                .subject(subject)
                .claim("preferred_username", name)
                .claim("groups", groups)
                .expirationTime(Date.from(until))
                .build());
    token.sign(new ECDSASigner(key));
    return token.serialize();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static ECKey newKey() throws JOSEException {
    return new ECKeyGenerator(Curve.P_256).keyIDFromThumbprint(true).generate();
  }
}
