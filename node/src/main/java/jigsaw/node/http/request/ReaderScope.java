package jigsaw.node.http.request;

import java.util.List;
import java.util.function.Predicate;
import jigsaw.operator.access.Person;

/**
 * What one request reads. Every reading route gets it from {@link Gateway#scope}.
 *
 * @param named regions of the roster; none for the whole mission
 * @param provers the regions whose own proofs at other regions' places are shown: the homes of the
 *     named ones, or else this node's. No cut can take those back from this reader
 * @param regions all that are asked, the provers first. A cluster with no regions has one, whose
 *     name is empty
 * @param confined whether the reader gets only what the named regions' people have a right to
 */
public record ReaderScope(
    List<String> named, List<String> provers, List<String> regions, boolean confined) {
  public ReaderScope(List<String> named, List<String> provers, List<String> regions) {
    this(named, provers, regions, false);
  }

  ReaderScope of(Person reader) {
    return new ReaderScope(named, provers, regions, reader.isConfined());
  }

  /** What one region is told of the scope. */
  public record Outlook(List<String> named, boolean withProofs, boolean confined) {}

  public boolean isRegional() {
    return !provers.getFirst().isEmpty();
  }

  public Outlook outlookOf(String region) {
    return new Outlook(named, provers.contains(region), confined);
  }

  /** Without the neighbours, for what belongs to one region alone. */
  public ReaderScope atHome() {
    return named.isEmpty() ? this : new ReaderScope(named, provers, provers, confined);
  }

  /** Only the regions that pass the test. If none does, all are asked: they may know better. */
  public ReaderScope narrowed(Predicate<String> wanted) {
    List<String> some = isRegional() ? regions.stream().filter(wanted).toList() : regions;
    return some.isEmpty() ? this : new ReaderScope(named, provers, some, confined);
  }
}
