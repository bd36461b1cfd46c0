package jigsaw.decide.coverage;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.report.Breach;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;

/**
 * Who is named for a contradicted Clear. Squads say which pieces come from a breach of limits. An
 * agent is named if the proof has such a piece of it, and the Clear was given without that piece.
 */
public final class Offenders {
  /** An agent's further ones for one place are joined, and go by the earlier breach. */
  private static final int MOST_FOR_AN_AGENT = 64;

  /** Beyond this many, the oldest gets no offender any more. Its record has named the events. */
  private static final int MOST_UNEXPLAINED = 256;

  /**
   * Facts follow their origin closely, and a squad that is far may never send the coverage that
   * says so.
   */
  private static final long FACTS_LAG_MS = 30_000;

  /**
   * A breach with its pieces. The place's windows before {@code settledTo} were settled without
   * them.
   */
  private record Origin(Breach breach, long heardMs, long settledTo) {
    Breach.Pieces pieces() {
      return Objects.requireNonNull(breach.pieces());
    }
  }

  /** {@code shown} says that a record has named the events, though no offender. */
  private record Contradiction(Verdict.Subject clear, List<EventRange> events, boolean shown) {}

  /** Gives the first window of a place that is not settled. */
  public interface Progress {
    long settledTo(int rule, int place);
  }

  private Mission mission;
  private final FleetCoverage coverage;
  private final Progress progress;

  /** Those whose facts may still be on their way, since no coverage has followed them. */
  private final List<Origin> arriving = new ArrayList<>();

  /** By {@link HotPlaces#key}, those that some settled window went without. */
  private final NavigableMap<Long, List<Origin>> missed = new TreeMap<>();

  private final List<Contradiction> unexplained = new ArrayList<>();
  private boolean changed;

  public Offenders(Mission mission, FleetCoverage coverage, Progress progress) {
    this.mission = mission;
    this.coverage = coverage;
    this.progress = progress;
  }

  /** Drops the breaches that were found by limits which this version has changed. */
  public void follow(Mission next) {
    mission = next;
    arriving.removeIf(origin -> origin.breach.isOutdatedIn(next));
    missed
        .values()
        .forEach(ofPlace -> ofPlace.removeIf(origin -> origin.breach.isOutdatedIn(next)));
    missed.values().removeIf(List::isEmpty);
  }

  /** Whether it is a repeat. A replica reports all that it finds in a log before it seals that. */
  public boolean knows(Breach breach, Breach.Pieces pieces) {
    return pieces.lastSeq() <= coverage.sealedSeq(breach.agent()) && !breach.isOfEarlyFix(mission);
  }

  public void accept(Breach breach, Breach.Pieces pieces, long nowMs) {
    if (knows(breach, pieces)) {
      return;
    }
    changed = true;
    long settledTo = settledWithout(breach, pieces);
    for (int i = arriving.size() - 1; i >= 0; i--) {
      Origin held = arriving.get(i);
      if (held.breach.agent() == breach.agent()
          && held.breach.window() == breach.window()
          && keyOf(held.pieces()) == keyOf(pieces)) {
        arriving.set(i, new Origin(held.breach.joined(breach), nowMs, settledTo));
        return;
      }
    }
    arriving.add(new Origin(breach, nowMs, settledTo));
  }

  /**
   * The first window that still waits for all that the pieces prove. One that is dated back begins
   * a stay in windows whose markers need neither it nor the next event, which proves that stay.
   */
  private long settledWithout(Breach breach, Breach.Pieces pieces) {
    long awaitedFrom = breach.window() + (breach.limit() == Limit.TWO_ACCOUNTS ? 1 : 0);
    return Math.max(progress.settledTo(pieces.rule(), pieces.place()), awaitedFrom);
  }

  /** The events, of which some came late or broke their agent's limits, prove a Clear wrong. */
  public void contradicted(Verdict.Subject clear, List<EventRange> events) {
    unexplained.add(new Contradiction(clear, events, false));
    changed = true;
  }

  /** Ends a decision. {@code now} stops at any fence. */
  public void decide(WindowProgress now, List<Verdict> out) {
    noteProgress(now);
    if (changed) {
      changed = false;
      List<Contradiction> open = List.copyOf(unexplained);
      unexplained.clear();
      open.forEach(contradiction -> explain(contradiction, now, out));
    }
  }

  /** See {@code Decider.adopt}. */
  public void adopt(WindowProgress now, List<Verdict> records) {
    noteProgress(now);
    for (Verdict record : records) {
      unexplained.removeIf(one -> record.contradicts().contains(one.clear));
    }
  }

  private void noteProgress(WindowProgress now) {
    List<Origin> before = arriving.isEmpty() ? List.of() : List.copyOf(arriving);
    arriving.clear();
    for (Origin origin : before) {
      Breach.Pieces pieces = origin.pieces();
      if (!hasArrived(origin.breach.agent(), pieces.lastSeq())
          && now.nowMs() < origin.heardMs + FACTS_LAG_MS) {
        arriving.add(
            new Origin(origin.breach, origin.heardMs, settledWithout(origin.breach, pieces)));
      } else if (mission.windowOf(pieces.fromMs()) < origin.settledTo) {
        keep(origin);
      }
    }
  }

  private boolean hasArrived(int agent, long seq) {
    return seq <= coverage.sealedSeq(agent) || coverage.of(agent).received().contains(seq);
  }

