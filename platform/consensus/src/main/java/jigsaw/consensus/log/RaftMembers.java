package jigsaw.consensus.log;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.report.RaftGroupMembers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** Who belongs to the group from a log index on. A member that is no voter is catching up. */
public record RaftMembers(long index, List<Integer> all, List<Integer> voters) {
  static RaftMembers of(RaftGroupMembersView view) {
    return of(view.getLogIndex(), view.getMembers(), view.getVotingMembers());
  }

  public static RaftMembers of(RaftGroupMembers members) {
    return of(members.getLogIndex(), members.getMembers(), members.getVotingMembers());
  }

  public static RaftMembers of(long index, UpdateRaftGroupMembersOp change) {
    return of(index, change.getMembers(), change.getVotingMembers());
  }

  private static RaftMembers of(
      long index, Collection<RaftEndpoint> all, Collection<RaftEndpoint> voters) {
    return new RaftMembers(index, Endpoint.nodesOf(all), Endpoint.nodesOf(voters));
  }

  /** Whether both vote, and every quorum of these voters or of the next has one of them. */
  public boolean needOneOf(int one, int other) {
    return one != other && voters.size() <= 3 && voters.contains(one) && voters.contains(other);
  }

  public RaftGroupMembersView toView() {
    return Entries.MODELS
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(padded(all))
        .setVotingMembers(padded(voters))
        .build();
  }

  /**
   * The change names no node as its subject. MicroRaft shuts a member down when it applies its own
   * removal, even an old one that it only replays after it has been added again.
   */
  public UpdateRaftGroupMembersOp toChange() {
    return Entries.MODELS
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(padded(all))
        .setVotingMembers(padded(voters))
        .setEndpoint(new Endpoint(Leader.NONE))
        .setMode(MembershipChangeMode.ADD_LEARNER)
        .build();
  }

  private List<RaftEndpoint> padded(List<Integer> nodes) {
    List<RaftEndpoint> endpoints = new ArrayList<>(Endpoint.of(nodes));
    if (voters.size() % 2 == 0) {
      endpoints.add(Endpoint.ABSENT);
    }
    return endpoints;
  }

  void write(ByteWriter out) {
    out.varint(index);
    writeNodes(all, out);
    writeNodes(voters, out);
  }

  static RaftMembers read(ByteReader in) {
    return new RaftMembers(in.varint(), in.list(ByteReader::index), in.list(ByteReader::index));
  }

  static void writeNodes(List<Integer> nodes, ByteWriter out) {
    out.list(nodes, (node, to) -> to.varint(node));
  }
}
