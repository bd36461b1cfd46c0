package jigsaw.operator.access;

import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.proto.RegionMessages;
import jigsaw.client.folder.Withdrawals;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.NothingToChangeException;
import jigsaw.control.admin.Outcome;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.Json;
import jigsaw.schema.view.StoredPerson;

/**
 * The named tokens in a configuration, which has only their digests, and what single sign-on
 * grants. Every region has them all. A name that is removed stays, with no digest, so that a region
 * which was cut off cannot bring it back.
 */
public final class People {
  private static final String SETTING = "person ";

  // No token's name has a space, so these are free.
  private static final String PROVIDER = Withdrawals.PROVIDER;
  private static final String GROUP = "group ";

  /** Every token from before its time has ended. To 0.6.0 it is just a removed name. */
  public static final String EARLIER_TOKENS = "all earlier named tokens";

  private final Map<String, StoredPerson> byName;
  private final Map<String, StoredPerson> byDigest;
  private final Suspension suspension;

  private People(People same, Suspension suspension) {
    byName = same.byName;
    byDigest = same.byDigest;
    this.suspension = suspension;
  }

  public People(Map<String, String> settings) {
    byName = new TreeMap<>();
    byDigest = new HashMap<>();
    suspension = new Suspension(settings);
    settings.forEach(
        (key, text) -> {
          if (key.startsWith(SETTING)) {
            StoredPerson stored =
                RegionMessages.parse(StoredPerson.parser(), Base64.getDecoder().decode(text));
            byName.put(stored.getName(), stored);
            if (!stored.getTokenSha256().isEmpty()) {
              byDigest.put(stored.getTokenSha256(), stored);
            }
          }
        });
  }

  /** The same people, as if no grant were suspended. It serves to say why one is refused. */
  public People allConfirmed() {
    return new People(this, Suspension.NONE);
  }

  /**
   * Whether the name's token or sign-on grant waits for {@link #confirming}, after lost history.
   */
  public boolean isSuspended(String name) {
    return !name.equals(PROVIDER)
        && !lacksToken(name)
        && held(name).filter(one -> suspension.covers(name, one.getChangedMs())).isPresent();
  }

  public Optional<Grants> withToken(String sha256) {
    return Optional.ofNullable(byDigest.get(sha256))
        .filter(one -> !isSuspended(one.getName()))
        .map(one -> new Grants(one.getName(), List.of(personOf(one)), warrantOf(Stream.of(one))));
  }

  /** Whether a later word has replaced any of it. One that has not come here yet has not ended. */
  public boolean hasEnded(Warrant warrant) {
    return warrant.changedMs().entrySet().stream()
        .anyMatch(word -> changedMsOf(word.getKey()) > word.getValue());
  }

  /** Whether this region has suspended any of it. Another may have admitted its holder. */
  public boolean suspends(Warrant warrant) {
    return warrant.changedMs().entrySet().stream()
        .anyMatch(
            word ->
                !word.getKey().equals(PROVIDER)
                    && suspension.covers(word.getKey(), word.getValue()));
  }

  /** Whether a token has that name, or has had it. */
  public boolean hasNamed(String name) {
    return Stream.concat(
            Stream.of(Person.ADMIN.name(), Person.READ.name()), byName.keySet().stream())
        .anyMatch(one -> Unicode.same(one, name));
  }

  /** Whether the name is left from a token that {@link #endingTokens} has ended. */
  public boolean lacksToken(String name) {
    return !name.startsWith(GROUP)
        && held(name).filter(one -> one.getTokenSha256().isEmpty()).isPresent();
  }

  public Optional<SignOnProvider> provider() {
    return held(PROVIDER)
        .map(one -> new SignOnProvider(one.getIssuer(), one.getClientId(), one.getChangedMs()));
  }

  /** The name under which a group's grant is listed. */
  public static String nameOfGroup(String group) {
    return GROUP + Unicode.composed(group);
  }

