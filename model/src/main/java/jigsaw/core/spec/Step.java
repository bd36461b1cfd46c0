package jigsaw.core.spec;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.text.Unicode;

/**
 * One step of a sequence: the events that can take it.
 *
 * @param tags its agent must have one of them, unless there are none
 * @param where the values that its fields must have, among them a collect's kind
 */
public record Step(String type, List<String> tags, Map<String, String> where) {
  public static final String KIND = "kind";

  public Step {
    where = Collections.unmodifiableMap(new TreeMap<>(where));
  }

  public boolean isCollect() {
    return type.equals("collect");
  }

  public boolean isOpenTo(AgentSpec agent) {
    return tags.isEmpty() || agent.hasAnyOf(tags);
  }

  /** Such as "collect (kind=imagery) by drone or guard". */
  public String inWords() {
    StringJoiner fields = new StringJoiner(", ", " (", ")").setEmptyValue("");
    where.forEach((field, value) -> fields.add(field + "=" + value));
    return type
        + fields
        + (tags.isEmpty() ? "" : " by " + String.join(" or ", Unicode.composed(tags)));
  }

  void write(ByteWriter out) {
    out.text(type)
        .list(tags, (tag, to) -> to.text(tag))
        .list(where.entrySet(), (one, to) -> to.text(one.getKey()).text(one.getValue()));
  }

  static Step read(ByteReader in) {
    String type = in.text();
    List<String> tags = in.list(ByteReader::text);
    Map<String, String> where = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      where.put(in.text(), in.text());
    }
    return new Step(type, tags, where);
  }
}
