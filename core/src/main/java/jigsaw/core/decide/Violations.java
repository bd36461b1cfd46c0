package jigsaw.core.decide;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.decide.Findings.Proof;
import org.jspecify.annotations.Nullable;

/** One place's proved runs of windows that are not settled yet, or are reserved. */
final class Violations {
  private final NavigableMap<Long, Proof> byFirstWindow = new TreeMap<>();

  /** Joins it to the run before, if the same events prove that. */
  void extend(Proof proof) {
    Proof before = at(proof.from() - 1);
    long from =
        before != null && before.events().equals(proof.events()) ? before.from() : proof.from();
    put(new Proof(from, proof.to(), proof.events()));
  }

  void put(Proof proof) {
    byFirstWindow.put(proof.from(), proof);
  }

  void removeFrom(long window) {
    byFirstWindow.tailMap(window).clear();
    Proof across = at(window);
    if (across != null) {
      put(new Proof(across.from(), window, across.events()));
    }
  }

  void remove(Proof proof) {
    byFirstWindow.remove(proof.from());
  }

  @Nullable Proof at(long window) {
    Map.Entry<Long, Proof> entry = byFirstWindow.floorEntry(window);
    return entry != null && entry.getValue().to() > window ? entry.getValue() : null;
  }

  boolean anyFrom(long window) {
    return !byFirstWindow.isEmpty() && byFirstWindow.lastEntry().getValue().to() > window;
  }

  /** The first window after the given one at which a run starts or ends. */
  long nextChange(long window) {
    Proof proof = at(window);
    Long next = proof != null ? Long.valueOf(proof.to()) : byFirstWindow.higherKey(window);
    return next == null ? Long.MAX_VALUE : next;
  }

  void write(ByteWriter out) {
    out.list(byFirstWindow.values(), Proof::write);
  }

  void restore(ByteReader in) {
    in.list(Proof::read).forEach(this::put);
  }
}
