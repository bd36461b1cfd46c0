package jigsaw.agent;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import jigsaw.agent.spool.LineSource;
import jigsaw.agent.spool.LineSource.State;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/**
 * Who vouches for what. The log passes a time only if each source has vouched for it, and some
 * source reports each action that the roster allows; for the rest this raises doubt.
 *
 * <p>A numbered feed vouches by its numbers, also for the past. A client with no numbers vouches
 * from its first word until it hangs up. Its seat is then in doubt, except while a newer client
 * holds it. Who holds which is decided afresh whenever a client shows more of what it reports.
 */
final class Sources {
  /** Lasting doubt covers this much of the future, so that not every event needs a new blind. */
  private static final long AHEAD_MS = 2000;

  /** A program that connects again may be heard this long before its hanging up is. */
  private static final long OVERLAP_MS = 1000;

  /** A line that is older than this is a backlog's, and not just slow. */
  private static final long MOST_LAG_MS = 30_000;

  /** A client that stays for longer is a program, and gives no order. */
  private static final long ORDER_MS = 10_000;

  /** The spool notes a client's last word to within this. */
  private static final long HEARD_STEP_MS = 500;

  private static final int MAX_FEEDS = 64;
  private static final Connection NO_CONNECTION = new Connection(0, 0);
  static final Concerns ACTIONS = Concerns.COLLECT.and(Concerns.EMIT);

  /**
   * A connection that has a seat of its own.
   *
   * @param before the seats whose clients had gone when it came
   */
  private record Client(String seat, long firstMs, long lastMs, Set<String> before) {}

  private record Connection(long program, long openedMs) {}

  private record Streak(long firstMs, long lastMs) {}

  private record Pair(LineSource client, LineSource seat) {}

  private final SpooledLog log;
  private final Staging staging;
  private final Recorder recorder;
  private final OffPromise off;
  private final Consumer<Event> doubts;
  private final LongSupplier clockMs;
  private final long silenceMs;
  private final long countsFromMs;
  private final Map<Integer, Client> clients = new LinkedHashMap<>();
  private final Map<Integer, String> feedOfClient = new HashMap<>();
  private final Map<Integer, Connection> connections = new HashMap<>();
  private final Map<Integer, Streak> streaks = new HashMap<>();
  private final Set<Integer> spoken = new HashSet<>();
  private final Set<Integer> quiet = new HashSet<>();
  private final Set<String> fromEarlierRun = new HashSet<>();
  private final Set<String> stuck = new HashSet<>();
  private final List<Event> raised = new ArrayList<>();
  private final Map<String, Long> gapsSeenMs = new HashMap<>();
  private final AllowedActions allowed;
  private final Advice advice;
  private long startMs;
  private long placedMs;
  private long lostMs;
  private @Nullable Concerns unreported;
  private long unreportedThroughMs;

  Sources(
      GroupParts group,
      SpooledLog log,
      Recorder recorder,
      OffPromise off,
      Advice advice,
      Consumer<Event> doubts) {
    this.advice = advice;
    this.log = log;
    this.recorder = recorder;
    this.off = off;
    this.doubts = doubts;
    staging = log.staging();
    clockMs = group.clockMs();
    silenceMs = group.settings().silenceMs();
    countsFromMs = group.mission().countsFromMs(log.agent());
    allowed = new AllowedActions(staging, group.mission().rosterHistory(log.agent()));
  }

  void follow(Mission latest) {
    allowed.follow(latest.rosterHistory(log.agent()));
  }

  /** A run began at that time, and no client of the one before is connected. */
  void restart(long timeMs) {
    startMs = timeMs;
    inState(State.PRESENT).forEach(seat -> doubtLastSilence(seat, timeMs));
    clients.clear();
    feedOfClient.clear();
    spoken.clear();
    stuck.clear();
    quiet.clear();
    connections.clear();
    streaks.clear();
    inState(State.PRESENT)
        .forEach(one -> inState(State.PRESENT).forEach(other -> noteTwin(one.key(), other.key())));
    for (LineSource connected : inState(State.QUIET)) {
      staging.remove(connected.key());
      leaveUnheard(connected.program(), connected.shown());
    }
    all().stream().filter(LineSource::isHeld).forEach(this::mergeIntoHolder);
    inState(State.PRESENT).forEach(this::mergeIfItFollows);
    for (LineSource source : all()) {
      if (!source.isFeed() && source.state() != State.ENDED) {
        staging.put(source.in(State.VACANT));
        fromEarlierRun.add(source.key());
      }
    }
    logDoubts();
  }

