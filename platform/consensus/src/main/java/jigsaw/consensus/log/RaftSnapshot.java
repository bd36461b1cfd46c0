package jigsaw.consensus.log;

import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** The state through a log index, cut to fit messages. At index 0 it only names the founders. */
public record RaftSnapshot(long index, int term, RaftMembers members, List<byte[]> chunks) {
  public static RaftSnapshot founding(List<Integer> founders) {
    return new RaftSnapshot(0, 0, new RaftMembers(0, founders, founders), List.of());
  }

  public static RaftSnapshot of(SnapshotEntry entry) {
    List<byte[]> chunks = new ArrayList<>();
    for (Object chunk : (List<?>) entry.getOperation()) {
      chunks.add((byte[]) ((SnapshotChunk) chunk).getOperation());
    }
    return new RaftSnapshot(
        entry.getIndex(), entry.getTerm(), RaftMembers.of(entry.getGroupMembersView()), chunks);
  }

  public SnapshotEntry toEntry() {
    RaftGroupMembersView view = members.toView();
    return Entries.MODELS
        .createSnapshotEntryBuilder()
        .setIndex(index)
        .setTerm(term)
        .setGroupMembersView(view)
        .setSnapshotChunks(
            IntStream.range(0, chunks.size())
                .mapToObj(i -> chunk(index, term, view, i, chunks.size(), chunks.get(i)))
                .toList())
        .build();
  }

  static SnapshotChunk chunk(
      long index, int term, RaftGroupMembersView view, int position, int count, byte[] bytes) {
    return Entries.MODELS
        .createSnapshotChunkBuilder()
        .setIndex(index)
        .setTerm(term)
        .setGroupMembersView(view)
        .setSnapshotChunkIndex(position)
        .setSnapshotChunkCount(count)
        .setOperation(bytes)
        .build();
  }

  public void write(ByteWriter out) {
    members.write(out.varint(index).varint(term));
    out.list(chunks, (chunk, to) -> to.blob(chunk));
  }

  public static RaftSnapshot read(ByteReader in) {
    return new RaftSnapshot(
        in.varint(), in.index(), RaftMembers.read(in), in.list(ByteReader::blob));
  }
}
