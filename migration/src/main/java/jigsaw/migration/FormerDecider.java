package jigsaw.migration;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;

/**
 * Turns the saved state of a decider of releases 0.1.0 to 0.5.0 into what {@code Decider} restores.
 */
public final class FormerDecider {
  private static final int LAST_FORMER_VERSION = 5;
  private static final int NEXT_FORMAT = 6;

  private FormerDecider() {}

  /** For a decider that owned all places of the mission, and did not save its archive. */
  public static byte[] migrate(Mission mission, byte[] saved) {
    Frozen decider =
        Frozen.type("core.decide.Decider")
            .create(
                rulebookOf(mission),
                Frozen.type("core.decide.Ownership").field("ALL"),
                Frozen.type("core.decide.MemoryArchive").create());
    decider.call("restore", Frozen.reader(saved));
    return migrate(decider);
  }

  /** A mission that was stored by those releases keeps its bytes. */
  static Frozen rulebookOf(Mission mission) {
    return Frozen.type("core.rule.Rulebook")
        .create(Frozen.type("core.spec.MissionCodec").call("decode", MissionCodec.encode(mission)));
  }

  /** It changes that decider, which first takes the steps from its release to 0.5.0. */
  static byte[] migrate(Frozen decider) {
    decider.call("decideAs", LAST_FORMER_VERSION);
    Frozen places = decider.field("placeDeciders");
    Frozen work = decider.field("workQueue");
    for (int squad : decider.field("coverage").call("takeChanged").<int[]>as()) {
      work.call("coverageChanged", squad);
    }
    ByteWriter out =
        new ByteWriter().u8(NEXT_FORMAT).signed(decider.field("now").call("nowMs").number());
    out.signed(decider.field("keptFrom").number())
        .varint(work.call("turn").number())
        .varint(places.call("fenceWindow").number())
        .varint(decider.field("mission").call("changeNumber").number())
        .varint(decider.field("hindsight").call("heededAfter").number())
        .raw(decider.field("coverage").writtenDeferred());
    writeLimits(decider.field("limits"), out);
    out.raw(decider.field("lateSeals").written("write"))
        .raw(decider.field("announceTimer").written("write"));
    // No fix had narrowed a doubt.
    out.varint(0);
    byte[] tasks = work.call("tasks").as();
    BitSet touched = places.field("touched").as();
    BitSet live = places.field("onlyLiveFacts").as();
    List<Frozen> all = places.call("all").items();
    for (int i = 0; i < all.size(); i++) {
      writePlace(all.get(i), out);
      out.u8(tasks[i]).bool(touched.get(i)).bool(live.get(i));
    }
    return out.toBytes();
  }

  /**
   * Those releases guessed at offenders, and kept no origins. What they had yet to explain gets its
   * events.
   */
  private static void writeLimits(Frozen limits, ByteWriter out) {
    for (String name : List.of("breachedWindows", "overturned", "backdated")) {
      Map<Integer, Object> windows = limits.field(name).as();
      out.list(
          windows.entrySet(),
          (entry, to) ->
              to.varint(entry.getKey()).raw(Frozen.of(entry.getValue()).written("write")));
    }
    writeAll(limits.field("unpublished"), out);
    out.varint(limits.call("decidedTo").number()).varint(0).varint(0);
    out.list(
        limits.field("unblamed").items(),
        (contradiction, to) -> {
          writeAll(
              contradiction.call("events"), to.raw(contradiction.call("clear").written("write")));
          to.bool(false);
        });
    out.bool(true);
  }

  private static void writeAll(Frozen list, ByteWriter out) {
    out.list(list.items(), (item, to) -> to.raw(item.written("write")));
  }

  private static void writePlace(Frozen place, ByteWriter out) {
    Frozen settlement = place.field("settlement");
    out.raw(settlement.written("write"))
        .raw(place.field("open").written("write"))
        .raw(place.field("findings").written("write"))
        .raw(place.field("lost").written("write"))
        .raw(settlement.call("reviews").call("namedAsLost").written("write"))
        .raw(settlement.written("writePending"))
        .raw(place.field("questions").field("raised").written("write"))
        .list(
            place.field("questions").field("unpublished").items(),
            (question, to) ->
                to.varint(question.call("from").number())
                    .varint(question.call("to").number())
                    .varint(1)
                    .raw(question.call("piece").written("write")))
        .raw(place.field("pager").written("write"))
        .raw(place.field("doubts").call("closeCalls").written("write"))
        .raw(place.field("lost").written("writeBeginnings"));
    // No doubt had been lifted.
    new RangeSet().write(out);
    // Those releases kept no spells, and no note of which windows had room.
    new RangeSet().write(out.bool(false));
    out.varint(0);
  }
}