  /**
   * Takes a source's word, and raises the doubt that must come before it.
   *
   * @param alone whether it may have begun late, with no other source having vouched for the past
   */
  void hear(Line line, boolean alone) {
    seat(line, alone);
    if (line.isNumbered()) {
      count(line);
    }
    if (line.hasEvent()) {
      off.hear(line.event(), line.earliestMs());
      if (placesRobot(line)) {
        staging.setLocator(keyOf(line));
        placedMs = Math.max(placedMs, line.timeMs());
      }
    }
    doubtAbsencesSince(off.takeReturnMs(), line);
    for (LineSource source : all()) {
      if (source.state() == State.VACANT && !source.isHeld()) {
        doubtThrough(source, line.timeMs(), AHEAD_MS);
        if (!off.lasts()) {
          advice.vacant(source, line.timeMs());
        }
      }
    }
    if (line.kind() == Line.Kind.LEAVE) {
      retire(line);
      leave(line, State.ENDED);
      match(line);
    }
    logDoubts();
    if (quiet.remove(line.client()) || !quiet.isEmpty()) {
      noteQuiet();
    }
  }

  void open(Line line) {
    if (line.isNumbered()) {
      feedOfClient.put(line.client(), keyOf(line));
      quiet.remove(line.client());
    } else {
      quiet.add(line.client());
      connections.put(line.client(), new Connection(line.number(), line.timeMs()));
    }
    noteQuiet();
  }

  void hangUp(Line line) {
    boolean known = spoken.remove(line.client()) || feedOfClient.containsKey(line.client());
    // A hang-up that has waited through a restart is that of a seat which the restart has left.
    boolean waited = !connections.containsKey(line.client()) && !fromEarlierRun.isEmpty();
    if (!known && !waited && line.client() != Line.SOLE_CLIENT) {
      leaveUnheard(programOf(line.client()), connectedKeys());
    }
    connections.remove(line.client());
    Client seated = clients.get(line.client());
    if (seated != null) {
      doubtLastSilence(source(seated.seat), line.timeMs());
    }
    Client gone = leave(line, State.VACANT);
    for (Client other : clients.values()) {
      if (gone != null && mayContinue(other, gone, line)) {
        other.before.add(gone.seat);
      }
    }
    match(line);
    logDoubts();
    quiet.remove(line.client());
    noteQuiet();
  }

  /**
   * A client that spoke all the time, fell silent and then went may have hung. The others' words
   * have moved the log on meanwhile, and what it held will never come.
   */
  private void doubtLastSilence(LineSource seat, long goneMs) {
    long fromMs = seat.peer().heardMs();
    long untilMs = Math.min(recorder.completeMs(), goneMs);
    if (fromMs > 0 && off.beganMs() - fromMs <= silenceMs) {
      fromMs = Math.max(fromMs, off.coversMs());
    } else if (off.coversMs() >= untilMs) {
      untilMs = Math.min(untilMs, off.beganMs());
    }
    if (fromMs > 0 && untilMs - fromMs > silenceMs) {
      raised.add(Event.blind(fromMs, 0, 0, untilMs, reportedBy(seat)));
    }
  }

  /** It counts once the client has sent signs of life or fixes for longer than any silence. */
  private void noteHeard(Line line, LineSource seat) {
    long heardMs = seat.peer().heardMs();
    long timeMs = line.timeMs();
    boolean habit = heardMs > 0;
    if (!habit && (!line.hasEvent() || line.event().type() == EventType.POSITION)) {
      Streak was = streaks.get(line.client());
      long firstMs = was == null || timeMs - was.lastMs > silenceMs ? timeMs : was.firstMs;
      streaks.put(line.client(), new Streak(firstMs, timeMs));
      habit = timeMs - firstMs > silenceMs;
    }
    if (habit && timeMs - heardMs >= HEARD_STEP_MS) {
      staging.put(seat.heardAt(timeMs));
    }
  }

  /**
   * How far another client's word at that time may move the log. Fixes that lag would come behind
   * the marker, so it waits for their client, unless that has paused.
   */
  long placedThroughMs(long heardMs) {
    long throughMs = heardMs;
    for (Client client : clients.values()) {
      if (client.seat.equals(staging.locator()) && heardMs - client.lastMs <= silenceMs) {
        throughMs = Math.min(heardMs, client.lastMs);
      }
    }
    return throughMs;
  }

