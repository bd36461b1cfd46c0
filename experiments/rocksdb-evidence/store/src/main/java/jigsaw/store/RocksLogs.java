package jigsaw.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntConsumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** One RocksDB database whose keys are an agent, a table and a number. */
final class RocksLogs implements AutoCloseable {
  private static final int KEY_BYTES = 13;
  private static final int PREFIX_BYTES = 5;

  /** A batch of events is stored under its last number, so a seek finds any of its events. */
  enum Table {
    SUMMARY,
    EVENTS,
    MARKERS
  }

  interface Visitor {
    /** Returns whether to go on. */
    boolean visit(long number, ByteReader value);
  }

  /** Puts in RocksDB's own batch format, so that a commit crosses into native code only once. */
  static final class Puts {
    private static final int HEADER_BYTES = 12;
    private static final int COUNT_OFFSET = 8;
    private static final int PUT = 1;

    private final ByteWriter out = new ByteWriter(4096).raw(new byte[HEADER_BYTES]);
    private int count;

    void add(int agent, Table table, long number, ByteWriter value) {
      out.u8(PUT).blob(key(agent, table, number));
      out.varint(value.size()).raw(value.array(), 0, value.size());
      count++;
    }

    int bytes() {
      return out.size() - HEADER_BYTES;
    }

    private WriteBatch toBatch() {
      ByteBuffer bytes = ByteBuffer.wrap(out.toBytes()).order(ByteOrder.LITTLE_ENDIAN);
      return new WriteBatch(bytes.putInt(COUNT_OFFSET, count).array());
    }
  }

  private final Options options;
  private final WriteOptions synced;
  private final RocksDB db;

  RocksLogs(Path folder) {
    RocksDB.loadLibrary();
    options =
        new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(16 << 20)
            .setMaxWriteBufferNumber(4)
            // A reused log needs no sync of its size.
            .setRecycleLogFileNum(4)
            .setAllowConcurrentMemtableWrite(false)
            // Keys are hardly ever overwritten, so leveling would rewrite them for little gain.
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setLevel0FileNumCompactionTrigger(8)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
            .setBytesPerSync(1 << 20)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockSize(16 << 10)
                    .setBlockCache(new LRUCache(32 << 20)));
    synced = new WriteOptions().setSync(true);
    try {
      db = RocksDB.open(options, folder.toString());
    } catch (RocksDBException e) {
      throw new IllegalStateException("cannot open " + folder, e);
    }
  }

  /** Blocks until the puts are synced. */
  void commit(Puts puts) {
    try (WriteBatch batch = puts.toBatch()) {
      db.write(synced, batch);
    } catch (RocksDBException e) {
      throw new IllegalStateException("cannot sync evidence", e);
    }
  }

  /** Visits one agent's table in ascending order, from a number on. */
  void visit(int agent, Table table, long from, Visitor visitor) {
    byte[] start = key(agent, table, from);
    try (RocksIterator rows = db.newIterator()) {
      for (rows.seek(start); rows.isValid(); rows.next()) {
        byte[] key = rows.key();
        if (!Arrays.equals(key, 0, PREFIX_BYTES, start, 0, PREFIX_BYTES)
            || !visitor.visit(
                ByteBuffer.wrap(key).getLong(PREFIX_BYTES), new ByteReader(rows.value()))) {
          break;
        }
      }
      rows.status();
    } catch (RocksDBException e) {
      throw new IllegalStateException("cannot read evidence", e);
    }
  }

  void forEachAgent(IntConsumer action) {
    try (RocksIterator rows = db.newIterator()) {
      for (rows.seekToFirst(); rows.isValid(); ) {
        int agent = ByteBuffer.wrap(rows.key()).getInt();
        action.accept(agent);
        rows.seek(key(agent + 1, Table.SUMMARY, 0));
      }
    }
  }

  @Override
  public void close() {
    db.close();
    synced.close();
    options.close();
  }

  private static byte[] key(int agent, Table table, long number) {
    ByteBuffer key = ByteBuffer.allocate(KEY_BYTES);
    return key.putInt(agent).put((byte) table.ordinal()).putLong(number).array();
  }
}
