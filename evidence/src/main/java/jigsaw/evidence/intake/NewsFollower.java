package jigsaw.evidence.intake;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.Shape;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.rule.Rule;
import jigsaw.core.scope.AgentBound;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.report.NewsCopy;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;

/**
 * Sends one link the news of the places around its agent. A write costs far more than a frame, so
 * only urgent news of a near place is sent by itself. The rest goes along with acknowledgements.
 */
final class NewsFollower implements NewsCopy.Follower {
  /** It follows so many places at most, the nearest. Only an agent with no fix asks for more. */
  private static final int MOST_PLACES = 1024;

  /** One write has the news of so many near places at most. */
  private static final int MOST_NEAR_FRAMES = 64;

  /** An acknowledgement takes along the first of so many far places that has news. */
  private static final int FAR_TURNS = 8;

  /** Asking needs no credit, so a request that comes sooner than this after another must wait. */
  private static final long LEAST_MS_BETWEEN_SEARCHES = 200;

  private final StripeContext stripe;
  private final NewsCopy copy;
  private final Session session;
  private final AckSender acknowledgements;
  private FromAgent.Follow asked = FromAgent.Follow.NOTHING;

  private boolean searchIsDue;

  /** What the places were chosen for. */
  private int servedEdition;

  private int servedChangeNumber;
  private long nextSearchMs = Long.MIN_VALUE;

  /** The near ones first, and for each the version of its news that the agent has. */
  private List<NewsCopy.Place> places = List.of();

  private long[] told = {};
  private int nearCount;

  /** The far places take turns. */
  private int nextFar;

  NewsFollower(StripeContext stripe, NewsCopy copy, Session session, AckSender acknowledgements) {
    this.stripe = stripe;
    this.copy = copy;
    this.session = session;
    this.acknowledgements = acknowledgements;
  }

  void follow(FromAgent.Follow request) {
    copy.countFollowers(Integer.signum(request.edition()) - Integer.signum(asked.edition()));
    asked = request;
    searchIsDue = true;
    if (request.edition() == 0) {
      setPlaces(List.of(), 0);
    } else {
      tell();
    }
  }

  @Override
  public boolean isPrompt() {
    return asked.prompt();
  }

  @Override
  public void tellNow() {
    // A send may close the link, which then follows nothing.
    int left = MOST_NEAR_FRAMES;
    for (int i = 0; i < nearCount && left > 0; i++) {
      left -= tellOf(i) ? 1 : 0;
    }
    if (left == 0) {
      tellSoon();
    }
  }

  @Override
  public void tellSoon() {
    acknowledgements.hold(session);
  }

  /** Sends what the agent lacks of the near places, and of the far ones whose turn it is. */
  void tell() {
    if (asked.edition() == 0) {
      return;
    }
    if (servedChangeNumber != copy.changeNumber() || searchIsDue) {
      if (stripe.nowMs() < nextSearchMs) {
        tellSoon();
      } else {
        search();
      }
    }
    tellNow();
    for (int turn = 0; turn < Math.min(FAR_TURNS, places.size() - nearCount); turn++) {
      nextFar = (nextFar + 1) % (places.size() - nearCount);
      if (tellOf(nearCount + nextFar)) {
        break;
      }
    }
  }

  private boolean tellOf(int index) {
    NewsCopy.Place place = places.get(index);
    if (place.news.version() <= told[index]) {
      return false;
    }
    PlaceNews items = place.news.since(told[index]);
    told[index] = place.news.version();
    int rule = HotPlaces.ruleOf(place.key);
    PlaceSpec spec = stripe.mission().rules().get(rule).places().get(HotPlaces.placeOf(place.key));
    session.send(
        new ToAgent.News(servedChangeNumber, rule, spec.name(), spec.span().changeNumber(), items));
    return true;
  }

  /** An agent hears of no place outside its own range or area, wherever it says that it is. */
  private void search() {
    nextSearchMs = stripe.nowMs() + LEAST_MS_BETWEEN_SEARCHES;
    servedChangeNumber = copy.changeNumber();
    long wallMs = stripe.loop().wallMs();
    AgentSpec row = stripe.mission().rosterHistory(session.agent.index).at(wallMs);
    AgentBound bound = AgentBound.of(row, stripe.mission(), stripe.rulebook().reach().areas());
    List<Long> near = new ArrayList<>();
    List<Long> far = new ArrayList<>();
    for (Rule rule : stripe.rulebook().rules()) {
      if (rule.summary().precheck() != null && rule.concerns(row)) {
        double nearM = asked.nearM() + rule.rangeM(row);
        Box farBox = Box.around(asked.latE7(), asked.lonE7(), asked.farM() + rule.rangeM(row));
        for (int place : rule.places().touching(farBox, wallMs)) {
          Shape shape = rule.places().shape(place);
          if (!row.isBounded() || bound.touches(rule.spec(), shape)) {
            boolean isNear = shape.distanceM(asked.latE7(), asked.lonE7()) <= nearM;
            (isNear ? near : far).add(HotPlaces.key(rule.index(), place));
          }
        }
      }
    }
    if (near.size() > MOST_PLACES) {
      near = nearestOf(near);
    }
    int count = near.size();
    near.addAll(far.subList(0, Math.min(far.size(), MOST_PLACES - count)));
    if (servedEdition != asked.edition()) {
      Arrays.fill(told, 0);
    }
    setPlaces(near, count);
  }

  private List<Long> nearestOf(List<Long> keys) {
    Map<Long, Double> distancesM = new HashMap<>();
    for (long key : keys) {
      Shape shape = stripe.rulebook().shape(HotPlaces.ruleOf(key), HotPlaces.placeOf(key));
      distancesM.put(key, shape.distanceM(asked.latE7(), asked.lonE7()));
    }
    keys.sort(Comparator.comparing(distancesM::get));
    return keys.subList(0, MOST_PLACES);
  }

  private void setPlaces(List<Long> keys, int nextNearCount) {
    List<NewsCopy.Place> next = new ArrayList<>(keys.size());
    long[] nextTold = new long[keys.size()];
    for (long key : keys) {
      NewsCopy.Place place = copy.place(key);
      int before = places.indexOf(place);
      nextTold[next.size()] = before < 0 ? 0 : told[before];
      next.add(place);
    }
    places.subList(0, nearCount).forEach(place -> place.near.remove(this));
    servedEdition = asked.edition();
    searchIsDue = false;
    places = next;
    told = nextTold;
    nearCount = nextNearCount;
    places.subList(0, nearCount).forEach(place -> place.near.add(this));
  }
}