  /** Whether the newer client may be the one that goes with that line, connected again. */
  private static boolean mayContinue(Client newer, Client gone, Line last) {
    return newer.firstMs > Math.max(gone.firstMs, gone.lastMs - RobotClock.SLACK_MS)
        && last.timeMs() - newer.firstMs <= OVERLAP_MS;
  }

  /**
   * A client has gone without a word. It is none of the sources that were connected beside it, and
   * needs no seat if one awaits its program. One that exited at once may have been any program.
   */
  private void leaveUnheard(long program, List<String> beside) {
    boolean exited = program == Line.EXITED_PROGRAM;
    if (vacantSeats().stream()
        .filter(seat -> !seat.isUnheard() && !seat.isHeld())
        .anyMatch(seat -> exited || Succession.isSameProgram(program, seat.program()))) {
      return;
    }
    LineSource fresh = LineSource.unheard(exited ? 0 : program);
    LineSource seat = Objects.requireNonNullElse(staging.source(fresh.key()), fresh);
    staging.put(seat.showing(beside).heldBy(""));
    clients.values().forEach(client -> client.before.remove(seat.key()));
  }

  /** The next run must know of those that have not spoken, as they may not come back. */
  private void noteQuiet() {
    List<Long> unheard = quiet.stream().map(this::programOf).sorted().toList();
    unheard.forEach(program -> staging.put(LineSource.quiet(program).showing(connectedKeys())));
    inState(State.QUIET).stream()
        .filter(connected -> !unheard.contains(connected.program()))
        .forEach(connected -> staging.remove(connected.key()));
  }

  private long programOf(int client) {
    return connections.getOrDefault(client, NO_CONNECTION).program;
  }

  private long openedMs(int client) {
    return connections.getOrDefault(client, NO_CONNECTION).openedMs;
  }

  private List<String> connectedKeys() {
    return Stream.concat(
            feedOfClient.values().stream(), clients.values().stream().map(Client::seat))
        .sorted()
        .toList();
  }

  private List<LineSource> unheardBeside(String key) {
    return all().stream().filter(seat -> seat.isUnheard() && seat.shown().contains(key)).toList();
  }

  /** The earliest goes first, since the log's end follows each and no doubt can begin before it. */
  private void logDoubts() {
    List<Event> blinds = raised.stream().sorted(Comparator.comparingLong(Event::timeMs)).toList();
    raised.clear();
    blinds.forEach(doubts);
  }

  /** Whether the line's source can say that the robot has not moved. */
  boolean locates(Line line) {
    if (placedMs < lostMs - RobotClock.SLACK_MS || line.timeMs() < placedMs - RobotClock.SLACK_MS) {
      return false;
    }
    LineSource source = staging.source(keyOf(line));
    if (source == null || !source.concerns().isAll()) {
      return source != null && source.concerns().position() && !staging.locator().isEmpty();
    }
    return staging.locator().equals(source.key());
  }

  /** A fix up to that time may be lost, so no earlier one that comes late may be repeated. */
  void loseFix(long timeMs) {
    lostMs = Math.max(lostMs, timeMs);
  }

  /** A position does, and so does any other fix of the source that answers for the position. */
  private boolean placesRobot(Line line) {
    Event event = line.event();
    LineSource source = staging.source(keyOf(line));
    boolean answers =
        source != null
            && (source.concerns().isAll()
                ? line.client() == Line.SOLE_CLIENT && !line.isNumbered()
                : source.concerns().position());
    return event.hasFix()
        && (event.type() == EventType.POSITION || (answers && event.type() != EventType.BLIND));
  }

  /** Whether the line is dated before its own feed's last word. */
  boolean isBehindItsFeed(Line line) {
    LineSource feed = staging.source(keyOf(line));
    return feed == null || line.earliestMs() < feed.throughMs();
  }

  /** The time that every numbered feed has reached. */
  long throughMs() {
    long throughMs = Long.MAX_VALUE;
    for (LineSource source : staging.sources()) {
      throughMs = isAwaited(source) ? Math.min(throughMs, source.throughMs()) : throughMs;
    }
    return throughMs;
  }

  /** The feeds that are short of that time are not waited for until they speak again. */
  void giveUpBefore(long timeMs) {
    for (LineSource source : staging.sources()) {
      if (isAwaited(source) && source.throughMs() < timeMs) {
        stuck.add(source.key());
      }
    }
  }

