package jigsaw.core.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Builds the bytes of stored and wire formats: varints, and big-endian fixed-width numbers. */
public final class ByteWriter {
  private static final VarHandle LITTLE_ENDIAN =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  public ByteWriter u8(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public ByteWriter bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  /** Seven bits a byte, low bits first. A negative number takes ten bytes. */
  public ByteWriter varint(long value) {
    reserve(10);
    byte[] into = bytes;
    int at = size;
    for (; value >>> 14 != 0; value >>>= 7) {
      into[at++] = (byte) (value | 0x80);
    }
    // Most numbers take one byte or two, in no order that a branch could predict.
    int more = (0x7F - (int) value) >>> 31;
    into[at] = (byte) (value | more << 7);
    into[at + 1] = (byte) (value >>> 7);
    size = at + 1 + more;
    return this;
  }

  /** A zigzag varint, short for small numbers of either sign. */
  public ByteWriter signed(long value) {
    return varint((value << 1) ^ (value >> 63));
  }

  public ByteWriter int32(int value) {
    return u8(value >> 24).u8(value >> 16).u8(value >> 8).u8(value);
  }

  public ByteWriter int64(long value) {
    return int32((int) (value >> 32)).int32((int) value);
  }

  /** That many of the number's bytes, lowest first. */
  ByteWriter lowBytes(long value, int count) {
    reserve(Long.BYTES);
    LITTLE_ENDIAN.set(bytes, size, value);
    size += count;
    return this;
  }

  public ByteWriter float64(double value) {
    return int64(Double.doubleToLongBits(value));
  }

  public ByteWriter choice(Enum<?> value) {
    return u8(value.ordinal());
  }

  public ByteWriter raw(byte[] source) {
    return raw(source, 0, source.length);
  }

  public ByteWriter raw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  /** The length, then the bytes. */
  public ByteWriter blob(byte[] source) {
    return varint(source.length).raw(source);
  }

  public ByteWriter text(String value) {
    return value.isEmpty() ? u8(0) : blob(value.getBytes(StandardCharsets.UTF_8));
  }

  /** The count, then each item. */
  public <T> ByteWriter list(Collection<T> items, BiConsumer<T, ByteWriter> writeItem) {
    varint(items.size());
    for (T item : items) {
      writeItem.accept(item, this);
    }
    return this;
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  /** The live buffer, valid up to {@link #size} and until the next write. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + more, bytes.length * 2));
    }
  }
}
