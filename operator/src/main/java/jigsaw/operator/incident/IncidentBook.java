package jigsaw.operator.incident;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.rule.RuleTypes;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Awaited;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.schema.incident.SavedBook;

/** Groups the feed's records into incidents. It does no I/O. */
public final class IncidentBook {
  /** A shorter wait is routine under jamming, and is forgotten once it is over. */
  public static final long LEAST_WAIT_MS = 5000;

  private static final int VERSION = 6;

  private final IncidentArchive archive = new IncidentArchive();
  private final PlacesInForce places = new PlacesInForce();
  private final Breaches breaches = new Breaches(archive, places);
  private final Blockages blockages = new Blockages();
  private final CloseCalls closeCalls = new CloseCalls(archive);
  private final ParkedBreaches parked = new ParkedBreaches(archive);
  private final LostWindows losses = new LostWindows();
  private final Audience audience = new Audience();
  private long timedFromMs = Long.MAX_VALUE;

  /** Has the {@link News} of records that are decided from then on numbered by time. */
  public void numberByTimeFrom(long fromMs) {
    timedFromMs = fromMs;
  }

  private NewsClock clockOf(Mission mission) {
    return new NewsClock(mission.startsMs(), timedFromMs);
  }

  public void accept(Mission mission, Names names, int shard, Verdict record, long decidedMs) {
    String rule = names.rule(record.rule());
    String place = names.place(record.rule(), record.place());
    Function<Incident.Kind, Incident> fresh =
        kind ->
            Incident.opened(
                kind,
                rule,
                place,
                regionsOf(mission, record),
                record.fromMs(),
                record.toMs(),
                IncidentBasis.ofEvents(names, record),
                decidedMs);
    if (record.rule() == Verdict.LIMITS) {
      Covered evidence = Covered.of(String.valueOf(record.broke()), record);
      join(
          fresh.apply(Incident.Kind.LIMITS).covering(evidence, List.of()),
          Breaches.QUIET_MS,
          clockOf(mission));
      record.contradicts().forEach(clear -> blame(names, clear, record));
      return;
    }
    follow(mission);
    breaches.reached(List.of(rule, place), record.fromMs(), decidedMs);
    RuleSpec spec = mission.rules().get(record.rule());
    Set<String> relieved = record.settled() ? losses.replace(record) : Set.of();
    followParked(mission, names, record, decidedMs);
    // A shortfall that later evidence makes up stays a breach, and proves no Clear wrong.
    if (record.contradicted() && !(spec.isShortfall() && record.answer() == Answer.VIOLATION)) {
      join(
          fresh
              .apply(Incident.Kind.CONTRADICTION)
              .covering(Covered.of(rule, record), audience.of(mission, record)),
          0,
          clockOf(mission));
    } else if (record.answer() == Answer.VIOLATION) {
      breaches.violated(
          fresh
              .apply(Incident.Kind.BREACH)
              .covering(Covered.of(rule, record), audience.of(mission, record)),
          RuleTypes.of(spec).lastingPieces(record.events()),
          spec.places().get(record.place()).span(),
          clockOf(mission));
      breaches
          .openAt(rule, place)
          .flatMap(breach -> closeCalls.mergeInto(breach, decidedMs))
          .ifPresent(breaches::adopt);
    } else if (record.isAllClear()) {
      breaches.cleared(rule, place, record.toMs(), mission.endsMs(), decidedMs);
      closeCalls.cleared(List.of(rule, place), record, decidedMs);
    } else if (record.atRisk() || record.answer() == Answer.CLEAR) {
      acceptRisk(mission, names, shard, record, decidedMs);
      List<Missing> close = withCause(Missing.Cause.TOO_CLOSE, record);
      if (record.settled()
          && !close.isEmpty()
          && !breaches.isPartOfOne(fresh.apply(Incident.Kind.BREACH))) {
        closeCalls.noted(
            ofGaps(Incident.Kind.TOO_CLOSE, rule, place, mission, names, record, close, decidedMs));
      }
    }
    if (record.settled()) {
      blockages.settled(record, mission.windowMs(), decidedMs, this::keepIfLong);
    } else if (!record.missing().isEmpty() && blockages.hasWaitsAt(record)) {
      blockages.waitOnlyFor(awaitedSince(mission, record), record, decidedMs, this::keepIfLong);
    }
    blockages.endOutOfForce(mission, record, decidedMs, this::keepIfLong);
    relieved.forEach(squad -> endLosses(squad, shard, fresh.apply(Incident.Kind.LOST)));
  }

