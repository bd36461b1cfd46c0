package jigsaw.wire.agent;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.PlaceNews;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.Placement;

/** A frame that a node sends to an agent. */
public sealed interface ToAgent {
  int WELCOME = 0x11;
  int REFUSED = 0x12;
  int ACK = 0x13;
  int REJECT = 0x14;
  int HINT = 0x15;
  int PONG = 0x16;
  int TIMED_PONG = 0x1A;
  int MOVED = 0x17;
  int NUDGE = 0x18;
  int PAGE = 0x19;
  int PACE = 0x1B;
  int NODES = 0x1C;
  int HOLDINGS = 0x1D;
  int EXPIRED = 0x1E;
  int STAMP = 0x1F;
  int MIRRORED = 0x28;
  int PARTNER = 0x29;
  int EASE = 0x30;
  int SIGHTED = 0x31;
  int UPGRADE = 0x32;
  int DEMANDING_HINT = 0x33;
  int NEWS = 0x35;
  int SPREAD = 0x36;

  byte[] encode();

  /** Reads a frame, or throws {@link MalformedException}. */
  static ToAgent decode(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    int tag = in.u8();
    ToAgent message =
        switch (tag) {
          case WELCOME -> new Welcome(FromAgent.readVersion(in), in.varint(), Credit.read(in));
          case UPGRADE -> new Upgrade(FromAgent.readVersion(in));
          case REFUSED -> new Refused(in.choice(Refused.Cause.values()), in.text());
          case ACK -> new Ack(RangeSet.read(in), RangeSet.read(in), Credit.read(in));
          case REJECT ->
              new Reject(
                  in.choice(Reject.Cause.values()),
                  RangeSet.read(in),
                  RangeSet.read(in),
                  in.varint());
          case HINT -> new Hint(in.varint());
          case DEMANDING_HINT -> Hint.readWithDemands(in);
          case EASE -> new Ease(in.varint());
          case SPREAD -> new Spread(in.varint());
          case SIGHTED -> new Sighted(in.index(), in.index(), in.text(), in.index(), in.varint());
          case NEWS -> new News(in.index(), in.index(), in.text(), in.index(), PlaceNews.read(in));
          case PONG -> new Pong(Pong.NO_TIME);
          case TIMED_PONG -> new Pong(in.varint());
          case PACE -> new Pace(in.varint(), in.bool());
          case HOLDINGS -> new Holdings(RangeSet.read(in), RangeSet.read(in));
          case EXPIRED -> new Expired(RangeSet.read(in), RangeSet.read(in), in.varint());
          case STAMP -> new Stamp(HistoryStamp.read(in));
          case MIRRORED -> new Mirrored(in.varint());
          case PARTNER -> new Partner(in.text(), in.list(Address::read));
          case NUDGE -> new Nudge(in.index());
          case PAGE ->
              new Page(
                  in.varint(),
                  new FromAgent.Ask(in.index(), in.index()),
                  in.index(),
                  in.bool(),
                  in.blob());
          case MOVED -> new Moved(in.varint(), in.list(Address::read));
          case NODES -> new Nodes(in.varint(), in.list(Address::read));
          default -> throw new MalformedException("a node's frame has the unknown tag " + tag);
        };
    if (in.remaining() > 0) {
      throw new MalformedException(in.remaining() + " bytes follow a frame with tag " + tag);
    }
    return message;
  }

