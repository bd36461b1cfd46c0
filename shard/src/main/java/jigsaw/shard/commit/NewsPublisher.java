package jigsaw.shard.commit;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.core.report.Demands;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.NewsBoard;
import jigsaw.core.report.NewsUpdate;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.report.SharedNews;
import jigsaw.core.rule.Precheck;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Urgency;
import jigsaw.decide.urgency.Hints;
import jigsaw.shard.state.Source;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.ToShard;
import org.jspecify.annotations.Nullable;

/**
 * Tells the stripes that ask for it what counts at each place, so that their agents can refuse an
 * action that would break a rule. It does nothing while nobody asks. Like a hint, the news may rest
 * on facts that are not committed yet, since they are durable at their squads.
 */
final class NewsPublisher implements SharedNews {
  /** A stripe asks again every second. */
  private static final long LEASE_MS = 3500;

  /** Changes gather this long, so that a burst of facts makes one message. */
  private static final long GATHER_MS = 40;

  /** The small gains of a zone that is near its limit, and is asked about, gather this long. */
  private static final long NEAR_LIMIT_MS = 200;

  /** What is not urgent is published this often. */
  private static final long ROUTINE_MS = 1000;

  /** A new leader of a large shard gets through its places in several turns of its loop. */
  private static final int MOST_PLACES_A_TURN = 1024;

  private static final class Subscriber {
    final long subscription;
    long heardMs;
    long toldVersion;
    long messages;
    boolean awaitsAnswer;

    Subscriber(long subscription) {
      this.subscription = subscription;
    }
  }

  private final int shard;
  private final LeaderState state;
  private final Stripes stripes;
  private final NewsBoard board = new NewsBoard();
  private final Map<Source, Subscriber> subscribers = new TreeMap<>();

  /** The places to look at next, and those whose routine news may be published then. */
  private final Set<Long> changed = new LinkedHashSet<>();

  private final Set<Long> routineIsDue = new HashSet<>();

  /** The places that have more than the board, none of it urgent. */
  private final Set<Long> untold = new LinkedHashSet<>();

  /** The places whose news has come from their owners. */
  private final Set<Long> learnt = new HashSet<>();

  /** Until when agents may ask about each of these places. */
  private final Map<Long, Long> askedUntilMs = new HashMap<>();

  /** Those of them that are near their limit, each with what it demands for that. */
  private final Map<Long, Long> nearLimit = new TreeMap<>();

  /** Where the board's news comes from, or null while nobody wants any. */
  private @Nullable Hints source;

  private int changeNumber;
  private long edition;
  private long nowMs;
  private long wantedUntilMs = Long.MIN_VALUE;
  private long nextLookMs = Long.MIN_VALUE;
  private long nextNearLimitMs = Long.MIN_VALUE;
  private long nextRoutineMs = Long.MIN_VALUE;

  NewsPublisher(FromShard.Leader leader, LeaderState state, Stripes stripes) {
    this.shard = leader.shard();
    this.state = state;
    this.stripes = stripes;
    edition = leader.term() << Integer.SIZE;
  }

  void subscribe(Source stripe, ToShard.FollowNews request) {
    long subscription = request.subscription();
    Subscriber subscriber = subscribers.get(stripe);
    if (subscriber == null || subscriber.subscription != subscription) {
      subscriber = new Subscriber(subscription);
      subscribers.put(stripe, subscriber);
    }
    subscriber.heardMs = nowMs;
    subscriber.awaitsAnswer = true;
    wantedUntilMs = nowMs + LEASE_MS;
    expectQuestions(request.asked().keys());
  }

  @Override
  public void expectQuestions(Set<Long> places) {
    places.forEach(place -> askedUntilMs.put(place, nowMs + LEASE_MS));
  }

  /** What places demand so that the agents which ask there have all their news in time. */
  Demands demands() {
    return nearLimit.isEmpty() || !isCurrent() ? Demands.NONE : new Demands(Map.copyOf(nearLimit));
  }

  @Override
  public NewsBoard board() {
    wantedUntilMs = nowMs + LEASE_MS;
    return board;
  }

  @Override
  public void learn(NewsUpdate update) {
    Precheck precheck = ruleOf(update.place()).summary().precheck();
    if (source != null && precheck != null) {
      precheck.dropLapsed(board.of(update.place()), source.decidedMs());
      learnt.add(update.place());
      board.post(update);
    }
  }

  @Override
  public long edition() {
    return subscribers.isEmpty() || source == null ? 0 : edition;
  }

