package jigsaw.decide.settle;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.DeferredWriter;
import jigsaw.core.geo.Box;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Missing;
import jigsaw.decide.archive.Archive;
import jigsaw.decide.archive.ArchiveRead;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.coverage.Ownership;
import jigsaw.decide.coverage.WindowProgress;
import jigsaw.decide.gaps.BlindBundles;
import jigsaw.decide.gaps.BundledBlind;
import jigsaw.decide.gaps.GapClosure;
import jigsaw.decide.gaps.NarrowedSpans;

/**
 * The deciders of the places that a shard owns, numbered, and which of them each input concerns.
 */
public final class PlaceDeciders {
  public static final int NOT_OWNED = -1;

  /** A rule's places, times the gaps that each may have before further blinds are bundled. */
  private static final int MOST_GAPS_APART = 1 << 18;

  private final FleetCoverage coverage;
  private final Archive archive;
  private Rulebook rulebook;
  private Mission mission;
  private List<PlaceDecider> all = new ArrayList<>();
  private int[][] numberOf = {};

  /** Those with input that has not been decided on. */
  private BitSet touched = new BitSet();

  /** Those of them whose only input is facts that memory has all the past for. */
  private BitSet onlyLiveFacts = new BitSet();

  /** Those with closures that wait for coverage. */
  private BitSet awaitingClosures = new BitSet();

  private final NarrowedSpans narrowed = new NarrowedSpans();
  private final BlindBundles bundles = new BlindBundles();

  /** Those that a snapshot has yet to encode. */
  private DeferredWriter.Pieces unsaved = DeferredWriter.Pieces.none();

  /** Nothing is decided from this window on, while a change of the mission may be on its way. */
  private long fenceWindow = Long.MAX_VALUE;

  public PlaceDeciders(
      Rulebook rulebook, Ownership ownership, FleetCoverage coverage, Archive archive) {
    this.coverage = coverage;
    this.archive = archive;
    follow(rulebook, ownership);
  }

  /**
   * Goes by a later version of the mission, and numbers its places as if it had begun with that.
   *
   * @return by number, the one that the place had before, or {@link #NOT_OWNED} for an added one
   */
  public int[] follow(Rulebook next, Ownership ownership) {
    finishSaving();
    List<PlaceDecider> formerAll = all;
    int[][] formerOf = numberOf;
    IntStream.Builder formerNumbers = IntStream.builder();
    rulebook = next;
    mission = next.mission();
    all = new ArrayList<>();
    numberOf = new int[next.rules().size()][];
    for (Rule rule : next.rules()) {
      int[] known = rule.index() < formerOf.length ? formerOf[rule.index()] : new int[0];
      numberOf[rule.index()] = new int[rule.places().count()];
      for (int place = 0; place < rule.places().count(); place++) {
        boolean owned = ownership.owns(rule.index(), place);
        numberOf[rule.index()][place] = owned ? all.size() : NOT_OWNED;
        if (owned) {
          int former = place < known.length ? known[place] : NOT_OWNED;
          formerNumbers.add(former);
          all.add(
              former == NOT_OWNED
                  ? new PlaceDecider(
                      next, rule, place, coverage, bundles, archive, this::fenceWindow)
                  : formerAll.get(former));
        }
      }
    }
    formerAll.forEach(kept -> kept.follow(next));
    int[] former = formerNumbers.build().toArray();
    touched = renumbered(touched, former);
    onlyLiveFacts = renumbered(onlyLiveFacts, former);
    awaitingClosures = renumbered(awaitingClosures, former);
    return former;
  }

  private static BitSet renumbered(BitSet set, int[] former) {
    BitSet next = new BitSet();
    for (int number = 0; number < former.length; number++) {
      next.set(number, former[number] != NOT_OWNED && set.get(former[number]));
    }
    return next;
  }

  /** For reading only, as are {@link #get} and {@link #of}. */
  public List<PlaceDecider> all() {
    return all;
  }

  public PlaceDecider get(int number) {
    return all.get(number);
  }

  public PlaceDecider of(int rule, int place) {
    return all.get(numberOf(rule, place));
  }

  public boolean owns(int rule, int place) {
    return numberOf(rule, place) != NOT_OWNED;
  }

  public int numberOf(int rule, int place) {
    return numberOf[rule][place];
  }