  /**
   * Accepts a Hello.
   *
   * @param version the version of the protocol that the link follows: at most the Hello's
   * @param wallMs the node's clock
   */
  record Welcome(int version, long wallMs, Credit credit) implements ToAgent {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().u8(WELCOME).u8(version).varint(wallMs);
      credit.write(out);
      return out.toBytes();
    }
  }

  /**
   * Says that the cluster has been finalized, so that the link follows a later version from now on.
   * It goes only to an agent whose Hello offered version 7.
   */
  record Upgrade(int version) implements ToAgent {
    @Override
    public byte[] encode() {
      return new ByteWriter(2).u8(UPGRADE).u8(version).toBytes();
    }
  }

  /** Ends the link, before or after Welcome. The detail is for a person. */
  record Refused(Refused.Cause cause, String detail) implements ToAgent {
    /** Why. The order is part of the wire format. */
    public enum Cause {
      /** A frame that could not be read, was out of turn, or went beyond the credit. */
      PROTOCOL,
      WRONG_MISSION,
      UNKNOWN_AGENT,
      BAD_SIGNATURE,
      /** This node holds no replica of the agent's squad. */
      WRONG_NODE,
      /** The node is starting or overloaded; another try may succeed. */
      BUSY
    }

    private static final Pattern VERSIONS =
        Pattern.compile("protocol has version \\d+, not \\d+ to (\\d{1,3})");

    /** The newest version that the node speaks, if it has refused the Hello for its version. */
    public OptionalInt newestVersion() {
      Matcher named = VERSIONS.matcher(detail);
      return cause == Cause.PROTOCOL && named.find()
          ? OptionalInt.of(Integer.parseInt(named.group(1)))
          : OptionalInt.empty();
    }

    @Override
    public byte[] encode() {
      return new ByteWriter().u8(REFUSED).choice(cause).text(detail).toBytes();
    }
  }

  /**
   * Says what has become durable since the last Ack. It names only what was sent on this link and
   * found equal to the stored content. Both sets are empty in one that only grants credit.
   *
   * @param events numbers of events
   * @param windows windows of markers
   */
  record Ack(RangeSet events, RangeSet windows, Credit credit) implements ToAgent {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter(32).u8(ACK);
      events.write(out);
      windows.write(out);
      credit.write(out);
      return out.toBytes();
    }
  }

  /**
   * Says what will not be acknowledged as it was sent. The link stays open.
   *
   * @param wallMs the node's clock, from which an agent works out when future input is due
   */
  record Reject(Reject.Cause cause, RangeSet events, RangeSet windows, long wallMs)
      implements ToAgent {
    /** Why. The order is part of the wire format. */
    public enum Cause {
      /** Not yet due by the node's clock. The agent sends it again when it is. */
      FUTURE_DATED,
      /** Other content is stored under that number or window. */
      CONFLICT,
      /** A marker that this agent's roster key did not sign for this mission. */
      BAD_SIGNATURE,
      /** A marker for a window that the mission does not have; in version 4, also what expired. */
      OUTSIDE_MISSION
    }

    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().u8(REJECT).choice(cause);
      events.write(out);
      windows.write(out);
      return out.varint(wallMs).toBytes();
    }
  }

  /**
   * Answers what the cluster once held and has deleted. It is neither stored nor acknowledged, as
   * nothing is left to compare it with.
   *
   * @param sealedByWindow the window of the oldest marker that covers all these and can still be
   *     compared
   */
  record Expired(RangeSet events, RangeSet windows, long sealedByWindow) implements ToAgent {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().u8(EXPIRED);
      events.write(out);
      windows.write(out);
      return out.varint(sealedByWindow).toBytes();
    }
  }

  /**
   * Says which rules are near their limit where this agent is. A link starts with none.
   *
   * @param hotRules a bit for each rule whose every piece is urgent, by its index in the mission
   * @param demands by rule, what a place demands that needs less
   * @param farRules the same as {@code hotRules}, but only for an agent that finds its links long.
   *     These and the demands go only to an agent whose Hello offered version 7
   */
  record Hint(long hotRules, Map<Integer, Long> demands, long farRules) implements ToAgent {
    public static final Hint NONE = new Hint(0);

    public Hint(long hotRules) {
      this(hotRules, Map.of());
    }

    public Hint(long hotRules, Map<Integer, Long> demands) {
      this(hotRules, demands, 0);
    }

    /** What it asks of an agent whose links are long, or of one that has a short link. */
    public Hint forLinks(boolean allLong) {
      return farRules == 0 ? this : new Hint(hotRules | (allLong ? farRules : 0), demands);
    }

    /** Whether an agent of any version can read it. */
    public boolean isPlain() {
      return demands.isEmpty() && farRules == 0;
    }

    public boolean isNone() {
      return hotRules == 0 && isPlain();
    }

    /** A bit for each rule that it names in any way. */
    public long rules() {
      long rules = hotRules | farRules;
      for (int rule : demands.keySet()) {
        rules |= 1L << rule;
      }
      return rules;
    }

    /** All that either asks for. */
    public Hint union(Hint other) {
      if (isNone() || other.isNone()) {
        return isNone() ? other : this;
      }
      Map<Integer, Long> both = new HashMap<>(demands);
      other.demands.forEach((rule, demand) -> both.merge(rule, demand, Math::max));
      return new Hint(hotRules | other.hotRules, both, farRules | other.farRules);
    }

    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter(32).u8(isPlain() ? HINT : DEMANDING_HINT).varint(hotRules);
      if (!isPlain()) {
        out.varint(farRules)
            .list(
                new TreeMap<>(demands).entrySet(),
                (demand, to) -> to.varint(demand.getKey()).varint(demand.getValue()));
      }
      return out.toBytes();
    }

    private static Hint readWithDemands(ByteReader in) {
      long hotRules = in.varint();
      long farRules = in.varint();
      Map<Integer, Long> demands = new HashMap<>();
      for (int left = in.count(); left > 0; left--) {
        demands.put(in.index(), in.varint());
      }
      return new Hint(hotRules, demands, farRules);
    }
  }

  /**
   * Says for which rules a Hint would come in time, so that pieces within the agent's leeway can
   * wait. A link starts with none.
   *
   * @param rules a bit for each, as in a Hint
   */
  record Ease(long rules) implements ToAgent {
    @Override
    public byte[] encode() {
      return new ByteWriter(16).u8(EASE).varint(rules).toBytes();
    }
  }

  /**
   * Says that the squad has collected a kind at a site, so that doing so again is not urgent.
   *
   * @param changeNumber the version of the mission that the indexes of the rule and the kind are
   *     for
   */
  record Sighted(int changeNumber, int rule, String site, int kind, long timeMs)
      implements ToAgent {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter(32).u8(SIGHTED).varint(changeNumber).varint(rule);
      return out.text(site).varint(kind).varint(timeMs).toBytes();
    }
  }

  /**
   * Adds to what the agent knows to count at a place that it {@linkplain FromAgent.Follow follows}.
   *
   * @param changeNumber the version of the mission for which it holds
   * @param addedBy the change that added the place, since several may have borne its name
   */
  record News(int changeNumber, int rule, String place, int addedBy, PlaceNews items)
      implements ToAgent {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter(48).u8(NEWS).varint(changeNumber).varint(rule);
      items.write(out.text(place).varint(addedBy));
      return out.toBytes();
    }
  }

  /**
   * Answers an Ask with the next bytes of a mission update.
   *
   * @param changeNumber the one that the mission update leads to
   */
  record Page(
      long placementVersion, FromAgent.Ask ask, int changeNumber, boolean last, byte[] bytes)
      implements ToAgent {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().u8(PAGE).varint(placementVersion);
      return out.varint(ask.changeNumber())
          .varint(ask.offset())
          .varint(changeNumber)
          .bool(last)
          .blob(bytes)
          .toBytes();
    }
  }

  /**
   * Answers a Ping.
   *
   * @param clusterMs the cluster's time, or {@link #NO_TIME} if the Ping had none
   */
  record Pong(long clusterMs) implements ToAgent {
    public static final long NO_TIME = -1;

    @Override
    public byte[] encode() {
      return clusterMs == NO_TIME
          ? new byte[] {PONG}
          : new ByteWriter(8).u8(TIMED_PONG).varint(clusterMs).toBytes();
    }
  }

  /**
   * Answers an Inquiry with what is durable. The cluster has lost whatever else it had acknowledged
   * before the Inquiry, unless there are too many ranges to name.
   *
   * @param windows only that of the newest marker, with all before it
   */
  record Holdings(RangeSet events, RangeSet windows) implements ToAgent {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().u8(HOLDINGS);
      events.write(out);
      windows.write(out);
      return out.toBytes();
    }
  }

  /** Says how far the cluster's orders have come, for the agent to show in later Hellos. */
  record Stamp(HistoryStamp stamp) implements ToAgent {
    @Override
    public byte[] encode() {
      return stamp.write(new ByteWriter().u8(STAMP)).toBytes();
    }
  }

  /** Says that the region's partner has all the agent's events through that number. */
  record Mirrored(long throughSeq) implements ToAgent {
    @Override
    public byte[] encode() {
      return new ByteWriter(8).u8(MIRRORED).varint(throughSeq).toBytes();
    }
  }

  /**
   * Names the agent's region, and nodes of another that answer a {@link FromAgent.Seek} for it. No
   * node of its own region has one of their numbers.
   */
  record Partner(String region, List<Address> addresses) implements ToAgent {
    private static final int FIRST_NUMBER = 1 << 28;

    public static Partner of(String region, List<Placement.Node> nodes) {
      return new Partner(
          region,
          nodes.stream().filter(node -> !node.isRevoked()).map(Partner::addressOf).toList());
    }

    /** An agent takes a number to mean one address for good, so it follows from the name. */
    public static int numberOf(String name) {
      return FIRST_NUMBER + Math.floorMod(name.hashCode(), FIRST_NUMBER);
    }

    private static Address addressOf(Placement.Node node) {
      return new Address(numberOf(node.name()), node.name(), node.host(), node.agentPort());
    }

    @Override
    public byte[] encode() {
      return new ByteWriter().u8(PARTNER).text(region).list(addresses, Address::write).toBytes();
    }
  }

  /** Says that another replica is silent. An agent that uses it pings it. */
  record Nudge(int node) implements ToAgent {
    @Override
    public byte[] encode() {
      return new ByteWriter().u8(NUDGE).varint(node).toBytes();
    }
  }

  /**
   * Says how the node is doing. A link starts with no lag.
   *
   * @param lagMs about how long live frames wait there, or 0 if it keeps up
   * @param cutOff it hears no other replica, so it can make nothing durable
   */
  record Pace(long lagMs, boolean cutOff) implements ToAgent {
    public static final Pace KEEPING_UP = new Pace(0, false);

    @Override
    public byte[] encode() {
      return new ByteWriter(8).u8(PACE).varint(lagMs).bool(cutOff).toBytes();
    }
  }

  /**
   * Says over how long a large fleet spreads its markers. A robot does not know the fleet's size.
   */
  record Spread(long spreadMs) implements ToAgent {
    @Override
    public byte[] encode() {
      return new ByteWriter(8).u8(SPREAD).varint(spreadMs).toBytes();
    }
  }

  /** A node, and where agents reach it. */
  record Address(int node, String name, String host, int port) {
    static Address of(List<Placement.Node> nodes, int node) {
      Placement.Node at = nodes.get(node);
      return new Address(node, at.name(), at.host(), at.agentPort());
    }

    static Address read(ByteReader in) {
      return new Address(in.index(), in.text(), in.text(), in.index());
    }

    void write(ByteWriter out) {
      out.varint(node).text(name).text(host).varint(port);
    }
  }

  /** Says where the agent's squad is, before or after Welcome. The highest version counts. */
  record Moved(long placementVersion, List<Address> replicas) implements ToAgent {
    public static Moved of(Placement placement, int squad) {
      return new Moved(
          placement.version(),
          placement.squadReplicas().get(squad).stream()
              .map(node -> Address.of(placement.nodes(), node))
              .toList());
    }

    @Override
    public byte[] encode() {
      return new ByteWriter()
          .u8(MOVED)
          .varint(placementVersion)
          .list(replicas, Address::write)
          .toBytes();
    }
  }

  /** Names every node that is not revoked. The highest version counts. */
  record Nodes(long placementVersion, List<Address> addresses) implements ToAgent {
    public static Nodes of(Placement placement) {
      return of(placement.version(), placement.nodes());
    }

    public static Nodes of(long placementVersion, List<Placement.Node> nodes) {
      return new Nodes(
          placementVersion,
          IntStream.range(0, nodes.size())
              .filter(node -> !nodes.get(node).isRevoked())
              .mapToObj(node -> Address.of(nodes, node))
              .toList());
    }

    @Override
    public byte[] encode() {
      return new ByteWriter()
          .u8(NODES)
          .varint(placementVersion)
          .list(addresses, Address::write)
          .toBytes();
    }
  }
}
