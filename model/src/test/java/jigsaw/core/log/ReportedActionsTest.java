package jigsaw.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import org.junit.jupiter.api.Test;

class ReportedActionsTest {
  private static final Concerns SPRAY = Concerns.action("spray");
  private static final Set<String> ANY = Set.of(ReportedActions.ANY);
  private static final Set<String> EMIT = Set.of("emit");

  @Test
  void anActionThatBothListsHaveGoesOnThroughTheChange() {
    ReportedActions list =
        ReportedActions.NONE.changedTo(ANY, 0, 0).changedTo(EMIT, 10, 20).changedTo(ANY, 30, 40);

    assertThat(list.gaps(Concerns.EMIT, 0, 100).isEmpty()).isTrue();
    assertThat(list.gaps(SPRAY, 0, 100)).isEqualTo(RangeSet.of(10, 39));
    assertThat(reread(list)).isEqualTo(list);
  }

  @Test
  void onlyTheLatestBreaksAreKeptAndTheRestIsInDoubt() {
    ReportedActions list = ReportedActions.NONE.changedTo(EMIT, 0, 0);
    for (long fromMs = 0; fromMs < 10_000; fromMs += 100) {
      list = list.idle(fromMs, fromMs + 50);
    }

    assertThat(list.gaps(SPRAY, 0, 10_000).size()).isEqualTo(10_000 - 16 * 50);
    assertThat(list.gaps(SPRAY, 9900, 9950).isEmpty()).isTrue();
    assertThat(list.gaps(Concerns.EMIT, 0, 10_000).isEmpty()).isTrue();
  }

  @Test
  void aListThatIsTooLongLosesActionsAndNeverGainsOne() {
    Set<String> words =
        IntStream.range(0, 1000).mapToObj(i -> "action:a" + i).collect(Collectors.toSet());
    ReportedActions list = reread(ReportedActions.NONE.changedTo(words, 0, 0));

    assertThat(list.bytes()).isBetween(4000, 4096);
    assertThat(list.gaps(SPRAY, 0, 10)).isEqualTo(RangeSet.of(0, 9));
  }

  @Test
  void aWordThatIsNotUnderstoodIsRefusedAndNotTakenForEveryAction() {
    for (String word : new String[] {"", "spray", "* emit"}) {
      byte[] bytes = new ByteWriter().varint(1).text(word).varint(1).varint(0).toBytes();
      assertThatThrownBy(() -> ReportedActions.read(new ByteReader(bytes)))
          .isInstanceOf(MalformedException.class);
    }
  }

  private static ReportedActions reread(ReportedActions list) {
    ByteWriter out = new ByteWriter();
    list.write(out);
    return ReportedActions.read(new ByteReader(out.toBytes()));
  }
}