  /** Publishes what is due. Only the {@code near} stripes have agents that could use it. */
  void update(long nowNanos, Set<Source> near) {
    nowMs = nowNanos / 1_000_000;
    if (nowMs >= wantedUntilMs) {
      source = null;
      subscribers.clear();
      askedUntilMs.clear();
      nearLimit.clear();
      board.clear();
    } else if (nowMs >= nextLookMs && state.latestDecider().hints().decidedMs() > 0) {
      nextLookMs = nowMs + GATHER_MS;
      look(currentSource());
      subscribers.values().removeIf(subscriber -> nowMs - subscriber.heardMs >= LEASE_MS);
      subscribers.forEach(
          (stripe, subscriber) -> {
            if (near.contains(stripe)) {
              tell(stripe, subscriber);
            }
          });
    }
  }

  private boolean isCurrent() {
    return state.latestDecider().hints().equals(source)
        && state.config().rules().mission().changeNumber() == changeNumber;
  }

  /**
   * A change of the mission may take facts back. What was told of the owned places is kept, so that
   * it can be retracted in regions whose own mission has not changed.
   */
  private Hints currentSource() {
    Hints hints = state.latestDecider().hints();
    if (isCurrent()) {
      hints.takeChangedPlaces(false, changed::add);
      return hints;
    }
    changed.clear();
    untold.clear();
    nearLimit.clear();
    edition++;
    source = hints;
    changeNumber = state.config().rules().mission().changeNumber();
    hints.takeChangedPlaces(true, changed::add);
    board.keepOnly(place -> changed.contains(place) && !learnt.contains(place));
    learnt.clear();
    return hints;
  }

  private void look(Hints hints) {
    if (nowMs >= nextRoutineMs) {
      nextRoutineMs = nowMs + ROUTINE_MS;
      changed.addAll(untold);
      routineIsDue.addAll(untold);
      untold.clear();
      askedUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
    }
    if (nowMs >= nextNearLimitMs) {
      nextNearLimitMs = nowMs + NEAR_LIMIT_MS;
      changed.addAll(nearLimit.keySet());
      routineIsDue.addAll(nearLimit.keySet());
    }
    Iterator<Long> places = changed.iterator();
    for (int left = MOST_PLACES_A_TURN; left > 0 && places.hasNext(); left--) {
      long place = places.next();
      places.remove();
      lookAt(place, routineIsDue.remove(place), hints);
    }
  }

  private void lookAt(long key, boolean withRoutine, Hints hints) {
    Rule rule = ruleOf(key);
    int place = HotPlaces.placeOf(key);
    Precheck precheck = rule.summary().precheck();
    nearLimit.remove(key);
    if (precheck == null || rule.span(place).toMs() <= hints.decidedMs()) {
      return;
    }
    PlaceNews latest = hints.newsOf(rule.index(), place);
    PlaceNews told = board.of(key);
    long demand =
        askedUntilMs.containsKey(key)
            ? hints.demandForQuestions(rule.index(), place)
            : Demands.NO_DEMAND;
    if (demand != Demands.NO_DEMAND) {
      nearLimit.put(key, demand);
    }
    // Of another region's place this shard has only a part, and the rest was learnt from there.
    if (!learnt.contains(key) && precheck.overstates(told, latest, hints.decidedMs())) {
      board.post(new NewsUpdate(key, true, latest.retracting(told, hints.decidedMs())));
    } else if (latest.exceeds(told)) {
      Urgency urgency = precheck.urgency(place, told, latest, hints.decidedMs());
      if (urgency == Urgency.NOW || (urgency == Urgency.SOON && withRoutine)) {
        precheck.dropLapsed(told, hints.decidedMs());
        boolean urgent = urgency == Urgency.NOW || demand > Demands.SQUADS_ONLY;
        board.post(new NewsUpdate(key, urgent, latest));
      } else {
        untold.add(key);
      }
    }
  }

  private void tell(Source stripe, Subscriber subscriber) {
    List<NewsUpdate> updates = board.since(subscriber.toldVersion, _ -> true);
    subscriber.toldVersion = board.version();
    while (!updates.isEmpty() || subscriber.awaitsAnswer) {
      int count = Math.min(updates.size(), NewsUpdate.MOST_IN_A_MESSAGE);
      stripes.send(
          stripe,
          new FromShard.News(
              shard,
              subscriber.subscription,
              ++subscriber.messages,
              changeNumber,
              updates.subList(0, count)));
      updates = updates.subList(count, updates.size());
      subscriber.awaitsAnswer = false;
    }
  }

  private Rule ruleOf(long place) {
    return state.config().rules().rules().get(HotPlaces.ruleOf(place));
  }
}
