package jigsaw.operator.access;

import java.util.List;
import jigsaw.files.text.Json;
import tools.jackson.databind.node.ObjectNode;

/**
 * A name that may use the API, and its rights.
 *
 * @param regions those of the roster that it is confined to; none if it is not
 */
public record Person(String name, Role role, List<String> regions) {
  /** The two tokens of the cluster's folder. Many people may share them. */
  public static final Person ADMIN = new Person("admin", Role.ADMIN, List.of());

  public static final Person READ = new Person("read", Role.VIEWER, List.of());

  /** Each may do all that the one before it may. */
  public enum Role {
    VIEWER,
    OPERATOR,
    ADMIN
  }

  /** The cluster's own orders have names with a space, and the folder's two may give any name. */
  public static boolean mayBeCalled(String name) {
    return name.matches("[\\p{L}\\p{M}\\p{N}._@+-]{1,100}")
        && !name.equals(ADMIN.name)
        && !name.equals(READ.name);
  }

  public boolean isOfTheFolder() {
    return name.equals(ADMIN.name) || name.equals(READ.name);
  }

  public boolean isConfined() {
    return !regions.isEmpty();
  }

  public boolean isAtLeast(Role least) {
    return role.compareTo(least) >= 0;
  }

  /** Whether it has every right that the other has. */
  public boolean holdsAllOf(Person other) {
    return isAtLeast(other.role)
        && (!isConfined() || (other.isConfined() && regions.containsAll(other.regions)));
  }

  public String describe() {
    return "%s, %s%s"
        .formatted(
            name, Json.word(role), isConfined() ? " in " + String.join(" and ", regions) : "");
  }

  public ObjectNode toJson() {
    ObjectNode json = Json.MAPPER.createObjectNode().put("name", name).put("role", Json.word(role));
    regions.forEach(json.putArray("regions")::add);
    return json;
  }
}
