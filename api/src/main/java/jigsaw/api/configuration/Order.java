package jigsaw.api.configuration;

import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Who asks for a change, and why.
 *
 * @param id chosen by the sender. The same order counts once however often it is sent, and any
 *     other under that id is refused
 * @param terms a digest of all else that it says; empty if the id says it all, as in the cluster's
 *     own orders
 * @param account what the sign-on provider knows its giver by, since two may have one name; or
 *     empty
 * @param parties the regions that were to carry it out, if it was passed on to them
 */
public record Order(
    String id,
    String who,
    String action,
    String reason,
    String terms,
    String account,
    List<String> parties) {
  /** Its texts are as the audit log gives them back, which cannot store half a character. */
  public Order {
    id = asStored(id);
    who = asStored(who);
    reason = asStored(reason);
  }

  public Order(String id, String who, String action, String reason, String terms) {
    this(id, who, action, reason, terms, "", List.of());
  }

  public Order(String id, String who, String action, String reason) {
    this(id, who, action, reason, "");
  }

  /** Only what its sender said. */
  Order asGiven() {
    return new Order(id, who, action, reason, terms);
  }

  private static String asStored(String text) {
    return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
  }
}
