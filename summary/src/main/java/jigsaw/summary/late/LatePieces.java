package jigsaw.summary.late;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.geo.Box;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.log.RangeSet;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Near;
import jigsaw.core.rule.Reducer;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.Track;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * What one agent's late events need beyond their own facts. A total that the squad has dropped is
 * counted again from the stored events, and nothing more of the agent is sealed until it is.
 */
public final class LatePieces {
  private static final long SLICE_SECONDS = 120;

  public final LateEmissions emissions = new LateEmissions();

  private final Rulebook rulebook;
  private final int agent;
  private final Track[] tracks;
  private final SquadEvents stored;
  private final FoldSink sink;
  private final RangeSet uncountedSeconds = new RangeSet();

  /** Ruled-out pieces of those totals. The shards hear of them if some evidence has expired. */
  private final List<Doubt> suspects = new ArrayList<>(0);

  private @Nullable Notice lastNotice;

  /** Further pieces like it tell the shards nothing new. */
  private record Notice(long fromSecond, long throughSecond, List<List<Integer>> places) {}

  public LatePieces(
      Rulebook rulebook, int agent, Track[] tracks, SquadEvents stored, FoldSink sink) {
    this.rulebook = rulebook;
    this.agent = agent;
    this.tracks = tracks;
    this.stored = stored;
    this.sink = sink;
  }

  public boolean isOwed() {
    return !uncountedSeconds.isEmpty() || !suspects.isEmpty();
  }

  public long prefetch() {
    return (long) uncountedSeconds.rangeCount() + suspects.size();
  }

  /**
   * Whether the event is a late record, or a {@code recovered}, whose stamp the limits pass over:
   * it is the log's, and shows no return from an off and no work after a retirement. A fix in
   * service is checked as any other.
   */
  public static boolean isExempt(
      EventView event,
      @Nullable Event held,
      @Nullable RecoveredSpan recovered,
      ServicePeriod service) {
    if (held != null && held.showsService() && service.standDowns().holds(held.timeMs())) {
      return held.type() == EventType.POSITION && !event.hasFix();
    }
    long leavesMs = service.leavesMs();
    return (!event.hasFix() || event.timeMs() >= leavesMs)
        && (held == null ? recovered != null : held.timeMs() < leavesMs || !held.showsService());
  }

  /** Folds what a late record with that stamp holds. */
  public void fold(Event held, long stampMs) {
    if (isEarly(rulebook, agent, held)) {
      foldEarly(held);
      return;
    }

    if (held.mayBeAction()) {
      emissions.add(held.timeMs(), stampMs);
    }
    DecodedRun run = DecodedRun.of(agent, held);
    noteFolded(run);
    for (Rule rule : rulesCounting(rulebook, agent, held)) {
      tracks[rule.index()].foldLate(run);
    }
    noteRuledOut(held, held.timeMs());
    noteUncounted(held, run);
    announce(rulebook, agent, held, stampMs, tracks, sink);
  }

  /** Folds an event from before the log counts, which no Clear has waited for. */
  public void foldEarly(Event early) {
    List<Rule> rules = rulesCounting(rulebook, agent, early);
    if (!rules.isEmpty()) {
      rules.forEach(rule -> tracks[rule.index()].foldLate(DecodedRun.of(agent, early)));
      noteUnawaited(early);
    }
  }

  public static boolean isEarly(Rulebook rulebook, int agent, EventView event) {
    return event.timeMs() < rulebook.mission().countsFromMs(agent);
  }

  /** Tells each place for which a late event is a piece, or nearly one. */
  public static void announce(
      Rulebook rulebook, int agent, Event held, long stampMs, Track[] tracks, FoldSink sink) {
    boolean exact = rulebook.mission().tolerance().isNone();
    factsOf(rulebook, agent, held).stream()
        .filter(fact -> fact instanceof Near || !exact)
        .map(
            fact ->
                Doubt.ofLatePiece(
                    fact.rule(), fact.place(), agent, held.seq(), held.timeMs(), held.timeMs()))
        .distinct()
        .forEach(sink::doubt);
    if (exact
        && !rulebook.mission().service(agent).standDowns().holds(held.timeMs())
        && held.hasFix()
        && !held.hidesPosition()
        && stampMs > held.timeMs() + 1) {
      for (Track track : tracks) {
        track.mayHaveStayed(held, stampMs);
      }
    }
  }

