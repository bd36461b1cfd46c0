package jigsaw.host.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;
import jigsaw.core.bytes.MalformedException;

/** Carries messages between nodes, and agents' links. Without faults it is fast and in order. */
public final class Network {
  /**
   * What happens to each message between nodes. The last three are probabilities.
   *
   * @param straggle a straggler takes up to half a second longer, so later messages pass it
   */
  public record Weather(
      int delayMicros, int jitterMicros, double loss, double duplicate, double straggle) {
    public static final Weather CALM = new Weather(100, 100, 0, 0, 0);
    public static final Weather STORMY = new Weather(200, 5_000, 0.05, 0.05, 0.05);
  }

  /** Sees each message between nodes as it is sent. */
  public interface Filter {
    boolean matches(int from, int to, String topic, byte[] message);
  }

  private static final int MAX_STRAGGLE_MICROS = 500_000;

  private static final class Route {
    boolean cut;
    boolean cutIsNoticed;
    long addedMicros;
    long bytesPerSecond;
    long lastArrivalMicros;
    final Map<String, Long> busyUntilMicros = new HashMap<>();
  }

  private final World world;
  private final SplittableRandom random;
  private final List<List<Route>> routes = new ArrayList<>();
  private final Set<SimConnection> connections = new LinkedHashSet<>();
  private final List<MalformedException> malformed = new ArrayList<>();
  private final Map<Integer, Long> rates = new HashMap<>();
  private Weather weather = Weather.CALM;
  private Filter dropped = (from, to, topic, message) -> false;
  private ObjLongConsumer<String> transits = (topic, micros) -> {};

  Network(World world, SplittableRandom random) {
    this.world = world;
    this.random = random;
  }

  public void weather(Weather newWeather) {
    weather = newWeather;
  }

  /** Drops the messages that match, in place of any earlier filter. */
  public void dropIf(Filter filter) {
    dropped = filter;
  }

  /** Tells of each message's topic, and the microseconds from its sending until it is handled. */
  public void onTransit(ObjLongConsumer<String> listener) {
    transits = listener;
  }

  /** Each topic from any machine to this one carries so much, in order. 0 lifts the limit. */
  public void throttle(int to, long bytesPerSecond) {
    rates.put(to, bytesPerSecond);
  }

  /** The same for one machine's messages to another. What would queue for over a second is lost. */
  public void narrow(int from, int to, long bytesPerSecond) {
    route(from, to).bytesPerSecond = bytesPerSecond;
  }

  /** What one machine sends to the other takes so much longer, in order. */
  public void delay(int from, int to, long addedMs) {
    route(from, to).addedMicros = addedMs * 1000;
  }

  /** Silently loses what one machine sends to the other, and holds up links that way. */
  public void cut(int from, int to) {
    route(from, to).cut = true;
  }

  /** From now on, the sender learns that what it sends there in a cut is dropped. */
  public void noticeCuts(int from, int to) {
    route(from, to).cutIsNoticed = true;
  }

  /** Cuts a machine from all others, both ways. */
  public void isolate(int node) {
    for (int other = 0; other < world.machines().size(); other++) {
      if (other != node) {
        cut(node, other);
        cut(other, node);
      }
    }
  }

  public void heal(int from, int to) {
    route(from, to).cut = false;
    resumeLinks();
  }

  /** Ends all cuts. The weather, the filter and the radios stay as they are. */
  public void heal() {
    routes.forEach(from -> from.forEach(route -> route.cut = false));
    resumeLinks();
  }

  /** A radio of its own, for {@link SimHost#dialer(Radio)}. */
  public Radio newRadio() {
    return new Radio(this, random.split());
  }

  /** What receivers have refused as malformed. Nothing alters messages here, so expect none. */
  public List<MalformedException> malformed() {
    return Collections.unmodifiableList(malformed);
  }

  /** For messages that a test expects their receiver to refuse. */
  public void forgetMalformedFrom(int count) {
    malformed.subList(count, malformed.size()).clear();
  }

  boolean send(SimHost sender, int to, String topic, byte[] message) {
    int from = sender.machine().node();
    world.trace(Arrays.hashCode(message));
    if (to >= world.machines().size() || !world.machine(to).up()) {
      return false;
    }
    if (dropped.matches(from, to, topic, message)) {
      return true;
    }
    Weather now = from == to ? Weather.CALM : weather;
    Route route = route(from, to);
    if (route.cut && route.cutIsNoticed) {
      return false;
    }
    long sentMicros = world.nowMicros();
    Runnable arrive =
        () -> {
          if (sender.reached(sentMicros) && !route.cut) {
            world
                .machine(to)
                .host()
                .simPeers()
                .deliver(sender.simPeers(), topic, message, sentMicros);
          }
        };
    long rate = from == to ? 0 : rates.getOrDefault(to, route.bytesPerSecond);
    if (rate > 0) {
      long freeMicros = Math.max(sentMicros, route.busyUntilMicros.getOrDefault(topic, 0L));
      long dueMicros = freeMicros + 1 + message.length * 1_000_000L / rate;
      if (route.bytesPerSecond > 0 && dueMicros - sentMicros > 1_000_000) {
        return false;
      }
      route.busyUntilMicros.put(topic, dueMicros);
      world.at(dueMicros + now.delayMicros + route.addedMicros, arrive);
      return true;
    }
    int copies = happens(now.loss) ? 0 : happens(now.duplicate) ? 2 : 1;
    for (int copy = 0; copy < copies; copy++) {
      if (happens(now.straggle)) {
        world.at(sentMicros + now.delayMicros + random.nextInt(MAX_STRAGGLE_MICROS), arrive);
      } else if (sentMicros == world.stepMicros()) {
        sendInOrder(route, now, arrive);
      } else {
        // Sent after a sync, so it must not hold up what other loops send in the meantime.
        world.at(sentMicros, () -> sendInOrder(route, now, arrive));
      }
    }
    return true;
  }

  private void sendInOrder(Route route, Weather now, Runnable arrive) {
    long dueMicros =
        world.nowMicros()
            + now.delayMicros
            + route.addedMicros
            + random.nextInt(now.jitterMicros + 1);
    route.lastArrivalMicros = Math.max(dueMicros, route.lastArrivalMicros);
    world.at(route.lastArrivalMicros, arrive);
  }

  void handles(String topic, long sentMicros) {
    transits.accept(topic, world.nowMicros() - sentMicros);
  }

  boolean isCut(int from, int to) {
    return route(from, to).cut;
  }

  void refused(MalformedException cause) {
    malformed.add(cause);
  }

  Set<SimConnection> connections() {
    return connections;
  }

  void resumeLinks() {
    List.copyOf(connections).forEach(SimConnection::resume);
  }

  void closeLinksOf(SimHost host) {
    List.copyOf(connections).forEach(connection -> connection.closeEndsOf(host));
  }

  private boolean happens(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private Route route(int from, int to) {
    while (routes.size() <= from) {
      routes.add(new ArrayList<>());
    }
    List<Route> outgoing = routes.get(from);
    while (outgoing.size() <= to) {
      outgoing.add(new Route());
    }
    return outgoing.get(to);
  }
}
