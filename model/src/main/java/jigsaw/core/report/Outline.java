package jigsaw.core.report;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.geo.Box;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;

/**
 * One replica's coverage of a whole squad in one line, which is all that a far shard needs.
 *
 * @param changeNumber the version of the mission that the replica follows
 * @param pastChangeNumber the latest version for whose places it has folded every agent's past
 * @param markedThroughMs it has sealed the markers of all agents that are still awaited up to here
 * @param anchoredMs no anchor is older than this
 * @param anchors holds the last sealed fix of each agent that can still have unsealed events
 */
public record Outline(
    int squad,
    int changeNumber,
    int pastChangeNumber,
    long markedThroughMs,
    long anchoredMs,
    Box anchors) {
  /** The box is rounded outwards to this many units of a position, about 11 m. */
  private static final double STEP = 1024;

  public static Outline of(Mission mission, int squad, List<Coverage> agents) {
    int pastChangeNumber = mission.changeNumber();
    long markedMs = Event.MAX_TIME_MS;
    long anchoredMs = Event.MAX_TIME_MS;
    Box anchors = null;
    for (Coverage agent : agents) {
      ServicePeriod service = mission.service(agent.agent());
      pastChangeNumber = Math.min(pastChangeNumber, agent.pastChangeNumber());
      if (agent.isAwaited(mission)) {
        markedMs = Math.min(markedMs, agent.owesFromMs(mission));
      }
      Coverage first =
          service.isOverBy(agent.owesFromMs(mission)) ? null : agent.withOrders(mission);
      for (Coverage servingPeriod = first;
          servingPeriod != null;
          servingPeriod = servingPeriod.ofNextServingPeriod(mission)) {
        Fix anchor = servingPeriod.anchor();
        Box box = anchor == null ? Box.EVERYWHERE : stepAround(anchor);
        anchors = anchors == null ? box : anchors.union(box);
        anchoredMs = Math.min(anchoredMs, anchor == null ? markedMs : anchor.timeMs());
      }
    }
    // Any box holds the anchors of a squad that has left.
    return new Outline(
        squad,
        mission.changeNumber(),
        pastChangeNumber,
        markedMs / 1000 * 1000,
        anchoredMs / 1000 * 1000,
        anchors == null ? new Box(0, 0, 0, 0) : anchors);
  }

  private static Box stepAround(Fix fix) {
    Box box = new Box(fix.latE7(), fix.latE7(), fix.lonE7(), fix.lonE7());
    box = fix.radiusM() > 0 ? box.grown(fix.radiusM()) : box;
    return new Box(
        stepBelow(box.south()),
        stepBelow(box.north()) + STEP,
        stepBelow(box.west()),
        stepBelow(box.east()) + STEP);
  }

  private static double stepBelow(double units) {
    return Math.floor(units / STEP) * STEP;
  }

  public void write(ByteWriter out) {
    out.varint(squad).varint(changeNumber).varint(pastChangeNumber);
    Column seconds = new Column();
    seconds.write(markedThroughMs / 1000, out);
    seconds.write(anchoredMs / 1000, out);
    out.signed(steps(anchors.south())).varint(steps(anchors.north() - anchors.south()));
    out.signed(steps(anchors.west())).varint(steps(anchors.east() - anchors.west()));
  }

  public static Outline read(ByteReader in) {
    int squad = in.index();
    int changeNumber = in.index();
    int pastChangeNumber = in.index();
    Column seconds = new Column();
    long markedMs = readTimeMs(seconds, in);
    long anchoredMs = readTimeMs(seconds, in);
    double south = (int) in.signed() * STEP;
    double north = south + in.index() * STEP;
    double west = (int) in.signed() * STEP;
    return new Outline(
        squad,
        changeNumber,
        pastChangeNumber,
        markedMs,
        anchoredMs,
        new Box(south, north, west, west + in.index() * STEP));
  }

  private static long steps(double units) {
    return Math.round(units / STEP);
  }

  private static long readTimeMs(Column seconds, ByteReader in) {
    long second = seconds.read(in);
    if (second > Event.MAX_TIME_MS / 1000) {
      throw new MalformedException("no event can be dated at second " + second);
    }
    return second * 1000;
  }
}