  /** A Clear may have rested on the limit that this piece breaks, and now be too close to call. */
  public void noteOffending(Rule rule, EventView piece, int[] places) {
    if (rulebook.mission().tolerance().isNone()) {
      return;
    }
    // The notices of one second are alike, and so are sent once.
    long fromMs = piece.timeMs() / 1000 * 1000;
    IntStream.concat(
            IntStream.of(places), IntStream.of(rule.filter().placesBeside(agent, piece, places)))
        .forEach(
            place ->
                sink.doubt(Doubt.ofLatePiece(rule.index(), place, agent, 1, fromMs, fromMs + 999)));
  }

  /** Takes a deed that no Clear has waited for, since its agent was stood down. */
  public void noteUnawaited(Event action) {
    noteRuledOut(action, action.timeMs());
    announce(rulebook, agent, action, action.timeMs(), tracks, sink);
  }

  /**
   * Takes an event that no Clear has waited for, with the fix before it. Either may be a close
   * call.
   */
  public void noteAfterService(@Nullable Event before, Event event) {
    announce(rulebook, agent, event, event.timeMs(), tracks, sink);
    if (before == null || rulebook.mission().tolerance().isNone()) {
      return;
    }
    for (Rule rule : rulesCounting(rulebook, agent, event)) {
      Consumer<Fact> notice =
          way ->
              sink.doubt(
                  Doubt.ofLatePiece(
                      way.rule(), way.place(), agent, event.seq(), way.fromMs(), way.throughMs()));
      rule.summary()
          .newReducer(rulebook.roster().squadOf(agent), new FactsOnly(notice))
          .newTrack(agent)
          .moved(before, null, event, false);
    }
  }

  private static List<Rule> rulesCounting(Rulebook rulebook, int agent, EventView event) {
    return isEarly(rulebook, agent, event)
        ? InheritedCollects.rulesCounting(rulebook, agent, event)
        : rulebook.rules();
  }

  /**
   * If the other events of its second have expired, the total cannot be counted again. The piece
   * then comes on top of it as a doubt, which a window with enough room can bear.
   */
  private void noteUncounted(Event held, DecodedRun run) {
    for (Rule rule : rulebook.rules()) {
      RangeSet dropped = new RangeSet();
      tracks[rule.index()].addUncounted(run, dropped);
      if (!dropped.isEmpty()) {
        Fix at = new Fix(held.timeMs(), held.latE7(), held.lonE7());
        suspects.add(
            new Doubt(
                    rule.index(),
                    agent,
                    held.seq(),
                    Missing.Cause.EXPIRED,
                    at.timeMs(),
                    at.timeMs(),
                    at)
                .through(at.timeMs(), rule.summary().weigh(held)));
      }
    }
  }

  /** Takes events that the tracks are given. */
  public void noteFolded(DecodedRun run) {
    for (Track track : tracks) {
      track.addUncounted(run, uncountedSeconds);
    }
  }

  /**
   * Takes an event that a Clear may have ruled out, and whose stay lasted at least until that time.
   */
  public void noteRuledOut(Event event, long staysUntilMs) {
    List<List<Integer>> places =
        factsOf(rulebook, agent, event).stream()
            .filter(fact -> !(fact instanceof Near))
            .map(fact -> List.of(fact.rule(), fact.place()))
            .distinct()
            .toList();
    Notice notice = new Notice(event.timeMs() / 1000, staysUntilMs / 1000, places);
    if (!notice.equals(lastNotice)) {
      lastNotice = notice;
      places.forEach(
          place ->
              report(rulebook.rules().get(place.getFirst()), place.getLast(), event, staysUntilMs));
    }
  }