  /** Empty if none of the groups has a role. */
  public Optional<Grants> inGroups(String name, List<String> groups) {
    List<StoredPerson> grants =
        groups.stream()
            .flatMap(group -> held(nameOfGroup(group)).stream())
            .filter(one -> !isSuspended(one.getName()))
            .distinct()
            .toList();
    return grants.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Grants(
                name,
                grants.stream().map(People::personOf).toList(),
                warrantOf(Stream.concat(grants.stream(), held(PROVIDER).stream()))));
  }

  private static Warrant warrantOf(Stream<StoredPerson> words) {
    return new Warrant(
        words.collect(Collectors.toMap(StoredPerson::getName, StoredPerson::getChangedMs)));
  }

  private long changedMsOf(String name) {
    return byName.getOrDefault(name, StoredPerson.getDefaultInstance()).getChangedMs();
  }

  private Optional<StoredPerson> held(String name) {
    return Optional.ofNullable(byName.get(name)).filter(one -> !isRemoved(one));
  }

  /** The folder's two come first. */
  public Stream<Person> all() {
    return Stream.concat(
        Stream.of(Person.ADMIN, Person.READ),
        byName.values().stream().filter(one -> !one.getRole().isEmpty()).map(People::personOf));
  }

  /** What another region needs to make the same. */
  public Map<String, String> settings() {
    return byName.values().stream()
        .collect(Collectors.toMap(one -> SETTING + one.getName(), People::textOf));
  }

  /** An empty issuer ends single sign-on. */
  public static Administration.Change trusting(String issuer, String clientId) {
    return (current, nowMs) -> {
      StoredPerson stored =
          new People(current.settings())
              .next(PROVIDER, nowMs)
              .setIssuer(issuer)
              .setClientId(clientId)
              .build();
      return new Outcome(with(current, stored), List.of(describe(stored)));
    };
  }

  /**
   * A group has no token. A name whose token has ended is replaced, after the {@code check} of
   * {@link #removing}.
   */
  public static Administration.Change adding(
      Person person, String tokenSha256, Consumer<Person> check) {
    return (current, nowMs) -> {
      People known = new People(current.settings());
      for (Person held :
          known.all().filter(one -> Unicode.same(one.name(), person.name())).toList()) {
        if (!known.lacksToken(held.name())) {
          throw new RefusedChangeException(
              "the name "
                  + person.name()
                  + (known.isSuspended(held.name())
                      ? " is in use, and suspended; 'jigsaw access confirm' restores it"
                      : " is in use; remove it first, or choose another"));
        }
        check.accept(held);
      }
      if (known.byDigest.containsKey(tokenSha256)) {
        throw new RefusedChangeException("that token is in use");
      }
      long earliestMs = Math.max(known.tokensEndedMs(), known.suspension.beforeMs());
      StoredPerson stored =
          known
              .next(person.name(), Math.max(nowMs, earliestMs))
              .setRole(Json.word(person.role()))
              .addAllRegions(person.regions())
              .setTokenSha256(tokenSha256)
              .build();
      return new Outcome(with(current, stored), List.of(describe(stored)));
    };
  }

  /** {@code check} throws if the order's giver may not remove that person. */
  public static Administration.Change removing(String name, Consumer<Person> check) {
    return (current, nowMs) -> {
      People known = new People(current.settings());
      Person person = known.named(name);
      check.accept(person);
      if (person.isOfTheFolder()) {
        throw new RefusedChangeException(
            "the folder's own tokens stay; 'jigsaw key renew-tokens' replaces them");
      }
      return new Outcome(
          with(current, known.next(person.name(), nowMs).build()),
          List.of("- access for " + person.name()));
    };
  }

  /**
   * Restores suspended names, each with its old token. Those that are not suspended are passed
   * over.
   *
   * @param check throws if the order's giver may not grant what that person holds
   */
  public static Administration.Change confirming(List<String> names, Consumer<Person> check) {
    return (current, _) -> {
      People known = new People(current.settings());
      Configuration next = current;
      List<String> changes = new ArrayList<>();
      for (Person person : names.stream().map(known::named).distinct().toList()) {
        check.accept(person);
        if (known.isSuspended(person.name())) {
          next = known.suspension.confirming(next, person.name(), known.changedMsOf(person.name()));
          changes.add("~ access for " + person.describe() + ": confirmed");
        }
      }
      if (changes.isEmpty()) {
        throw new NothingToChangeException("none of those names is suspended");
      }
      return new Outcome(next, changes);
    };
  }

  private Person named(String name) {
    return all()
        .filter(one -> Unicode.same(one.name(), name))
        .findFirst()
        .orElseThrow(() -> new RefusedChangeException("nobody has access as " + name));
  }

  /** Ends every named token. The names stay listed with their roles, to be given new ones. */
  public static Outcome endingTokens(Configuration current, long nowMs) {
    long afterAllMs =
        new People(current.settings())
            .byDigest.values().stream()
                .mapToLong(one -> one.getChangedMs() + 1)
                .reduce(nowMs, Math::max);
    Outcome ended = endingTokensBefore(current, afterAllMs);
    return new Outcome(
        ended.next(),
        Stream.concat(Stream.of("- " + EARLIER_TOKENS), ended.changes().stream()).toList());
  }

  /** By name, when it was removed. */
  public Map<String, Long> removedMs() {
    return byName.values().stream()
        .filter(one -> isRemoved(one) && !one.getName().equals(EARLIER_TOKENS))
        .collect(Collectors.toMap(StoredPerson::getName, StoredPerson::getChangedMs));
  }

  /** When {@link #endingTokens} was last given, or 0. */
  public long tokensEndedMs() {
    return changedMsOf(EARLIER_TOKENS);
  }

  /** Repeats lost removals and a lost end of all tokens. What was granted after each stays. */
  public static Outcome withdrawing(
      Configuration current, Map<String, Long> removedMs, long tokensEndedMs) {
    Configuration next = current;
    List<String> changes = new ArrayList<>();
    Map<String, Long> byComposed =
        removedMs.entrySet().stream()
            .collect(
                Collectors.toMap(
                    one -> Unicode.composed(one.getKey()), Map.Entry::getValue, Math::max));
    for (StoredPerson one : new People(current.settings()).byName.values()) {
      long atMs = byComposed.getOrDefault(Unicode.composed(one.getName()), 0L);
      if (!isRemoved(one) && one.getChangedMs() < atMs) {
        StoredPerson removed =
            StoredPerson.newBuilder().setName(one.getName()).setChangedMs(atMs).build();
        next = with(next, removed);
        changes.add(describe(removed));
      }
    }
    Outcome ended = endingTokensBefore(next, tokensEndedMs);
    changes.addAll(ended.changes());
    return new Outcome(ended.next(), changes);
  }

  /** Each end is dated just after its token, so that any other later word of the name wins. */
  private static Outcome endingTokensBefore(Configuration current, long atMs) {
    People known = new People(current.settings());
    Configuration next =
        atMs > known.tokensEndedMs()
            ? with(current, known.next(EARLIER_TOKENS, atMs).build())
            : current;
    List<String> changes = new ArrayList<>();
    for (StoredPerson one : known.byName.values()) {
      if (known.isOutdated(one, atMs)) {
        next =
            with(
                next,
                one.toBuilder().clearTokenSha256().setChangedMs(one.getChangedMs() + 1).build());
        changes.add("- the token of " + personOf(one).describe());
      }
    }
    return new Outcome(next, changes);
  }

  private boolean isOutdated(StoredPerson one, long atMs) {
    return !one.getTokenSha256().isEmpty() && one.getChangedMs() < Math.max(atMs, tokensEndedMs());
  }

  /** Whether the other has a later word of any name. */
  public boolean lacksNewsOf(People other) {
    return newsOf(other).findAny().isPresent();
  }

  /** Takes up what another region knows. */
  public static Administration.Change learning(People told) {
    return (current, _) -> {
      Configuration next = current;
      List<String> changes = new ArrayList<>();
      for (StoredPerson one : new People(current.settings()).newsOf(told).toList()) {
        next = with(next, one);
        changes.add(describe(one));
      }
      Outcome ended = endingTokensBefore(next, told.tokensEndedMs());
      changes.addAll(ended.changes());
      return new Outcome(ended.next(), Outcome.abridged(changes));
    };
  }

  private Stream<StoredPerson> newsOf(People other) {
    Comparator<StoredPerson> age =
        Comparator.comparingLong(StoredPerson::getChangedMs)
            .thenComparing(StoredPerson::getTokenSha256, Comparator.reverseOrder())
            .thenComparing(People::isRemoved)
            .thenComparing(People::textOf);
    return other.byName.values().stream()
        .filter(
            told ->
                !byName.containsKey(told.getName())
                    || age.compare(told, byName.get(told.getName())) > 0);
  }

  /** It is later than the last word of that name, whatever the regions' clocks say. */
  private StoredPerson.Builder next(String name, long nowMs) {
    long lastMs = changedMsOf(name);
    return StoredPerson.newBuilder().setName(name).setChangedMs(Math.max(nowMs, lastMs + 1));
  }

  private static Configuration with(Configuration current, StoredPerson stored) {
    return current.withSetting(SETTING + stored.getName(), textOf(stored));
  }

  private static String describe(StoredPerson stored) {
    return isRemoved(stored)
        ? "- access for " + stored.getName()
        : stored.getName().equals(PROVIDER)
            ? "+ single sign-on at %s, as the client %s"
                .formatted(stored.getIssuer(), stored.getClientId())
            : (stored.getTokenSha256().isEmpty() && !stored.getName().startsWith(GROUP)
                    ? "- the token of "
                    : "+ access for ")
                + personOf(stored).describe();
  }

  private static String textOf(StoredPerson stored) {
    return Base64.getEncoder().encodeToString(stored.toByteArray());
  }

  private static boolean isRemoved(StoredPerson stored) {
    return stored.getRole().isEmpty() && stored.getIssuer().isEmpty();
  }

  private static Person personOf(StoredPerson stored) {
    return new Person(
        stored.getName(),
        Json.constant(Person.Role.values(), stored.getRole(), "role"),
        List.copyOf(stored.getRegionsList()));
  }
}