  /** Puts doubt in place of the word of each feed that has been given up on. */
  void passStuckFeeds(long timeMs) {
    for (LineSource source : stuck.isEmpty() ? List.<LineSource>of() : all()) {
      if (stuck.contains(source.key())) {
        doubtThrough(source, timeMs, AHEAD_MS);
      }
    }
    logDoubts();
  }

  /** Everything is in doubt up to then, so no feed's word is needed. */
  void passAll(long timeMs) {
    all().stream().filter(Sources::isAwaited).forEach(feed -> staging.put(feed.through(timeMs)));
  }

  /** The blind that must be logged before that time, for actions that no source reports. */
  @Nullable Event doubtOfUnreported(long timeMs) {
    return doubtOfUnreported(timeMs, AHEAD_MS);
  }

  private @Nullable Event doubtOfUnreported(long timeMs, long aheadMs) {
    Concerns concerns = unreportedAt(timeMs);
    if (!Objects.equals(concerns, unreported)) {
      unreported = concerns;
      unreportedThroughMs = 0;
    }
    Event blind = concerns == null ? null : owed(unreportedThroughMs, timeMs, aheadMs, concerns);
    unreportedThroughMs = blind == null ? unreportedThroughMs : blind.value();
    if (blind != null && !blind.hidesPosition()) {
      advice.unreported(Concerns.of(blind), timeMs);
    }
    return blind;
  }

  /** The blinds for what a change has allowed, and no source reported, before it was heard of. */
  List<Event> doubtOfUnheardChanges(long timeMs) {
    Concerns reported = reportedAt(timeMs);
    return reported == null ? List.of() : allowed.catchUp(reported, recorder.completeMs());
  }

  private @Nullable Concerns unreportedAt(long timeMs) {
    Concerns reported = reportedAt(timeMs);
    if (reported == null || reported.isAll()) {
      return reported == null ? Concerns.ALL : null;
    }
    return allowed.beyond(reported, Math.min(recorder.completeMs(), timeMs), timeMs);
  }

  private @Nullable Concerns reportedAt(long timeMs) {
    Concerns reported = null;
    for (LineSource source : staging.sources()) {
      // The feeds of a robot that shuts down end one after another.
      if (counts(source)
          && (source.state() != State.ENDED || timeMs <= source.throughMs() + silenceMs)) {
        reported = reported == null ? source.concerns() : reported.and(source.concerns());
      }
    }
    return reported;
  }

  private void seat(Line line, boolean alone) {
    boolean first = spoken.add(line.client());
    if (first && !line.isNumbered() && log.floorMs() > 0) {
      doubtUnreportedUntil(vouchesFromMs(line));
    }
    Client client = clients.get(line.client());
    if (line.isNumbered()) {
      feedOfClient.put(line.client(), keyOf(line));
    }
    if (client != null) {
      noteHeard(line, source(client.seat));
      if (note(line, client)) {
        match(line);
      }
    } else if (line.client() == Line.SOLE_CLIENT) {
      List<LineSource> vacant = vacantSeats();
      vacant.forEach(seat -> takeForGood(seat, line));
      if (!line.isNumbered()) {
        newClient(line, alone, !vacant.isEmpty());
      }
    } else if (line.isNumbered()) {
      if (first) {
        takeForFeed(line);
      }
    } else if (line.kind() != Line.Kind.LEAVE) {
      newClient(line, alone, false);
    }
  }

  /** A new client may report more than any before it, but it does not vouch for the past. */
  private void doubtUnreportedUntil(long timeMs) {
    raised.addAll(doubtOfUnheardChanges(timeMs));
    Event blind = reportedAt(timeMs) == null ? null : doubtOfUnreported(timeMs, 0);
    if (blind != null) {
      raised.add(blind);
    }
  }

  /** Returns whether the line shows more of what its client reports. */
  private boolean note(Line line, Client client) {
    clients.put(
        line.client(), new Client(client.seat, client.firstMs, line.timeMs(), client.before));
    LineSource was = source(client.seat);
    LineSource seat = was.beside(feedOfClient.getOrDefault(line.client(), ""));
    seat = line.isNumbered() ? seat : described(seat, line);
    staging.put(seat);
    return !seat.equals(was);
  }

