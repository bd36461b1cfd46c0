package jigsaw.core.delta;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Deltas;
import jigsaw.core.spec.FarSite;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Revocation;
import jigsaw.core.spec.RuleSpec;

/** The binary form of one version of a mission, for a reader that has another. */
public final class MissionDelta {
  private MissionDelta() {}

  /** The mission's terms and its rules' come whole, and then the items that differ. */
  public static void write(Mission before, Mission after, ByteWriter out) {
    List<RuleSpec> terms = after.rules().stream().map(rule -> rule.withPlaces(List.of())).toList();
    out.blob(
        MissionCodec.encode(
            after
                .withContent(List.of(), List.of(), terms, MissionHistory.NONE)
                .withHomes(after.homes().withFarSites(List.of()))));
    if (after.homes().isSlice()) {
      Deltas.writeList(before.homes().farSites(), after.homes().farSites(), out, FarSite::write);
    }
    KnownShapes shapes = new KnownShapes(before);
    for (int rule = 0; rule < terms.size(); rule++) {
      Deltas.writeList(placesOf(before, rule), placesOf(after, rule), out, shapes::writePlace);
    }
    Deltas.writeList(before.agents(), after.agents(), out, MissionCodec::writeAgent);
    Deltas.writeList(before.areas(), after.areas(), out, MissionCodec::writePlace);
    MissionHistory was = before.history();
    MissionHistory is = after.history();
    Deltas.writeList(was.changesFromMs(), is.changesFromMs(), out, (ms, to) -> to.varint(ms));
    Deltas.writeMap(
        was.services(),
        is.services(),
        out,
        (agent, to) -> to.varint(agent),
        (entry, to) ->
            MissionCodec.writeService(entry.getValue(), before.service(entry.getKey()), to));
    Deltas.writeMap(
        was.revocations(),
        is.revocations(),
        out,
        (agent, to) -> to.varint(agent),
        (entry, to) -> entry.getValue().write(to));
  }

  public static Mission read(Mission before, ByteReader in) {
    Mission terms = MissionCodec.decode(in.blob());
    if (terms.homes().isSlice()) {
      terms =
          terms.withHomes(
              terms
                  .homes()
                  .withFarSites(Deltas.readList(before.homes().farSites(), in, FarSite::read)));
    }
    List<RuleSpec> rules = new ArrayList<>();
    for (RuleSpec rule : terms.rules()) {
      List<PlaceSpec> known = placesOf(before, rules.size());
      rules.add(rule.withPlaces(Deltas.readList(known, in, new KnownShapes(before)::readPlace)));
    }
    MissionHistory was = before.history();
    return terms.withContent(
        Deltas.readList(before.agents(), in, MissionCodec::readAgent),
        Deltas.readList(before.areas(), in, MissionCodec::readPlace),
        List.copyOf(rules),
        new MissionHistory(
            Deltas.readList(was.changesFromMs(), in, ByteReader::varint),
            Map.copyOf(
                Deltas.readMap(
                    was.services(),
                    in,
                    ByteReader::index,
                    agent -> MissionCodec.readService(before.service(agent), in))),
            Map.copyOf(
                Deltas.readMap(
                    was.revocations(), in, ByteReader::index, _ -> Revocation.read(in)))));
  }

  private static List<PlaceSpec> placesOf(Mission mission, int rule) {
    return rule < mission.rules().size() ? mission.rules().get(rule).places() : List.of();
  }
}
