package jigsaw.core.rule;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.verdict.EventRange;
import org.jspecify.annotations.Nullable;

/** All squads' partial state for one rule and place, and what it proves. */
public interface PlaceState {
  long PREVIEW_MS = 1000;

  /** Merges the fact, and tells {@code changed} the times whose windows it may have broken. */
  void merge(Fact fact, Span changed);

  /** Whether merging the fact would add nothing. */
  boolean knows(Fact fact);

  /** The same, whatever later facts a change of the mission may take back. */
  default boolean knowsForGood(Fact fact) {
    return knows(fact);
  }

  /**
   * Tells {@code ended} the times for which an off has promised a stay that this fact, which is yet
   * to be merged, shows to be over. Tells {@code proved} those for which it proves the promise.
   */
  default void findPromisesSettledBy(Fact fact, Span ended, Span proved) {}

  /**
   * Drops the rest of each promise whose agent is sealed beyond its off, and tells {@code ended}
   * those times. The facts that say how long it really stayed came before that seal.
   */
  default void endPromises(IntToLongFunction sealedSeqs, Span ended) {}

  /** Goes by the same rule in a later version of the mission. What it holds stays as it is. */
  void follow(Rule next);

  /**
   * Drops what no longer holds since the mission has changed, and says whether there was any.
   *
   * @param changeNumber the version by which all of it held
   */
  default boolean withdraw(LaterOrders laterOrders, int changeNumber) {
    return false;
  }

  /**
   * Drops what agents promised for a time that a change has since put after their service, and says
   * whether there was any.
   */
  default boolean endServices() {
    return false;
  }

  /**
   * Release 0.2.0 reported a stay as if events showed all of it. Notes, by each agent's coverage,
   * which part can only be promised.
   */
  default void boundStays(IntFunction<Coverage> coverageOf) {}

  /** What proves the rule broken in the window, or null if nothing does. */
  @Nullable Finding judge(long window);

  /**
   * For a window that is unbroken or {@link Proved}: a later one before which all have exactly its
   * finding.
   */
  default long alikeTo(long window) {
    return window + 1;
  }

  /** Judges a window, and as many of the next before {@code end} as its finding also holds for. */
  default Run judgeFrom(long window, long end) {
    Finding finding = judge(window);
    boolean alone = end == window + 1 || finding instanceof Counted || finding instanceof Undecided;
    return new Run(finding, alone ? window + 1 : Math.min(end, alikeTo(window)));
  }

  /**
   * For the request of a {@link Counted} window: one whose answer proves that window and as many as
   * possible of the next before {@code toWindow}. It bears the last one's number.
   */
  default EventRequest widened(EventRequest request, long toWindow) {
    return request;
  }

  /**
   * Facts of squad 0 and agent 0 that say as much about {@code [fromMs, toMs)} as all of its own.
   */
  default List<Fact> summed(long fromMs, long toMs) {
    throw new UnsupportedOperationException("this rule cannot be summed up");
  }

  /** What one squad's facts come to in a request's lookback. */
  default long amountOf(int squad, EventRequest request) {
    return 0;
  }

  /**
   * For a {@link Counted} window: a request whose answer proves it without these squads, if there
   * is one.
   */
  default @Nullable EventRequest requestWithout(long window, List<Integer> squads) {
    return null;
  }

  /**
   * False only if the suspects, within their limits, cannot break the rule in {@code [fromMs,
   * toMs)}.
   */
  boolean atRisk(long fromMs, long toMs, List<Suspect> suspects);

  default NearMisses nearMisses() {
    return NearMisses.NONE;
  }

  /** Null unless the rule has a least number. Such a state {@linkplain #judge judges} nothing. */
  default @Nullable Shortfall shortfall() {
    return null;
  }

  default Outlook outlook() {
    return Outlook.NONE;
  }

  /** How much of its limit the place has used by then, as far as the state still shows. */
  Usage usage(long nowMs);

  /** What counts now, for the rule's {@link Precheck}. */
  default PlaceNews news(long nowMs) {
    return new PlaceNews();
  }

  /** For a person: the kinds or the step that a place which is close to its limit still lacks. */
  default List<String> lacks(long nowMs) {
    return List.of();
  }

  /**
   * A throwaway state with these facts merged, none of them {@code Near}, or null if they surely
   * neither break the rule nor bring the place near its limit now. It need hold only what the last
   * {@link #PREVIEW_MS} and the time to come rest on. This state does not change.
   */
  @Nullable PlaceState preview(List<Fact> unmerged, long nowMs);

  /**
   * The pieces that end in {@code [fromMs, toMs)}, as facts of that rule and place which bring them
   * back after {@link #forget}.
   */
  List<Fact> facts(int rule, int place, long fromMs, long toMs);

  /**
   * Windows that start in {@code [fromMs, toMs)} are over. To judge one again may miss a breach.
   */
  void forget(long fromMs, long toMs);

  /** Gives the events from before that time and its lookback that a proof could still name. */
  default void forEachEarlierPiece(long timeMs, EarlierPieces pieces) {}

  void write(ByteWriter out);

  void restore(ByteReader in);

  /**
   * Takes events; {@code lasting} says that they matter to the time asked about, or a later one.
   */
  interface EarlierPieces {
    void accept(EventRange events, boolean lasting);
  }

  /** Takes a span of time, both ends included. */
  interface Span {
    void accept(long fromMs, long throughMs);
  }

  /** An agent that may have made unseen pieces from the given time on. */
  record Suspect(int agent, long sinceMs) {}

  /** The finding holds for each of the judged windows before {@code to}. */
  record Run(@Nullable Finding finding, long to) {}

  /** The rule is broken, or may be. */
  sealed interface Finding {}

  /** These events prove it. */
  record Proved(List<EventRange> events) implements Finding {}

  /** The totals prove it; the squads must name events that add up to the place's limit. */
  record Counted(EventRequest eventRequest) implements Finding {}

  /**
   * The summaries cannot tell. The window stays open until the squads have reported the details of
   * the request's events, and is then judged again.
   */
  record Undecided(EventRequest eventRequest) implements Finding {}

  /**
   * The rule breaks when {@code used} reaches {@code breaksAt}; {@code close} is worth a warning.
   */
  record Usage(long used, long breaksAt, boolean close) {}
}