  private void followParked(Mission mission, Names names, Verdict record, long decidedMs) {
    String rule = names.rule(record.rule());
    String place = names.place(record.rule(), record.place());
    List<Missing> awaited = withCause(Missing.Cause.PARKED, record);
    if (!awaited.isEmpty()) {
      Incident fresh =
          ofGaps(Incident.Kind.PARKED, rule, place, mission, names, record, awaited, decidedMs);
      parked.noted(
          fresh.covering(Covered.of(rule, record), fresh.possibleRegions()), clockOf(mission));
    } else if (record.settled()
        || record.answer() == Answer.VIOLATION
        || record.awaits() == Awaited.NOTHING) {
      parked.decided(rule, place, record, decidedMs);
    }
  }

  /** It is asked of every record, and nearly all have none. */
  private static List<Missing> withCause(Missing.Cause cause, Verdict record) {
    for (Missing one : record.missing()) {
      if (one.cause() == cause) {
        return record.missing().stream().filter(each -> each.cause() == cause).toList();
      }
    }
    return List.of();
  }

  /** A Clear that was marked stays so, and its incident is left for a person to end. */
  private void endLosses(String squad, int shard, Incident record) {
    List<Object> subject = List.of(Incident.Kind.LOST, "", squad, shard);
    archive.near(subject, record.fromMs(), record.toMs()).stream()
        .filter(lost -> lost.resolvedMs() == 0 && !lost.isUrgent() && losses.isOver(lost))
        .forEach(lost -> archive.put(lost.resolvedAt(record.foundMs())));
  }

  /** What can be done about these open incidents, with what most verdicts wait for first. */
  public List<ToDo> toDo(List<Incident> open, long windowMs, long nowMs) {
    Map<String, Long> waiting = blockages.verdicts(windowMs);
    List<ToDo> all = new ArrayList<>();
    for (Incident incident : open) {
      if (incident.kind() == Incident.Kind.BLOCKED) {
        Map<Remedy, List<String>> agents = new EnumMap<>(Remedy.class);
        for (IncidentBasis.Gap gap : incident.grounds().missing()) {
          gap.remedy(nowMs)
              .ifPresent(
                  remedy ->
                      agents.computeIfAbsent(remedy, _ -> new ArrayList<>()).add(gap.agent()));
        }
        // The count is the squad's, and a passing jam must not share in what a lasting fault holds.
        if (agents.size() > 1) {
          agents.remove(Remedy.CHASE);
        }
        long verdicts = waiting.getOrDefault(incident.place(), 0L);
        agents.forEach((remedy, names) -> all.add(new ToDo(remedy, incident, names, verdicts)));
      } else if (incident.kind() == Incident.Kind.PARKED) {
        long verdicts = incident.covered().times().size() / windowMs;
        all.add(new ToDo(Remedy.LOOK_AT_PARKED, incident, incident.grounds().agents(), verdicts));
      } else if (incident.kind() == Incident.Kind.LOST) {
        losses
            .heldMs(incident, places::readsActions)
            .forEach(
                (loss, heldMs) ->
                    Remedy.of(loss.cause(), 0)
                        .map(
                            remedy ->
                                new ToDo(
                                    remedy, incident, List.of(loss.agent()), heldMs / windowMs))
                        .ifPresent(all::add));
      }
    }
    all.removeIf(
        one ->
            one.remedy().needsAgentAboard()
                && GatewayParty.gatewayOf(one.incident().place()).isPresent());
    all.sort(ToDo.BEST_FIRST);
    return all;
  }

  public long clearedToMs(String rule, String place) {
    return breaches.clearedToMs(rule, place);
  }

  /** Takes the end of a foreign place's latest Clear, which is in no feed of this region. */
  public void clearedByOwner(Mission mission, Incident breach, long toMs, long nowMs) {
    breaches.cleared(breach.rule(), breach.place(), toMs, mission.endsMs(), nowMs);
  }

  /** Takes the latest mission, by which breaches of removed places are shown as ended. */
  public void follow(Mission mission) {
    places.follow(mission);
  }

  /** By squad, the earliest time through which one of its awaited agents is sealed. */
  private static Map<String, Long> awaitedSince(Mission mission, Verdict open) {
    return open.missing().stream()
        .filter(missing -> Causes.isAwaited(missing.cause()))
        .collect(
            Collectors.toMap(
                missing -> GatewayParty.of(rowOf(mission, missing.agent(), open)),
                Missing::sinceMs,
                Math::min));
  }

