package jigsaw.judge;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Held;
import jigsaw.judge.oracle.Limits;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.OracleLog;
import org.jspecify.annotations.Nullable;

/** Whether one agent's limits Violations are true, proved, and all there. */
final class LimitsVerdictCheck {
  private LimitsVerdictCheck() {}

  static void check(Case subject, Readings readings) {
    Oracle oracle = subject.oracle();
    int agent = subject.place();
    for (Verdict verdict : readings.firstSeenMs().keySet()) {
      long window = oracle.mission().windowOf(verdict.fromMs());
      if (oracle.breaches(agent).isEmpty()) {
        subject.report(Fault.FALSE_VIOLATION, window, verdict.toString());
      } else if (verdict.contradicts().isEmpty()
          ? !provesBreach(subject, verdict)
          : !provesJoint(oracle, verdict)) {
        subject.report(Fault.UNPROVED_VIOLATION, window, verdict.toString());
      } else if (!verdict.contradicts().stream()
          .allMatch(clear -> oracle.isToBlame(agent, clear, Held.named(verdict.events())))) {
        subject.report(Fault.WRONG_CONTRADICTION, window, "no breach led to a piece of " + verdict);
      }
    }
    @Nullable Verdict[] finals = subject.byWindow(readings.finals);
    long sealed = subject.latest().sealedThrough(agent, Arrivals.IN_THE_END);
    for (Limits.Breach breach : oracle.breaches(agent)) {
      if (breach.owed()
          && breach.seq() <= oracle.markers().lastSeq(agent, sealed)
          && finals[(int) (breach.window() - subject.firstWindow())] == null) {
        subject.report(Fault.MISSED_VIOLATION, breach.window(), breach.toString());
      }
    }
  }

  private static boolean provesBreach(Case subject, Verdict verdict) {
    int agent = subject.place();
    OracleLog log = subject.oracle().trace().log(agent);
    Held named = Held.named(verdict.events());
    List<Event> events =
        IntStream.rangeClosed(1, log.size())
            .filter(seq -> named.event(agent, seq))
            .mapToObj(log::event)
            .toList();
    Oracle oracle = subject.oracle();
    Set<Long> windows = new HashSet<>();
    for (Limits.Breach breach : oracle.breachesIn(agent, events)) {
      if (verdict.broke() == null || breach.limit() == verdict.broke()) {
        // An event stamped in the past may be dated anywhere up to the marker that covers it.
        long window = oracle.mission().windowOf(log.timeMs((int) breach.seq()));
        do {
          windows.add(window);
        } while (oracle.markers().lastSeq(agent, window++) < breach.seq());
      }
    }
    for (Event event : events) {
      long window = oracle.mission().windowOf(event.timeMs());
      // An event behind its window's marker is a second account of that window.
      if (verdict.broke() == Limit.TWO_ACCOUNTS
          && oracle.markers().lastSeq(agent, window) < event.seq()) {
        windows.add(window);
      }
    }
    return Arrays.stream(subject.offsets(verdict))
        .allMatch(i -> windows.contains(subject.firstWindow() + i));
  }

  private static boolean provesJoint(Oracle oracle, Verdict verdict) {
    for (Verdict.Subject clear : verdict.contradicts()) {
      long from = oracle.mission().windowOf(clear.fromMs());
      long through = oracle.mission().windowOf(clear.toMs() - 1);
      BitSet proved =
          oracle
              .pieces(clear.rule())
              .broken(clear.place(), from, through, Held.named(verdict.events()));
      if (proved.cardinality() != through - from + 1) {
        return false;
      }
    }
    return true;
  }
}
