package jigsaw.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Verdict;

/**
 * Where everything runs. A node is its index in {@code nodes}; an index is never reused.
 *
 * @param stripes how many independent threads and journals each node splits its squads into
 * @param squadReplicas for each squad, its three members; none for a squad of guests
 * @param shardMembers for each shard, its three nodes
 * @param shardOfPlace for each rule and place, its shard
 * @param memberships by squad, for those that have shrunk or begun a move at some time
 * @param addedShards the first members of each shard that the cluster was not made with
 */
public record Placement(
    long version,
    List<Node> nodes,
    int stripes,
    List<List<Integer>> squadReplicas,
    List<List<Integer>> shardMembers,
    List<Integer> controlMembers,
    List<List<Integer>> shardOfPlace,
    Map<Integer, Membership> memberships,
    List<List<Integer>> addedShards) {
  /** The shard that judges a region's foreign places, and so the one that exports. */
  public static final int BORDER_SHARD = 0;

  private static final int FORMAT = 3;
  private static final int FORMAT_WITH_ADDED_SHARDS = 4;

  /** It lacks the memberships, and agents of every release can read it. */
  private static final int FORMAT_WITHOUT_MOVES = 1;

  public Placement {
    memberships = Collections.unmodifiableMap(new TreeMap<>(memberships));
    for (Map.Entry<Integer, Membership> entry : memberships.entrySet()) {
      if (!entry.getValue().members().equals(squadReplicas.get(entry.getKey()))) {
        throw new IllegalArgumentException("squad " + entry.getKey() + " changed without a move");
      }
    }
  }

  /** One in which no squad has ever moved. */
  public Placement(
      long version,
      List<Node> nodes,
      int stripes,
      List<List<Integer>> squadReplicas,
      List<List<Integer>> shardMembers,
      List<Integer> controlMembers,
      List<List<Integer>> shardOfPlace) {
    this(
        version,
        nodes,
        stripes,
        squadReplicas,
        shardMembers,
        controlMembers,
        shardOfPlace,
        Map.of(),
        List.of());
  }

  /** A machine, and where agents, other nodes and operators reach it. */
  public record Node(
      String name, String site, String host, int agentPort, int peerPort, int httpPort) {
    /** A name that is reserved never to resolve. */
    private static final String NOWHERE = "revoked.invalid";

    private static final String DEPARTED = "~";

    /** The same node once its certificates count no more. It keeps its name, but has no address. */
    public Node revoked() {
      return new Node(name, site, NOWHERE, 0, 0, 0);
    }

    public boolean isRevoked() {
      return host.equals(NOWHERE);
    }

    /**
     * What keeps its index once it is another region's. It counts as revoked, under a name that no
     * certificate has.
     */
    public Node departed() {
      return hasDeparted() ? this : new Node(DEPARTED + name, site, NOWHERE, 0, 0, 0);
    }

    public boolean hasDeparted() {
      return isRevoked() && name.startsWith(DEPARTED);
    }

    /**
     * A lost node's stand-in, such as {@code n1@n4}, runs in another node's process, with its
     * certificate.
     */
    public static String certifiedAs(String name) {
      return name.substring(name.lastIndexOf('@') + 1);
    }

    public boolean isStandIn() {
      return name.contains("@");
    }

    /** The name of the lost node; empty if this is no stand-in. */
    public String standsInFor() {
      return name.substring(0, Math.max(0, name.lastIndexOf('@')));
    }

    public String consoleAddress() {
      return "https://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + httpPort + "/";
    }

    void write(ByteWriter out) {
      out.text(name).text(site).text(host).varint(agentPort).varint(peerPort).varint(httpPort);
    }

    static Node read(ByteReader in) {
      return new Node(in.text(), in.text(), in.text(), in.index(), in.index(), in.index());
    }
  }

  /** The next version, with these nodes. */
  public Placement withNodes(List<Node> next) {
    return new Placement(
        version + 1,
        List.copyOf(next),
        stripes,
        squadReplicas,
        shardMembers,
        controlMembers,
        shardOfPlace,
        memberships,
        addedShards);
  }

  public Placement withVersion(long other) {
    return new Placement(
        other,
        nodes,
        stripes,
        squadReplicas,
        shardMembers,
        controlMembers,
        shardOfPlace,
        memberships,
        addedShards);
  }

  /**
   * The same version, with the nodes and revocations that a restore may have made it forget.
   *
   * @param known the nodes of any other placement of this cluster
   */
  public Placement knowing(List<Node> known) {
    List<Node> all = new ArrayList<>(nodes);
    for (int index = 0; index < known.size(); index++) {
      Node node = known.get(index);
      int own = indexOf(node.name());
      if (own >= 0 && node.isRevoked()) {
        all.set(own, all.get(own).revoked());
      } else if (own < 0 && index == all.size()) {
        all.add(node);
      }
    }
    return withNodes(all).withVersion(version);
  }

  /** The same version, with these shards for each rule's places. */
  public Placement withPlaces(List<List<Integer>> shards) {
    return new Placement(
        version,
        nodes,
        stripes,
        squadReplicas,
        shardMembers,
        controlMembers,
        shards,
        memberships,
        addedShards);
  }

  /**
   * All that one robot needs: the nodes, and its own squad's replicas as the only squad. The
   * squad's primary, which folds its events, is first. Its standby links are split between the
   * other two.
   */
  public Placement forAgent(Roster roster, int agent) {
    List<Integer> replicas = new ArrayList<>(squadReplicas.get(roster.squadOf(agent)));
    Collections.rotate(replicas.subList(1, replicas.size()), roster.slotOf(agent));
    return new Placement(
        version, nodes, 1, List.of(List.copyOf(replicas)), List.of(), List.of(), List.of());
  }

  public Membership membership(int squad) {
    Membership moved = memberships.get(squad);
    return moved != null ? moved : Membership.first(squadReplicas.get(squad));
  }

  public boolean hasMoves() {
    return memberships.values().stream().anyMatch(Membership::isMoving);
  }

  /** The next version, in which these squads are one epoch further. */
  public Placement withMemberships(Map<Integer, Membership> changed) {
    List<List<Integer>> squads = new ArrayList<>(squadReplicas);
    Map<Integer, Membership> all = new TreeMap<>(memberships);
    changed.forEach(
        (squad, next) -> {
          if (next.epoch() != membership(squad).epoch() + 1) {
            throw new IllegalArgumentException(next + " does not follow " + membership(squad));
          }
          squads.set(squad, next.members());
          all.put(squad, next);
        });
    return new Placement(
        version + 1,
        nodes,
        stripes,
        List.copyOf(squads),
        shardMembers,
        controlMembers,
        shardOfPlace,
        all,
        addedShards);
  }

  /**
   * The next version, with the goal's Raft groups. Each squad that has one other node there begins
   * its move.
   */
  public Placement movingTo(Placement goal) {
    Map<Integer, Membership> begun = new TreeMap<>();
    for (int squad = 0; squad < squadReplicas.size(); squad++) {
      List<Integer> from = squadReplicas.get(squad);
      List<Integer> to = goal.squadReplicas.get(squad);
      int at = Arrays.mismatch(from.toArray(), to.toArray());
      if (at >= 0) {
        begun.put(squad, membership(squad).begin(from.get(at), to.get(at)));
      }
    }
    return new Placement(
            version,
            nodes,
            stripes,
            squadReplicas,
            goal.shardMembers,
            goal.controlMembers,
            shardOfPlace,
            memberships,
            addedShards)
        .withMemberships(begun);
  }

  /** The members of all squads, shards and the control group. */
  public Stream<List<Integer>> sets() {
    return Stream.of(squadReplicas, shardMembers, List.of(controlMembers)).flatMap(List::stream);
  }

  /** The node of that name, or -1. */
  public int indexOf(String name) {
    return nodes.stream().map(Node::name).toList().indexOf(name);
  }

  /** False for a spare, and for a node whose work has moved away. */
  public boolean holdsAnything(int node) {
    return sets().anyMatch(set -> set.contains(node)) || isLearner(node);
  }

  /** Whether some squad is moving to the node. */
  public boolean isLearner(int node) {
    return memberships.values().stream().anyMatch(squad -> squad.learner() == node);
  }

  /** Whether some squad has shrunk to its two other members. */
  public boolean isAbsent(int node) {
    return memberships.values().stream().anyMatch(squad -> squad.absence().node() == node);
  }

  public int stripeOf(int squad) {
    return squad % stripes;
  }

  public int shardCount() {
    return shardMembers.size();
  }

  /** How many shards the cluster was made with. Only those judge agents' limits. */
  public int firstShardCount() {
    return shardCount() - addedShards.size();
  }

  /** The next version, with further shards on these members. They have no places yet. */
  public Placement withShards(List<List<Integer>> more) {
    return new Placement(
        version + 1,
        nodes,
        stripes,
        squadReplicas,
        Stream.concat(shardMembers.stream(), more.stream()).toList(),
        controlMembers,
        shardOfPlace,
        memberships,
        Stream.concat(addedShards.stream(), more.stream()).toList());
  }

  /**
   * The members with which the shard's log begins. {@code first} is the cluster's first placement.
   */
  public List<Integer> foundersOf(int shard, Placement first) {
    return shard < firstShardCount()
        ? first.shardMembers.get(shard)
        : addedShards.get(shard - firstShardCount());
  }

  /** The shard that decides a place; for the limits rule, the place is an agent. */
  public int shardOf(int rule, int place) {
    return rule == Verdict.LIMITS ? place % firstShardCount() : shardOfPlace.get(rule).get(place);
  }

  /** Whether it has every shard of the earlier placement, and every place where it was. */
  public boolean keepsPlacesOf(Placement earlier) {
    return firstShardCount() == earlier.firstShardCount()
        && shardCount() >= earlier.shardCount()
        && shardOfPlace.size() >= earlier.shardOfPlace.size()
        && IntStream.range(0, earlier.shardOfPlace.size())
            .allMatch(
                rule ->
                    Collections.indexOfSubList(
                            shardOfPlace.get(rule), earlier.shardOfPlace.get(rule))
                        == 0);
  }

  public void write(ByteWriter out) {
    int format =
        !addedShards.isEmpty()
            ? FORMAT_WITH_ADDED_SHARDS
            : memberships.isEmpty() ? FORMAT_WITHOUT_MOVES : FORMAT;
    out.u8(format)
        .varint(version)
        .list(nodes, Node::write)
        .varint(stripes)
        .list(squadReplicas, Placement::writeIndexes)
        .list(shardMembers, Placement::writeIndexes);
    writeIndexes(controlMembers, out);
    out.list(shardOfPlace, Placement::writeIndexes);
    if (format >= FORMAT) {
      out.list(
          memberships.entrySet(), (entry, to) -> entry.getValue().write(to.varint(entry.getKey())));
    }
    if (format == FORMAT_WITH_ADDED_SHARDS) {
      out.list(addedShards, Placement::writeIndexes);
    }
  }

  public static Placement read(ByteReader in) {
    int format = in.versionUpTo(FORMAT_WITH_ADDED_SHARDS, "the placement");
    long version = in.varint();
    List<Node> nodes = in.list(Node::read);
    int stripes = in.index();
    List<List<Integer>> squads = in.list(Placement::readIndexes);
    return new Placement(
        version,
        nodes,
        stripes,
        squads,
        in.list(Placement::readIndexes),
        readIndexes(in),
        in.list(Placement::readIndexes),
        format >= FORMAT ? readMemberships(in, squads) : Map.of(),
        format == FORMAT_WITH_ADDED_SHARDS ? in.list(Placement::readIndexes) : List.of());
  }

  private static Map<Integer, Membership> readMemberships(
      ByteReader in, List<List<Integer>> squads) {
    Map<Integer, Membership> read = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      int squad = in.index(squads.size());
      read.put(squad, Membership.read(in, squads.get(squad)));
    }
    return read;
  }

  private static void writeIndexes(List<Integer> indexes, ByteWriter out) {
    out.list(indexes, (index, to) -> to.varint(index));
  }

  private static List<Integer> readIndexes(ByteReader in) {
    return in.list(ByteReader::index);
  }
}
