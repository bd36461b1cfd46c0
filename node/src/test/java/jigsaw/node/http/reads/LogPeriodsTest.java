package jigsaw.node.http.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.net.FileDisk;
import jigsaw.node.http.ScriptedCluster;
import jigsaw.node.http.request.ScriptedNode;
import jigsaw.operator.reconstruction.PeriodReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogPeriodsTest {
  @Test
  void anotherReplicaCarriesOnWhereTheOwnStoreFails(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      List<Event> log = new ArrayList<>();
      for (int seq = 1; seq <= 250; seq++) {
        Event event =
            switch (seq) {
              case 170 -> Event.blind(0, 5, 6, 171_000, Concerns.EMIT);
              case 180 -> Event.off(0, 5, 6, 181_000);
              default -> Event.position(0, seq, -seq);
            };
        log.add(event.stamped(seq, seq * 1000L));
      }
      cluster.nodes.forEach(node -> node.events.addAll(log));
      ScriptedNode own = cluster.nodes.getFirst();
      own.failsAfterOnePage = true;
      LogPeriods periods =
          new LogPeriods(own.services(own.current(), _ -> new FileDisk(temp)), cluster.client, 0);
      List<Event> read = new ArrayList<>();
      PeriodReader.Sink sink =
          new PeriodReader.Sink() {
            @Override
            public boolean accept(Event event) {
              return read.add(event);
            }

            @Override
            public void expired(long firstSeq, long lastSeq) {
              throw new AssertionError("nothing has expired");
            }
          };

      assertThat(periods.read(0, 50_000, 200_000, sink)).isTrue();
      assertThat(read)
          .usingRecursiveFieldByFieldElementComparatorIgnoringFields("extra")
          .isEqualTo(log.subList(48, 200));

      cluster.nodes.forEach(node -> node.failsAfterOnePage = true);
      assertThat(periods.read(0, 50_000, 200_000, sink)).isFalse();
    }
  }
}