  private void newClient(Line line, boolean alone, boolean tookOver) {
    Concerns unvouched = alone ? Concerns.ALL : unreportedAt(vouchesFromMs(line));
    List<String> ended =
        all().stream()
            .filter(seat -> !seat.isFeed() && seat.state() == State.ENDED)
            .map(LineSource::key)
            .toList();
    List<String> notIts =
        ended.stream().flatMap(key -> unheardBeside(key).stream()).map(LineSource::key).toList();
    long program = programOf(line.client());
    // A program that has done its own work, and starts again, stands in for no other.
    boolean restarts =
        ended.stream()
            .map(this::source)
            .anyMatch(
                seat ->
                    Succession.isSameProgram(program, seat.program())
                        && program != 0
                        && Succession.hasReported(seat));
    ended.forEach(this::forget);
    int index = 0;
    while (staging.source(LineSource.seatKey(index)) != null) {
      index++;
    }
    Client client =
        new Client(LineSource.seatKey(index), line.timeMs(), line.timeMs(), new HashSet<>());
    vacantSeats().stream()
        .filter(
            seat ->
                !restarts || seat.program() == program || (seat.isUnheard() && seat.program() == 0))
        .forEach(seat -> client.before.add(seat.key()));
    for (String unheard : notIts) {
      client.before.remove(unheard);
      staging.put(source(unheard).showing(List.of(client.seat)));
    }
    // A line that has waited through a restart comes with no program, from a client that has a
    // seat.
    boolean waited = program == 0 && ended.isEmpty() && !connections.containsKey(line.client());
    boolean follows =
        sourcesBesides(client.seat) == 1
            && vacantSeats().stream()
                .anyMatch(
                    seat ->
                        Succession.isSameProgram(program, seat.program())
                            || (waited && fromEarlierRun.contains(seat.key())));
    staging.put(LineSource.of(client.seat, 0).run(program, follows));
    note(line, client);
    match(line);
    boolean prompt =
        log.floorMs() == 0
            && openedMs(line.client()) <= countsFromMs
            && Math.max(startMs, line.timeMs() - silenceMs) <= countsFromMs;
    if (!tookOver && heldBy(client) == null && !prompt && unvouched != null) {
      doubtGap(0, vouchesFromMs(line), unvouched);
    }
  }

  /** A client with numbers needs no seat, but its program may have left one. */
  private void takeForFeed(Line line) {
    LineSource feed =
        described(LineSource.of(keyOf(line), 0), line).run(programOf(line.client()), false);
    List<LineSource> vacant = vacantSeats();
    vacant.stream()
        .filter(seat -> seat.companion().equals(feed.key()))
        .findFirst()
        .or(
            () ->
                vacant.stream()
                    .filter(seat -> !seat.isHeld() && mayHaveGotNumbers(feed, seat))
                    .max(Comparator.comparingLong(seat -> Succession.likeness(feed, seat))))
        .ifPresent(seat -> takeForGood(seat, line));
    match(line);
  }

  private boolean mayHaveGotNumbers(LineSource feed, LineSource seat) {
    boolean mayBeNew =
        seat.isUnheard()
            ? !seat.shown().contains(feed.key())
            : fromEarlierRun.contains(seat.key()) && staging.source(feed.key()) == null;
    return mayBeNew && Succession.mayHaveGotNumbers(feed, seat, sourcesBesides(feed.key()) == 1);
  }

  private void takeForGood(LineSource seat, Line line) {
    if (!seat.isHeld()) {
      doubtGap(seat.throughMs(), vouchesFromMs(line), reportedBy(seat));
    }
    forget(seat.key());
  }

  /**
   * Gives each client at most one vacant seat, the likeliest pairs and the oldest clients first.
   */
  private void match(Line cause) {
    List<Pair> pairs = new ArrayList<>();
    for (Client client : clients.values()) {
      for (LineSource seat : vacantSeats()) {
        if (client.before.contains(seat.key())
            && !mayBeTwin(client, seat)
            && Succession.mayHold(
                source(client.seat), seat, fromEarlierRun.contains(seat.key()), isSole())) {
          pairs.add(new Pair(source(client.seat), seat));
        }
      }
    }
    pairs.sort(
        Comparator.comparingLong((Pair pair) -> Succession.likeness(pair.client, pair.seat))
            .reversed());
    Map<String, String> holders = new HashMap<>();
    for (Pair pair : pairs) {
      if (!holders.containsValue(pair.client.key())) {
        holders.putIfAbsent(pair.seat.key(), pair.client.key());
      }
    }
    for (LineSource seat : vacantSeats()) {
      LineSource next = seat.heldBy(holders.getOrDefault(seat.key(), ""));
      staging.put(next.isHeld() ? next.withoutTwin(source(next.holder()).program()) : next);
      if (next.isHeld() && !seat.isHeld()) {
        long fromMs = vouchesFromMs(clientIn(next.holder()), cause.timeMs());
        doubtGap(seat.throughMs(), fromMs, reportedBy(seat));
        dropLocator(seat.key());
      }
    }
  }

