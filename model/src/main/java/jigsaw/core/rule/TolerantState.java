package jigsaw.core.rule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Near;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * A place's state under a tolerance: what the log shows, which alone proves Violations, and beside
 * it the {@link Near} facts. Each rule type says what the two together could amount to.
 */
public abstract class TolerantState<S extends PlaceState> implements PlaceState, NearMisses {
  public final S logged;
  public final S near;
  public Mission mission;
  public Rule rule;

  public TolerantState(Rule rule, S logged, S near) {
    this.rule = rule;
    this.mission = rule.mission();
    this.logged = logged;
    this.near = near;
  }

  @Override
  public void follow(Rule next) {
    rule = next;
    mission = next.mission();
    logged.follow(next);
    near.follow(next);
  }

  /**
   * Names the pieces for those windows of {@code [fromWindow, toWindow)} that hold an instant from
   * {@code fromMs} through {@code throughMs}.
   */
  public final void name(
      Collection<Missing> pieces,
      long fromMs,
      long throughMs,
      long fromWindow,
      long toWindow,
      CloseWindows found) {
    long from = Math.max(fromWindow, mission.windowOf(fromMs));
    long to = Math.min(toWindow, mission.windowOf(throughMs) + 1);
    if (from < to) {
      Map<Integer, Missing> byAgent = new TreeMap<>();
      pieces.forEach(piece -> byAgent.merge(piece.agent(), piece, Missing::joined));
      byAgent.values().forEach(missing -> found.accept(from, to, missing));
    }
  }

  /** The pieces, each with the end of the last window that they put in doubt. */
  public final List<Missing> lapsing(List<Missing> pieces, long throughMs) {
    long untilMs = Math.min(mission.endOf(mission.windowOf(throughMs)), Event.MAX_TIME_MS);
    return pieces.stream().map(piece -> piece.until(untilMs)).toList();
  }

  public static Missing piece(int agent, long firstSeq, long lastSeq, long timeMs) {
    return new Missing(agent, firstSeq, lastSeq, timeMs, Missing.Cause.TOO_CLOSE);
  }

  @Override
  public void merge(Fact fact, Span changed) {
    Span widened = (fromMs, throughMs) -> changed.accept(fromMs, throughMs + slackMs());
    if (fact instanceof Near(Fact possible)) {
      near.merge(possible, widened);
    } else {
      logged.merge(fact, widened);
    }
  }

  @Override
  public boolean knows(Fact fact) {
    return fact instanceof Near(Fact possible) ? near.knows(possible) : logged.knows(fact);
  }

  @Override
  public boolean knowsForGood(Fact fact) {
    return knows(fact)
        && (fact instanceof Near(Fact possible)
            ? near.knowsForGood(possible)
            : logged.knowsForGood(fact));
  }

  @Override
  public void findPromisesSettledBy(Fact fact, Span ended, Span proved) {
    if (fact instanceof Near(Fact possible)) {
      near.findPromisesSettledBy(possible, ended, proved);
    } else {
      logged.findPromisesSettledBy(fact, ended, proved);
    }
  }

  @Override
  public void endPromises(IntToLongFunction sealedSeqs, Span ended) {
    logged.endPromises(sealedSeqs, ended);
    near.endPromises(sealedSeqs, ended);
  }

  @Override
  public boolean withdraw(LaterOrders laterOrders, int changeNumber) {
    boolean withdrawn = near.withdraw(laterOrders.ignoringKeys(), changeNumber);
    return logged.withdraw(laterOrders, changeNumber) || withdrawn;
  }

  @Override
  public boolean endServices() {
    boolean shortened = near.endServices();
    return logged.endServices() || shortened;
  }

  @Override
  public void boundStays(IntFunction<Coverage> coverageOf) {
    logged.boundStays(coverageOf);
  }

  @Override
  public @Nullable Finding judge(long window) {
    return logged.judge(window);
  }

  @Override
  public Run judgeFrom(long window, long end) {
    return logged.judgeFrom(window, end);
  }

  @Override
  public long alikeTo(long window) {
    return logged.alikeTo(window);
  }

  @Override
  public EventRequest widened(EventRequest request, long toWindow) {
    return logged.widened(request, toWindow);
  }

  @Override
  public @Nullable EventRequest requestWithout(long window, List<Integer> squads) {
    return logged.requestWithout(window, squads);
  }

  @Override
  public boolean atRisk(long fromMs, long toMs, List<Suspect> suspects) {
    return logged.atRisk(fromMs, toMs, suspects);
  }

  @Override
  public NearMisses nearMisses() {
    return this;
  }

  @Override
  public @Nullable Shortfall shortfall() {
    return logged.shortfall();
  }

  @Override
  public Outlook outlook() {
    return logged.outlook();
  }

  @Override
  public Usage usage(long nowMs) {
    return logged.usage(nowMs);
  }

  @Override
  public List<String> lacks(long nowMs) {
    return logged.lacks(nowMs);
  }

  @Override
  public PlaceNews news(long nowMs) {
    return logged.news(nowMs);
  }

  @Override
  public @Nullable PlaceState preview(List<Fact> unmerged, long nowMs) {
    return logged.preview(unmerged, nowMs);
  }

  @Override
  public List<Fact> facts(int ruleIndex, int place, long fromMs, long toMs) {
    List<Fact> facts = new ArrayList<>(logged.facts(ruleIndex, place, fromMs, toMs));
    near.facts(ruleIndex, place, fromMs, toMs).forEach(fact -> facts.add(new Near(fact)));
    return facts;
  }

  @Override
  public List<Fact> summed(long fromMs, long toMs) {
    List<Fact> sums = new ArrayList<>(logged.summed(fromMs, toMs));
    near.summed(fromMs, toMs).forEach(total -> sums.add(new Near(total)));
    return sums;
  }

  @Override
  public long amountOf(int squad, EventRequest request) {
    return logged.amountOf(squad, request);
  }

  @Override
  public void forget(long fromMs, long toMs) {
    if (toMs - slackMs() > fromMs) {
      logged.forget(fromMs, toMs - slackMs());
      near.forget(fromMs, toMs - slackMs());
    }
  }

  @Override
  public void forEachEarlierPiece(long timeMs, EarlierPieces pieces) {
    logged.forEachEarlierPiece(timeMs, pieces);
  }

  @Override
  public void write(ByteWriter out) {
    logged.write(out);
    near.write(out);
  }

  @Override
  public void restore(ByteReader in) {
    logged.restore(in);
    near.restore(in);
  }

  private long slackMs() {
    return rule.lookbackMs() - rule.withinMs();
  }
}
