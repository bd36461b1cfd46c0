package jigsaw.operator.proof;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.trace.LogLines;
import jigsaw.files.verdict.VerdictJson;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Checks a bundle with no cluster: every signature and digest, and then the verdicts. Violations
 * and Clears are judged apart, since only a Clear may rest on a node's signature. A shortfall goes
 * with the Clears, as it too rests on absence.
 */
public final class Verifier {
  /** The version that had one claim, under another name. */
  private static final int ONE_WINDOW = 1;

  /** The last version that had the whole mission. */
  static final int WHOLE_MISSION = 4;

  private final ProofTerms terms;

  /** Null in a proof that has the whole mission. */
  private final @Nullable MissionExcerpt excerpt;

  private final Consumer<EventBatch> siteCheck;
  private final Rulebook rulebook;
  private final Claims claims;
  private final Predicate<Marker> signed;
  private final @Nullable Retrial violations;
  private final @Nullable Retrial clears;
  private final @Nullable ClearStatements standing;

  /** By agent, the marker of the signed base from which its log counts for the Clears. */
  private final Map<Integer, Marker> starts = new HashMap<>();

  private final Omissions omissions;

  /** By agent, the check of the event that must follow what has just been left out. */
  private final Map<Integer, Predicate<Event>> resumptions = new HashMap<>();

  private final Set<Integer> abridged = new TreeSet<>();
  private final Set<Integer> agents = new HashSet<>();
  private long events;

  /** The bundle does not prove its claim. */
  public static class RejectedException extends RuntimeException {
    private final transient Set<Integer> lacking;

    RejectedException(String message) {
      this(message, Set.of());
    }

    RejectedException(String message, Collection<Integer> lacking) {
      super(message);
      this.lacking = Set.copyOf(lacking);
    }

    /** The agents of whose logs more might prove the claim. */
    Set<Integer> lacking() {
      return lacking;
    }
  }

  /** The bundle's logs begin too late for its claim. */
  public static final class ExpiredException extends RejectedException {
    ExpiredException() {
      super("evidence that it needs has expired");
    }
  }

  /**
   * What a bundle proves.
   *
   * @param verdicts in order of time
   * @param unjudged the milliseconds after any of them in which the place was not in force
   * @param orders the operators' orders that it rests on
   * @param fingerprints of the mission that it rests on, with the keys and limits, as each release
   *     that it is good for gives it, the latest first
   * @param restsOnOneNode whether only one node has signed its Clears, which only a fingerprint of
   *     release 0.6.0 or before allows
   * @param statedStarts how many logs begin from a position, and a freedom from blindness, that the
   *     cluster has signed and the agent has not
   * @param abridged how many logs have parts left out
   * @param clearAtMs when nodes saw that its Clears stood, or 0 if it has none
   * @param tooClose whether its logs, though they break no rule there, leave a Clear too close to
   *     call for this release
   * @param logsByGateway how many of its logs each gateway has signed in place of their robots
   */
  public record Proved(
      Mission mission,
      List<Verdict> verdicts,
      RangeSet unjudged,
      List<String> orders,
      List<String> fingerprints,
      boolean restsOnOneNode,
      int agents,
      long events,
      int statedStarts,
      int abridged,
      long clearAtMs,
      boolean tooClose,
      Map<String, Long> logsByGateway) {
    public String fingerprint() {
      return fingerprints.getFirst();
    }
  }

  private Verifier(JsonNode header, boolean checksSignatures) {
    int version = header.path("jigsaw_proof").asInt(0);
    if (version < ONE_WINDOW || version > Prover.VERSION) {
      throw new MalformedException("it is not a proof of version 1 to " + Prover.VERSION);
    }
    excerpt = version > WHOLE_MISSION ? MissionExcerpt.read(header) : null;
    terms = excerpt == null ? ProofTerms.read(header) : excerpt.shown();
    rulebook = excerpt == null ? terms.rulebook() : excerpt.rulebook();
    signed = checksSignatures ? terms.signatureCheck() : _ -> true;
    VerdictJson json = new VerdictJson(terms.mission());
    Stream<JsonNode> stated =
        version == ONE_WINDOW
            ? Stream.of(header.required("verdict"))
            : header.required("verdicts").valueStream();
    claims = Claims.of(terms.mission(), stated.map(run -> json.read(run).verdict()).toList());
    if (excerpt != null) {
      excerpt.requirePermitsOf(claims);
    }
    siteCheck = excerpt == null ? _ -> {} : excerpt.siteCheckFor(claims);
    omissions = new Omissions(rulebook, claims.runs());
    violations = retrialOf(false);
    clears = retrialOf(true);
    standing = claims.anyClear() ? ClearStatements.read(header, terms) : null;
  }

  private @Nullable Retrial retrialOf(boolean ofAbsence) {
    List<Verdict> runs =
        claims.runs().stream()
            .filter(run -> Claims.restsOnAbsence(run, terms.mission()) == ofAbsence)
            .toList();
    return runs.isEmpty() ? null : new Retrial(rulebook, terms, runs);
  }

  public static Proved verify(Iterator<String> lines) {
    long number = 1;
    Verifier verifier;
    try {
      verifier = new Verifier(Json.MAPPER.readTree(lines.hasNext() ? lines.next() : "{}"), true);
      for (number = 2; lines.hasNext(); number++) {
        verifier.read(lines.next());
      }
    } catch (MalformedException | JacksonException | IllegalArgumentException e) {
      throw new RejectedException("line " + number + ": " + e.getMessage());
    }
    return verifier.judge();
  }

