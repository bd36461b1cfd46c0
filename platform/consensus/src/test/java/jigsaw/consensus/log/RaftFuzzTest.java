package jigsaw.consensus.log;

import io.microraft.model.message.RaftMessage;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.sim.ParserFuzzer;
import org.junit.jupiter.api.Test;

class RaftFuzzTest {
  private final RaftMembers members = new RaftMembers(0, List.of(0, 1, 2), List.of(0, 1, 2));
  private final RaftSnapshot snapshot =
      new RaftSnapshot(9, 2, members, List.of(new byte[9], new byte[3]));

  @Test
  void raftMessages() {
    MessageCodec codec = new MessageCodec("g");
    List<Object> operations =
        List.of(new byte[9], Entries.Kind.NEW_TERM, new TargetMembers(2, List.of(0, 1, 3)));
    RaftMessage append =
        Entries.MODELS
            .createAppendEntriesRequestBuilder()
            .setGroupId("g")
            .setSender(new Endpoint(0))
            .setTerm(2)
            .setLogEntries(
                operations.stream()
                    .map(
                        operation ->
                            Entries.MODELS
                                .createLogEntryBuilder()
                                .setIndex(5)
                                .setTerm(2)
                                .setOperation(operation)
                                .build())
                    .toList())
            .build();
    RaftMessage install =
        Entries.MODELS
            .createInstallSnapshotRequestBuilder()
            .setGroupId("g")
            .setSender(new Endpoint(0))
            .setTerm(2)
            .setSnapshotIndex(9)
            .setSnapshotTerm(2)
            .setTotalSnapshotChunkCount(2)
            .setGroupMembersView(members.toView())
            .setSnapshotChunk(RaftSnapshot.chunk(9, 2, members.toView(), 0, 2, new byte[9]))
            .setSnapshottedMembers(Endpoint.of(List.of(0, 1)))
            .build();
    ParserFuzzer.fuzz(
        Stream.of(append, install)
            .map(message -> bytesOf(out -> codec.write(message, out)))
            .toList(),
        bytes -> codec.read(0, new ByteReader(bytes)));
  }

  @Test
  void snapshots() {
    ParserFuzzer.fuzz(
        List.of(bytesOf(snapshot::write)), bytes -> RaftSnapshot.read(new ByteReader(bytes)));
  }

  private static byte[] bytesOf(Consumer<ByteWriter> write) {
    ByteWriter out = new ByteWriter();
    write.accept(out);
    return out.toBytes();
  }
}
