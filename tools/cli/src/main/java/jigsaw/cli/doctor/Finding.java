package jigsaw.cli.doctor;

import java.util.Locale;
import jigsaw.files.text.Json;
import tools.jackson.databind.node.ObjectNode;

/**
 * The outcome of one check.
 *
 * @param subject the node, region or machine that was checked
 * @param advice what to do. Only a check that has passed has none
 */
record Finding(Level level, String check, String subject, String found, String advice) {
  /** The worst is first. */
  enum Level {
    /** It harms the cluster now, or will once the fleet is at work. */
    PROBLEM,
    WARNING,
    /** A check that could not be made has not passed. */
    NOT_CHECKED,
    OK
  }

  /** One check of one subject, which is yet to get its outcome. */
  record Check(String name, String subject) {
    Finding ok(String found) {
      return new Finding(Level.OK, name, subject, found, "");
    }

    Finding problem(String found, String advice) {
      return new Finding(Level.PROBLEM, name, subject, found, advice);
    }

    Finding warning(String found, String advice) {
      return new Finding(Level.WARNING, name, subject, found, advice);
    }

    Finding notChecked(String cause, String advice) {
      return new Finding(Level.NOT_CHECKED, name, subject, cause, advice);
    }
  }

  Finding {
    if (advice.isEmpty() != (level == Level.OK)) {
      throw new IllegalArgumentException("a finding says what to do, unless all is well: " + found);
    }
  }

  ObjectNode toJson() {
    return Json.MAPPER
        .createObjectNode()
        .put("level", level.name().toLowerCase(Locale.ROOT))
        .put("check", check)
        .put("subject", subject)
        .put("found", found)
        .put("advice", advice);
  }
}