  /** The place decider, once a snapshot under way has its present state. */
  public PlaceDecider toChange(int number) {
    unsaved.keep(number);
    return all.get(number);
  }

  public void finishSaving() {
    unsaved.keepAll();
  }

  public long fenceWindow() {
    return fenceWindow;
  }

  public void fenceAt(long window) {
    fenceWindow = window;
  }

  /** The live set. */
  public BitSet touched() {
    return touched;
  }

  public void clearTouched() {
    touched.clear();
    onlyLiveFacts.clear();
  }

  /** Whether a touched place needs no decision. Nearly all facts leave theirs so. */
  public boolean staysUnbroken(int number, WindowProgress now) {
    return onlyLiveFacts.get(number) && toChange(number).staysUnbroken(now.foreseen());
  }

  public void accept(Fact reported, LaterOrders laterOrders) {
    int number = numberOf(reported.rule(), reported.place());
    Fact fact = number == NOT_OWNED ? null : reported.standing(laterOrders);
    if (fact != null) {
      boolean live = toChange(number).accept(fact);
      onlyLiveFacts.set(number, live && (onlyLiveFacts.get(number) || !touched.get(number)));
      touched.set(number);
    }
  }

  public void accept(ArchiveRead.Part part, LaterOrders laterOrders) {
    touch(numberOf(part.rule(), part.place())).accept(part, laterOrders);
  }

  public void accept(EventResponse eventResponse) {
    if (owns(eventResponse.rule(), eventResponse.place())) {
      touch(numberOf(eventResponse.rule(), eventResponse.place())).accept(eventResponse);
    }
  }

  /**
   * Each action without a fix is a doubt, so the places out of reach must be cheap to pass over.
   * And a fleet's doubts come together, so each place takes them all while its state is in the
   * cache.
   */
  public void accept(List<Doubt> doubts) {
    if (doubts.isEmpty()) {
      return;
    }
    for (Rule rule : rulebook.rules()) {
      List<Doubt> own = new ArrayList<>(doubts);
      own.removeIf(doubt -> doubt.rule() != rule.index());
      Map<Integer, List<Doubt>> blinds =
          own.stream()
              .filter(PlaceDeciders::canBeBundled)
              .collect(Collectors.groupingBy(Doubt::agent, TreeMap::new, Collectors.toList()));
      int coming = blinds.values().stream().mapToInt(List::size).sum();
      blinds.values().removeIf(ofAgent -> !areTooMany(ofAgent, coming, rule));
      blinds.values().forEach(ofAgent -> bundle(ofAgent, rule));
      own.removeIf(
          doubt ->
              doubt.terms() instanceof DoubtTerms.Closing
                  ? bundles.await(doubt)
                  : canBeBundled(doubt) && blinds.containsKey(doubt.agent()));
      spread(own, rule);
    }
  }

  private void spread(List<Doubt> doubts, Rule rule) {
    List<Box> reaches = doubts.stream().map(doubt -> reachOf(doubt, rule)).toList();
    int[] ofPlace = numberOf[rule.index()];
    for (int place = 0; place < ofPlace.length && !doubts.isEmpty(); place++) {
      for (int i = 0; i < doubts.size() && ofPlace[place] != NOT_OWNED; i++) {
        if (reaches.get(i).intersects(rule.places().shape(place).box())) {
          accept(doubts.get(i), ofPlace[place]);
        }
      }
    }
  }

  private static boolean canBeBundled(Doubt doubt) {
    return doubt.cause() == Missing.Cause.BLIND
        && doubt.terms() instanceof DoubtTerms.Hidden
        && doubt.place() == Doubt.ANY_PLACE
        && !doubt.late();
  }

  /** Whether these blinds of one agent, which come among so many, are to be bundled. */
  private boolean areTooMany(List<Doubt> blinds, int coming, Rule rule) {
    int room = MOST_GAPS_APART / Math.max(1, rule.places().shapeCount()) - coming;
    int agent = blinds.getFirst().agent();
    return blinds.stream().anyMatch(blind -> bundles.hasPlaceFor(blind, rule))
        || inReachOf(blinds, rule)
            .mapToObj(number -> get(number).gapsInMemory())
            .anyMatch(
                book ->
                    book.size() > room
                        || book.doubtsOf(agent) + blinds.size() > BlindBundles.mostDoubtsApart());
  }

