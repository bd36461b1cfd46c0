package jigsaw.agent.news;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.rule.Precheck;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * Says whether an action would break a rule, from the cluster's latest news and the agent's own
 * actions. It holds only what has really happened, so it may miss a breach but invents none. The
 * agent's loop owns it, and all times are the cluster's.
 */
public final class BreachGuard {
  private static final long TIDY_EVERY_MS = 10_000;

  /** A late line may be judged as of its own time, so what has lapsed is kept a little longer. */
  private static final long LAPSED_KEPT_MS = 2000;

  /** After a change of the mission, the cluster has told it everything again within this time. */
  private static final long RETOLD_MS = 2000;

  private final SpooledLog log;
  private final LongSupplier presentMs;
  private final Consumer<FromAgent.Follow> ask;
  private final FollowedGround ground = new FollowedGround();

  /** By {@link HotPlaces#key}. */
  private final Map<Long, PlaceNews> places = new HashMap<>();

  /** The part of that which the agent did itself, and which no retraction takes back. */
  private final Map<Long, PlaceNews> own = new HashMap<>();

  /**
   * What it knew of the same places before the mission last changed, and until when that counts.
   */
  private final Map<Long, PlaceNews> former = new HashMap<>();

  private long formerUntilMs;
  private Rulebook rulebook;
  private int agent;

  /** It is 0 until the guard is started, and rises each time that it drops its news. */
  private int edition;

  private long tidiedMs;
  private boolean isAsked;
  private boolean hasEvents;

  /** {@code ask} takes the request that holds from now on, which is mostly the one before. */
  public BreachGuard(
      Rulebook rulebook, SpooledLog log, LongSupplier presentMs, Consumer<FromAgent.Follow> ask) {
    this.rulebook = rulebook;
    this.agent = log.agent();
    this.log = log;
    this.presentMs = presentMs;
    this.ask = ask;
  }

  /** Until then it holds nothing, and costs neither the agent nor the cluster anything. */
  public void start() {
    edition++;
    isAsked |= log.staging().sources().stream().anyMatch(SourceState::recordsFirst);
    places.clear();
    own.clear();
    former.clear();
    ground.note(log.last());
    log.forEachHeld(this::add);
    log.staging().queued().forEach(this::add);
    review();
  }

  /**
   * A source records first, and so may ask. Until then the guard keeps up at less cost to the
   * cluster, about a second behind, unless no source has spoken yet.
   */
  public void expectQuestions() {
    isAsked = true;
    review();
  }

  /** Goes on under a later version of the mission, by which other pieces may count. */
  public void follow(Rulebook later, int indexThere) {
    Map<Long, PlaceNews> carried = new HashMap<>();
    places.forEach(
        (key, news) -> {
          int index = HotPlaces.ruleOf(key);
          RuleSpec was = rulebook.rules().get(index).spec();
          PlaceSpec place = was.places().get(HotPlaces.placeOf(key));
          // After a restore, the rule of that number may be another one.
          if (index < later.rules().size()
              && was.bare().equals(later.rules().get(index).spec().bare())) {
            placesNamed(later.rules().get(index), place.name(), place.span().changeNumber())
                .forEach(same -> carried.put(HotPlaces.key(index, same), news));
          }
        });
    rulebook = later;
    agent = indexThere;
    restart();
    former.putAll(carried);
    formerUntilMs = presentMs.getAsLong() + RETOLD_MS;
  }

  /** Drops all but the actions that the cluster has yet to acknowledge, and asks for it again. */
  public void restart() {
    if (edition != 0) {
      start();
    }
  }

  /**
   * The cluster may be ahead by a change for some seconds, and its news is no less true for that.
   */
  public void hear(ToAgent.News news) {
    if (news.changeNumber() < rulebook.mission().changeNumber()
        || news.rule() >= rulebook.rules().size()) {
      return;
    }
    Rule rule = rulebook.rules().get(news.rule());
    if (rule.summary().precheck() != null) {
      placesNamed(rule, news.place(), news.addedBy())
          .forEach(place -> merge(rule, place, news.items()));
    }
  }

