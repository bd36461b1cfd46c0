package jigsaw.operator.proof;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.bytes.Sha256;
import jigsaw.core.decide.Decider;
import jigsaw.core.fold.SquadFold;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.trace.LogLines;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.files.verdict.VerdictText;
import jigsaw.wire.keys.KeyRing;
import jigsaw.wire.keys.VerifyingKey;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Checks a bundle with no cluster: every signature and digest, and then the verdict, by folding the
 * logs with the engine that the cluster runs.
 */
public final class Verifier implements EventSource {
  private final Rulebook rulebook;
  private final Mission mission;
  private final Claims claims;
  private final boolean anyClear;

  /** The milliseconds whose events an event request may ask for. */
  private final RangeSet requested = new RangeSet();

  private final ReportOutbox outbox = new ReportOutbox();
  private final Map<Integer, SquadFold> folds = new HashMap<>();
  private final KeyRing ring;
  private final Map<String, Optional<VerifyingKey>> keys = new HashMap<>();
  private final Map<Integer, List<EventBatch>> recent = new HashMap<>();
  private final Set<Integer> agents = new TreeSet<>();
  private final Decider decider;
  private long events;
  private int statedStarts;

  /** The bundle does not prove its claim. */
  public static class RejectedException extends RuntimeException {
    RejectedException(String message) {
      super(message);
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
   * @param orders the operators' orders that it rests on
   * @param fingerprint of the mission that it rests on, with the keys and limits
   * @param statedStarts how many logs begin from a position, and a freedom from blindness, that
   *     nobody has signed
   */
  public record Proved(
      Mission mission,
      List<Verdict> verdicts,
      List<String> orders,
      String fingerprint,
      int agents,
      long events,
      int statedStarts) {}

  private Verifier(JsonNode header) {
    int version = header.path("jigsaw_proof").asInt(0);
    if (version != Prover.ONE_WINDOW && version != Prover.PERIOD) {
      throw new MalformedException("it is not a proof of version 1 or 2");
    }
    mission = MissionCodec.decode(header.required("mission").binaryValue());
    rulebook = new Rulebook(mission);
    ring = KeyRing.decode(header.required("keys").binaryValue());
    VerdictJson json = new VerdictJson(mission);
    Stream<JsonNode> stated =
        version == Prover.PERIOD
            ? header.required("verdicts").valueStream()
            : Stream.of(header.required("verdict"));
    claims = Claims.of(mission, stated.map(run -> json.read(run).verdict()).toList());
    anyClear = claims.anyClear();
    for (Verdict run : claims.runs()) {
      if (run.answer() == Answer.VIOLATION
          && run.rule() != Verdict.LIMITS
          && rulebook.rules().get(run.rule()).raisesEventRequests()) {
        requested.add(
            Math.max(0, run.fromMs() - mission.rules().get(run.rule()).withinMs()), run.toMs());
      }
    }
    decider = new Decider(rulebook, claims::isAbout);
  }

  public static Proved verify(Iterator<String> lines) {
    long number = 1;
    Verifier verifier;
    try {
      verifier = new Verifier(Json.MAPPER.readTree(lines.hasNext() ? lines.next() : "{}"));
      for (number = 2; lines.hasNext(); number++) {
        LogLines.read(
            lines.next(),
            verifier.mission.agents().size(),
            verifier::accept,
            verifier::accept,
            verifier::accept);
      }
    } catch (MalformedException | JacksonException | IllegalArgumentException e) {
      throw new RejectedException("line " + number + ": " + e.getMessage());
    }
    verifier.requireSealed();
    List<Verdict> reached = verifier.decide();
    return new Proved(
        verifier.mission,
        reached,
        ProofOrders.behind(verifier.rulebook, verifier.claims, verifier::coverageOf),
        fingerprint(verifier.mission, verifier.ring),
        verifier.agents.size(),
        verifier.events,
        verifier.statedStarts);
  }

  public static String fingerprint(Mission mission, KeyRing ring) {
    MessageDigest digest = Sha256.newDigest();
    digest.update(MissionCodec.encode(mission));
    if (!ring.changed().isEmpty()) {
      digest.update(ring.encode());
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  private void accept(EventBatch batch) {
    SquadFold fold = foldOf(batch.agent());
    if (batch.firstSeq() != fold.foldedEvents(batch.agent()).max() + 1) {
      throw new MalformedException(
          nameOf(batch.agent()) + " has a gap or a repeat before event " + batch.firstSeq());
    }
    fold.fold(batch);
    events += batch.events().size();
    if (batch.events().stream().anyMatch(event -> requested.contains(event.timeMs()))) {
      recent.computeIfAbsent(batch.agent(), _ -> new ArrayList<>()).add(batch);
    }
  }

  /**
   * Carried events are not signed. A Violation does without them, and a Clear says that it rests on
   * them.
   */
  private void accept(LogBase base) {
    if (base.agent() >= mission.agents().size()) {
      throw new MalformedException("its base is of no agent of the mission");
    }
    requireSigned(base.marker());
    boolean first = !agents.contains(base.agent());
    SquadFold fold = foldOf(base.agent());
    Coverage before = fold.coverage(base.agent());
    if (!before.received().isEmpty()
        || base.lastSeq() < before.sealedSeq()
        || mission.endOf(base.marker().window()) < before.markedEndMs()
        || (anyClear && !first)) {
      throw new MalformedException("the log of " + nameOf(base.agent()) + " cannot skip to here");
    }
    if (anyClear) {
      statedStarts++;
      fold.skipTo(base);
    } else if (!fold.hasPassed(base)) {
      fold.skipTo(LogBase.bare(base.marker()));
    }
    decider.accept(0, outbox.take(Integer.MAX_VALUE));
  }

  private void requireSigned(Marker marker) {
    if (!ring.signed(mission, marker, key -> keys.computeIfAbsent(key, VerifyingKey::ifUsable))) {
      throw new MalformedException(nameOf(marker.agent()) + " did not sign this marker");
    }
  }

  private void accept(Marker marker) {
    requireSigned(marker);
    SquadFold fold = foldOf(marker.agent());
    fold.fold(marker);
    fold.catchUp(Integer.MAX_VALUE);
    if (fold.coverage(marker.agent()).markedEndMs() != mission.endOf(marker.window())) {
      throw new MalformedException(
          "the events of " + nameOf(marker.agent()) + " do not match this marker");
    }
    decider.accept(0, outbox.take(Integer.MAX_VALUE));
  }

  private void requireSealed() {
    for (int agent : List.copyOf(agents)) {
      if (!foldOf(agent).coverage(agent).received().isEmpty()) {
        throw new RejectedException("no marker seals the last events of " + nameOf(agent));
      }
    }
    for (EventRange range : claims.runs().stream().flatMap(run -> run.events().stream()).toList()) {
      if (foldOf(range.agent()).coverage(range.agent()).sealedSeq() < range.last()) {
        throw new RejectedException(
            "no marker seals event " + range.last() + " of " + nameOf(range.agent()));
      }
    }
  }

  private List<Verdict> decide() {
    List<Verdict> records = new ArrayList<>(decider.decide(claims.toMs()));
    // Each proof of a total may bring the next event request.
    for (int before = -1; before < records.size(); ) {
      before = records.size();
      for (EventRequest eventRequest : decider.eventRequests()) {
        eventRequest
            .squads()
            .forEach(
                squad ->
                    decider.accept(
                        Objects.requireNonNull(folds.get(squad)).respondTo(eventRequest)));
      }
      records.addAll(decider.decide(claims.toMs()));
    }
    return claims.runs().stream().map(claim -> confirm(claim, records)).toList();
  }

  /** The claim with the events that the logs give it, if they give each window its answer. */
  private Verdict confirm(Verdict claim, List<Verdict> decided) {
    List<Verdict> records = new ArrayList<>(decided);
    if (claim.rule() != Verdict.LIMITS) {
      records.addAll(decider.view().open(claim.rule(), claim.place(), claim.toMs()));
    }
    RangeSet unconfirmed = RangeSet.of(claim.fromMs(), claim.toMs() - 1);
    List<EventRange> events = new ArrayList<>();
    Verdict reached = claim;
    for (Verdict record : records.reversed()) {
      if (record.rule() == claim.rule()
          && record.place() == claim.place()
          && unconfirmed.intersects(record.fromMs(), record.toMs() - 1)) {
        requireAnswer(claim, record);
        unconfirmed.remove(record.fromMs(), record.toMs() - 1);
        events.addAll(record.events());
        reached = record;
      }
    }
    if (!unconfirmed.isEmpty()) {
      throw new RejectedException(
          "its logs give no verdict for the window from " + Times.format(unconfirmed.first(0)));
    }
    return reached.over(claim.fromMs(), claim.toMs(), EventRange.joined(events));
  }

  private void requireAnswer(Verdict claim, Verdict reached) {
    if (reached.answer() == claim.answer() && !reached.contradicted()) {
      return;
    }
    if (reached.missing().stream().anyMatch(gap -> gap.cause() == Missing.Cause.EXPIRED)) {
      throw new ExpiredException();
    }
    Verdict part =
        reached.over(
            Math.max(claim.fromMs(), reached.fromMs()),
            Math.min(claim.toMs(), reached.toMs()),
            reached.events());
    throw new RejectedException(
        "its logs give another answer: " + new VerdictText(mission).describe(part));
  }

  private Coverage coverageOf(int agent) {
    return agents.contains(agent)
        ? foldOf(agent).coverage(agent)
        : Coverage.initial(mission, agent);
  }

  private SquadFold foldOf(int agent) {
    agents.add(agent);
    return folds.computeIfAbsent(
        rulebook.roster().squadOf(agent), squad -> new SquadFold(rulebook, squad, this, outbox));
  }

  private String nameOf(int agent) {
    return mission.agents().get(agent).name();
  }

  /** Events are folded in order, so none is read back by number. */
  @Override
  public @Nullable EventBatch read(int agent, long fromSeq, long throughSeq) {
    return null;
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    recent.getOrDefault(agent, List.of()).forEach(batches);
  }
}