  private void keep(Origin origin) {
    List<Origin> ofPlace = missed.computeIfAbsent(keyOf(origin.pieces()), _ -> new ArrayList<>());
    ofPlace.add(origin);
    List<Origin> own =
        ofPlace.stream().filter(one -> one.breach.agent() == origin.breach.agent()).toList();
    if (own.size() > MOST_FOR_AN_AGENT) {
      ofPlace.remove(own.get(1));
      ofPlace.set(
          ofPlace.indexOf(own.get(0)),
          new Origin(
              own.get(0).breach.joined(own.get(1).breach),
              own.get(1).heardMs,
              own.get(1).settledTo));
    }
  }

  private void explain(Contradiction contradiction, WindowProgress now, List<Verdict> out) {
    Collection<Breach> offences = offencesIn(contradiction);
    if (offences.stream().anyMatch(breach -> windowOf(breach) >= now.begun())) {
      // A fence holds that breach back.
      RareBranch.FENCE_HOLDS_AN_OFFENDER_BACK.reached();
      unexplained.add(contradiction);
      changed = true;
    } else if (!offences.isEmpty()) {
      offences.forEach(breach -> out.add(recordOf(breach, contradiction)));
    } else {
      if (!contradiction.shown) {
        // One record is enough, and pages once.
        out.remove(Verdict.clear(contradiction.clear, true));
        out.add(Verdict.contradictedClear(contradiction.clear, contradiction.events));
      }
      awaitOffender(contradiction);
    }
  }

  /** Some breaches show only once the log before them is whole. */
  private void awaitOffender(Contradiction contradiction) {
    if (contradiction.events.stream()
        .anyMatch(range -> range.last() > coverage.sealedSeq(range.agent()))) {
      unexplained.add(new Contradiction(contradiction.clear, contradiction.events, true));
    }
    if (unexplained.size() > MOST_UNEXPLAINED && unexplained.getFirst().shown) {
      unexplained.removeFirst();
    }
  }

  /** The first of each agent. */
  private Collection<Breach> offencesIn(Contradiction contradiction) {
    Verdict.Subject clear = contradiction.clear;
    long place = HotPlaces.key(clear.rule(), clear.place());
    Map<Integer, Breach> byAgent = new TreeMap<>();
    Stream.concat(missed.getOrDefault(place, List.of()).stream(), arriving.stream())
        .filter(origin -> keyOf(origin.pieces()) == place)
        .filter(
            origin ->
                origin.pieces().fromMs() < clear.toMs()
                    && clear.fromMs() < mission.startOf(origin.settledTo))
        .filter(
            origin -> contradiction.events.stream().anyMatch(range -> holdsPieceOf(origin, range)))
        .forEach(origin -> byAgent.putIfAbsent(origin.breach.agent(), origin.breach));
    return byAgent.values();
  }

  private static boolean holdsPieceOf(Origin origin, EventRange range) {
    return range.agent() == origin.breach.agent()
        && range.first() <= origin.pieces().lastSeq()
        && origin.pieces().firstSeq() <= range.last();
  }

  private Verdict recordOf(Breach breach, Contradiction contradiction) {
    long window = windowOf(breach);
    return Verdict.limits(
        breach.agent(),
        mission.startOf(window),
        mission.endOf(window),
        breach.limit(),
        EventRange.joined(
            Stream.concat(breach.events().stream(), contradiction.events.stream()).toList()),
        List.of(contradiction.clear));
  }

  /**
   * A breach from before the agent counts, or after the mission, is shown in the nearest window.
   */
  private long windowOf(Breach breach) {
    return Math.min(breach.window() + (breach.isOfEarlyFix(mission) ? 1 : 0), mission.lastWindow());
  }

  private static long keyOf(Breach.Pieces pieces) {
    return HotPlaces.key(pieces.rule(), pieces.place());
  }

  /** Adds the events that records may yet name and the feed does not. */
  public void addNeeds(NeededEvidence needs) {
    unexplained.forEach(contradiction -> contradiction.events.forEach(needs::keep));
    Stream.concat(arriving.stream(), missed.values().stream().flatMap(List::stream))
        .forEach(origin -> origin.breach.events().forEach(needs::keep));
  }

  public void write(ByteWriter out) {
    write(arriving, out);
    write(missed.values().stream().flatMap(List::stream).toList(), out);
    out.list(
        unexplained,
        (one, to) -> {
          one.clear.write(to);
          to.list(one.events, EventRange::write).bool(one.shown);
        });
    out.bool(changed);
  }

  private static void write(List<Origin> origins, ByteWriter out) {
    out.list(origins, (origin, to) -> origin.breach.write(to));
    origins.forEach(origin -> out.signed(origin.heardMs).varint(origin.settledTo));
  }

  public void restore(ByteReader in) {
    arriving.addAll(read(in));
    read(in).forEach(this::keep);
    unexplained.addAll(
        in.list(
            from ->
                new Contradiction(
                    Verdict.Subject.read(from), from.list(EventRange::read), from.bool())));
    changed = in.bool();
  }

  private static List<Origin> read(ByteReader in) {
    List<Origin> origins = new ArrayList<>();
    for (Breach breach : Breach.readAll(in)) {
      if (breach.pieces() == null) {
        throw new MalformedException("an origin has no pieces");
      }
      origins.add(new Origin(breach, in.signed(), in.varint()));
    }

    return origins;
  }
}
