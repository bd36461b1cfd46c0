package jigsaw.migration;

import java.util.List;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Mission;

/** Turns a squad's fold that releases 0.1.0 to 0.4.0 saved into what {@code SquadFold} restores. */
public final class FormerFold {
  private static final int FORMAT = 5;

  private FormerFold() {}

  /**
   * Returns a later release's as it is. The result is of the same version of the mission as the
   * input, which may be an earlier one than {@code mission}.
   */
  public static byte[] migrate(Mission mission, int squad, byte[] saved) {
    if (saved.length == 0 || saved[0] >= FORMAT) {
      return saved;
    }
    Frozen evidence =
        Frozen.type("core.log.EventSource")
            .implement(
                (_, method, _) -> {
                  throw new UnsupportedOperationException(method.getName());
                });
    Frozen fold =
        Frozen.type("core.fold.SquadFold")
            .create(
                FormerDecider.rulebookOf(mission),
                squad,
                evidence,
                Frozen.type("core.report.ReportOutbox").create());
    Frozen parts = fold.call("read", Frozen.reader(saved));
    List<Frozen> reducers = parts.call("reducers").items();
    List<Frozen> agents = parts.call("agents").items();
    ByteWriter out = new ByteWriter().u8(FORMAT).varint(parts.call("changeNumber").number());
    out.varint(reducers.size()).varint(agents.size());
    Class<?> anyReducer = Frozen.type("core.rule.Reducer").type();
    reducers.forEach(reducer -> out.raw(new Frozen(anyReducer, reducer.value()).written("write")));
    agents.forEach(agent -> writeAgent(agent, mission, out));
    return out.raw(fold.field("trusted").written("write"))
        .varint(fold.field("unlistedThroughMs").number())
        .toBytes();
  }

  /**
   * Those releases did not save the end of service that they knew, so any end must count as news.
   */
  private static void writeAgent(Frozen agent, Mission mission, ByteWriter out) {
    byte[] whole = agent.written("write");
    byte[] times = agent.field("checks").field("times").written("write");
    byte[] lateEmissions = agent.call("lateEmissions").written("write");
    long leavesMs = mission.service((int) agent.field("agent").number()).leavesMs();
    int beforeTheEnd =
        whole.length
            - lateEmissions.length
            - times.length
            - new ByteWriter().varint(leavesMs).size();
    out.raw(whole, 0, beforeTheEnd).varint(Mission.NO_END).raw(times).raw(lateEmissions);
  }
}
