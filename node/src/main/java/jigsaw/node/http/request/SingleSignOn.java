package jigsaw.node.http.request;

import com.nimbusds.jwt.JWTClaimsSet;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.client.NodeFolder;
import jigsaw.files.text.Json;
import jigsaw.operator.access.Grants;
import jigsaw.operator.access.People;
import jigsaw.operator.access.SignOnProvider;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Signs a console in through the provider, and recognises it afterwards by a cookie, with no
 * further word from the provider. Programs send the provider's own tokens.
 */
public final class SingleSignOn {
  /** A console sends this as its token. No other site can make a browser send that header. */
  private static final String BY_COOKIE = "sso";

  private static final String RETURN = "/console/signed-in";
  private static final String ATTEMPT = "attempt";
  private static final String SESSION = "session";
  private static final Duration TIME_TO_SIGN_IN = Duration.ofMinutes(15);

  /** A shift, and its handing over. */
  private static final Duration SESSION_LIFE = Duration.ofHours(14);

  private final Supplier<People> people;
  private final Supplier<SealedCookies> cookies;
  private final SignOnSessions sessions;
  private final LongSupplier clockMs;
  private @Nullable OidcClient client;

  public SingleSignOn(
      NodeFolder node,
      Supplier<Configuration> current,
      SignOnSessions sessions,
      LongSupplier clockMs) {
    this.sessions = sessions;
    this.clockMs = clockMs;
    people = new Derived<>(current, now -> new People(now.settings()));
    cookies =
        new Derived<>(
            current,
            now ->
                new SealedCookies(
                    node.name(),
                    node.identity().keyPem()
                        + new People(now.settings())
                            .provider()
                            .map(SignOnProvider::sinceMs)
                            .orElse(0L)));
  }

  public void route(JavalinConfig config) {
    config.routes.get("/console/session", request -> Reply.serve(request, this::session));
    config.routes.get("/console/sign-in", this::begin);
    config.routes.get(RETURN, this::finish);
  }

  Optional<SignedOn> holderOf(String token, Context request) {
    if (token.equals(BY_COOKIE)) {
      // Signing out ends a session by the number in that header.
      Optional<SignedOn> person =
          inCookie(request).filter(one -> one.session().equals(request.header(SignOuts.HEADER)));
      if (person.isPresent() && !goesOn(person.get())) {
        throw SignOuts.refusal();
      }
      return person;
    }
    // A JSON Web Token has dots between its parts. How it begins depends on its header's layout.
    return token.contains(".")
        ? client().flatMap(known -> known.holderOf(token, now()))
        : Optional.empty();
  }

  /** By the cluster's time, since this machine's may be wrong. */
  boolean goesOn(SignedOn person) {
    return now().isBefore(person.until())
        && (person.session().isEmpty() || sessions.goesOn(person.session(), person.until()));
  }

  private Instant now() {
    return Instant.ofEpochMilli(clockMs.getAsLong());
  }

  private Optional<SignedOn> inCookie(Context request) {
    return cookies
        .get()
        .get(request, SESSION, now())
        .flatMap(
            claims ->
                client().map(known -> SignedOn.of(known.provider(), claims, claims.getJWTID())));
  }

  public void forget(Context request) {
    cookies.get().remove(request, SESSION);
  }

  private void session(Context request, Reply reply) throws IOException {
    ObjectNode answer = Json.MAPPER.createObjectNode().put("offered", client().isPresent());
    inCookie(request).filter(this::goesOn).ifPresent(person -> answer.put("id", person.session()));
    reply.document(answer);
  }

  private void begin(Context request) {
    UUID session = SignOuts.parse(Objects.requireNonNullElse(request.queryParam(SESSION), ""));
    OidcClient.Attempt attempt = OidcClient.Attempt.fresh();
    URI page = requireClient().signInPage(attempt, returnAddress(request));
    cookies
        .get()
        .put(
            request,
            ATTEMPT,
            new JWTClaimsSet.Builder()
                .jwtID(session.toString())
                .subject(String.join(" ", attempt.words())),
            now().plus(TIME_TO_SIGN_IN));
    request.redirect(page.toString());
  }

  private void finish(Context request) {
    JWTClaimsSet begun =
        cookies
            .get()
            .get(request, ATTEMPT, now())
            .filter(
                claims -> attemptIn(claims).state().getValue().equals(request.queryParam("state")))
            .orElseThrow(
                () ->
                    ApiException.badRequest(
                        "this browser has not just asked to sign in; open the console again"));
    cookies.get().remove(request, ATTEMPT);
    String code = Objects.requireNonNullElse(request.queryParam("code"), "");
    if (code.isBlank()) {
      throw ApiException.badRequest("the sign-on provider says: " + request.queryParam("error"));
    }
    SignedOn person = requireClient().redeem(code, attemptIn(begun), returnAddress(request));
    People all = people.get().allConfirmed();
    // A cookie has no room for all the groups of a large company.
    List<String> granted =
        person.groups().stream()
            .filter(group -> all.inGroups(person.name(), List.of(group)).isPresent())
            .toList();
    if (granted.isEmpty()) {
      throw new ApiException(
          HttpStatus.FORBIDDEN,
          "%s is in the groups %s, and none has a role. An admin gives one with 'jigsaw access grant'"
              .formatted(person.name(), person.groups()));
    }
    if (people.get().inGroups(person.name(), granted).isEmpty()) {
      throw new ApiException(HttpStatus.FORBIDDEN, Tokens.SUSPENDED);
    }
    Instant until = now().plus(SESSION_LIFE);
    String called = person.among(people.get()).map(Grants::name).orElse(person.name());
    sessions.begin(begun.getJWTID(), until, SignOuts.signedOnUser(called, request));
    cookies
        .get()
        .put(
            request,
            SESSION,
            new JWTClaimsSet.Builder()
                .jwtID(begun.getJWTID())
                .subject(person.subject())
                .claim(SignedOn.NAME, person.name())
                .claim(SignedOn.GROUPS, granted),
            until);
    request.redirect("/");
  }

  private static OidcClient.Attempt attemptIn(JWTClaimsSet claims) {
    return OidcClient.Attempt.of(List.of(claims.getSubject().split(" ", -1)));
  }

  private static URI returnAddress(Context request) {
    return URI.create(request.url()).resolve(RETURN);
  }

  private OidcClient requireClient() {
    return client()
        .orElseThrow(() -> ApiException.badRequest("this cluster has no single sign-on"));
  }

  /** It outlasts other changes of the configuration, and with it the provider's keys. */
  private synchronized Optional<OidcClient> client() {
    SignOnProvider provider = people.get().provider().orElse(null);
    if (client == null || !client.provider().equals(provider)) {
      client = provider == null ? null : new OidcClient(provider);
    }
    return Optional.ofNullable(client);
  }
}
