package jigsaw.operator.incident;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.Names;

/** Groups the feed's records into incidents. It does no I/O. */
public final class IncidentBook {
  /** Of each kind, only so many are kept besides those that wait for evidence to end them. */
  private static final int MOST_KEPT = 10_000;

  /** A shorter wait is routine under jamming, and is forgotten once it is over. */
  public static final long LEAST_WAIT_MS = 5000;

  /** A squad's losses this close together are one incident. */
  private static final long LOST_GAP_MS = 300_000;

  private static final int VERSION = 1;

  private final Breaches breaches = new Breaches();
  private final Blockages blockages = new Blockages();

  /** For each kind, by id, oldest first. */
  private final Map<Incident.Kind, LinkedHashMap<String, Incident>> kept =
      new EnumMap<>(Incident.Kind.class);

  /** The id of the newest kept incident of each kind, rule and place. */
  private final Map<List<Object>, String> newest = new HashMap<>();

  public void accept(Mission mission, Names names, Verdict record, long decidedMs) {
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
                decidedMs);
    if (record.rule() == Verdict.LIMITS) {
      join(fresh.apply(Incident.Kind.LIMITS), record, 0);
    } else if (record.contradicted()) {
      join(fresh.apply(Incident.Kind.CONTRADICTION), record, 0);
    } else if (record.answer() == Answer.VIOLATION) {
      breaches.violated(fresh.apply(Incident.Kind.BREACH));
    } else if (record.answer() == Answer.CLEAR) {
      breaches.cleared(rule, place, record, decidedMs).ifPresent(this::keep);
    } else if (record.atRisk()) {
      acceptRisk(mission, record, decidedMs);
    }
    if (record.settled() && record.rule() != Verdict.LIMITS) {
      blockages.settled(
          record,
          mission.windowMs(),
          decidedMs,
          ended -> {
            if (ended.waitedMs() >= LEAST_WAIT_MS / 2) {
              keep(ended);
            }
          });
    }
  }

  /** Ends the breaches at places that a mission change has removed, where no Clear will come. */
  public void endRemoved(Mission mission, long nowMs) {
    Set<List<String>> inForce = new HashSet<>();
    for (RuleSpec rule : mission.rules()) {
      rule.places().stream()
          .filter(place -> place.span().toMs() > nowMs)
          .forEach(place -> inForce.add(List.of(rule.name(), place.name())));
    }
    breaches.endAllBut(inForce, nowMs).forEach(this::keep);
  }

  /** Newest first. */
  public List<Incident> incidents(long nowMs) {
    Stream<Incident> open = Stream.concat(breaches.incidents(), blockages.incidents(nowMs));
    return Stream.concat(open, kept.values().stream().flatMap(ofKind -> ofKind.values().stream()))
        .map(
            incident ->
                incident.kind() == Incident.Kind.LOST
                    ? incident.having(nowMs - incident.fromMs())
                    : incident)
        .sorted(Comparator.comparingLong(Incident::foundMs).reversed().thenComparing(Incident::id))
        .toList();
  }

  private void acceptRisk(Mission mission, Verdict unknown, long decidedMs) {
    for (Missing missing : unknown.missing()) {
      AgentSpec agent = mission.agents().get(missing.agent());
      if (unknown.settled()) {
        List<String> regions = List.of(agent.region());
        join(
            Incident.opened(
                Incident.Kind.LOST,
                "",
                agent.squad(),
                regions,
                unknown.fromMs(),
                unknown.toMs(),
                decidedMs),
            unknown,
            LOST_GAP_MS);
      } else {
        blockages.waitFor(agent, unknown, unknown.fromMs() + mission.windowMs(), decidedMs);
      }
    }
  }

  private void join(Incident fresh, Verdict record, long gapMs) {
    Incident last = ofKind(fresh.kind()).get(newest.getOrDefault(subjectOf(fresh), ""));
    boolean continues =
        last != null
            && record.fromMs() <= last.toMs() + gapMs
            && record.toMs() + gapMs >= last.fromMs();
    keep(last != null && continues ? last.including(record) : fresh);
  }

  private void keep(Incident incident) {
    SequencedMap<String, Incident> ofKind = ofKind(incident.kind());
    ofKind.put(incident.id(), incident);
    newest.put(subjectOf(incident), incident.id());
    if (ofKind.size() > MOST_KEPT) {
      ofKind.pollFirstEntry();
    }
  }

  private SequencedMap<String, Incident> ofKind(Incident.Kind kind) {
    return kept.computeIfAbsent(kind, _ -> new LinkedHashMap<>());
  }

  private static List<Object> subjectOf(Incident incident) {
    return List.of(incident.kind(), incident.rule(), incident.place());
  }

  private static List<String> regionsOf(Mission mission, Verdict record) {
    IntStream offender =
        record.rule() == Verdict.LIMITS ? IntStream.of(record.place()) : IntStream.empty();
    return IntStream.concat(offender, record.events().stream().mapToInt(EventRange::agent))
        .mapToObj(agent -> mission.agents().get(agent).region())
        .distinct()
        .sorted()
        .toList();
  }

  public void write(ByteWriter out) {
    breaches.write(out.u8(VERSION));
    blockages.write(out);
    out.list(
        kept.values().stream().flatMap(ofKind -> ofKind.values().stream()).toList(),
        Incident::write);
  }

  public static IncidentBook read(ByteReader in) {
    in.version(VERSION, "the incident book");
    IncidentBook book = new IncidentBook();
    book.breaches.restore(in);
    book.blockages.restore(in);
    in.list(Incident::read).forEach(book::keep);
    return book;
  }
}
