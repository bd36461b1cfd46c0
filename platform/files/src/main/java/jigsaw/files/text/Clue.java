package jigsaw.files.text;

import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One way in which a file raises a {@link Topic}. */
sealed interface Clue {
  /** What stands for no value. */
  Pattern NOTHING = Words.phrase("^(null|nan|n a|unknown|undefined)$");

  /** These words in any value, title or heading. */
  static Clue anywhere(String words) {
    return new Anywhere(Words.phrase(words), Integer.MAX_VALUE);
  }

  /**
   * The same, but not in a long value. A log's message may well tell of a height above take-off.
   */
  static Clue outsideProse(String words) {
    return new Anywhere(Words.phrase(words), 30);
  }

  /** These words in a value, unless it has such a name. */
  static Clue notUnder(String names, String values) {
    return new NotUnder(Words.phrase(names), Words.phrase(values));
  }

  /** These words in the heading of the column that is read. Elsewhere they mean other things. */
  static Clue inOwnHeading(String words) {
    return new InOwnHeading(Words.phrase(words));
  }

  /** Such a value under such a name. */
  static Clue under(String names, String values) {
    Pattern phrase = Words.phrase(values);
    return under(names, value -> Words.of(value).have(phrase));
  }

  static Clue under(String names, Predicate<String> values) {
    return new Under(Words.phrase(names), values);
  }

  /** Any value under such a name, unless it only says what the reader assumes anyway. */
  static Clue underAnyBut(String names, String harmless) {
    return new UnderAnyBut(Words.phrase(names), Words.phrase(harmless));
  }

  default boolean isNamedBy(Words name) {
    return false;
  }

  /** Whether it can be in a value under that name, though the name suggests nothing. */
  default boolean needsNoName(Words name) {
    return false;
  }

  /** For a value under a name that allows for it. {@code said} are its words. */
  default boolean isIn(Words said, String value) {
    return false;
  }

  default boolean isInTitle(Words line) {
    return false;
  }

  default boolean isInOwnHeading(Words heading) {
    return isInTitle(heading);
  }

  /** In a title, what follows a name is its value. Empty if the name is not there. */
  private static String after(Pattern names, Words line) {
    Matcher name = names.matcher(line.text());
    return name.find() ? line.text().substring(name.end()).strip() : "";
  }

  record NotUnder(Pattern names, Pattern values) implements Clue {
    @Override
    public boolean needsNoName(Words name) {
      return !name.have(names);
    }

    @Override
    public boolean isIn(Words said, String value) {
      return said.have(values);
    }
  }

  record Anywhere(Pattern words, int longestValue) implements Clue {
    @Override
    public boolean needsNoName(Words name) {
      return true;
    }

    @Override
    public boolean isIn(Words said, String value) {
      return value.length() <= longestValue && said.have(words);
    }

    @Override
    public boolean isInTitle(Words line) {
      return line.have(words);
    }
  }

  record InOwnHeading(Pattern words) implements Clue {
    @Override
    public boolean isInOwnHeading(Words heading) {
      return heading.have(words);
    }
  }

  record Under(Pattern names, Predicate<String> values) implements Clue {
    @Override
    public boolean isNamedBy(Words name) {
      return name.have(names);
    }

    @Override
    public boolean isIn(Words said, String value) {
      return values.test(value);
    }

    @Override
    public boolean isInTitle(Words line) {
      return values.test(after(names, line));
    }
  }

  record UnderAnyBut(Pattern names, Pattern harmless) implements Clue {
    @Override
    public boolean isNamedBy(Words name) {
      return name.have(names);
    }

    @Override
    public boolean isIn(Words said, String value) {
      return !said.have(harmless) && !said.have(NOTHING);
    }

    @Override
    public boolean isInTitle(Words line) {
      Words value = new Words(after(names, line));
      // The value may also stand just before its name, as in "WGS 84 datum".
      String before = names.split(line.text(), 2)[0].strip().replaceFirst(".* (?=\\S+ \\S+$)", "");
      return !value.text().isEmpty()
          && !new Words(before).have(harmless)
          && isIn(value, value.text());
    }
  }
}
