package jigsaw.operator.proof;

import static jigsaw.operator.proof.SignedFlight.AGENTS;
import static jigsaw.operator.proof.SignedFlight.END;
import static jigsaw.operator.proof.SignedFlight.FIRST;
import static jigsaw.operator.proof.SignedFlight.INSIDE;
import static jigsaw.operator.proof.SignedFlight.LON;
import static jigsaw.operator.proof.SignedFlight.MISSION;
import static jigsaw.operator.proof.SignedFlight.OUTSIDE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.Marker;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.trace.LogLines;

/**
 * Logs for {@link SignedFlight}'s mission in which later events take back what earlier ones said:
 * agents park for an hour and return early, and record fixes late.
 */
final class RestlessFlight {
  /** One marker, and the events that it is the first to seal. */
  record Leg(List<Event> events, Marker marker) {
    List<String> lines() {
      String sealing = LogLines.of(marker);
      return events.isEmpty()
          ? List.of(sealing)
          : List.of(LogLines.of(new EventBatch(marker.agent(), events)), sealing);
    }
  }

  private final List<List<Leg>> legs = new ArrayList<>();
  private final Set<Integer> broken = new HashSet<>();

  RestlessFlight(Random random) {
    for (int agent = 0; agent < AGENTS; agent++) {
      legs.add(fly(agent, random));
    }
  }

  private List<Leg> fly(int agent, Random random) {
    List<Leg> log = new ArrayList<>();
    DigestChain chain = new DigestChain(MISSION.windowMs());
    long seq = 0;
    int latE7 = OUTSIDE;
    boolean parked = false;
    for (int window = FIRST; window < END; window++) {
      if (latE7 == INSIDE) {
        broken.add(window);
      }
      List<Event> events = new ArrayList<>();
      if (!parked || window == END - 1 || random.nextInt(3) == 0) {
        long atMs = MISSION.startOf(window) + 500;
        parked = window < END - 1 && random.nextInt(4) == 0;
        latE7 = random.nextInt(parked ? 3 : 12) == 0 ? INSIDE : OUTSIDE;
        Event fix = Event.position(atMs, latE7, LON);
        events.add(fix.stamped(++seq, atMs));
        if (latE7 == INSIDE) {
          broken.add(window);
        }
        if (window > FIRST && random.nextInt(10) == 0) {
          int earlier = random.nextInt(FIRST, window);
          Event held = Event.position(MISSION.startOf(earlier) + 1200, INSIDE, LON);
          events.add(Objects.requireNonNull(LateRecord.holding(held, fix)).stamped(++seq, atMs));
          broken.add(earlier);
        }
        if (parked) {
          events.add(Event.off(atMs, latE7, LON, atMs + 3_600_000).stamped(++seq, atMs));
        }
      } else if (random.nextBoolean()) {
        continue;
      }
      events.forEach(chain::add);
      Marker account = new Marker(agent, window, seq, chain.close(), true, new byte[0]);
      log.add(new Leg(events, SignedFlight.signed(account, SignedFlight.key(agent))));
    }
    return log;
  }

  List<Leg> legs(int agent) {
    return legs.get(agent);
  }

  /** By the whole logs. */
  Verdict truth(long window) {
    return broken.contains((int) window)
        ? Verdict.violation(SignedFlight.about(window), Evidence.COMPLETE, List.of(), List.of())
        : Verdict.clear(SignedFlight.about(window), false);
  }
}
