package jigsaw.decide.region;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.ProvedViolation;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.decide.region.state.Import;

/**
 * What a stretch of a shard's inputs held for other regions, in its own region's numbers. It may be
 * taken any number of times.
 *
 * @param through the number of the stretch's last input
 * @param report has no coverage
 * @param opened the foreign places that this region began to fold, each a {@link HotPlaces#key}
 * @param omitted by such a key, the seconds of the facts that are left out, since the place's own
 *     state and archive have them
 */
public record ExportItems(
    long through,
    Report report,
    List<ProvedViolation> proofs,
    List<Long> opened,
    Map<Long, RangeSet> omitted) {
  ExportItems(long through, Report report, List<ProvedViolation> proofs, List<Long> opened) {
    this(through, report, proofs, opened, Map.of());
  }

  ExportItems omitting(Predicate<Fact> isKeptElsewhere) {
    Map<Long, RangeSet> seconds = new TreeMap<>();
    List<Fact> left = new ArrayList<>();
    for (Fact fact : report.facts()) {
      if (isKeptElsewhere.test(fact)) {
        seconds
            .computeIfAbsent(HotPlaces.key(fact.rule(), fact.place()), _ -> new RangeSet())
            .add(fact.firstThroughMs() / 1000, fact.throughMs() / 1000);
      } else {
        left.add(fact);
      }
    }
    return new ExportItems(
        through,
        new Report(left, report.doubts(), report.breaches(), List.of()),
        proofs,
        opened,
        seconds);
  }

  ExportItems completedBy(List<Fact> facts) {
    List<Fact> all = Stream.concat(report.facts().stream(), facts.stream()).toList();
    return new ExportItems(
        through, new Report(all, report.doubts(), report.breaches(), List.of()), proofs, opened);
  }

  /**
   * One that says as much as all these, in which updates to the same thing take the room of one.
   */
  static ExportItems joined(long through, Collection<ExportItems> parts) {
    ReportOutbox outbox = new ReportOutbox();
    parts.forEach(part -> outbox.addAll(part.report));
    return new ExportItems(
        through,
        outbox.take(Integer.MAX_VALUE),
        parts.stream().flatMap(part -> part.proofs.stream()).distinct().toList(),
        parts.stream().flatMap(part -> part.opened.stream()).toList());
  }

  int size() {
    return report.facts().size()
        + report.doubts().size()
        + report.breaches().size()
        + proofs.stream().mapToInt(proof -> 1 + proof.events().size()).sum()
        + opened.size();
  }

  void write(ByteWriter out) {
    report.write(out.varint(through));
    out.list(proofs, ProvedViolation::write).list(opened, (place, to) -> to.varint(place));
    Import.writeWindows(omitted, out);
  }

  static ExportItems read(Rulebook rules, ByteReader in) {
    return new ExportItems(
        in.varint(),
        Report.read(rules, in),
        in.list(ProvedViolation::read),
        in.list(ByteReader::varint),
        Import.readWindows(in));
  }
}