  /** Twins that have one command line are both back once two such clients are connected. */
  private boolean mayBeTwin(Client client, LineSource seat) {
    long program = source(client.seat).program();
    return seat.hasTwin(program) && !(program == seat.program() && hasDouble(client));
  }

  /** Whether another client has the same command line, and names the same concerns. */
  private boolean hasDouble(Client client) {
    LineSource own = source(client.seat);
    return clients.values().stream()
        .map(other -> source(other.seat))
        .anyMatch(other -> other.program() == own.program() && Succession.isTwin(other, own));
  }

  /** A client that goes with that line was none of the programs that ran beside it. */
  private void noteTwins(Client gone, Line last) {
    for (Client other : clients.values()) {
      if (!mayContinue(other, gone, last)) {
        noteTwin(gone.seat, other.seat);
        noteTwin(other.seat, gone.seat);
      }
    }
  }

  private void noteTwin(String key, String otherKey) {
    LineSource seat = source(key);
    LineSource other = source(otherKey);
    if (other.program() != seat.program() && Succession.isTwin(other, seat)) {
      staging.put(seat.withTwins(List.of(other.program())));
    }
  }

  /** A program that ends leaves no seat, so its next start would look like a twin that has died. */
  private void noteEndOfTwin(LineSource ended) {
    vacantSeats().stream()
        .filter(seat -> !seat.isHeld() && Succession.isTwin(ended, seat))
        .forEach(seat -> staging.put(seat.withTwins(List.of(ended.program()))));
  }

  private boolean isOrder(Client client, Line last) {
    return last.kind() == Line.Kind.LEAVE
        && last.timeMs() - client.firstMs <= ORDER_MS
        && !Succession.hasReported(source(client.seat));
  }

  /**
   * An operator's client names every action and ends, for one that named none and is gone. Or it
   * has the command line of a seat's twin, which is still connected.
   */
  private void retire(Line end) {
    Client client = clients.get(end.client());
    if (client != null && isOrder(client, end)) {
      LineSource order = source(client.seat);
      LineSource held = heldBy(client);
      vacantSeats().stream()
          .filter(seat -> held == null ? !seat.isHeld() : seat.equals(held))
          .filter(seat -> client.before.contains(seat.key()))
          .filter(
              seat ->
                  Succession.retires(order, seat)
                      || (Succession.isTwin(order, seat) && hasDouble(client)))
          .findFirst()
          .ifPresent(seat -> takeForGood(seat, end));
    }
  }

  /** A client that ends before it has shown itself the seat's program leaves that seat vacant. */
  private @Nullable Client leave(Line line, State state) {
    feedOfClient.remove(line.client());
    streaks.remove(line.client());
    Client client = clients.remove(line.client());
    if (client == null) {
      return null;
    }
    staging.put(source(client.seat).in(state).through(client.lastMs));
    if (!isOrder(client, line)) {
      noteTwins(client, line);
    }
    if (state == State.ENDED && line.timeMs() - client.firstMs > ORDER_MS) {
      noteEndOfTwin(source(client.seat));
    }
    LineSource held = heldBy(client);
    if (held != null
        && (state == State.VACANT || Succession.ends(source(client.seat), held, isSole()))) {
      mergeIntoHolder(held);
    } else if (held != null) {
      staging.put(held.heldBy("").through(client.lastMs));
    } else if (state == State.VACANT) {
      mergeIfItFollows(source(client.seat));
    }
    return client;
  }

  /** The only program leaves one seat, however little it has shown on its last connection. */
  private void mergeIfItFollows(LineSource gone) {
    if (gone.peer().follows() && isSole()) {
      vacantSeats().stream()
          .filter(seat -> !seat.key().equals(gone.key()))
          .filter(seat -> gone.program() == 0 || seat.program() == gone.program())
          .filter(seat -> gone.concerns().isAll() || gone.concerns().equals(seat.concerns()))
          .forEach(seat -> mergeIntoHolder(seat.heldBy(gone.key())));
    }
  }

