package jigsaw.rules.separation;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Columns;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Near;
import jigsaw.core.rule.Outlook;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Settings;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.EventRange;
import jigsaw.rules.shared.presence.Stay;
import org.jspecify.annotations.Nullable;

/** Every agent's movements in one place, and what they prove. */
final class SeparationState implements PlaceState {
  /** One request asks a squad about so many of its agents' seconds. The rest follow. */
  private static final int MOST_ASKED_OF_A_SQUAD = 64;

  private Rule rule;
  private final int place;
  private final Spacing spacing;
  private final Traffic traffic;
  private final Approaches approaches;

  SeparationState(Rule rule, int place) {
    this.rule = rule;
    this.place = place;
    spacing = summary().spacing(place);
    traffic =
        new Traffic(
            rule.mission(), spacing.groundM(), rule.spec().settings().names(Settings.BETWEEN));
    approaches = new Approaches(traffic, spacing);
  }

  private MovementSummary summary() {
    return (MovementSummary) rule.summary();
  }

  @Override
  public void follow(Rule next) {
    rule = next;
    traffic.follow(next.mission());
  }

  @Override
  public void merge(Fact any, Span changed) {
    Fact fact = Near.unwrapped(any);
    HeldMovement held = traffic.held(fact);
    Fact merged = held == null ? fact : held.fact.merge(fact);
    if (held != null && merged.equals(held.fact)) {
      return;
    }
    // Each marker of a parked agent repeats its whole stay, and only the end of that is news.
    long sinceMs =
        held != null
                && held.fact instanceof Parking was
                && was.off().equals(((Parking) merged).off())
            ? was.stays().getFirst().provedToMs() - 1
            : merged.fromMs();
    HeldMovement added = traffic.put(merged, sinceMs);
    approaches.note(added);
    changed.accept(
        sinceMs,
        Math.max(added.untilMs, held == null ? 0 : held.untilMs) - 1 + SeparationType.PAIRED_MS);
  }

  @Override
  public boolean knows(Fact any) {
    Fact fact = Near.unwrapped(any);
    HeldMovement held = traffic.held(fact);
    return held != null && held.fact.merge(fact).equals(held.fact);
  }

  @Override
  public @Nullable Finding judge(long window) {
    PairTest test = new PairTest(rule, place, spacing, window);
    List<EventRange> proof = new ArrayList<>(0);
    Set<HeldMovement> wanted = new LinkedHashSet<>();
    boolean broken =
        traffic.anyPair(
            rule.mission().startOf(window) - SeparationType.PAIRED_MS,
            rule.mission().endOf(window),
            (one, other) -> {
              wantIfClose(one, other, test, wanted);
              wantIfClose(other, one, test, wanted);
              return findProof(one, other, test, proof);
            });
    if (broken) {
      return new Proved(EventRange.joined(proof));
    }
    return wanted.isEmpty() ? null : new Undecided(requestFor(window, wanted));
  }

  private static boolean findProof(
      HeldMovement one, HeldMovement other, PairTest test, List<EventRange> proof) {
    return one.hasFixes()
        && other.hasFixes()
        && TooCloseWindows.anyMatch(one.roughly(), other.roughly(), test::mayProve)
        && TooCloseWindows.anyMatch(
            one.proved(),
            other.proved(),
            (first, second) ->
                test.proves(first, second)
                    && proof.addAll(List.of(first.events(), second.events())));
  }

  private static void wantIfClose(
      HeldMovement one, HeldMovement other, PairTest test, Set<HeldMovement> wanted) {
    if (one.lacksDetails && !wanted.contains(one)) {
      List<Whereabouts> box = List.of(Objects.requireNonNull(one.box()));
      if (TooCloseWindows.anyMatch(box, other.roughly(), test::isClose)) {
        wanted.add(one);
      }
    }
  }

  /**
   * Each squad has its own share, so one that cannot be reached keeps no other from being asked.
   */
  private EventRequest requestFor(long window, Set<HeldMovement> wanted) {
    Map<Integer, Integer> askedBySquad = new TreeMap<>();
    List<EventRange> events = new ArrayList<>();
    long fromMs = Mission.NO_END;
    long toMs = 0;
    for (HeldMovement one : wanted) {
      int squad = summary().squadOf(one.agent);
      if (askedBySquad.merge(squad, 1, Integer::sum) <= MOST_ASKED_OF_A_SQUAD) {
        Movement movement = (Movement) one.fact;
        RangeSet steps = movement.unanswered();
        for (int i = 0; i < steps.rangeCount(); i++) {
          events.add(new EventRange(one.agent, steps.first(i) / 2, (steps.last(i) + 1) / 2));
        }
        FixExtent box = Objects.requireNonNull(movement.extent());
        fromMs = Math.min(fromMs, box.firstMs());
        toMs = Math.max(toMs, box.untilMs() + 1);
      }
    }
    return new EventRequest(
        rule.index(), place, window, fromMs, toMs, List.copyOf(askedBySquad.keySet()), events);
  }

