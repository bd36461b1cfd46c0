package jigsaw.evidence.report;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.NewsUpdate;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.rule.Precheck;
import jigsaw.core.rule.Rule;
import jigsaw.evidence.context.StripeContext;
import jigsaw.wire.Timings;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.ToShard;
import org.jspecify.annotations.Nullable;

/**
 * One stripe's copy of the shards' news of their places. It asks the shards' leaders for that only
 * while any of its agents follows it. What it holds stays true when it gets no more.
 */
public final class NewsCopy {
  private static final long RENEW_MS = 1000;

  /** One of the stripe's links. */
  public interface Follower {
    /** Whether its agent wants urgent news at once. */
    boolean isPrompt();

    /** A place that it is near has urgent news. */
    void tellNow();

    /** A place that it is near has news that can wait for an acknowledgement. */
    void tellSoon();
  }

  /** One place's news, and the followers that are near it. */
  public static final class Place {
    public final long key;
    public final PlaceNews news = new PlaceNews();
    public final Set<Follower> near = new LinkedHashSet<>();

    private Place(long key) {
      this.key = key;
    }
  }

  private static final class Subscription {
    long number;
    long messages;
    int leader = FromShard.Leader.NOBODY;
    long renewAtMs = Long.MIN_VALUE;
  }

  private final StripeContext stripe;
  private final Map<Long, Place> places = new HashMap<>();
  private final Map<Integer, Subscription> byShard = new HashMap<>();
  private int changeNumber;
  private int followers;
  private long version;

  NewsCopy(StripeContext stripe) {
    this.stripe = stripe;
  }

  /** Takes 1 for a link that begins to follow, and -1 for one that stops. */
  public void countFollowers(int more) {
    followers += more;
  }

  /** The version of the mission that it holds for. It drops all its places when that changes. */
  public int changeNumber() {
    if (changeNumber != stripe.mission().changeNumber()) {
      changeNumber = stripe.mission().changeNumber();
      places.clear();
      byShard.values().forEach(this::beginAgain);
    }
    return changeNumber;
  }

  /** Takes a {@link HotPlaces#key}. */
  public Place place(long key) {
    return places.computeIfAbsent(key, Place::new);
  }

  /** That node leads the shard. Returns what to ask of it, if that is due. */
  @Nullable ToShard onLeaderHeard(int shard, int node) {
    if (followers == 0) {
      return null;
    }
    Subscription subscription = byShard.computeIfAbsent(shard, _ -> new Subscription());
    if (subscription.leader != node) {
      subscription.leader = node;
      beginAgain(subscription);
    }
    if (stripe.nowMs() < subscription.renewAtMs) {
      return null;
    }
    subscription.renewAtMs = stripe.nowMs() + RENEW_MS;
    return new ToShard.FollowNews(stripe.index(), subscription.number, askedZones());
  }

  /** Only a zone's pieces are ever held back for long, since only they are summed. */
  private HotPlaces askedZones() {
    Set<Long> asked = new HashSet<>();
    for (Place place : places.values()) {
      if (!place.near.isEmpty()
          && isZone(place.key)
          && place.near.stream().anyMatch(Follower::isPrompt)) {
        asked.add(place.key);
      }
    }
    return new HotPlaces(asked);
  }

  private boolean isZone(long key) {
    List<Rule> rules = stripe.rulebook().rules();
    int rule = HotPlaces.ruleOf(key);
    return rule < rules.size() && rules.get(rule).summary().unnamedMs() > 0;
  }

  void take(FromShard.News message) {
    Subscription subscription = byShard.get(message.shard());
    if (subscription == null || message.subscription() != subscription.number) {
      return;
    }
    if (message.changeNumber() != changeNumber()) {
      // The one that is behind will catch up. Asking for everything can wait until then.
      subscription.number++;
      subscription.renewAtMs = stripe.nowMs() + Timings.HOT_REFRESH_MS;
      return;
    }
    if (message.number() != 1 && message.number() != subscription.messages + 1) {
      beginAgain(subscription);
    }
    subscription.messages = message.number();
    // A follower hears once of all that is urgent, and may close its link as it does.
    Set<Follower> hurried = new LinkedHashSet<>();
    for (NewsUpdate update : message.updates()) {
      Place place = add(update);
      if (place != null && update.urgent()) {
        place.near.forEach(follower -> hurry(follower, hurried));
      } else if (place != null) {
        place.near.forEach(Follower::tellSoon);
      }
    }
    hurried.forEach(Follower::tellNow);
  }

  private static void hurry(Follower follower, Set<Follower> hurried) {
    if (follower.isPrompt()) {
      hurried.add(follower);
    } else {
      follower.tellSoon();
    }
  }

  /** Returns the place, if that is news to it. */
  private @Nullable Place add(NewsUpdate update) {
    int rule = HotPlaces.ruleOf(update.place());
    stripe.rulebook().requirePlace(rule, HotPlaces.placeOf(update.place()));
    Precheck precheck = stripe.rulebook().rules().get(rule).summary().precheck();
    if (precheck == null) {
      throw new MalformedException("rule " + rule + " can have no news");
    }
    Place place = place(update.place());
    precheck.dropLapsed(place.news, stripe.loop().wallMs());
    return place.news.merge(update.news(), ++version) ? place : null;
  }

  /** The number goes by the clock, so that it is new to a leader also after this node's restart. */
  private void beginAgain(Subscription subscription) {
    subscription.number = Math.max(subscription.number + 1, stripe.loop().wallMs());
    subscription.renewAtMs = Long.MIN_VALUE;
  }
}
