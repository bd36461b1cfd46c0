package jigsaw.host.sim;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A failure that the simulation put into a disk on purpose. */
public final class DiskFault extends UncheckedIOException {
  DiskFault(String what) {
    super(new IOException(what));
  }

  /** Whether such a failure lies behind the exception. */
  public static boolean caused(Throwable thrown) {
    for (Throwable cause = thrown; cause != null; cause = cause.getCause()) {
      if (cause instanceof DiskFault) {
        return true;
      }
    }
    return false;
  }
}
