package jigsaw.operator.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.admin.Administration;
import jigsaw.core.sample.Borderland;
import jigsaw.local.Layout;
import org.junit.jupiter.api.Test;

class GrantsTest {
  private Configuration now =
      new Configuration(
          Borderland.mission(),
          Layout.of(
              Borderland.mission(),
              Collections.nCopies(3, new Layout.Machine("127.0.0.1", "local")),
              7400,
              1));

  @Test
  void aGrantInOneRegionTakesNothingFromAnother() {
    grant("staff", Person.Role.VIEWER);
    grant("shift", Person.Role.OPERATOR, "east");
    grant("leads", Person.Role.ADMIN, "west");
    Grants sam = people().inGroups("sam", List.of("staff", "shift", "leads")).orElseThrow();
    assertThat(sam.as(Person.Role.VIEWER).isConfined()).isFalse();
    assertThat(sam.as(Person.Role.OPERATOR).regions()).containsOnly("east", "west");
    assertThat(sam.as(Person.Role.ADMIN).regions()).containsOnly("west");
    assertThat(
            people().inGroups("val", List.of("staff")).orElseThrow().as(Person.Role.ADMIN).role())
        .isEqualTo(Person.Role.VIEWER);
  }

  @Test
  void aWarrantEndsWithAnyOfItsGrantsAndIsNotRevived() {
    People unaware = people();
    grant("a: b, c", Person.Role.ADMIN);
    Warrant warrant =
        Warrant.parse(people().inGroups("sam", List.of("a: b, c")).orElseThrow().warrant().text());
    assertThat(unaware.hasEnded(warrant)).isFalse();
    assertThat(people().hasEnded(warrant)).isFalse();
    give(People.removing(People.nameOfGroup("a: b, c"), _ -> {}));
    grant("a: b, c", Person.Role.ADMIN);
    assertThat(people().hasEnded(warrant)).isTrue();
  }

  @Test
  void endedTokensEndInOtherRegionsAndTheirNamesGetNewOnes() {
    Person ada = new Person("ada", Person.Role.ADMIN, List.of());
    grant("staff", Person.Role.VIEWER);
    give(People.adding(ada, "first", _ -> {}));
    Configuration other = now;
    give(People::endingTokens);
    now = People.learning(people()).applyTo(other, 1).next();
    assertThat(people().withToken("first")).isEmpty();
    assertThat(people().inGroups("sam", List.of("staff"))).isPresent();
    give(People.adding(ada, "second", _ -> {}));
    assertThat(people().withToken("second")).isPresent();
    assertThatThrownBy(() -> give(People.adding(ada, "third", _ -> {})))
        .hasMessageContaining("in use");
  }

  @Test
  void anEndOfTokensInACutRevivesNoNameAndMissesNoEarlierToken() {
    give(admin("ada"));
    Configuration south = People.endingTokens(now, 500).next();
    Configuration north = People.removing("ada", _ -> {}).applyTo(now, 100).next();
    north = admin("bob").applyTo(north, 200).next();
    north = admin("cy").applyTo(north, 600).next();
    south = admin("slow-clock").applyTo(south, 400).next();

    for (int round = 0; round < 2; round++) {
      south = People.learning(new People(north.settings())).applyTo(south, 700).next();
      north = People.learning(new People(south.settings())).applyTo(north, 700).next();
      assertThat(north.settings()).isEqualTo(south.settings());
      People both = new People(north.settings());
      assertThat(both.all().map(Person::name)).contains("bob").doesNotContain("ada");
      assertThat(List.of("ada", "bob", "cy", "slow-clock"))
          .filteredOn(token -> both.withToken(token).isPresent())
          .containsExactly("cy", "slow-clock");
      assertThat(both.removedMs()).containsOnlyKeys("ada");
    }
  }

  private static Administration.Change admin(String name) {
    return People.adding(new Person(name, Person.Role.ADMIN, List.of()), name, _ -> {});
  }

  private void grant(String group, Person.Role role, String... regions) {
    give(People.adding(new Person(People.nameOfGroup(group), role, List.of(regions)), "", _ -> {}));
  }

  private void give(Administration.Change order) {
    now = order.applyTo(now, 1).next();
  }

  private People people() {
    return new People(now.settings());
  }
}