  private void bundle(List<Doubt> blinds, Rule rule) {
    bundles
        .addAll(blinds, rule)
        .forEach(
            (bundle, news) ->
                inReachOf(news.stream().map(BundledBlind::doubt).toList(), rule)
                    .forEach(number -> toChange(number).doubts().accept(bundle, news)));
  }

  private IntStream inReachOf(List<Doubt> doubts, Rule rule) {
    return numbersIn(
        doubts.stream().map(doubt -> reachOf(doubt, rule)).reduce(Box::union).orElseThrow(), rule);
  }

  private Box reachOf(Doubt doubt, Rule rule) {
    AgentSpec limits =
        mission.rosterHistory(doubt.agent()).loosestSince(doubt.fromMs(), doubt.anchor());
    return rule.spec().scope() == RuleSpec.Scope.FLEET
        ? Box.EVERYWHERE
        : rulebook.reach().box(limits, doubt.anchor(), doubt.throughMs());
  }

  private void accept(Doubt doubt, int number) {
    if (doubt.terms() instanceof DoubtTerms.Closing) {
      GapClosure closure = get(number).doubts().closureOf(doubt);
      if (closure != null) {
        await(number, closure);
        noteNarrowed(closure);
      }
    } else {
      (doubt.late() ? touch(number) : toChange(number)).accept(doubt);
    }
  }

  private void await(int number, GapClosure closure) {
    toChange(number).awaitedClosures().add(closure);
    awaitingClosures.set(number);
  }

  private void noteNarrowed(GapClosure closure) {
    long stampMs = closure.terms().stampMs();
    if (closure.terms() instanceof DoubtTerms.LaterFix
        && mission.windowOf(closure.fromMs()) < mission.windowOf(stampMs)) {
      narrowed.add(closure.agent(), closure.fromMs(), stampMs);
    }
  }

  /**
   * Applies the closures that count, now that these doubts and the coverage after that revision
   * have come.
   */
  public void admitClosures(List<Doubt> doubts, long revision) {
    if (!awaitingClosures.isEmpty() || bundles.awaitsAny()) {
      admitAwaited(doubts, revision);
    }
    bundles.forgetSurplus();
  }

  private void admitAwaited(List<Doubt> doubts, long revision) {
    Roster roster = rulebook.roster();
    BitSet squads = new BitSet();
    BitSet agents = new BitSet();
    doubts.forEach(doubt -> agents.set(doubt.agent()));
    for (int squad = coverage.nextChangedSince(revision, 0);
        squad != FleetCoverage.NO_SQUAD;
        squad = coverage.nextChangedSince(revision, squad + 1)) {
      squads.set(squad);
    }
    IntPredicate isNews = agent -> agents.get(agent) || squads.get(roster.squadOf(agent));
    spreadSealed(
        bundles.takeSealed(
            closure ->
                isNews.test(closure.agent())
                    && coverage.anyViewOf(closure.agent(), GapClosure.of(closure)::isSealedIn)));
    for (int i = awaitingClosures.nextSetBit(0);
        i >= 0 && !(agents.isEmpty() && squads.isEmpty());
        i = awaitingClosures.nextSetBit(i + 1)) {
      if (get(i).awaitedClosures().mayHaveAnyOf(isNews) && toChange(i).admitClosures(isNews)) {
        touch(i);
      }
      awaitingClosures.set(i, !get(i).awaitedClosures().isEmpty());
    }
  }

  /** Takes closures that have waited with the bundles. Their agents may have other gaps too. */
  private void spreadSealed(List<Doubt> closures) {
    record Sort(int rule, int agent, boolean isFix) {}
    Map<Sort, List<Doubt>> sorted =
        closures.stream()
            .collect(
                Collectors.groupingBy(
                    closure ->
                        new Sort(
                            closure.rule(),
                            closure.agent(),
                            closure.terms() instanceof DoubtTerms.LaterFix),
                    LinkedHashMap::new,
                    Collectors.toList()));
    sorted.forEach(
        (sort, alike) -> {
          Rule rule = rulebook.rules().get(sort.rule());
          spread(alike, rule);
          alike.forEach(closure -> noteNarrowed(GapClosure.of(closure)));
          GapClosure notice =
              alike.stream()
                  .map(GapClosure::of)
                  .reduce(GapClosure::spanning)
                  .orElseThrow()
                  .asNotice();
          inReachOf(alike, rule)
              .filter(number -> get(number).doubts().heeds(notice))
              .forEach(number -> await(number, notice));
        });
  }