  @Override
  public long alikeTo(long window) {
    return nearMisses().alikeTo(window, List.of());
  }

  @Override
  public TooCloseWindows nearMisses() {
    return new TooCloseWindows(rule, place, spacing, traffic);
  }

  @Override
  public boolean atRisk(long fromMs, long toMs, List<Suspect> suspects) {
    return nearMisses().mayComeClose(fromMs, toMs, suspects);
  }

  @Override
  public Outlook outlook() {
    return approaches;
  }

  /** A distance is no share of anything, so this rule gives no warnings. */
  @Override
  public Usage usage(long nowMs) {
    return new Usage(0, 1, false);
  }

  @Override
  public @Nullable PlaceState preview(List<Fact> unmerged, long nowMs) {
    SeparationState ahead = new SeparationState(rule, place);
    for (Fact fact : unmerged) {
      HeldMovement held = ahead.traffic.held(fact);
      held = held != null ? held : traffic.held(fact);
      ahead.traffic.put(held == null ? fact : held.fact.merge(fact), fact.fromMs());
    }
    boolean[] anyNear = {false};
    for (HeldMovement one :
        ahead.traffic.during(nowMs - PREVIEW_MS - SeparationType.PAIRED_MS, Mission.NO_END)) {
      anyNear[0] |= one.hasNeighbour;
      traffic.forEachWithin(
          spacing.groundM(),
          one,
          Math.max(one.fromMs, nowMs - PREVIEW_MS),
          other -> {
            anyNear[0] = true;
            one.hasNeighbour = true;
            if (ahead.traffic.held(other.fact) == null) {
              ahead.traffic.putUncompared(other.fact);
            }
          });
    }
    return anyNear[0] ? ahead : null;
  }

  @Override
  public void findPromisesSettledBy(Fact fact, Span ended, Span proved) {
    HeldMovement held = fact instanceof Parking ? traffic.held(fact) : null;
    if (fact instanceof Parking news && held != null) {
      ((Parking) held.fact)
          .stays()
          .forEach(stay -> stay.findPromiseSettledBy(news.stays(), ended, proved));
    }
  }

  @Override
  public void endPromises(IntToLongFunction sealedSeqs, Span ended) {
    changeParked(
        parking ->
            parking.withEach(
                stay -> {
                  if (!stay.hasPromise()
                      || stay.lastSeq() >= sealedSeqs.applyAsLong(parking.agent())) {
                    return stay;
                  }
                  ended.accept(stay.provedToMs(), stay.toMs() - 1);
                  return stay.proved();
                }));
  }

  /** A movement says only what the log does, so no order takes one back. */
  @Override
  public boolean withdraw(LaterOrders laterOrders, int changeNumber) {
    changeParked(parking -> parking.standing(laterOrders));
    return !traffic.parked().isEmpty();
  }

  /** The stays are cut as they are read, so it only says whether there may be any to cut. */
  @Override
  public boolean endServices() {
    return traffic.parked().stream()
        .anyMatch(one -> !one.stays().equals(((Parking) one.fact).stays()));
  }

  private void changeParked(UnaryOperator<Parking> change) {
    for (HeldMovement one : List.copyOf(traffic.parked())) {
      Parking changed = change.apply((Parking) one.fact);
      if (!changed.equals(one.fact)) {
        traffic.putUncompared(changed);
      }
    }
  }

  @Override
  public List<Fact> facts(int ruleIndex, int placeIndex, long fromMs, long toMs) {
    return traffic.during(fromMs - Movement.LAST_KNOWN_MS - 1000, toMs).stream()
        .map(one -> one.fact)
        .filter(fact -> fromMs <= fact.throughMs() && fact.throughMs() < toMs)
        .toList();
  }

  @Override
  public void forget(long fromMs, long toMs) {
    traffic.forget(fromMs, toMs);
  }

  @Override
  public void forEachEarlierPiece(long timeMs, EarlierPieces pieces) {
    for (HeldMovement one : traffic.parked()) {
      for (Stay stay : one.fromMs < timeMs ? one.stays() : List.<Stay>of()) {
        pieces.accept(
            new EventRange(one.agent, stay.firstSeq(), stay.lastSeq()),
            stay.open() || stay.toMs() + SeparationType.PAIRED_MS >= timeMs);
      }
    }
  }

  @Override
  public void write(ByteWriter out) {
    Columns columns = new Columns();
    out.list(traffic.during(0, Mission.NO_END), (one, to) -> one.fact.write(columns, to));
  }

  @Override
  public void restore(ByteReader in) {
    Columns columns = new Columns();
    for (int left = in.count(); left > 0; left--) {
      traffic.putUncompared(summary().readFact(place, columns, in));
    }
  }
}