  /** For the maker of a bundle, who has checked its markers, and asks what it still lacks. */
  static Verifier rehearsal(JsonNode header) {
    return new Verifier(header, false);
  }

  /** See {@link Retrial#doubted}. */
  Set<Integer> doubted() {
    return clears == null ? Set.of() : clears.doubted();
  }

  /** See {@link Retrial#matesAwaitedBy}. */
  Map<Integer, Long> matesAwaitedBy(int agent) {
    return clears == null ? Map.of() : clears.matesAwaitedBy(agent);
  }

  private Proved judge() {
    if (!resumptions.isEmpty()) {
      throw new RejectedException(leavesOutTooMuch(Collections.min(resumptions.keySet())));
    }
    List<Verdict> reached =
        Stream.concat(Stream.ofNullable(violations), Stream.ofNullable(clears))
            .flatMap(retrial -> retrial.confirm().stream())
            .sorted(Comparator.comparingLong(Verdict::fromMs))
            .toList();
    String digest = excerpt == null ? terms.digest() : excerpt.digest();
    if (standing != null) {
      standing.requireFor(claims, terms.mission(), digest);
    }
    boolean oneNode = standing != null && !standing.areAQuorum();
    return new Proved(
        terms.mission(),
        reached,
        claims.unjudged(terms.mission()),
        ProofOrders.behind(
            rulebook, claims, abridged, agent -> Objects.requireNonNull(clears).coverageOf(agent)),
        oneNode || terms.witnesses() == null ? List.of(digest) : fingerprintsOf(digest),
        oneNode,
        agents.size(),
        events,
        starts.size(),
        abridged.size(),
        standing == null ? 0 : standing.atMs(),
        clears != null && clears.wasTooClose(),
        logsByGateway());
  }

  private Map<String, Long> logsByGateway() {
    Map<String, Long> logs = new TreeMap<>();
    for (int agent : agents) {
      terms.mission().rosterHistory(agent).rows().stream()
          .map(row -> row.spec().gateway())
          .filter(gateway -> !gateway.isEmpty())
          .distinct()
          .forEach(gateway -> logs.merge(gateway, 1L, Long::sum));
    }
    return logs;
  }

  /** The whole mission gives the fingerprints of later releases too. */
  private List<String> fingerprintsOf(String digest) {
    return excerpt == null
        ? List.of(terms.fingerprint(), ProofTerms.fingerprintOf(digest), digest)
        : List.of(ProofTerms.fingerprintOf(digest));
  }

  void read(String line) {
    LogLines.read(
        line,
        terms.mission().agents().size(),
        this::accept,
        this::accept,
        base -> accept(base, line));
  }

  private void accept(EventBatch batch) {
    requireResumed(batch.agent(), batch);
    siteCheck.accept(batch);
    agents.add(batch.agent());
    Marker start = starts.get(batch.agent());
    boolean forClears = start == null || batch.lastSeq() > start.lastSeq();
    give(forClears, retrial -> retrial.add(batch));
    events += batch.events().size();
  }

  private void accept(Marker marker) {
    requireSigned(marker);
    requireResumed(marker.agent(), null);
    agents.add(marker.agent());
    give(followsStart(marker), retrial -> retrial.add(marker));
  }

  private void accept(LogBase base, String line) {
    if (base.agent() >= terms.mission().agents().size()) {
      throw new MalformedException("its base is of no agent of the mission");
    }
    requireSigned(base.marker());
    requireResumed(base.agent(), null);
    boolean first = agents.add(base.agent());
    Witnesses witnesses = terms.witnesses();
    if (Omissions.isStatedBy(line)) {
      leaveOutThrough(base.marker());
    } else if (clears != null && first && witnesses != null && Witnesses.hasSignature(line)) {
      witnesses.requireSigned(base, line);
      starts.put(base.agent(), base.marker());
      clears.skipTo(base);
    } else if (clears != null && followsStart(base.marker())) {
      // Nodes sign only a log's latest base, so a log that ends before that has an unsigned one.
      throw new ExpiredException();
    } else {
      give(false, retrial -> retrial.skipTo(LogBase.bare(base.marker())));
    }
  }

  private void leaveOutThrough(Marker marker) {
    if (clears != null && followsStart(marker)) {
      long matters = omissions.firstThatMatters(clears.coverageOf(marker.agent()));
      resumptions.put(marker.agent(), next -> omissions.allows(matters, marker, next));
    }
    abridged.add(marker.agent());
    give(followsStart(marker), retrial -> retrial.leaveOutThrough(marker));
  }

  /** {@code next} is the agent's next line, if that has events. */
  private void requireResumed(int agent, @Nullable EventBatch next) {
    Predicate<Event> allowed = resumptions.remove(agent);
    if (allowed != null && (next == null || !allowed.test(next.first()))) {
      throw new MalformedException(leavesOutTooMuch(agent));
    }
  }

  private String leavesOutTooMuch(int agent) {
    return "it leaves out events of %s that could matter"
        .formatted(terms.mission().agents().get(agent).name());
  }

  /** What comes before an agent's start is there only for the Violations. */
  private void give(boolean forClears, Consumer<Retrial> line) {
    if (violations != null) {
      line.accept(violations);
    } else if (!forClears) {
      throw new MalformedException("it lies before the base of its log");
    }
    if (clears != null && forClears) {
      line.accept(clears);
    }
  }

  private boolean followsStart(Marker marker) {
    Marker start = starts.get(marker.agent());
    return start == null || marker.window() > start.window();
  }

  private void requireSigned(Marker marker) {
    if (!signed.test(marker)) {
      throw new MalformedException(
          terms.mission().agents().get(marker.agent()).name() + " did not sign this marker");
    }
  }
}
