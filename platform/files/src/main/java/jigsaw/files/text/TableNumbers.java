package jigsaw.files.text;

import java.util.List;

/** Reads a table's numbers. In 1.500 the mark is decimal only if the table shows that it is. */
public final class TableNumbers {
  private final boolean commasAllowed;

  /** The one mark that is surely decimal here, or empty. */
  private final String evidentMark;

  public TableNumbers(char separator, List<String> coordinates) {
    commasAllowed = separator != ',';
    boolean points = coordinates.stream().anyMatch(cell -> cell.contains("."));
    boolean commas = coordinates.stream().anyMatch(cell -> cell.contains(","));
    // Semicolons are the sign of a locale with decimal commas, whatever was pasted in as text.
    if (!commasAllowed || (points && !commas && separator != ';')) {
      evidentMark = ".";
    } else {
      evidentMark = commas && !points ? "," : "";
    }
  }

  /** No coordinate reaches a thousand, so its mark is decimal. */
  public double degrees(String text) {
    return Values.number(commasAllowed ? text.replace(',', '.') : text);
  }

  public double quantity(String text) {
    boolean evident = !evidentMark.isEmpty() && text.contains(evidentMark);
    return degrees(evident ? text : Values.withOneReading(text));
  }
}
