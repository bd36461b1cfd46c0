package jigsaw.system;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.wire.keys.SigningKey;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;

/**
 * A mission of posts that lie hours apart. Each is a site, a zone and a cell, and has four agents
 * in two squads. Each agent carries one of the four kinds.
 */
final class Posts {
  static final int JIGSAW = 0;
  static final int BUDGET = 1;
  static final int CROWDING = 2;
  static final int CREW = 4;
  static final long WINDOW_MS = 10_000;
  static final int LON_E7 = 10_000_000;
  static final List<String> KINDS = List.of("a", "b", "c", "d");

  /** The cell and the zone reach about 11 m north of the post. Agents start 20 m north of that. */
  private static final int HALF_SIDE_E7 = 1000;

  private static final int OUTSIDE_E7 = HALF_SIDE_E7 + 1800;

  private Posts() {}

  static int latE7(int post) {
    return 400_000_000 + 20_000_000 * post;
  }

  static int outsideLatE7(int post) {
    return latE7(post) + OUTSIDE_E7;
  }

  static String place(int post) {
    return "post-" + post;
  }

  static SigningKey key(int agent) {
    byte[] seed = new byte[SigningKey.SEED_BYTES];
    seed[0] = (byte) agent;
    return new SigningKey(seed);
  }

  static Mission mission(int posts, long startsMs, long endsMs) {
    List<AgentSpec> agents = new ArrayList<>();
    for (int agent = 0; agent < CREW * posts; agent++) {
      int post = agent / CREW;
      String kind = KINDS.get(agent % CREW);
      agents.add(
          new AgentSpec(
              kind + post,
              "squad-" + agent % 2,
              "region",
              new Fix(startsMs, outsideLatE7(post), LON_E7),
              10,
              List.of(kind),
              100,
              AgentSpec.UNLIMITED,
              agent % CREW == CREW - 1 ? post : AgentSpec.NO_AREA,
              key(agent).publicBase64()));
    }
    RuleSpec.Scope reach = RuleSpec.Scope.REACH;
    List<RuleSpec> rules =
        List.of(
            new RuleSpec(
                "jigsaw", "collection", reach, squares(posts, HALF_SIDE_E7, 0), 60_000, KINDS),
            new RuleSpec(
                "radio", "budget", reach, squares(posts, HALF_SIDE_E7, 100), 60_000, List.of()),
            new RuleSpec(
                "crowding", "occupancy", reach, squares(posts, HALF_SIDE_E7, 3), 0, List.of()));
    return new Mission(
        "posts", 1, startsMs, endsMs, WINDOW_MS, 40, agents, squares(posts, 100_000, 0), rules);
  }

  private static List<PlaceSpec> squares(int posts, int halfSideE7, long limit) {
    List<PlaceSpec> squares = new ArrayList<>();
    for (int post = 0; post < posts; post++) {
      Envelope box = new Envelope(new Coordinate(LON_E7, latE7(post)));
      box.expandBy(halfSideE7);
      squares.add(new PlaceSpec(place(post), new GeometryFactory().toGeometry(box), limit));
    }
    return squares;
  }
}