  /** From now on the two count as one program, whose next client must do the job of both. */
  private void mergeIntoHolder(LineSource held) {
    LineSource holder = source(held.holder()).showing(held.isUnheard() ? List.of() : held.shown());
    unheardBeside(held.key()).forEach(seat -> staging.put(seat.showing(List.of(held.holder()))));
    holder = holder.withTwins(held.peer().twins());
    holder = holder.program() == 0 ? holder.run(held.program(), false) : holder;
    staging.put(holder.concerns().isAll() ? holder.concerning(held.concerns()) : holder);
    forget(held.key());
  }

  /** Whether there is only one client and one seat that it may hold. */
  private boolean isSole() {
    return sourcesBesides("") == 2;
  }

  private long sourcesBesides(String key) {
    return staging.sources().stream()
        .filter(source -> source.state() != State.QUIET && !source.key().equals(key))
        .count();
  }

  private @Nullable LineSource heldBy(Client client) {
    return all().stream().filter(seat -> seat.holder().equals(client.seat)).findAny().orElse(null);
  }

  private List<LineSource> vacantSeats() {
    return inState(State.VACANT);
  }

  private List<LineSource> inState(State state) {
    return staging.sources().stream().filter(source -> source.state() == state).toList();
  }

  private int clientIn(String seat) {
    return clients.keySet().stream()
        .filter(client -> Objects.requireNonNull(clients.get(client)).seat.equals(seat))
        .findAny()
        .orElseThrow();
  }

  private long vouchesFromMs(Line line) {
    return vouchesFromMs(line.client(), line.timeMs());
  }

  /** Whatever time a client's word has, the agent has heard it only since it connected. */
  private long vouchesFromMs(int client, long saidMs) {
    return Math.min(Math.max(saidMs, Math.max(startMs, openedMs(client))), clockMs.getAsLong());
  }

  private void count(Line line) {
    LineSource feed = staging.source(keyOf(line));
    if (feed == null && !makeRoomForFeed()) {
      raised.add(Event.blind(Math.min(recorder.completeMs(), line.timeMs()), 0, 0, line.timeMs()));
      return;
    }
    if (feed == null) {
      // What it numbered before its first line may be of any time, whatever the others have said.
      boolean skips = line.number() > (line.kind() == Line.Kind.EVENT ? 1 : 0);
      long sinceMs = skips ? countsFromMs : recorder.completeMs();
      feed = LineSource.of(keyOf(line), Math.min(sinceMs, line.earliestMs()));
    }
    stuck.remove(feed.key());
    LineSource next = line.concerns() == null ? feed : feed.concerning(line.concerns());
    long number = line.number();
    if (number - (line.kind() == Line.Kind.EVENT ? 1 : 0) != feed.number()) {
      // A feed may report some things later than others, so what it lost may be the newer.
      long untilMs = Math.clamp(clockMs.getAsLong(), line.timeMs(), line.timeMs() + MOST_LAG_MS);
      boolean closes = closesGap(line, feed, untilMs);
      if (!closes && line.kind() == Line.Kind.END) {
        // No later line will carry the doubt on.
        untilMs = Math.max(untilMs, clockMs.getAsLong());
        closes = closesGap(line, feed, untilMs);
      }
      number = closes ? number : feed.number();
      long fromMs =
          line.hasEvent() ? Math.min(feed.throughMs(), line.earliestMs()) : feed.throughMs();
      Concerns lost =
          feed.number() == 0 ? reportedBy(next) : reportedBy(next).and(reportedBy(feed));
      if (untilMs >= off.beganMs()) {
        off.end(fromMs);
      }
      if (lost.position()) {
        // Its "not moved" is since a fix that may be lost, whatever fix another source has given.
        staging.setLocator("");
      }
      raised.add(Event.blind(fromMs, 0, 0, Math.max(fromMs, untilMs) + 1, lost));
    }
    State state = line.kind() == Line.Kind.END ? State.ENDED : State.PRESENT;
    staging.put(next.in(state).numbered(number).through(line.earliestMs()));
  }

  /**
   * Whether doubt until then covers the lost lines. If it ends before they were missed, that takes
   * a backlog's line in its order, and no action, which may be reported late.
   */
  private boolean closesGap(Line line, LineSource feed, long untilMs) {
    long seenMs = gapsSeenMs.computeIfAbsent(keyOf(line), _ -> clockMs.getAsLong());
    boolean closes =
        untilMs >= seenMs - RobotClock.SLACK_MS
            || (line.timeMs() >= Math.max(feed.throughMs(), countsFromMs)
                && !(line.hasEvent() && StandIns.isAction(line.event())));
    if (closes) {
      gapsSeenMs.remove(keyOf(line));
    }
    return closes;
  }