  private void merge(Rule rule, int place, PlaceNews heard) {
    PlaceNews known = newsOf(rule, place);
    PlaceNews kept = heard.retracts(known) ? own.get(HotPlaces.key(rule.index(), place)) : null;
    known.merge(heard, 0);
    if (kept != null) {
      known.merge(kept, 0);
    }
  }

  private static IntStream placesNamed(Rule rule, String name, int addedBy) {
    return Arrays.stream(rule.places().named(name))
        .filter(place -> rule.span(place).changeNumber() == addedBy);
  }

  /** Takes each of the robot's events once, before it is sent. */
  public void note(Event event) {
    if (edition != 0) {
      hasEvents = true;
      add(event);
      review();
    }
  }

  /** Null if it knows of no rule that the action would break. */
  public @Nullable WouldBreak check(Event action) {
    for (Rule rule : rulebook.rules()) {
      Precheck precheck = rule.summary().precheck();
      if (precheck == null) {
        continue;
      }
      for (int place : placesOf(rule, action)) {
        if (rule.span(place).holds(action.timeMs())
            && action.timeMs() < rulebook.mission().endsMs()
            && allNewsOf(rule, place)
                .anyMatch(news -> precheck.wouldBreak(agent, action, place, news))) {
          return new WouldBreak(rule.spec().name(), rule.spec().places().get(place).name());
        }
      }
    }
    return null;
  }

  /** Call it at least every two seconds, since a robot with an old fix may be ever further away. */
  public void review() {
    if (edition == 0) {
      return;
    }
    long nowMs = presentMs.getAsLong();
    ask.accept(
        ground.request(
            edition,
            isAsked || !hasEvents,
            rulebook.mission().rosterHistory(agent).at(nowMs),
            nowMs));
    if (Math.abs(nowMs - tidiedMs) >= TIDY_EVERY_MS) {
      tidiedMs = nowMs;
      dropLapsed(places, nowMs - LAPSED_KEPT_MS);
      dropLapsed(own, nowMs - LAPSED_KEPT_MS);
    }
  }

  private void dropLapsed(Map<Long, PlaceNews> byPlace, long beforeMs) {
    byPlace.forEach(
        (key, news) ->
            Objects.requireNonNull(rulebook.rules().get(HotPlaces.ruleOf(key)).summary().precheck())
                .dropLapsed(news, beforeMs));
    byPlace.values().removeIf(news -> news.size() == 0);
  }

  private void add(Event event) {
    ground.note(event);
    if (event.type() == EventType.POSITION) {
      return;
    }
    for (Rule rule : rulebook.rules()) {
      Precheck precheck = rule.summary().precheck();
      if (precheck != null) {
        for (int place : placesOf(rule, event)) {
          allNewsOf(rule, place).forEach(news -> precheck.add(agent, event, news));
          long key = HotPlaces.key(rule.index(), place);
          precheck.add(agent, event, own.computeIfAbsent(key, _ -> new PlaceNews()));
        }
      }
    }
  }

  /** Nothing counts from before the agent's service. */
  private int[] placesOf(Rule rule, Event event) {
    return event.timeMs() < rulebook.mission().countsFromMs(agent)
        ? Places.NONE
        : rule.filter().placesOf(agent, event);
  }

  /** The change may have taken back a part of the former news, so the two are never merged. */
  private Stream<PlaceNews> allNewsOf(Rule rule, int place) {
    if (!former.isEmpty() && presentMs.getAsLong() >= formerUntilMs) {
      former.clear();
    }
    PlaceNews earlier = former.get(HotPlaces.key(rule.index(), place));
    return earlier == null
        ? Stream.of(newsOf(rule, place))
        : Stream.of(newsOf(rule, place), earlier);
  }

  private PlaceNews newsOf(Rule rule, int place) {
    return places.computeIfAbsent(HotPlaces.key(rule.index(), place), _ -> new PlaceNews());
  }
}
