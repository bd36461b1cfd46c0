package jigsaw.node.http.request;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.control.admin.Administration;
import jigsaw.control.placement.Restores;
import jigsaw.operator.access.Grants;
import jigsaw.operator.access.People;
import jigsaw.operator.access.Person;
import org.jspecify.annotations.Nullable;

/** Says whose a request's bearer token is. {@link Rights} says what they may do. */
public final class Tokens {
  public static final String SUSPENDED =
      "this name's access is suspended since a restore or take-over. An admin restores it with 'jigsaw access confirm'";

  private static final String SCHEME = "Bearer ";
  private static final String CALLER = "caller";
  private static final String GRANTS = "grants";
  private static final String SIGNED_ON = "signed-on";

  private final OperatorTokens ofFolder;
  private final SingleSignOn signOn;
  private final People people;
  private final boolean isInDoubt;
  private final boolean hasOtherRegions;
  private final BooleanSupplier knowsRemovals;

  /** {@code knowsRemovals} is false while the settings may be from before a name was removed. */
  public Tokens(
      OperatorTokens ofFolder,
      Configuration configuration,
      SingleSignOn signOn,
      BooleanSupplier knowsRemovals) {
    this.signOn = signOn;
    this.ofFolder = ofFolder;
    this.people = new People(configuration.settings());
    isInDoubt = Restores.doubtSinceMs(configuration).isPresent();
    hasOtherRegions = configuration.regionMap().regions().size() > 1;
    this.knowsRemovals = knowsRemovals;
  }

  /** Whom the request has been admitted as. */
  public static Person callerOf(Context request) {
    return Objects.requireNonNull(request.attribute(CALLER), "the request has not been admitted");
  }

  /** All that its caller holds, also beyond what this request needs. */
  public static Grants grantsOf(Context request) {
    return Objects.requireNonNull(request.attribute(GRANTS), "the request has not been admitted");
  }

  /**
   * Fails unless the token is good now, and its holder may use the route, and as when the answer
   * began.
   */
  public void admit(Context request) {
    Person before = request.attribute(CALLER);
    admitReader(request);
    if (before != null && !before.equals(callerOf(request))) {
      throw ApiException.unavailable("your rights have just changed; ask again");
    }
    Rights.requireRoute(callerOf(request), request);
  }

  /** Whether the caller has come through the sign-on provider. */
  static boolean isSignedOn(Context request) {
    return request.attribute(SIGNED_ON) != null;
  }

  public static Optional<String> accountOf(Context request) {
    return Optional.<SignedOn>ofNullable(request.attribute(SIGNED_ON)).map(SignedOn::subject);
  }

  /** Whether its sign-on has expired, or been signed out. */
  public boolean hasLapsed(Context request) {
    return request.attribute(SIGNED_ON) instanceof SignedOn person && !signOn.goesOn(person);
  }

  /** For a request that changes nothing of the cluster, whatever its method. */
  public void admitReader(Context request) {
    Optional<Grants> caller = holderOf(tokenIn(request), request.attribute(SIGNED_ON));
    if (caller.isEmpty()) {
      request.attribute(SIGNED_ON, signOn.holderOf(tokenIn(request), request).orElse(null));
      caller = holderOf(tokenIn(request), request.attribute(SIGNED_ON));
    }
    if (caller.isEmpty()) {
      request.header("WWW-Authenticate", "Bearer");
      if (namedIn(people.allConfirmed(), tokenIn(request), request.attribute(SIGNED_ON))
          .isPresent()) {
        throw suspended(request);
      }
    }
    request.attribute(GRANTS, caller.orElseThrow(Tokens::refusal));
    request.attribute(CALLER, grantsOf(request).as(Rights.roleFor(request)));
  }

  /**
   * Until the region has resumed, a reader waits, so that a confirmation can still find it running.
   */
  private ApiException suspended(Context request) {
    if (isInDoubt) {
      return ApiException.unavailable(SUSPENDED);
    } else if (hasOtherRegions) {
      request.header(OperatorTokens.REFUSED_HERE_ONLY, "true");
    }
    return new ApiException(HttpStatus.UNAUTHORIZED, SUSPENDED);
  }

  /**
   * The same change, which refuses any configuration in which the request's token has ended. An
   * order may wait for long, and its node may not have heard of that.
   */
  public Administration.Change guard(Context request, Administration.Change change) {
    String token = tokenIn(request);
    SignedOn signedOn = request.attribute(SIGNED_ON);
    return (current, nowMs) -> {
      if (asOf(current).holderOf(token, signedOn).isEmpty()) {
        throw refusal();
      }
      return change.applyTo(current, nowMs);
    };
  }

  public long generation() {
    return ofFolder.generation();
  }

  private Tokens asOf(Configuration configuration) {
    OperatorTokens latest =
        Optional.ofNullable(configuration.settings().get(OperatorTokens.SETTING))
            .map(OperatorTokens::parse)
            .filter(stated -> stated.generation() > generation())
            .orElse(ofFolder);
    return new Tokens(latest, configuration, signOn, knowsRemovals);
  }

  private static String tokenIn(Context request) {
    String header = Objects.requireNonNullElse(request.header("Authorization"), "");
    return header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        ? header.substring(SCHEME.length()).strip()
        : "";
  }

  private Optional<Grants> holderOf(String token, @Nullable SignedOn signedOn) {
    String digest = OperatorTokens.sha256(token);
    if (token.isEmpty()) {
      return Optional.empty();
    } else if (isEqual(digest, ofFolder.adminSha256())) {
      return Optional.of(Grants.of(Person.ADMIN));
    } else if (isEqual(token, ofFolder.read())) {
      return Optional.of(Grants.of(Person.READ));
    }
    Optional<Grants> named = namedIn(people, token, signedOn);
    if (named.isPresent() && !knowsRemovals.getAsBoolean()) {
      throw ApiException.unavailable(
          "it takes named tokens once its control group has answered, and none once it has been taken over");
    }
    return named;
  }

  private Optional<Grants> namedIn(People among, String token, @Nullable SignedOn signedOn) {
    return signedOn == null || !signOn.goesOn(signedOn)
        ? among.withToken(OperatorTokens.sha256(token))
        : signedOn.among(among);
  }

  /** Its time depends only on the length of what is given. */
  private static boolean isEqual(String given, String secret) {
    return MessageDigest.isEqual(
        given.getBytes(StandardCharsets.UTF_8), secret.getBytes(StandardCharsets.UTF_8));
  }

  private static ApiException refusal() {
    return new ApiException(
        HttpStatus.UNAUTHORIZED,
        "the token is missing, wrong or has been renewed. Send your own, or the present secrets/read.token or"
            + " secrets/admin.token of the cluster's folder, as 'Authorization: Bearer'");
  }
}
