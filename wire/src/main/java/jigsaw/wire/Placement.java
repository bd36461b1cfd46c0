package jigsaw.wire;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.Verdict;

/**
 * Where everything runs. A node is its index in {@code nodes}; an index is never reused.
 *
 * @param stripes how many independent threads and journals each node splits its squads into
 * @param squadReplicas for each squad, its three nodes
 * @param shardMembers for each shard, its three nodes
 * @param shardOfPlace for each rule and place, its shard
 */
public record Placement(
    long version,
    List<Node> nodes,
    int stripes,
    List<List<Integer>> squadReplicas,
    List<List<Integer>> shardMembers,
    List<Integer> controlMembers,
    List<List<Integer>> shardOfPlace) {
  private static final int FORMAT = 1;

  /** A machine, and where agents, other nodes and operators reach it. */
  public record Node(
      String name, String site, String host, int agentPort, int peerPort, int httpPort) {
    /** A name that is reserved never to resolve. */
    private static final String NOWHERE = "revoked.invalid";

    /** The same node once its certificates count no more. It keeps its name, but has no address. */
    public Node revoked() {
      return new Node(name, site, NOWHERE, 0, 0, 0);
    }

    public boolean isRevoked() {
      return host.equals(NOWHERE);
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
        shardOfPlace);
  }

  /** The replica sets of all squads, shards and the control group. */
  public Stream<List<Integer>> sets() {
    return Stream.of(squadReplicas, shardMembers, List.of(controlMembers)).flatMap(List::stream);
  }

  /** The node of that name, or -1. */
  public int indexOf(String name) {
    return nodes.stream().map(Node::name).toList().indexOf(name);
  }

  /** False for a spare, and for a node whose work has moved away. */
  public boolean holdsAnything(int node) {
    return sets().anyMatch(set -> set.contains(node));
  }

  public int stripeOf(int squad) {
    return squad % stripes;
  }

  public int shardCount() {
    return shardMembers.size();
  }

  /** The shard that decides a place; for the limits rule, the place is an agent. */
  public int shardOf(int rule, int place) {
    return rule == Verdict.LIMITS ? place % shardCount() : shardOfPlace.get(rule).get(place);
  }

  /** Whether it has the same shards, and every place of the earlier placement where it was. */
  public boolean keepsPlacesOf(Placement earlier) {
    return shardCount() == earlier.shardCount()
        && shardOfPlace.size() >= earlier.shardOfPlace.size()
        && IntStream.range(0, earlier.shardOfPlace.size())
            .allMatch(
                rule ->
                    Collections.indexOfSubList(
                            shardOfPlace.get(rule), earlier.shardOfPlace.get(rule))
                        == 0);
  }

  public void write(ByteWriter out) {
    out.u8(FORMAT)
        .varint(version)
        .list(nodes, Node::write)
        .varint(stripes)
        .list(squadReplicas, Placement::writeIndexes)
        .list(shardMembers, Placement::writeIndexes);
    writeIndexes(controlMembers, out);
    out.list(shardOfPlace, Placement::writeIndexes);
  }

  public static Placement read(ByteReader in) {
    in.version(FORMAT, "the placement");
    return new Placement(
        in.varint(),
        in.list(Node::read),
        in.index(),
        in.list(Placement::readIndexes),
        in.list(Placement::readIndexes),
        readIndexes(in),
        in.list(Placement::readIndexes));
  }

  private static void writeIndexes(List<Integer> indexes, ByteWriter out) {
    out.list(indexes, (index, to) -> to.varint(index));
  }

  private static List<Integer> readIndexes(ByteReader in) {
    return in.list(ByteReader::index);
  }
}
