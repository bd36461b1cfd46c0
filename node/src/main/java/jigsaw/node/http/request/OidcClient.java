package jigsaw.node.http.request;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSKeySelector;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import jigsaw.operator.access.SignOnProvider;
import org.jspecify.annotations.Nullable;

/** A node's dealings with the sign-on provider. Each method may wait for that. */
public final class OidcClient {
  private static final int TIMEOUT_MS = 3000;
  private static final long BETWEEN_FETCHES_MS = 2000;
  private static final int MOST_KEY_BYTES = 1 << 20;
  private static final Set<String> THIS_MACHINE = Set.of("localhost", "127.0.0.1", "[::1]");

  /** What ties the provider's answer to the browser that asked. */
  record Attempt(State state, Nonce nonce, CodeVerifier verifier) {
    static Attempt fresh() {
      return new Attempt(new State(), new Nonce(), new CodeVerifier());
    }

    static Attempt of(List<String> words) {
      return new Attempt(
          new State(words.get(0)), new Nonce(words.get(1)), new CodeVerifier(words.get(2)));
    }

    List<String> words() {
      return List.of(state.getValue(), nonce.getValue(), verifier.getValue());
    }
  }

  private record Discovered(OIDCProviderMetadata addresses, JWSKeySelector<SecurityContext> keys) {}

  private final SignOnProvider provider;
  private final Issuer issuer;
  private final ClientID client;
  private volatile @Nullable Discovered discovered;

  public OidcClient(SignOnProvider provider) {
    this.provider = provider;
    issuer = new Issuer(provider.issuer());
    client = new ClientID(provider.clientId());
  }

  SignOnProvider provider() {
    return provider;
  }

  public void requireReachable() {
    URI address = URI.create(provider.issuer());
    if (address.getHost() == null
        || !("https".equals(address.getScheme())
            || ("http".equals(address.getScheme()) && THIS_MACHINE.contains(address.getHost())))) {
      throw new IllegalArgumentException("an issuer's address begins with https://");
    }
    try {
      discover();
    } catch (GeneralException | IOException e) {
      throw new IllegalArgumentException(
          "no OpenID provider answers as " + issuer + ": " + e.getMessage(), e);
    }
  }

  /** Where to send the browser. */
  URI signInPage(Attempt attempt, URI back) {
    try {
      Scope scope = new Scope("openid", "profile", "email");
      // Some providers give the claim only under this scope, and others refuse one that they lack.
      Scope offered = discover().addresses.getScopes();
      if (offered != null && offered.contains(SignedOn.GROUPS)) {
        scope.add(SignedOn.GROUPS);
      }
      return new AuthenticationRequest.Builder(ResponseType.CODE, scope, client, back)
          .endpointURI(discover().addresses.getAuthorizationEndpointURI())
          .state(attempt.state)
          .nonce(attempt.nonce)
          .codeChallenge(attempt.verifier, CodeChallengeMethod.S256)
          .build()
          .toURI();
    } catch (GeneralException | IOException e) {
      throw away(e);
    }
  }

  /** Whom the code that the browser has brought back stands for. */
  SignedOn redeem(String code, Attempt attempt, URI back) {
    try {
      Discovered known = discover();
      AuthorizationCodeGrant grant =
          new AuthorizationCodeGrant(new AuthorizationCode(code), back, attempt.verifier);
      HTTPRequest call =
          new TokenRequest.Builder(known.addresses.getTokenEndpointURI(), client, grant)
              .build()
              .toHTTPRequest();
      call.setConnectTimeout(TIMEOUT_MS);
      call.setReadTimeout(TIMEOUT_MS);
      TokenResponse answer = OIDCTokenResponseParser.parse(call.send());
      if (!(answer instanceof OIDCTokenResponse success)
          || success.getOIDCTokens().getIDToken() == null) {
        throw refused(
            answer.indicatesSuccess()
                ? "it gave no ID token"
                : answer.toErrorResponse().toJSONObject().toString());
      }
      return SignedOn.of(
          provider,
          new IDTokenValidator(issuer, client, known.keys, null)
              .validate(success.getOIDCTokens().getIDToken(), attempt.nonce)
              .toJWTClaimsSet(),
          "");
    } catch (BadJOSEException e) {
      throw refused(String.valueOf(e.getMessage()));
    } catch (GeneralException | IOException | JOSEException e) {
      throw away(e);
    }
  }

  /** Whom a bearer token stands for, if the provider has signed it for this client. */
  Optional<SignedOn> holderOf(String token, Instant now) {
    DefaultJWTClaimsVerifier<SecurityContext> terms =
        new DefaultJWTClaimsVerifier<>(
            provider.clientId(),
            new JWTClaimsSet.Builder().issuer(provider.issuer()).build(),
            new HashSet<>(List.of("exp"))) {
          @Override
          protected Date currentTime() {
            return Date.from(now);
          }
        };
    try {
      // One that no key could make good is no reason to ask for keys.
      terms.verify(SignedJWT.parse(token).getJWTClaimsSet(), null);
      DefaultJWTProcessor<SecurityContext> checks = new DefaultJWTProcessor<>();
      // Providers mark their access tokens in several ways. The audience says whom one is for.
      checks.setJWSTypeVerifier((_, _) -> {});
      checks.setJWSKeySelector(discover().keys);
      checks.setJWTClaimsSetVerifier(terms);
      return Optional.of(SignedOn.of(provider, checks.process(token, null), ""));
    } catch (RateLimitReachedException keysWereJustFetched) {
      throw ApiException.unavailable(
          "the sign-on provider did not have this token's key a moment ago; ask again");
    } catch (GeneralException | IOException | KeySourceException e) {
      throw away(e);
    } catch (ParseException | BadJOSEException | JOSEException notItsToken) {
      return Optional.empty();
    }
  }

  /**
   * Keys that it once had stay good while the provider is away, as it is for a region that is cut
   * off.
   */
  private Discovered discover() throws GeneralException, IOException {
    Discovered known = discovered;
    if (known == null) {
      OIDCProviderMetadata addresses = OIDCProviderMetadata.resolve(issuer, TIMEOUT_MS, TIMEOUT_MS);
      known =
          new Discovered(
              addresses,
              new JWSVerificationKeySelector<>(
                  JWSAlgorithm.Family.SIGNATURE,
                  JWKSourceBuilder.create(
                          addresses.getJWKSetURI().toURL(),
                          new DefaultResourceRetriever(TIMEOUT_MS, TIMEOUT_MS, MOST_KEY_BYTES))
                      .refreshAheadCache(false)
                      .rateLimited(BETWEEN_FETCHES_MS)
                      .outageTolerantForever()
                      .build()));
      discovered = known;
    }
    return known;
  }

  private ApiException away(Exception cause) {
    return ApiException.unavailable(
        "the sign-on provider " + issuer + " does not answer: " + cause.getMessage());
  }

  private static ApiException refused(String why) {
    return new ApiException(
        HttpStatus.UNAUTHORIZED, "the sign-on provider has not signed you in: " + why);
  }
}
