package jigsaw.node.http.request;

import com.nimbusds.jwt.JWTClaimsSet;
import io.javalin.http.HttpStatus;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import jigsaw.operator.access.Grants;
import jigsaw.operator.access.People;
import jigsaw.operator.access.Person;
import jigsaw.operator.access.SignOnProvider;

/**
 * Somebody for whom the sign-on provider has vouched.
 *
 * @param subject what the provider knows them by
 * @param session that of their cookie, or empty if they have sent the provider's own token
 */
record SignedOn(
    SignOnProvider provider,
    String name,
    String subject,
    List<String> groups,
    Instant until,
    String session) {
  static final String NAME = "preferred_username";
  static final String GROUPS = "groups";

  /**
   * The claims must have been verified. It fails if they have no name that an audit log could use.
   */
  static SignedOn of(SignOnProvider provider, JWTClaimsSet claims, String session) {
    List<String> groups =
        switch (claims.getClaim(GROUPS)) {
          case List<?> several -> several.stream().map(String::valueOf).toList();
          case String one -> List.of(one);
          case null, default -> List.of();
        };
    Optional<String> subject =
        Optional.ofNullable(claims.getSubject()).filter(text -> text.matches("[!-~]{1,255}"));
    String name =
        Stream.of(NAME, "email", "sub")
            .flatMap(key -> Stream.ofNullable(claims.getClaim(key)))
            .map(String::valueOf)
            .filter(Person::mayBeCalled)
            .findFirst()
            .or(() -> subject)
            .orElseThrow(
                () ->
                    new ApiException(
                        HttpStatus.UNAUTHORIZED, "the sign-on provider gave no usable name"));
    return new SignedOn(
        provider,
        name,
        subject.orElse(name),
        groups,
        claims.getExpirationTime().toInstant(),
        session);
  }

  /** Its rights, by the grants as they now are. It never gets the name of a token. */
  Optional<Grants> among(People people) {
    String called = people.hasNamed(name) ? "%s (signed on as %s)".formatted(name, subject) : name;
    return people.provider().filter(provider::equals).flatMap(_ -> people.inGroups(called, groups));
  }
}
