package jigsaw.squad;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import jigsaw.core.log.Base;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Holdings;
import jigsaw.core.log.Log;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.store.Conflict;
import jigsaw.store.EvidenceStore;
import org.jspecify.annotations.Nullable;

/** The evidence store, seen as two logs of parcels for each agent. */
final class StoredLogs {

  private static final RangeSet NO_DIFFERENCE = new RangeSet();

  private final EvidenceStore store;

  StoredLogs(EvidenceStore store) {
    this.store = store;
  }

  List<Marker> markers(int agent, long fromWindow, long throughWindow) {
    return store.markers(agent, fromWindow, throughWindow);
  }

  EvidenceStore store() {
    return store;
  }

  /** How long the oldest wait for a sync has lasted. */
  long syncWaitMs() {
    return store.syncWaitMicros() / 1000;
  }

  boolean isFull() {
    return store.freeBytes() < TierStatus.RESERVE_BYTES;
  }

  /** Live sets: do not change them. */
  Holdings held(int agent) {
    return new Holdings(store.heldEvents(agent), store.heldWindows(agent));
  }

  RangeSet held(int agent, Log log) {
    return log == Log.EVENTS ? store.heldEvents(agent) : store.heldWindows(agent);
  }

  /** What counts as held and cannot be read. Do not change the set. */
  RangeSet expired(int agent, Log log) {
    return log == Log.EVENTS ? store.expiry().events(agent) : store.expiry().windows(agent);
  }

  boolean hasExpired(Parcel parcel) {
    return expired(parcel.agent(), parcel.log()).intersects(parcel.first(), parcel.last());
  }

  /** Some entries from {@code from} on, or null if that one cannot be read. */
  @Nullable Parcel read(int agent, Log log, long from, long through) {
    if (log == Log.MARKERS) {
      Marker marker = store.marker(agent, from);
      return marker == null ? null : new Parcel.OfMarker(marker);
    }
    EventBatch batch = store.read(agent, from, Math.min(through, from + Parcel.STEP_EVENTS - 1));
    return batch == null ? null : new Parcel.OfEvents(batch);
  }

  /**
   * The numbers under which other content is stored. Do not change the set.
   *
   * @return null if what is stored cannot be read now
   */
  @Nullable RangeSet differing(Parcel parcel) {
    RangeSet held = held(parcel.agent(), parcel.log());
    long next = held.nextPresent(parcel.first());
    if (next > parcel.last()) {
      return NO_DIFFERENCE;
    }
    RangeSet differing = new RangeSet();
    RangeSet expired = expired(parcel.agent(), parcel.log());
    while (next <= parcel.last()) {
      if (expired.contains(next)) {
        long through = Math.min(parcel.last(), expired.nextAbsent(next) - 1);
        compareWithBase(parcel.slice(next, through), differing);
        next = held.nextPresent(through + 1);
        continue;
      }
      Parcel stored = read(parcel.agent(), parcel.log(), next, parcel.last());
      if (stored == null) {
        return null;
      }
      compare(stored, parcel.slice(stored.first(), stored.last()), differing);
      next = held.nextPresent(stored.last() + 1);
    }
    return differing;
  }

  /**
   * Only what cannot have come before the base can be told from a repeat, as with a wiped spool.
   */
  private void compareWithBase(Parcel expired, RangeSet differing) {
    Base base = Objects.requireNonNull(store.base(expired.agent()));
    switch (expired) {
      case Parcel.OfEvents(EventBatch batch) ->
          batch.events().stream()
              .filter(event -> event.timeMs() > base.throughMs())
              .forEach(event -> differing.add(event.seq(), event.seq()));
      case Parcel.OfMarker(Marker marker) -> {
        if (marker.lastSeq() > base.lastSeq()) {
          differing.add(marker.window(), marker.window());
        }
      }
    }
  }

  private static void compare(Parcel stored, Parcel other, RangeSet differing) {
    switch (stored) {
      case Parcel.OfEvents(EventBatch batch) -> {
        List<Event> others = ((Parcel.OfEvents) other).batch().events();
        for (int i = 0; i < others.size(); i++) {
          Event event = batch.events().get(i);
          if (!event.equals(others.get(i))) {
            differing.add(event.seq(), event.seq());
          }
        }
      }
      case Parcel.OfMarker(Marker marker) -> {
        if (!marker.sameAccount(((Parcel.OfMarker) other).marker())) {
          differing.add(marker.window(), marker.window());
        }
      }
    }
  }

  /** Stores the entries whose numbers are not held. */
  void append(Parcel parcel) {
    switch (parcel) {
      case Parcel.OfEvents(EventBatch batch) -> store.append(batch);
      case Parcel.OfMarker(Marker marker) -> store.append(marker);
    }
  }

  void supersede(Parcel durable) {
    switch (durable) {
      case Parcel.OfEvents(EventBatch batch) -> store.supersede(batch);
      case Parcel.OfMarker(Marker marker) -> store.supersede(marker);
    }
  }

  void keepAsProof(Parcel other) {
    switch (other) {
      case Parcel.OfEvents(EventBatch batch) -> store.keepConflict(batch);
      case Parcel.OfMarker(Marker marker) -> store.keepConflict(marker);
    }
  }

  List<Parcel> proofs(int agent) {
    List<Parcel> proofs = new ArrayList<>();
    for (Conflict conflict : store.conflicts(agent)) {
      proofs.add(
          switch (conflict) {
            case Conflict.OfEvents(EventBatch batch) -> new Parcel.OfEvents(batch);
            case Conflict.OfMarker(Marker marker) -> new Parcel.OfMarker(marker);
          });
    }
    return proofs;
  }
}