  /** Does {@link #endOutOfForce}, and forgets the oldest of the closed incidents. */
  public void tidy(Mission mission, Predicate<Incident> isPending, long nowMs) {
    endOutOfForce(mission, nowMs);
    archive.forgetOldest(incidents(nowMs).stream().filter(isPending.negate()).toList());
  }

  /** Ends what waits for a Clear that will never come. */
  void endOutOfForce(Mission mission, long nowMs) {
    follow(mission);
    blockages.endOutOfForce(mission, null, nowMs, this::keepIfLong);
    closeCalls.end(
        one ->
            places.removedMs(one) <= nowMs
                || places.isForeign(one.ruleAndPlace())
                || nowMs - Breaches.QUIET_MS > mission.endsMs(),
        nowMs);
  }

  /** Newest first, with those that have been merged into others. */
  public List<Incident> incidents(long nowMs) {
    return incidents(nowMs, _ -> nowMs);
  }

  /** The same, given when each shard was last heard. */
  public List<Incident> incidents(long nowMs, IntToLongFunction heardMs) {
    return SquadIncidents.joined(
            Stream.of(
                    breaches.incidents(nowMs),
                    blockages.incidents(heardMs),
                    closeCalls.incidents(),
                    archive.incidents())
                .flatMap(some -> some)
                .toList())
        .map(incident -> aged(incident, nowMs))
        .sorted(Comparator.comparingLong(Incident::foundMs).reversed().thenComparing(Incident::id))
        .toList();
  }

  /** These verdicts stay undecided, so they have waited for as long as the incident has lasted. */
  private static Incident aged(Incident incident, long nowMs) {
    return incident.kind() == Incident.Kind.LOST || incident.kind() == Incident.Kind.TOO_CLOSE
        ? incident.having(
            (incident.resolvedMs() == 0 ? nowMs : incident.resolvedMs()) - incident.fromMs())
        : incident;
  }

  /**
   * An open Unknown waits only for those who can still deliver; a settled one, or a Clear in
   * question, for nobody.
   */
  private void acceptRisk(
      Mission mission, Names names, int shard, Verdict unknown, long decidedMs) {
    Map<String, List<Missing>> bySquad = new TreeMap<>();
    for (Missing missing : unknown.missing()) {
      boolean lost =
          unknown.answer() == Answer.CLEAR
              || (missing.cause() != Missing.Cause.TOO_CLOSE
                  && missing.cause() != Missing.Cause.PARKED);
      if (unknown.settled() ? lost : Causes.isAwaited(missing.cause())) {
        bySquad
            .computeIfAbsent(
                GatewayParty.of(rowOf(mission, missing.agent(), unknown)), _ -> new ArrayList<>())
            .add(missing);
      }
    }
    Incident.Kind kind = unknown.settled() ? Incident.Kind.LOST : Incident.Kind.BLOCKED;
    List<String> regions = audience.of(mission, unknown);
    bySquad.forEach(
        (squad, missing) -> {
          Supplier<Incident> fresh =
              () ->
                  ofGaps(kind, "", squad, mission, names, unknown, missing, decidedMs)
                      .foundBy(shard);
          if (unknown.settled()) {
            acceptLoss(fresh.get(), mission, names, unknown, missing);
          } else {
            long firstEndMs = unknown.fromMs() + mission.windowMs();
            blockages.waitFor(squad, shard, unknown, missing, firstEndMs, regions, fresh);
          }
        });
  }

  private void acceptLoss(
      Incident fresh, Mission mission, Names names, Verdict record, List<Missing> missing) {
    // A doubt goes on from window to window, but each Clear that it marks is news.
    String clears = names.rule(record.rule()) + "/" + names.place(record.rule(), record.place());
    Covered marked = record.answer() == Answer.CLEAR ? Covered.of(clears, record) : Covered.NOTHING;
    join(
        fresh.covering(marked, fresh.possibleRegions()),
        SquadIncidents.LOST_GAP_MS,
        clockOf(mission));
    if (record.answer() == Answer.UNKNOWN) {
      for (Missing one : missing) {
        losses.add(
            record,
            fresh.shard(),
            fresh.place(),
            new LostWindows.Loss(names.agent(one.agent()), one.cause()));
      }
    }
  }

  private Incident ofGaps(
      Incident.Kind kind,
      String rule,
      String place,
      Mission mission,
      Names names,
      Verdict unknown,
      List<Missing> missing,
      long decidedMs) {
    return Incident.opened(
            kind,
            rule,
            place,
            regionsOf(mission, unknown, missing.stream().mapToInt(Missing::agent)),
            unknown.fromMs(),
            unknown.toMs(),
            IncidentBasis.ofGaps(names, unknown, missing),
            decidedMs)
        .covering(Covered.NOTHING, audience.of(mission, unknown));
  }