  /** At least the closures that may yet change the place. */
  public Stream<GapClosure> awaitedClosures(int rule, int place) {
    PlaceDecider decider = of(rule, place);
    return Stream.concat(
        decider.awaitedClosures().stream(),
        bundles
            .awaited()
            .filter(closure -> closure.rule() == rule)
            .map(GapClosure::of)
            .filter(decider.doubts()::heeds));
  }

  /** Puts back the doubts that the agent's key has closed since it was stolen. */
  public void voidClosures(int agent, long theftMs) {
    long narrowedFromMs = narrowed.beginningMs(agent, mission.startOf(mission.windowOf(theftMs)));
    for (int number = 0; number < all.size(); number++) {
      RangeSet windows = get(number).doubts().closedSince(agent, theftMs, narrowedFromMs);
      if (!windows.isEmpty()) {
        touch(number).doubts().putBack(windows, agent, theftMs);
      }
    }
  }

  /** Adds the squads whose agents' own coverage those closures wait for. */
  public void addAwaitedSquads(RangeSet squads) {
    IntStream.concat(
            bundles.awaited().mapToInt(Doubt::agent),
            awaitingClosures.stream().flatMap(number -> get(number).awaitedClosures().agents()))
        .map(rulebook.roster()::squadOf)
        .forEach(squad -> squads.add(squad, squad));
  }

  public void noteLatePiece(Doubt piece, long nowMs) {
    tellPlaceOf(piece, place -> place.noteLatePiece(piece, nowMs));
  }

  public void noteCrossing(Doubt piece) {
    tellPlaceOf(piece, place -> place.noteCrossing(piece));
  }

  private void tellPlaceOf(Doubt piece, Consumer<PlaceDecider> news) {
    if (piece.place() >= 0
        && piece.place() < numberOf[piece.rule()].length
        && owns(piece.rule(), piece.place())) {
      news.accept(touch(numberOf(piece.rule(), piece.place())));
    }
  }

  /** Tells the places near a piece that its agent had ruled out. */
  public void question(Doubt piece, Fix at) {
    Rule rule = rulebook.rules().get(piece.rule());
    Box near =
        Box.around(
            at.latE7(),
            at.lonE7(),
            rule.rangeM(mission.rosterHistory(piece.agent()).at(at.timeMs())));
    numbersIn(near, rule).forEach(number -> touch(number).question(piece));
  }

  private IntStream numbersIn(Box box, Rule rule) {
    int[] ofPlace = numberOf[rule.index()];
    return IntStream.range(0, ofPlace.length)
        .filter(
            place ->
                ofPlace[place] != NOT_OWNED && box.intersects(rule.places().shape(place).box()))
        .map(place -> ofPlace[place]);
  }

  public BlindBundles bundles() {
    return bundles;
  }

  /** The same as {@link #toChange}, and the next decision attends to it. */
  public PlaceDecider touch(int number) {
    touched.set(number);
    onlyLiveFacts.clear(number);
    return toChange(number);
  }

  /** Saves each place decider as it is now, followed by its tasks. */
  public void write(DeferredWriter out, byte[] tasks) {
    narrowed.write(out.now());
    BitSet wasTouched = (BitSet) touched.clone();
    BitSet wasLive = (BitSet) onlyLiveFacts.clone();
    unsaved =
        out.later(
            all.size(),
            (to, number) -> {
              all.get(number).write(to);
              to.u8(tasks[number]).bool(wasTouched.get(number)).bool(wasLive.get(number));
            });
  }

  /** Loads the place deciders, and gives each one's number with its tasks. */
  public void restore(ByteReader in, BiConsumer<Integer, Integer> tasks) {
    narrowed.restore(in);
    for (int number = 0; number < all.size(); number++) {
      all.get(number).restore(in, rulebook.roster().squadCount());
      awaitingClosures.set(number, !get(number).awaitedClosures().isEmpty());
      tasks.accept(number, in.u8());
      touched.set(number, in.bool());
      onlyLiveFacts.set(number, in.bool());
    }
  }
}
