package jigsaw.decide.facts;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.PlaceState;
import jigsaw.decide.gaps.ProvedRun;
import org.jspecify.annotations.Nullable;

/**
 * The Violations that other regions have shown at one place, until it has them among its own
 * findings. They are not judged again: what they rest on may still be in a backlog, or have been
 * taken back since.
 */
public final class ForeignProofs {
  private final Violations proofs = new Violations();

  void add(ProvedRun proof) {
    proofs.remove(proof.from(), proof.to());
    proofs.put(proof);
  }

  boolean isEmpty() {
    return proofs.end() == 0;
  }

  public PlaceState.@Nullable Finding at(long window) {
    ProvedRun proof = proofs.at(window);
    return proof == null ? null : new PlaceState.Proved(proof.events());
  }

  /** The first window after the given one with another proof, or none. */
  public long nextChange(long window) {
    return proofs.nextChange(window);
  }

  /** Those of the windows that have a proof. */
  public RangeSet among(RangeSet windows) {
    RangeSet shown = new RangeSet();
    for (long from = windows.nextPresent(0), to;
        from < proofs.end();
        from = windows.nextPresent(to)) {
      to = Math.min(windows.nextAbsent(from), nextChange(from));
      if (proofs.at(from) != null) {
        shown.add(from, to - 1);
      }
    }
    return shown;
  }

  /** Drops those of the windows before {@code shownTo} that have been found broken. */
  void forget(RangeSet broken, long shownTo) {
    for (int i = 0; !isEmpty() && i < broken.rangeCount() && broken.first(i) < shownTo; i++) {
      proofs.remove(broken.first(i), Math.min(broken.last(i) + 1, shownTo));
    }
  }

  void write(ByteWriter out) {
    proofs.write(out);
  }

  void restore(ByteReader in) {
    proofs.restore(in);
  }
}
