package jigsaw.server.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import jigsaw.client.OperatorTokens;
import jigsaw.files.text.Json;
import jigsaw.mission.control.Administration;
import jigsaw.mission.control.Order;
import jigsaw.operator.access.People;
import jigsaw.operator.access.Person;
import jigsaw.operator.access.SignOnProvider;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Lists, adds and removes names, and tells the other regions of them. */
final class AccessEndpoints {
  private static final String SHARE = "people";
  private static final Duration LOOK_EVERY = Duration.ofMillis(200);

  /** A region that has been restored may have forgotten what it took. */
  private static final int LOOKS_BETWEEN_REPEATS = 50;

  private final Gateway gateway;
  private final NodeServices services;
  private final Administration administration;
  private final Supplier<People> people;
  private final int self;
  private volatile boolean confirmed;

  AccessEndpoints(Gateway gateway, NodeServices services, int self) {
    this.gateway = gateway;
    this.services = services;
    this.self = self;
    administration = services.administration();
    people = new Derived<>(administration::current, now -> new People(now.settings()));
    gateway.define(SHARE, (_, parameters) -> learn(new People(parameters.toMap())));
    gateway.needNoShard(SHARE);
  }

  /** Whether the control group has confirmed this node's configuration since it started. */
  boolean hasBeenConfirmed() {
    if (!confirmed) {
      confirmed = Reply.awaitSilently(new ConfirmedAnswers(administration).tryBriefly());
    }
    return confirmed;
  }

  /** Those that hold no more than the caller. */
  void list(Context request, Reply reply) throws IOException {
    Person caller = Tokens.callerOf(request);
    ObjectNode document = Json.MAPPER.createObjectNode().set("you", caller.toJson());
    people
        .get()
        .provider()
        .ifPresent(
            one ->
                document
                    .putObject("oidc")
                    .put("issuer", one.issuer())
                    .put("client_id", one.clientId()));
    document
        .putArray("people")
        .addAll(people.get().all().filter(caller::holdsAllOf).map(Person::toJson).toList());
    reply.document(document);
  }

  void addTo(Map<String, AdminEndpoints.Action> actions) {
    actions.put(
        "access-add",
        AdminActions.addressed(
            AdminActions.of(AccessEndpoints::add, "name", "role", "regions", "sha256"),
            this::requireGrant));
    actions.put(
        "access-grant",
        AdminActions.addressed(
            AdminActions.of(AccessEndpoints::grant, "name", "role", "regions"),
            this::requireGrant));
    actions.put(
        "access-oidc",
        AdminActions.addressed(
            AdminActions.of(
                body ->
                    People.trusting(
                        body.path("issuer").asString(""), body.path("client_id").asString("")),
                "issuer",
                "client_id"),
            (body, _) -> requireProvider(body)));
    actions.put(
        "access-remove",
        AdminActions.addressed(
            AdminActions.of(AccessEndpoints::remove, "name"),
            (body, request) -> body.set("giver", Tokens.callerOf(request).toJson())));
  }

  /**
   * A region that is cut off must be able to remove a name, so each commits these orders alone, and
   * offers its list to the others until they have it. It runs until the thread is interrupted.
   */
  void share() throws InterruptedException {
    Map<String, Map<String, String>> offered = new ConcurrentHashMap<>();
    for (long look = 0; ; look++) {
      Thread.sleep(LOOK_EVERY);
      if (!hasBeenConfirmed()
          || gateway.known().own().isEmpty()
          || services.groupStatuses().get().stream().noneMatch(group -> group.leader() == self)) {
        continue;
      }
      if (look % LOOKS_BETWEEN_REPEATS == 0) {
        offered.clear();
      }
      Map<String, String> own = people.get().settings();
      ReaderScope all = gateway.known().scopeOf(List.of());
      for (String region : all.regions().subList(1, all.regions().size())) {
        if (!own.isEmpty() && !own.equals(offered.put(region, own))) {
          var _ =
              OperatorEndpoints.inBackground(
                      () -> gateway.partOf(region, all, SHARE, new Parameters(own)))
                  .whenComplete(
                      (_, failure) -> {
                        if (failure != null) {
                          offered.remove(region, own);
                        }
                      });
        }
      }
    }
  }

  private ObjectNode learn(People told) {
    if (people.get().lacksNewsOf(told)) {
      Order order =
          new Order(
              OperatorTokens.sha256(new TreeMap<>(told.settings()).toString()),
              "the cluster",
              "access-copy",
              "another region has changed it");
      var _ = Reply.awaitSilently(administration.commit(order, People.learning(told)));
    }
    return Json.MAPPER.createObjectNode();
  }

  private void requireGrant(ObjectNode body, Context request) {
    List<String> regions =
        personIn(body).regions().stream().map(gateway.known()::spelling).distinct().toList();
    regions.forEach(body.putArray("regions")::add);
    Person caller = Tokens.callerOf(request);
    Rights.require(caller.holdsAllOf(personIn(body)), caller, "grant more than that");
  }

  private static Administration.Change add(JsonNode body) {
    String digest = AdminEndpoints.text(body, "sha256");
    Person person = personIn(body);
    if (!digest.matches("[0-9a-f]{64}")
        || !(Person.mayBeCalled(person.name()) || person.isOfTheFolder())) {
      throw new IllegalArgumentException(
          "'name' takes up to 100 letters, digits and ._@+-, and 'sha256' 64 hex digits");
    }
    return People.adding(person, digest);
  }

  private static Administration.Change grant(JsonNode body) {
    Person group = personIn(body);
    if (!group.name().matches("\\P{C}{1,200}")) {
      throw new IllegalArgumentException("a group's name has up to 200 printable characters");
    }
    return People.adding(
        new Person(People.nameOfGroup(group.name()), group.role(), group.regions()), "");
  }

  /** A mistyped issuer would otherwise show only when somebody signs in. */
  private static void requireProvider(JsonNode body) {
    if (body.has("issuer")) {
      new OidcClient(
              new SignOnProvider(
                  AdminEndpoints.text(body, "issuer"), AdminEndpoints.text(body, "client_id"), 0))
          .requireReachable();
    }
  }

  private static Administration.Change remove(JsonNode body) {
    Person giver = personIn(body.path("giver"));
    return People.removing(
        AdminEndpoints.text(body, "name"),
        person -> Rights.require(giver.holdsAllOf(person), giver, "remove " + person.name()));
  }

  private static Person personIn(JsonNode body) {
    if (body.has("regions") && !body.path("regions").isArray()) {
      throw new IllegalArgumentException("'regions' must be a list of names");
    }
    return new Person(
        AdminEndpoints.text(body, "name"),
        Json.constant(Person.Role.values(), AdminEndpoints.text(body, "role"), "role"),
        body.path("regions").valueStream().map(region -> region.asString("")).toList());
  }
}