  /** A contradicted Clear names nobody. The limits record that follows it does. */
  private void blame(Names names, Verdict.Subject clear, Verdict limits) {
    IncidentBasis offenders = IncidentBasis.ofEvents(names, limits);
    Incident sought =
        Incident.opened(
            Incident.Kind.CONTRADICTION,
            names.rule(clear.rule()),
            names.place(clear.rule(), clear.place()),
            List.of(),
            clear.fromMs(),
            clear.toMs(),
            offenders,
            0);
    archive
        .takeNear(sought, 0)
        .forEach(held -> archive.put(held.on(held.grounds().plus(offenders))));
  }

  /**
   * For the kinds that fire until they are acknowledged. No note covers later evidence, and no page
   * a limit that the agent had not broken. Other agents that a limits record names are the news of
   * a contradiction's incident. Another shard may send that record, and nodes must count alike.
   */
  private void join(Incident fresh, long gapMs, NewsClock clock) {
    List<Incident> near = archive.takeNear(fresh, gapMs);
    if (near.isEmpty()) {
      archive.put(fresh);
      return;
    }
    long nowMs = fresh.foundMs();
    Incident whole = archive.join(near, nowMs);
    if (fresh.kind() == Incident.Kind.LIMITS && !whole.covered().hasMattersOf(fresh.covered())) {
      whole = whole.recurredAt(nowMs, clock, false).ledBy(fresh);
    } else if (whole.resolvedMs() != 0) {
      whole = whole.recurredAt(nowMs, clock, true).on(fresh.grounds());
    } else if (near.size() > 1
        || !whole.covered().hasTimesOf(fresh.covered())
        || (fresh.kind() != Incident.Kind.LIMITS && whole.lacksAgentsOf(fresh))) {
      whole = whole.renewedAt(nowMs, clock);
    }
    Incident joined = whole.withLossesOf(fresh).including(fresh);
    archive.put(
        fresh.kind() == Incident.Kind.LIMITS ? archive.underFirstId(joined, fresh) : joined);
  }

  private void keepIfLong(Incident wait) {
    if (!SquadIncidents.isFleeting(wait)) {
      archive.put(wait);
    }
  }

  private static List<String> regionsOf(Mission mission, Verdict record) {
    IntStream offender =
        record.rule() == Verdict.LIMITS ? IntStream.of(record.place()) : IntStream.empty();
    return regionsOf(
        mission,
        record,
        IntStream.concat(offender, record.events().stream().mapToInt(EventRange::agent)));
  }

  private static List<String> regionsOf(Mission mission, Verdict record, IntStream agents) {
    return agents
        .mapToObj(mission::rosterHistory)
        .flatMap(rows -> Stream.of(rows.at(record.fromMs()), rows.at(record.toMs() - 1)))
        .map(AgentSpec::region)
        .distinct()
        .sorted()
        .toList();
  }

  /** The row of the record's own time, so that it makes no difference when a node reads it. */
  private static AgentSpec rowOf(Mission mission, int agent, Verdict record) {
    return mission.rosterHistory(agent).at(record.toMs() - 1);
  }

  public void write(ByteWriter out) {
    SavedBook.Builder saved = SavedBook.newBuilder();
    breaches.write(saved);
    blockages.write(saved);
    losses.write(saved);
    archive.incidents().map(IncidentCodec::encode).forEach(saved::addArchive);
    closeCalls.incidents().map(IncidentCodec::encode).forEach(saved::addCloseCalls);
    out.u8(VERSION).blob(saved.build().toByteArray());
  }

  /** Empty if an earlier release saved it. That grouped otherwise, so the feed is read again. */
  public static Optional<IncidentBook> read(ByteReader in) {
    if (in.index(VERSION + 1) < VERSION) {
      return Optional.empty();
    }
    SavedBook saved;
    try {
      saved = SavedBook.parseFrom(in.blob());
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("the incidents: " + e.getMessage());
    }
    IncidentBook book = new IncidentBook();
    book.breaches.restore(saved);
    book.blockages.restore(saved);
    book.losses.restore(saved);
    saved.getArchiveList().stream().map(IncidentCodec::decode).forEach(book.archive::put);
    saved.getCloseCallsList().stream().map(IncidentCodec::decode).forEach(book.closeCalls::noted);
    return Optional.of(book);
  }
}
