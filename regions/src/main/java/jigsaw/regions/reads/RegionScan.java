package jigsaw.regions.reads;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import jigsaw.api.feed.RecordCodec;
import jigsaw.api.proto.RegionMessages;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.Verdict;
import jigsaw.schema.view.FarScanPage;
import jigsaw.shard.answer.VerdictScan;

/** One region's part of a query for verdicts. It has one reader. */
public interface RegionScan extends AutoCloseable {
  /** A page, with the slice whose numbers it uses. */
  record Named(KnownSlice slice, VerdictScan.Page page) {}

  /** As {@link VerdictScan#next}. It may fail with {@code RegionAwayException}. */
  CompletableFuture<Named> next();

  @Override
  default void close() {}

  /** Reads what {@link #pieces} gave in another region. */
  static RegionScan of(FarAnswer answer, String region, SliceShelf shelf) {
    return new RegionScan() {
      @Override
      public CompletableFuture<Named> next() {
        return CompletableFuture.supplyAsync(this::fetch, Thread::startVirtualThread);
      }

      private Named fetch() {
        FarScanPage page = RegionMessages.parse(FarScanPage.parser(), answer.next());
        return new Named(
            shelf.atLeast(region, answer.slice()),
            new VerdictScan.Page(
                RecordCodec.read(new ByteReader(page.getVerdicts().toByteArray())),
                new ByteReader(page.getUnavailable().toByteArray()).list(Verdict.Subject::read),
                page.getLast(),
                page.getUnconfirmed()));
      }

      @Override
      public void close() {
        answer.close();
      }
    };
  }

  default FarDesk.Pieces pieces() {
    return () -> {
      VerdictScan.Page page = next().join().page();
      ByteWriter verdicts = new ByteWriter();
      RecordCodec.write(page.verdicts(), verdicts);
      ByteWriter unavailable = new ByteWriter().list(page.unavailable(), Verdict.Subject::write);
      return new FarDesk.Piece(
          FarScanPage.newBuilder()
              .setVerdicts(ByteString.copyFrom(verdicts.toBytes()))
              .setUnavailable(ByteString.copyFrom(unavailable.toBytes()))
              .setLast(page.last())
              .setUnconfirmed(page.unconfirmed())
              .build()
              .toByteString(),
          page.last());
    };
  }
}
