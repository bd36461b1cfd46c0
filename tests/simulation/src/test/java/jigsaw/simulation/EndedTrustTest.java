package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.control.admin.Administration;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.Restores;
import jigsaw.control.placement.Succession;
import jigsaw.node.roles.Node;
import jigsaw.operator.access.People;
import jigsaw.operator.access.Person;
import jigsaw.regions.takeover.LostWithdrawals;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

/** West ends some trust behind a cut, and is taken over without those orders. */
class EndedTrustTest {
  private static final String NOTHING_LEFT = "nothing is left on it";

  @Test
  void theOldNodesHandItOverAndWhatWasGrantedSinceStays() {
    ThreeRegions regions = new ThreeRegions(1);
    List.of("ada", "bo", "cy").forEach(name -> regions.order("west", adding(name, name)));
    regions.awaitMirrored("west");
    regions.cutOff("west");
    regions.machine("n3").crash();
    Node old = regions.node("n1");
    regions.order(old, People.removing("ada", _ -> {}));
    regions.order(old, People.removing("bo", _ -> {}));
    regions.order(old, NodeChanges.revoke("n3"));
    regions.order(old, People::endingTokens);
    OperatorTokens renewed = new OperatorTokens(regions.world.wallMs(), "digest", "read");
    regions.order(old, LostWithdrawals.renewal(renewed));
    regions.takeOver("west", regions.node("n4"));
    regions.order("west", People.removing("bo", _ -> {}));
    regions.order("west", adding("bo", "later"));

    regions.world.network().heal();
    regions.world.runFor(15_000);

    Configuration west = regions.configuration("west");
    People people = new People(west.settings()).allConfirmed();
    assertThat(admitted(regions, "later")).hasSize(1);
    assertThat(
            Stream.of("ada", "bo", "cy", "later")
                .filter(token -> people.withToken(token).isPresent()))
        .containsExactly("later");
    assertThat(west.settings()).containsEntry(OperatorTokens.SETTING, renewed.text());
    assertThat(people.lacksToken("cy")).isTrue();
    assertThat(people.lacksToken("ada")).isFalse();
    assertThat(Succession.formerNodes(west))
        .filteredOn(node -> !node.isRevoked())
        .map(Placement.Node::name)
        .containsExactly("n1", "n2");
  }

  @Test
  void nodesThatWereNeverFinalizedHandItOverToo() {
    ThreeRegions regions = ThreeRegions.unfinalized();
    regions.awaitMirrored("west");
    regions.order("west", adding("ada", "ada"));
    regions.awaitMirrored("west");
    regions.cutOff("west");
    regions.order(regions.node("n1"), People.removing("ada", _ -> {}));
    regions.takeOver("west", regions.node("n4"));
    regions.order("west", Restores.resume());
    regions.world.network().heal();
    regions.world.runFor(50_000);

    Configuration west = regions.configuration("west");
    assertThat(new People(west.settings()).allConfirmed().withToken("ada")).isEmpty();
    assertThat(west.audit()).flatMap(AuditEntry::changes).contains(NOTHING_LEFT);
  }

  @Test
  void accessStaysEndedIfTheOldNodesBurn() {
    ThreeRegions regions = new ThreeRegions(1);
    List.of("ada", "bo").forEach(name -> regions.order("west", adding(name, name)));
    regions.awaitMirrored("west");
    regions.cutOff("west");
    Node old = regions.node("n1");
    regions.order(old, People.removing("ada", _ -> {}));
    assertThat(new People(old.control().current().settings()).withToken("ada")).isEmpty();
    List.of("n1", "n2", "n3").forEach(name -> regions.machine(name).crash());
    regions.takeOver("west", regions.node("n4"));
    regions.order("west", Restores.resume());
    regions.world.runFor(15_000);

    assertThat(admitted(regions, "ada", "bo")).isEmpty();
    regions.order("west", People.confirming(List.of("bo"), _ -> {}));
    regions.order("west", adding("cy", "cy"));
    assertThat(admitted(regions, "ada", "bo", "cy")).containsExactly("bo", "cy");
  }

  @Test
  void aRemovalThatIsHandedOverLaterOutranksAConfirmation() {
    ThreeRegions regions = new ThreeRegions(1);
    List.of("ada", "bo").forEach(name -> regions.order("west", adding(name, name)));
    regions.awaitMirrored("west");
    regions.cutOff("west");
    regions.order(regions.node("n1"), People.removing("ada", _ -> {}));
    regions.takeOver("west", regions.node("n4"));
    regions.order("west", Restores.resume());
    regions.order("west", People.confirming(List.of("ada", "bo"), _ -> {}));
    assertThat(admitted(regions, "ada", "bo")).containsExactly("ada", "bo");

    regions.world.network().heal();
    regions.world.runFor(15_000);

    assertThat(admitted(regions, "ada", "bo")).containsExactly("bo");
  }

  @Test
  void onlyAConfirmedGroupGivesItsRoleAfterATakeOver() {
    ThreeRegions regions = new ThreeRegions(1);
    List<String> groups = List.of("day", "night");
    groups.forEach(group -> regions.order("west", adding(People.nameOfGroup(group), "")));
    regions.awaitMirrored("west");
    regions.burn("n1", "n2", "n3");
    regions.takeOver("west", regions.node("n4"));
    regions.order("west", Restores.resume());
    assertThat(new People(regions.configuration("west").settings()).inGroups("eve", groups))
        .isEmpty();

    regions.order("west", People.confirming(List.of(People.nameOfGroup("day")), _ -> {}));

    People people = new People(regions.configuration("west").settings());
    assertThat(groups.stream().filter(group -> people.inGroups("eve", List.of(group)).isPresent()))
        .containsExactly("day");
  }

  private static Stream<String> admitted(ThreeRegions regions, String... tokens) {
    People people = new People(regions.configuration("west").settings());
    return Stream.of(tokens).filter(token -> people.withToken(token).isPresent());
  }

  private static Administration.Change adding(String name, String token) {
    return People.adding(new Person(name, Person.Role.ADMIN, List.of()), token, _ -> {});
  }
}
