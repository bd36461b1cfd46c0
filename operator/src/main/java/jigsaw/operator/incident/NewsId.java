package jigsaw.operator.incident;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names an incident as it was at one piece of its news: {@code ID} at its first, and then such as
 * {@code ID-2}. Alerts have these as their ids, and an acknowledgement gives one.
 */
public record NewsId(String incident, int number) {
  /** Joins several ids, which one acknowledgement then takes together. */
  public static final String SEPARATOR = ",";

  private static final Pattern NUMBERED = Pattern.compile("(.+)-([1-9]\\d{0,8})");

  /** In an alert's id, it comes before the region that sent it. */
  private static final char SENDER = '~';

  /** The region's name is encoded, so that the id fits into a header and a list. */
  public static String sentBy(String id, String region) {
    return id + SENDER + URLEncoder.encode(region, StandardCharsets.UTF_8);
  }

  public static String withoutSender(String id) {
    int sender = id.lastIndexOf(SENDER);
    return sender < 0 ? id : id.substring(0, sender);
  }

  public static NewsId parse(String id) {
    String text = withoutSender(id);
    Matcher parts = NUMBERED.matcher(text);
    return parts.matches()
        ? new NewsId(parts.group(1), Integer.parseInt(parts.group(2)))
        : new NewsId(text, 1);
  }

  public String text() {
    return number == 1 ? incident : incident + "-" + number;
  }
}
