package jigsaw.node.http.reads;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.feed.Selector;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.RegionCursors;

/**
 * Lays the Violations that the reader's region has proved over the verdicts of the places' owners.
 * It is given the prover's pages first.
 */
final class ProofOverlay {
  /** Takes the result. Each record comes with the names of the region that it is from. */
  interface Sink {
    void verdicts(VerdictJson names, List<Verdict> records) throws IOException;

    void unavailable(VerdictJson names, Verdict.Subject windows) throws IOException;
  }

  private record Piece(VerdictJson names, Verdict record, boolean unavailable) {
    Stream<Piece> within(RangeSet times) {
      RangeSet shared = times.within(record.fromMs(), record.toMs() - 1);
      return IntStream.range(0, shared.rangeCount())
          .mapToObj(
              i ->
                  new Piece(
                      names,
                      record.over(shared.first(i), shared.last(i) + 1, record.events()),
                      unavailable));
    }
  }

  private static final class Place {
    final List<Piece> proofs = new ArrayList<>();

    /** The proofs' windows, less those that the owner has spoken of. */
    final RangeSet proved = new RangeSet();

    /** The windows of all proofs, with those that can only mark a Clear. */
    final RangeSet marking = new RangeSet();

    /** Windows that the reader may have seen as Violations, of which no proof is at hand. */
    final RangeSet mayBeProved = new RangeSet();
  }

  private final Sink sink;

  /** By the names of rule and place, or with no rule by owner. */
  private final Map<List<String>, Place> places = new LinkedHashMap<>();

  /** {@code seen} are the proofs in the reader's cursor. */
  ProofOverlay(List<RegionCursors.Proof> seen, Sink sink) {
    this.sink = sink;
    seen.forEach(
        proof ->
            places
                .computeIfAbsent(List.of(proof.rule(), proof.place()), _ -> new Place())
                .mayBeProved
                .add(proof.fromMs(), proof.toMs() - 1));
  }

  /** Takes what a page says of other regions' places. */
  void addProofs(VerdictJson names, VerdictScan.Page page) {
    for (Verdict proof : page.verdicts()) {
      if (isForeign(names, proof.subject())) {
        Place place = placeOf(names, proof.subject());
        RangeSet news = RangeSet.of(proof.fromMs(), proof.toMs() - 1).minus(place.proved);
        if (proof.answer() == Answer.VIOLATION) {
          new Piece(names, proof, false)
              .within(news.minus(place.marking))
              .forEach(place.proofs::add);
          place.marking.addAll(news);
          Selector.provedPart(names.mission(), proof)
              .ifPresent(part -> place.proved.addAll(news.within(part.fromMs(), part.toMs() - 1)));
        } else {
          place.mayBeProved.addAll(news);
        }
      }
    }
    page.unavailable().stream()
        .filter(windows -> isForeign(names, windows))
        .forEach(
            windows ->
                placeOf(names, windows).mayBeProved.add(windows.fromMs(), windows.toMs() - 1));
  }

  /** Gives what it says of its own region's. */
  void addOwn(VerdictJson names, VerdictScan.Page page) throws IOException {
    List<Verdict> unchanged = new ArrayList<>();
    for (Verdict record : page.verdicts()) {
      if (isUntouched(names, record.subject())) {
        unchanged.add(record);
      } else {
        sink.verdicts(names, unchanged);
        unchanged.clear();
        take(new Piece(names, record, false));
      }
    }
    sink.verdicts(names, unchanged);
    for (Verdict.Subject windows : page.unavailable()) {
      if (isUntouched(names, windows)) {
        sink.unavailable(names, windows);
      } else {
        take(
            new Piece(names, Verdict.unknown(windows, Evidence.INCOMPLETE, List.of(), true), true));
      }
    }
  }

  /** Gives the proofs of windows that their owners have said nothing of. */
  void finish() throws IOException {
    for (Place place : places.values()) {
      give(place.proofs.stream().flatMap(proof -> proof.within(place.proved)));
    }
  }

  private boolean isUntouched(VerdictJson names, Verdict.Subject about) {
    return about.rule() == Verdict.LIMITS
        || (!names.mission().isForeign(about.rule(), about.place())
            && (places.isEmpty()
                || (!places.containsKey(keyOf(names, about))
                    && !places.containsKey(ownerKeyOf(names)))));
  }

  private void take(Piece piece) throws IOException {
    Verdict record = piece.record;
    if (isForeign(piece.names, record.subject())) {
      return;
    }
    Place place = placeOf(piece.names, record.subject());
    RangeSet times = RangeSet.of(record.fromMs(), record.toMs() - 1);
    RangeSet proved =
        (record.answer() == Answer.CLEAR ? place.marking : place.proved).sharedWith(times);
    place.proved.removeAll(times);
    if (record.answer() == Answer.VIOLATION || record.contradicted()) {
      give(Stream.of(piece));
      return;
    }
    RangeSet rest = times.minus(proved);
    RangeSet sure =
        record.answer() == Answer.CLEAR
            ? rest
            : rest.minus(place.mayBeProved)
                .minus(places.getOrDefault(ownerKeyOf(piece.names), place).mayBeProved);
    Stream<Piece> proofs =
        proved.isEmpty()
            ? Stream.empty()
            : place.proofs.stream().flatMap(proof -> proof.within(proved));
    give(
        Stream.of(
                record.answer() == Answer.CLEAR
                    ? proofs.map(ProofOverlay::asContradiction)
                    : proofs,
                piece.within(sure),
                new Piece(piece.names, record, true).within(rest.minus(sure)))
            .flatMap(some -> some));
  }

  private static Piece asContradiction(Piece proof) {
    return new Piece(
        proof.names,
        Verdict.contradictedClear(proof.record.subject(), proof.record.events()),
        false);
  }

  private void give(Stream<Piece> pieces) throws IOException {
    for (Piece piece :
        pieces.sorted(Comparator.comparingLong(one -> one.record.fromMs())).toList()) {
      if (piece.unavailable) {
        sink.unavailable(piece.names, piece.record.subject());
      } else {
        sink.verdicts(piece.names, List.of(piece.record));
      }
    }
  }

  private Place placeOf(VerdictJson names, Verdict.Subject about) {
    return places.computeIfAbsent(keyOf(names, about), _ -> new Place());
  }

  private static boolean isForeign(VerdictJson names, Verdict.Subject about) {
    return Selector.isForeign(names.mission(), about.rule(), about.place());
  }

  private static List<String> keyOf(VerdictJson names, Verdict.Subject about) {
    return List.of(names.ruleName(about.rule()), names.placeName(about.rule(), about.place()));
  }

  private static List<String> ownerKeyOf(VerdictJson names) {
    return List.of("", names.mission().homes().own());
  }
}
