package jigsaw.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import org.junit.jupiter.api.Test;

/** The fold hashes an agent's own bytes, but a digest covers events however they were encoded. */
class UnusualEncodingTest {
  private static final long WINDOW_MS = 1000;

  @Test
  void bytesThatMeanTheSameGiveTheSameDigest() {
    Random random = new Random(2);
    DecodedRun run = new DecodedRun();
    int unusual = 0;
    for (int round = 0; round < 30_000; round++) {
      byte[] bytes = EventReaderTest.damaged(random);
      ByteReader in = new ByteReader(bytes);
      EventBatch batch;
      try {
        batch = EventBatch.read(0, in);
      } catch (MalformedException _) {
        continue;
      }
      DigestChain ofEvents = new DigestChain(WINDOW_MS);
      batch.events().forEach(ofEvents::add);
      DigestChain ofBytes = new DigestChain(WINDOW_MS);
      run.open(bytes, 0, bytes.length);
      ofBytes.addAll(run);

      assertThat(ofBytes.close()).as("round %d", round).isEqualTo(ofEvents.close());
      ByteWriter usual = new ByteWriter();
      new EventBatch(0, batch.events().stream().toList()).write(usual);
      unusual += Arrays.equals(usual.toBytes(), Arrays.copyOf(bytes, in.position())) ? 0 : 1;
    }
    assertThat(unusual).isGreaterThan(500);
  }
}