  /** If there are too many, it forgets the feed that ended first. */
  private boolean makeRoomForFeed() {
    List<LineSource> feeds = all().stream().filter(LineSource::isFeed).toList();
    if (feeds.size() < MAX_FEEDS) {
      return true;
    }
    LineSource ended =
        feeds.stream()
            .filter(feed -> feed.state() == State.ENDED)
            .min(Comparator.comparingLong(LineSource::throughMs))
            .orElse(null);
    if (ended != null) {
      forget(ended.key());
    }
    return ended != null;
  }

  private void doubtThrough(LineSource silent, long timeMs, long aheadMs) {
    Event blind = owed(silent.throughMs(), timeMs, aheadMs, reportedBy(silent));
    staging.put(silent.through(blind == null ? timeMs : Math.max(timeMs, blind.value())));
    if (blind != null) {
      raised.add(blind);
    }
  }

  /** An off has excused the clients that were away, and the robot turns out to have been back. */
  private void doubtAbsencesSince(long returnMs, Line cause) {
    if (returnMs == Long.MAX_VALUE) {
      return;
    }
    for (LineSource seat : vacantSeats()) {
      if (!seat.isHeld() && returnMs < seat.throughMs()) {
        raised.add(Event.blind(returnMs, 0, 0, seat.throughMs(), reportedBy(seat)));
      }
    }
    clients.forEach(
        (id, client) -> {
          long backMs = vouchesFromMs(id, client.firstMs);
          if (returnMs < backMs && (id != cause.client() || cause.isNumbered())) {
            raised.add(Event.blind(returnMs, 0, 0, backMs, reportedBy(source(client.seat))));
          }
        });
  }

  /** Nobody vouches for the time before a client's first word. */
  private void doubtGap(long throughMs, long untilMs, Concerns concerns) {
    Event blind = owed(throughMs, untilMs, 0, concerns);
    long fromMs = recorder.completeMs();
    if (blind != null) {
      raised.add(blind);
    } else if (throughMs <= untilMs
        && off.coversMs() < fromMs
        && (untilMs >= log.completeMs() || fromMs == log.floorMs())) {
      // A clock that has stepped back must not hide the gap.
      raised.add(Event.blind(fromMs, 0, 0, Math.max(fromMs, untilMs), concerns));
    }
  }

  /** The doubt for a silence between these times, less what the log or an off accounts for. */
  private @Nullable Event owed(long sinceMs, long timeMs, long aheadMs, Concerns concerns) {
    long fromMs = Math.max(sinceMs, recorder.completeMs());
    fromMs = fromMs >= off.beganMs() ? Math.max(fromMs, off.coversMs()) : fromMs;
    if (fromMs >= timeMs) {
      return null;
    }
    boolean endsInOff = timeMs >= off.beganMs() && timeMs <= off.coversMs();
    return Event.blind(fromMs, 0, 0, endsInOff ? off.beganMs() : timeMs + aheadMs, concerns);
  }

  /** One that names nothing reports every action, and the position unless another gives that. */
  private Concerns reportedBy(LineSource source) {
    boolean locates = staging.locator().isEmpty() || staging.locator().equals(source.key());
    return source.concerns().isAll() && !locates ? ACTIONS : source.concerns();
  }

  private void forget(String key) {
    staging.remove(key);
    unheardBeside(key).forEach(seat -> staging.put(seat.notShowing(key)));
    fromEarlierRun.remove(key);
    clients.values().forEach(client -> client.before.remove(key));
    dropLocator(key);
  }

  private void dropLocator(String key) {
    if (staging.locator().equals(key)) {
      staging.setLocator("");
    }
  }

  private String keyOf(Line line) {
    Client client = clients.get(line.client());
    return line.isNumbered() ? LineSource.feedKey(line.feed()) : client == null ? "" : client.seat;
  }

  private LineSource source(String key) {
    return Objects.requireNonNull(staging.source(key));
  }

  private List<LineSource> all() {
    return List.copyOf(staging.sources());
  }

  private static LineSource described(LineSource source, Line line) {
    LineSource named = line.concerns() == null ? source : source.concerning(line.concerns());
    return named.showing(Succession.shownBy(line));
  }

  private static boolean counts(LineSource source) {
    return !source.isHeld() && source.state() != State.QUIET;
  }

  private static boolean isAwaited(LineSource source) {
    return source.isFeed() && source.state() == State.PRESENT;
  }
}