  /** What the one event gives by itself. */
  private static List<Fact> factsOf(Rulebook rulebook, int agent, Event event) {
    DecodedRun run = DecodedRun.of(agent, event);
    List<Fact> facts = new ArrayList<>();
    for (Rule rule : rulesCounting(rulebook, agent, event)) {
      rule.summary()
          .newReducer(rulebook.roster().squadOf(agent), new FactsOnly(facts::add))
          .newTrack(agent)
          .foldLate(run);
    }
    return facts;
  }

  private void report(Rule rule, int place, Event event, long staysUntilMs) {
    // A collect counts for the site that it names, wherever it was made.
    Box site = rule.places().shape(place).box();
    Fix at =
        rule.filter().placeNamedBy(event).length == 0 && event.hasFix()
            ? new Fix(event.timeMs(), event.latE7(), event.lonE7())
            : new Fix(event.timeMs(), (int) site.south(), (int) site.west());
    long fromMs = event.timeMs();
    long throughMs = rule.filter().lastsThroughMs(event, staysUntilMs);
    sink.doubt(new Doubt(rule.index(), agent, event.seq(), Doubt.RULED_OUT, fromMs, throughMs, at));
    RangeSet dropped = new RangeSet();
    tracks[rule.index()].addUncounted(DecodedRun.of(agent, event), dropped);
    if (!dropped.isEmpty()) {
      suspects.add(
          new Doubt(rule.index(), agent, event.seq(), Missing.Cause.EXPIRED, fromMs, fromMs, at));
    }
  }

  /** Counts some seconds again, and returns how many events that read; 0 if none can be now. */
  public int recount() {
    int[] read = {1};
    if (!uncountedSeconds.isEmpty()) {
      long from = uncountedSeconds.first(0);
      long to = uncountedSeconds.within(from, from + SLICE_SECONDS - 1).max() + 1;
      if (!stored.isWhole()) {
        return 0;
      }
      List<Reducer> fresh =
          rulebook.rules().stream()
              .filter(rule -> rule.summary().unnamedMs() > 0)
              .map(rule -> rule.summary().newReducer(rulebook.roster().squadOf(agent), sink))
              .toList();
      stored.scan(
          from * 1000,
          to * 1000,
          batch -> {
            read[0] += batch.events().size();
            List<Event> due = new ArrayList<>(batch.events());
            due.removeIf(
                event ->
                    event.timeMs()
                            < Math.max(from * 1000, rulebook.mission().countsFromMs(batch.agent()))
                        || event.timeMs() >= to * 1000);
            fresh.forEach(reducer -> reducer.foldPast(batch.agent(), due, _ -> true));
          });
      // Reading is what finds damage.
      if (!stored.isWhole()) {
        return 0;
      }
      uncountedSeconds.remove(from, to - 1);
    }
    long countedToMs =
        uncountedSeconds.isEmpty() ? Long.MAX_VALUE : uncountedSeconds.first(0) * 1000;
    long expiredThroughMs = stored.expiredThroughMs();
    for (Doubt suspect : suspects) {
      if (suspect.fromMs() < countedToMs && suspect.fromMs() / 1000 * 1000 <= expiredThroughMs) {
        sink.doubt(suspect);
      }
    }
    suspects.removeIf(suspect -> suspect.fromMs() < countedToMs);
    return read[0];
  }

  public void write(ByteWriter out) {
    uncountedSeconds.write(out);
    out.list(suspects, Doubt::write);
  }

  public void restore(ByteReader in) {
    uncountedSeconds.addAll(RangeSet.read(in));
    suspects.addAll(in.list(Doubt::read));
  }

  /** Takes a reducer's facts. */
  private record FactsOnly(Consumer<Fact> facts) implements FoldSink {
    @Override
    public void fact(Fact fact) {
      facts.accept(fact);
    }

    @Override
    public void doubt(Doubt doubt) {}

    @Override
    public void breach(Breach breach) {}

    @Override
    public void coverage(Coverage coverage) {}
  }
}
