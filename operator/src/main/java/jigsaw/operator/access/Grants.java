package jigsaw.operator.access;

import java.util.Collections;
import java.util.List;

/**
 * All that one caller has been granted. They add up, region by region, so none takes a right away.
 *
 * @param each at least one
 */
public record Grants(String name, List<Person> each, Warrant warrant) {
  public static Grants of(Person ofTheFolder) {
    return new Grants(ofTheFolder.name(), List.of(ofTheFolder), Warrant.NONE);
  }

  /**
   * The caller in all regions in which they have at least that role. If there are none, their role
   * is lower.
   */
  public Person as(Person.Role wanted) {
    Person.Role role =
        Collections.min(List.of(wanted, Collections.max(each.stream().map(Person::role).toList())));
    List<Person> enough = each.stream().filter(one -> one.isAtLeast(role)).toList();
    return new Person(
        name,
        Collections.min(enough.stream().map(Person::role).toList()),
        enough.stream().allMatch(Person::isConfined)
            ? enough.stream().flatMap(one -> one.regions().stream()).distinct().toList()
            : List.of());
  }

  public boolean holdAllOf(Person other) {
    return as(other.role()).holdsAllOf(other);
  }
}
