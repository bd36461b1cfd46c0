package jigsaw.node.http.reads;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictJson;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Records as a display needs them: no events, a few of the blockers, and one line for neighbours
 * that then differ only in their place.
 */
public final class BriefRecords {
  private static final int MOST_NAMED = 3;

  private record Blockers(List<Integer> named, int count, Set<Missing.Cause> causes) {
    static final Blockers NONE = new Blockers(List.of(), 0, Set.of());

    static Blockers of(List<Missing> missing) {
      if (missing.isEmpty()) {
        return NONE;
      }
      List<Integer> named = new ArrayList<>();
      BitSet agents = new BitSet();
      Set<Missing.Cause> causes = EnumSet.noneOf(Missing.Cause.class);
      for (Missing entry : missing) {
        if (named.size() < MOST_NAMED && !agents.get(entry.agent())) {
          named.add(entry.agent());
        }
        agents.set(entry.agent());
        causes.add(entry.cause());
      }
      return new Blockers(named, agents.cardinality(), causes);
    }
  }

  private BriefRecords() {}

  /** {@code cursorAfter} is given the number of records so far. */
  public static List<byte[]> lines(
      List<Verdict> records, IntFunction<@Nullable String> cursorAfter, VerdictJson names) {
    List<byte[]> lines = new ArrayList<>();
    for (int from = 0, to = 1; from < records.size(); from = to++) {
      Verdict first = records.get(from);
      Blockers blockers = Blockers.of(first.missing());
      while (to < records.size() && isAlike(records.get(to), first, blockers)) {
        to++;
      }
      List<Verdict> run = records.subList(from, to);
      String cursor = cursorAfter.apply(to);
      lines.add(Json.bytesOf(out -> write(run, blockers, cursor, names, out)));
    }
    return lines;
  }

  private static boolean isAlike(Verdict next, Verdict first, Blockers blockers) {
    return next.rule() == first.rule()
        && next.fromMs() == first.fromMs()
        && next.toMs() == first.toMs()
        && next.answer() == first.answer()
        && next.isUnavailable() == first.isUnavailable()
        && next.isEvidenceUnavailable() == first.isEvidenceUnavailable()
        && next.shownEvidence() == first.shownEvidence()
        && next.atRisk() == first.atRisk()
        && next.contradicted() == first.contradicted()
        && Blockers.of(next.missing()).equals(blockers);
  }

  private static void write(
      List<Verdict> run,
      Blockers blockers,
      @Nullable String cursor,
      VerdictJson names,
      JsonGenerator out) {
    Verdict first = run.getFirst();
    out.writeStartObject().writeStringProperty("rule", names.ruleName(first.rule()));
    out.writeArrayPropertyStart("places");
    for (Verdict record : run) {
      out.writeString(names.placeName(record.rule(), record.place()));
    }
    out.writeEndArray()
        .writeStringProperty("from", Times.format(first.fromMs()))
        .writeStringProperty("to", Times.format(first.toMs()))
        .writeStringProperty("answer", VerdictJson.answerOf(first));
    VerdictJson.writeEvidence(first, out);
    if (first.answer() == Answer.UNKNOWN) {
      out.writeBooleanProperty("at_risk", first.atRisk());
    }
    if (first.contradicted()) {
      out.writeBooleanProperty("contradicted", true);
    }
    out.writeNumberProperty("blockers", blockers.count()).writeArrayPropertyStart("first_blockers");
    blockers.named().forEach(agent -> out.writeString(names.mission().agents().get(agent).name()));
    out.writeEndArray().writeArrayPropertyStart("causes");
    blockers.causes().forEach(cause -> out.writeString(Json.word(cause)));
    out.writeEndArray();
    if (cursor != null) {
      out.writeStringProperty("cursor", cursor);
    }
    out.writeEndObject();
  }
}
