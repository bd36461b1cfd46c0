package jigsaw.core.log;

import java.security.MessageDigest;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Sha256;

/**
 * The digest that markers sign. It starts as 32 zero bytes. Each segment, a run of consecutive
 * events in one window, replaces it with SHA-256 of the old digest and the segment's events in
 * {@link EventCodec} form. A window without events leaves it as it is.
 */
public final class DigestChain {
  public static final int BYTES = 32;

  /** Reaching the state of a hash costs more than hashing a frame, so bytes wait for it. */
  private static final int FLUSH_BYTES = 768;

  private final long windowMs;
  private final MutableEvent previous = new MutableEvent();
  private final ByteWriter unhashed = new ByteWriter(FLUSH_BYTES + 256);
  private final MessageDigest sha256;
  private byte[] closed;
  private boolean open;
  private long segmentStartMs;

  /** A chain for an empty log. */
  public DigestChain(long windowMs) {
    this(windowMs, new byte[BYTES]);
  }

  /** Carries on from the digest at the end of a segment. */
  public DigestChain(long windowMs, byte[] digest) {
    this(windowMs, digest, Sha256.newDigest());
  }

  /** The same with the caller's own SHA-256. */
  public DigestChain(long windowMs, byte[] digest, MessageDigest sha256) {
    this.windowMs = windowMs;
    this.closed = digest;
    this.sha256 = sha256;
  }

  /** Its SHA-256 has had the open segment already, through that event. */
  public void resumeAfter(EventView last) {
    previous.set(last);
    segmentStartMs = last.timeMs() - last.timeMs() % windowMs;
    open = true;
  }

  /** Whether the event would extend the open segment rather than start one. */
  public boolean continues(EventView event) {
    return open && event.timeMs() >= segmentStartMs && event.timeMs() - segmentStartMs < windowMs;
  }

  /** As {@link jigsaw.core.rule.Track#prefetch}. */
  public long prefetch() {
    byte[] bytes = unhashed.array();
    int ahead = Math.min(unhashed.size() + 64, bytes.length - 1);
    return previous.prefetch() + bytes[Math.max(0, ahead - 64)] + bytes[ahead];
  }

  public void add(Event event) {
    openFor(event);
    EventCodec.write(event, previous, unhashed);
    added(event);
  }

  /** Takes a run that lies within one window. */
  public void add(DecodedRun run) {
    openFor(run.first());
    run.write(previous, unhashed);
    added(run.last());
  }

  /** Takes all the events that are left to read into the run. */
  public void addAll(DecodedRun run) {
    while (run.hasMore()) {
      long timeMs = run.nextTimeMs();
      run.read(Long.MAX_VALUE, timeMs - timeMs % windowMs + windowMs, Long.MAX_VALUE);
      add(run);
    }
  }

  /** The same for an event that is also at hand as bytes, relative to the one added before it. */
  public void add(Event event, byte[] encoded, int offset, int length) {
    if (continues(event)) {
      unhashed.raw(encoded, offset, length);
      added(event);
    } else {
      add(event);
    }
  }

  private void openFor(EventView event) {
    if (!continues(event)) {
      unhashed.raw(close());
      previous.set(EventCodec.ORIGIN);
      segmentStartMs = event.timeMs() - event.timeMs() % windowMs;
      open = true;
    }
  }

  private void added(EventView event) {
    previous.set(event);
    if (unhashed.size() >= FLUSH_BYTES) {
      flush();
    }
  }

  /** Ends the open segment, as a marker does, and returns the digest of all events added. */
  public byte[] close() {
    if (open) {
      flush();
      closed = sha256.digest();
      open = false;
    }
    return closed;
  }

  /** What {@link #close} would return, leaving the segment open. */
  public byte[] peek() {
    if (!open) {
      return closed;
    }
    flush();
    try {
      return ((MessageDigest) sha256.clone()).digest();
    } catch (CloneNotSupportedException e) {
      throw new AssertionError("the JDK's SHA-256 can be cloned", e);
    }
  }

  /** The digest before the open segment. */
  public byte[] lastClosed() {
    return closed;
  }

  /** Gives its SHA-256 all that has been added. */
  public void flush() {
    sha256.update(unhashed.array(), 0, unhashed.size());
    unhashed.clear();
  }
}
