package jigsaw.node.http.orders;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import jigsaw.control.admin.Administration;
import jigsaw.files.text.Json;
import jigsaw.node.http.duties.SharedAccess;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.JsonFields;
import jigsaw.node.http.request.OidcClient;
import jigsaw.node.http.request.Reply;
import jigsaw.node.http.request.Rights;
import jigsaw.node.http.request.Tokens;
import jigsaw.operator.access.Grants;
import jigsaw.operator.access.People;
import jigsaw.operator.access.Person;
import jigsaw.operator.access.SignOnProvider;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Lists, adds, confirms and removes names. */
public final class AccessEndpoints {
  /** Each is committed by one region, and its answer names those that have not heard of it. */
  private static final List<String> ENDS =
      List.of("access-oidc", "access-remove", "node-revoke", "tokens-renew");

  private final Gateway gateway;
  private final SharedAccess shared;

  public AccessEndpoints(Gateway gateway, SharedAccess shared) {
    this.gateway = gateway;
    this.shared = shared;
  }

  /** Those that hold no more than the caller. */
  public void list(Context request, Reply reply) throws IOException {
    Grants caller = Tokens.grantsOf(request);
    ObjectNode document =
        Json.MAPPER.createObjectNode().set("you", caller.as(Person.Role.ADMIN).toJson());
    shared
        .people()
        .provider()
        .ifPresent(
            one ->
                document
                    .putObject("oidc")
                    .put("issuer", one.issuer())
                    .put("client_id", one.clientId()));
    document
        .putArray("people")
        .addAll(shared.people().all().filter(caller::holdAllOf).map(this::describe).toList());
    reply.document(document);
  }

  private ObjectNode describe(Person person) {
    People people = shared.people();
    if (people.lacksToken(person.name())) {
      return person.toJson().put("token_ended", true);
    }
    return people.isSuspended(person.name())
        ? person.toJson().put("suspended", true)
        : person.toJson();
  }

  public void addTo(Map<String, AdminEndpoints.Action> actions) {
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
            AdminActions.of(AccessEndpoints::remove, "name"), AccessEndpoints::nameGiver));
    actions.put(
        "access-confirm",
        AdminActions.addressed(
            AdminActions.of(AccessEndpoints::confirm, "names"), AccessEndpoints::nameGiver));
    ENDS.forEach(
        name ->
            actions.computeIfPresent(
                name, (_, action) -> AdminActions.followedBy(action, shared::spread)));
  }

  private static void nameGiver(ObjectNode body, Context request) {
    body.set("giver", Tokens.callerOf(request).toJson());
  }

  private void requireGrant(ObjectNode body, Context request) {
    List<String> regions =
        personIn(body).regions().stream().map(gateway.known()::spelling).distinct().toList();
    regions.forEach(body.putArray("regions")::add);
    Person caller = Tokens.callerOf(request);
    Rights.require(caller.holdsAllOf(personIn(body)), caller, "grant more than that");
    body.set("giver", caller.toJson());
  }

  private static Administration.Change add(JsonNode body) {
    String digest = JsonFields.text(body, "sha256");
    Person person = personIn(body);
    if (!digest.matches("[0-9a-f]{64}")
        || !(Person.mayBeCalled(person.name()) || person.isOfTheFolder())) {
      throw new IllegalArgumentException(
          "'name' takes up to 100 letters, digits and ._@+-, and 'sha256' 64 hex digits");
    }
    return People.adding(person, digest, mayRemove(body));
  }

  private static Administration.Change grant(JsonNode body) {
    Person group = personIn(body);
    if (!group.name().matches("\\P{C}{1,200}")) {
      throw new IllegalArgumentException("a group's name has up to 200 printable characters");
    }
    return People.adding(
        new Person(People.nameOfGroup(group.name()), group.role(), group.regions()),
        "",
        mayRemove(body));
  }

  /** A mistyped issuer would otherwise show only when somebody signs in. */
  private static void requireProvider(JsonNode body) {
    if (body.has("issuer")) {
      new OidcClient(
              new SignOnProvider(
                  JsonFields.text(body, "issuer"), JsonFields.text(body, "client_id"), 0))
          .requireReachable();
    }
  }

  private static Administration.Change remove(JsonNode body) {
    return People.removing(JsonFields.text(body, "name"), mayRemove(body));
  }

  private static Administration.Change confirm(JsonNode body) {
    if (!body.path("names").isArray() || body.path("names").isEmpty()) {
      throw new IllegalArgumentException("'names' must be a list of names");
    }
    Person giver = personIn(body.path("giver"));
    return People.confirming(
        JsonFields.namesIn(body.path("names")),
        person -> Rights.require(giver.holdsAllOf(person), giver, "confirm " + person.name()));
  }

  private static Consumer<Person> mayRemove(JsonNode body) {
    Person giver = personIn(body.path("giver"));
    return person -> Rights.require(giver.holdsAllOf(person), giver, "remove " + person.name());
  }

  private static Person personIn(JsonNode body) {
    if (body.has("regions") && !body.path("regions").isArray()) {
      throw new IllegalArgumentException("'regions' must be a list of names");
    }
    return new Person(
        JsonFields.text(body, "name"),
        Json.constant(Person.Role.values(), JsonFields.text(body, "role"), "role"),
        body.path("regions").valueStream().map(region -> region.asString("")).toList());
  }
}
