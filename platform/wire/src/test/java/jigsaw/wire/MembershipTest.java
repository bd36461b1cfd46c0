package jigsaw.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private static final List<Integer> OLD = List.of(0, 1, 2);
  private static final Placement FIRST =
      new Placement(1, List.of(), 1, List.of(OLD), List.of(OLD), OLD, List.of());

  @Test
  void onEveryPathEachQuorumMeetsEachOfTheNextEpoch() {
    assertThat(walk(FIRST, 6)).isGreaterThan(500);
  }

  @Test
  void aSquadThatHasMovedCannotChangeMembersInAnyOtherWay() {
    Placement moving = FIRST.withMemberships(Map.of(0, FIRST.membership(0).begin(0, 3)));
    assertThatThrownBy(() -> moving.membership(0).begin(1, 4)).hasMessageContaining("no such step");
    Membership ended = moving.membership(0).advance().advance();
    assertThatThrownBy(() -> moving.withMemberships(Map.of(0, ended)))
        .hasMessageContaining("does not follow");
  }

  /** Returns how many paths of that length there are. */
  private static int walk(Placement placement, int steps) {
    ByteWriter out = new ByteWriter();
    placement.write(out);
    assertThat(Placement.read(new ByteReader(out.toBytes()))).isEqualTo(placement);
    if (steps == 0) {
      return 1;
    }
    Membership now = placement.membership(0);
    int paths = 0;
    for (Membership next : successors(now)) {
      for (List<Integer> quorum : quorums(now)) {
        assertThat(quorums(next)).noneMatch(other -> Collections.disjoint(quorum, other));
      }
      assertThat(next.holders()).noneMatch(next::releases);
      paths += walk(placement.withMemberships(Map.of(0, next)), steps - 1);
    }
    return paths;
  }

  private static List<Membership> successors(Membership now) {
    if (!now.isMoving()) {
      int spare = IntStream.range(0, 4).filter(node -> !now.members().contains(node)).sum();
      return now.members().stream().map(leaver -> now.begin(leaver, spare)).toList();
    }
    List<Membership> all = new ArrayList<>(List.of(now.advance(), now.retreat(), now.cancel()));
    if (now.state() == Membership.State.LEARNING && !now.isLeaverGivenUp()) {
      all.add(now.giveUpLeaver());
    }
    return all;
  }

  private static List<List<Integer>> quorums(Membership epoch) {
    return epoch.voters().stream()
        .flatMap(
            one -> epoch.voters().stream().filter(two -> two > one).map(two -> List.of(one, two)))
        .toList();
  }
}
