package jigsaw.control.admin;

import jigsaw.api.configuration.RefusedChangeException;

/** Mission files state what is already so. */
public final class NothingToChangeException extends RefusedChangeException {
  public NothingToChangeException(String message) {
    super(message);
  }
}
