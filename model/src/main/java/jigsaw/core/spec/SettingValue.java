package jigsaw.core.spec;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.text.Unicode;

/**
 * The value of one of a rule's settings. It knows its own form, so it can be stored, compared and
 * exported without asking the rule's type.
 */
public sealed interface SettingValue {
  /** For a person. Two values mean the same exactly when their words are equal. */
  String inWords();

  void write(ByteWriter out);

  static SettingValue read(ByteReader in) {
    int form = in.u8();
    return switch (form) {
      case Length.FORM -> new Length(in.varint());
      case Whole.FORM -> new Whole(in.varint());
      case Kinds.FORM -> new Kinds(in.list(ByteReader::text));
      case Heights.FORM -> new Heights(HeightBand.read(in));
      case During.FORM -> new During(Hours.read(in));
      case Metres.FORM -> new Metres(in.float64());
      case Steps.FORM -> new Steps(in.list(Step::read));
      case Word.FORM -> new Word(in.text());
      case Fields.FORM ->
          new Fields(
              in.list(from -> Map.entry(from.text(), from.text())).stream()
                  .collect(
                      Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (one, _) -> one)));
      default -> throw new MalformedException("a rule's setting has the unknown form " + form);
    };
  }

  /** A length of time, in whole seconds. */
  record Length(long ms) implements SettingValue {
    private static final int FORM = 0;

    @Override
    public String inWords() {
      return ms / 1000 + "s";
    }

    @Override
    public void write(ByteWriter out) {
      out.u8(FORM).varint(ms);
    }
  }

  /** A whole number from 0 up. */
  record Whole(long number) implements SettingValue {
    private static final int FORM = 1;

    @Override
    public String inWords() {
      return Long.toString(number);
    }

    @Override
    public void write(ByteWriter out) {
      out.u8(FORM).varint(number);
    }
  }

  /** Kinds or tags, as in the roster. Neither their order nor their Unicode form has a meaning. */
  record Kinds(List<String> names) implements SettingValue {
    private static final int FORM = 2;

    @Override
    public String inWords() {
      return Unicode.composed(names).toString();
    }

    @Override
    public void write(ByteWriter out) {
      out.u8(FORM).list(names, (name, to) -> to.text(name));
    }
  }

  /** The heights at which a rule applies. */
  record Heights(HeightBand band) implements SettingValue {
    private static final int FORM = 3;

    @Override
    public String inWords() {
      return band.inWords();
    }

    @Override
    public void write(ByteWriter out) {
      band.write(out.u8(FORM));
    }
  }

  /** The times at which a rule applies. */
  record During(Hours hours) implements SettingValue {
    private static final int FORM = 4;

    @Override
    public String inWords() {
      return hours.inWords();
    }

    @Override
    public void write(ByteWriter out) {
      hours.write(out.u8(FORM));
    }
  }

  /** A name, such as that of a type of event or of a field. */
  record Word(String text) implements SettingValue {
    private static final int FORM = 5;

    @Override
    public String inWords() {
      return text;
    }

    @Override
    public void write(ByteWriter out) {
      out.u8(FORM).text(text);
    }
  }

  /** Values for some of an event's fields, in the order of their names. */
  record Fields(Map<String, String> values) implements SettingValue {
    private static final int FORM = 6;

    public Fields {
      values = Collections.unmodifiableMap(new TreeMap<>(values));
    }

    @Override
    public String inWords() {
      return values.toString();
    }

    @Override
    public void write(ByteWriter out) {
      out.u8(FORM).list(values.entrySet(), (one, to) -> to.text(one.getKey()).text(one.getValue()));
    }
  }

  /** A distance. */
  record Metres(double metres) implements SettingValue {
    private static final int FORM = 7;

    @Override
    public String inWords() {
      return BigDecimal.valueOf(metres).stripTrailingZeros().toPlainString() + "m";
    }

    @Override
    public void write(ByteWriter out) {
      out.u8(FORM).float64(metres);
    }
  }

  /** The steps of a sequence, in their order. */
  record Steps(List<Step> steps) implements SettingValue {
    private static final int FORM = 8;

    @Override
    public String inWords() {
      return steps.stream().map(Step::inWords).collect(Collectors.joining(", then "));
    }

    @Override
    public void write(ByteWriter out) {
      out.u8(FORM).list(steps, Step::write);
    }
  }
}
