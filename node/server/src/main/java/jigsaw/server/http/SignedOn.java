package jigsaw.server.http;

import com.nimbusds.jwt.JWTClaimsSet;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import jigsaw.operator.access.People;
import jigsaw.operator.access.Person;
import jigsaw.operator.access.SignOnProvider;

/** Somebody for whom the sign-on provider has vouched. */
record SignedOn(SignOnProvider provider, String name, List<String> groups, Instant until) {
  static final String GROUPS = "groups";

  /** The claims must have been verified. Empty if they have no name that an audit log could use. */
  static Optional<SignedOn> of(SignOnProvider provider, JWTClaimsSet claims) {
    List<String> groups =
        switch (claims.getClaim(GROUPS)) {
          case List<?> several -> several.stream().map(String::valueOf).toList();
          case String one -> List.of(one);
          case null, default -> List.of();
        };
    return Stream.of("preferred_username", "email", "sub")
        .flatMap(key -> Stream.ofNullable(claims.getClaim(key)))
        .map(String::valueOf)
        .filter(Person::mayBeCalled)
        .findFirst()
        .map(name -> new SignedOn(provider, name, groups, claims.getExpirationTime().toInstant()));
  }

  boolean hasExpired() {
    return Instant.now().isAfter(until);
  }

  /** Its rights, by the grants as they now are. */
  Optional<Person> among(People people) {
    return people.provider().filter(provider::equals).flatMap(_ -> people.inGroups(name, groups));
  }
}
