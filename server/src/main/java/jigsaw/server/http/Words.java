package jigsaw.server.http;

import java.util.Locale;

/** How the API spells its choices. */
final class Words {
  private Words() {}

  static String of(Enum<?> choice) {
    return choice.name().toLowerCase(Locale.ROOT);
  }
}
