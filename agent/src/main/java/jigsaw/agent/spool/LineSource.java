package jigsaw.agent.spool;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Concerns;

/**
 * A numbered feed, or the seat of a client that has no numbers.
 *
 * @param number of a feed's last event
 * @param throughMs it has reported, or is in doubt for, everything up to then
 * @param concerns what it says that it reports; everything if it has not said
 * @param companion of a seat, the key of a feed that its client has also spoken for, or empty
 * @param shown of a seat, the words of {@link Concerns} for the events that it has reported. Of
 *     clients that never spoke, the keys of the sources that were connected beside them
 * @param holder of a vacant seat, the key of the client that vouches in its place, or empty
 */
public record LineSource(
    String key,
    State state,
    long number,
    long throughMs,
    Concerns concerns,
    String companion,
    List<String> shown,
    String holder,
    Peer peer) {
  /**
   * What is known of a seat's client apart from its lines.
   *
   * @param program as its connection told, or 0 if it came on none, or on one of an earlier run
   * @param follows when it came, the only other source was a vacant seat of the same program
   * @param twins the programs of other clients that have named the same concerns beside it
   * @param heardMs about when it last spoke, if it has a habit of speaking when idle; else 0
   */
  public record Peer(long program, boolean follows, List<Long> twins, long heardMs) {
    static final Peer NONE = new Peer(0, false, List.of(), 0);
  }

  private static final String FEED = "=";
  private static final String SEAT = "#";
  private static final int MOST_SHOWN = 64;

  private static final String UNHEARD = SEAT + "?";
  private static final String CONNECTED = SEAT + "!";

  /** The order is part of the spool's format. */
  public enum State {
    PRESENT,
    /** It has said that it is done. */
    ENDED,
    /** Its client has hung up, or was there before a restart. */
    VACANT,
    /** See {@link #quiet}. */
    QUIET
  }

  public static String feedKey(String name) {
    return FEED + name;
  }

  public static String seatKey(int index) {
    return SEAT + index;
  }

  public static LineSource of(String key, long throughMs) {
    return new LineSource(
        key, State.PRESENT, 0, throughMs, Concerns.ALL, "", List.of(), "", Peer.NONE);
  }

  /** The one seat of a program's clients that hung up before their first line. */
  public static LineSource unheard(long program) {
    return of(UNHEARD + program, 0).in(State.VACANT).run(program, false);
  }

  /** Stands for a program's clients that are connected and have not spoken. */
  public static LineSource quiet(long program) {
    return of(CONNECTED + program, 0).in(State.QUIET).run(program, false);
  }

  public LineSource run(long program, boolean follows) {
    return with(new Peer(program, follows, peer.twins, peer.heardMs));
  }

  /** Of too many twins, the earliest are forgotten. */
  public LineSource withTwins(List<Long> programs) {
    List<Long> both =
        Stream.concat(programs.stream(), peer.twins.stream()).distinct().limit(MOST_SHOWN).toList();
    return with(new Peer(peer.program, peer.follows, both, peer.heardMs));
  }

  public LineSource withoutTwin(long program) {
    List<Long> rest = peer.twins.stream().filter(twin -> twin != program).toList();
    return with(new Peer(peer.program, peer.follows, rest, peer.heardMs));
  }

  public LineSource heardAt(long timeMs) {
    return with(new Peer(peer.program, peer.follows, peer.twins, timeMs));
  }

  public boolean hasTwin(long program) {
    return peer.twins.contains(program);
  }

  private LineSource with(Peer other) {
    return new LineSource(key, state, number, throughMs, concerns, companion, shown, holder, other);
  }

  public long program() {
    return peer.program;
  }

  public boolean isFeed() {
    return key.startsWith(FEED);
  }

  String feedName() {
    return key.substring(FEED.length());
  }

  public LineSource in(State other) {
    return new LineSource(key, other, number, throughMs, concerns, companion, shown, holder, peer);
  }

  public LineSource numbered(long other) {
    return new LineSource(key, state, other, throughMs, concerns, companion, shown, holder, peer);
  }

  /** It never goes back. */
  public LineSource through(long timeMs) {
    return new LineSource(
        key, state, number, Math.max(throughMs, timeMs), concerns, companion, shown, holder, peer);
  }

  public LineSource concerning(Concerns other) {
    return new LineSource(key, state, number, throughMs, other, companion, shown, holder, peer);
  }

  public LineSource beside(String other) {
    return new LineSource(key, state, number, throughMs, concerns, other, shown, holder, peer);
  }

  public LineSource showing(List<String> words) {
    if (shown.containsAll(words)) {
      return this;
    }
    List<String> both =
        Stream.concat(shown.stream(), words.stream()).distinct().limit(MOST_SHOWN).toList();
    return new LineSource(key, state, number, throughMs, concerns, companion, both, holder, peer);
  }

  public LineSource notShowing(String word) {
    List<String> rest = shown.stream().filter(other -> !other.equals(word)).toList();
    return new LineSource(key, state, number, throughMs, concerns, companion, rest, holder, peer);
  }

  public LineSource heldBy(String other) {
    return new LineSource(key, state, number, throughMs, concerns, companion, shown, other, peer);
  }

  public boolean isHeld() {
    return !holder.isEmpty();
  }

  public boolean isUnheard() {
    return key.startsWith(UNHEARD);
  }

  void write(ByteWriter out) {
    out.text(key).choice(state).varint(number).varint(throughMs);
    out.text(concerns.label()).text(companion);
    out.list(shown, (word, to) -> to.text(word)).text(holder);
    out.varint(peer.program).bool(peer.follows).list(peer.twins, (twin, to) -> to.varint(twin));
    out.varint(peer.heardMs);
  }

  static LineSource read(ByteReader in) {
    return new LineSource(
        in.text(),
        in.choice(State.values()),
        in.varint(),
        in.varint(),
        new Concerns(in.text()),
        in.text(),
        in.list(ByteReader::text),
        in.text(),
        new Peer(in.varint(), in.bool(), in.list(ByteReader::varint), in.varint()));
  }

  /** A feed of version 3. */
  static LineSource readOld(ByteReader in) {
    return new LineSource(
        feedKey(in.text()),
        State.PRESENT,
        in.varint(),
        in.varint(),
        new Concerns(in.text()),
        "",
        List.of(),
        "",
        Peer.NONE);
  }
}
