package jigsaw.control.orders;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.Restores;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.text.Unicode;

/** Which join token each robot may use. A robot has one at most, so a new one ends the last. */
public final class Invitations {
  private static final String SETTING = "join/";

  /**
   * @param log the agent's log that it was made for
   * @param key the agent's key when it was made or, once it is used, the one that has joined
   * @param history that of the configuration in which it was made
   * @param warrant what gave its maker the right; empty for the folder's token
   * @param madeMs 0 if release 0.6.0 wrote it
   */
  private record Invitation(
      String digest,
      long untilMs,
      int log,
      String key,
      boolean used,
      long history,
      String warrant,
      long madeMs) {
    /** Release 0.6.0 writes only the first five fields, and passes over any more. */
    static Invitation parse(String text) {
      String[] fields = text.split(" ", -1);
      return new Invitation(
          fields[0],
          Long.parseLong(fields[1]),
          Integer.parseInt(fields[2]),
          fields[3],
          Boolean.parseBoolean(fields[4]),
          fields.length > 5 ? Long.parseLong(fields[5]) : 0,
          fields.length > 6 ? fields[6] : "",
          fields.length > 7 ? Long.parseLong(fields[7]) : 0);
    }

    String text() {
      return digest + " " + untilMs + " " + log + " " + key + " " + used + " " + history + " "
          + warrant + " " + madeMs;
    }

    Invitation endingAt(long timeMs) {
      return new Invitation(digest, timeMs, log, key, used, history, warrant, madeMs);
    }

    Invitation usedBy(String newKey) {
      return new Invitation(digest, untilMs, log, newKey, true, history, warrant, madeMs);
    }
  }

  private Invitations() {}

  /** The order that lets each of these agents join once, by the secret with this digest. */
  public static Administration.Change invite(
      List<String> agents, String digest, long validMs, String warrant) {
    return (current, nowMs) -> {
      Roster roster = new Roster(current.mission());
      Configuration next = current;
      for (String name : agents) {
        int log = serving(current.mission(), roster, name);
        Invitation invitation =
            new Invitation(
                digest,
                nowMs + validMs,
                log,
                newestKey(current, log),
                false,
                Restores.history(current),
                warrant,
                nowMs);
        next = next.withSetting(settingOf(name), invitation.text());
      }
      String until = " may join until " + Instant.ofEpochMilli(nowMs + validMs);
      return new Outcome(next, agents.stream().map(name -> "~ agent " + name + until).toList());
    };
  }

  /** Ends every join token now, since whoever held the admin token may have made some. */
  public static Configuration endAll(Configuration current, long nowMs) {
    Configuration next = current;
    for (Map.Entry<String, String> setting : current.settings().entrySet()) {
      Invitation was =
          setting.getKey().startsWith(SETTING) ? Invitation.parse(setting.getValue()) : null;
      if (was != null && was.untilMs > nowMs) {
        next = next.withSetting(setting.getKey(), was.endingAt(nowMs).text());
      }
    }
    return next;
  }

  /** One agent's latest join token. */
  public record Made(String agent, String digest, long atMs) {}

  /** Those whose time is known. */
  public static List<Made> madeIn(Configuration current) {
    List<Made> made = new ArrayList<>();
    current
        .settings()
        .forEach(
            (setting, text) -> {
              Invitation one = setting.startsWith(SETTING) ? Invitation.parse(text) : null;
              if (one != null && one.madeMs > 0) {
                made.add(new Made(setting.substring(SETTING.length()), one.digest, one.madeMs));
              }
            });
    return made;
  }

  /** Ends each unused join token that one of these replaced, in a history that was lost. */
  public static Outcome endReplacedBy(List<Made> lost, Configuration current, long nowMs) {
    Configuration next = current;
    List<String> changes = new ArrayList<>();
    for (Made later : lost) {
      String text = current.settings().get(settingOf(later.agent));
      Invitation was = text == null ? null : Invitation.parse(text);
      if (was != null
          && !was.used
          && was.untilMs > nowMs
          && was.madeMs <= later.atMs
          && !was.digest.equals(later.digest)) {
        next = next.withSetting(settingOf(later.agent), was.endingAt(nowMs).text());
        changes.add("- the join token of " + later.agent);
      }
    }
    return new Outcome(next, changes);
  }

  /** What {@link #invite} was given for that join token, or empty. */
  public static String warrantOf(Configuration current, String agent, String digest) {
    return find(current, agent, digest).map(Invitation::warrant).orElse("");
  }

  /** Whether the agent's latest join token is this one, though it may be used or expired. */
  public static boolean knows(Configuration current, String agent, String digest) {
    return find(current, agent, digest).isPresent();
  }

  /**
   * Whether that key has joined by this token, and is still the agent's. Its robot may ask again.
   */
  public static boolean hasJoined(
      Configuration current, String agent, String digest, String key, long nowMs) {
    return find(current, agent, digest)
        .filter(
            invitation ->
                invitation.used && invitation.key.equals(key) && nowMs < invitation.untilMs)
        .filter(invitation -> newestKey(current, invitation.log).equals(key))
        .isPresent();
  }

  /**
   * Uses the token up, and makes this the agent's key.
   *
   * @param graceMs for how long the key before still works
   */
  public static Administration.Change join(String agent, String digest, String key, long graceMs) {
    return (current, nowMs) -> {
      requireUsable(current, agent, digest, nowMs);
      Invitation invitation = find(current, agent, digest).orElseThrow();
      Invitation used = invitation.usedBy(key);
      return KeyChanges.rotate(Map.of(agent, key), graceMs)
          .applyTo(current.withSetting(settingOf(agent), used.text()), nowMs);
    };
  }

  /** Throws RefusedChangeException with the cause, unless the agent can join by this token now. */
  public static void requireUsable(Configuration current, String agent, String digest, long nowMs) {
    Invitation invitation =
        find(current, agent, digest)
            .orElseThrow(
                () -> new RefusedChangeException("a newer join token has replaced this one"));
    if (nowMs >= invitation.untilMs) {
      throw new RefusedChangeException(
          "the join token expired at " + Instant.ofEpochMilli(invitation.untilMs));
    } else if (invitation.used) {
      throw new RefusedChangeException(
          "another key has already joined as " + agent + " by this token");
    } else if (invitation.log != serving(current.mission(), new Roster(current.mission()), agent)) {
      throw new RefusedChangeException(
          agent + " has been given a new log since this join token was made");
    } else if (invitation.history != Restores.history(current)) {
      throw new RefusedChangeException(
          "a restore or take-over has ended this join token, since a lost order may have withdrawn it. Make a new join token");
    } else if (isAnyRevoked(current, digest)) {
      throw new RefusedChangeException(
          "a robot that this join token names has had its key revoked since");
    }
  }

  /** Whoever has stolen one of its robots may have the token too. */
  private static boolean isAnyRevoked(Configuration current, String digest) {
    return current.settings().entrySet().stream()
        .filter(
            setting ->
                setting.getKey().startsWith(SETTING) && setting.getValue().startsWith(digest))
        .map(setting -> Invitation.parse(setting.getValue()))
        .anyMatch(
            each ->
                current.keys().of(current.mission(), each.log).stream()
                    .anyMatch(key -> key.isRevoked() && key.base64().equals(each.key)));
  }

  private static String newestKey(Configuration current, int log) {
    return current.keys().of(current.mission(), log).getFirst().base64();
  }

  private static Optional<Invitation> find(Configuration current, String agent, String digest) {
    return Optional.ofNullable(current.settings().get(settingOf(agent)))
        .map(Invitation::parse)
        .filter(
            invitation ->
                MessageDigest.isEqual(
                    invitation.digest.getBytes(StandardCharsets.UTF_8),
                    digest.getBytes(StandardCharsets.UTF_8)));
  }

  private static int serving(Mission mission, Roster roster, String name) {
    int agent = roster.agentNamed(name);
    if (agent < 0 || mission.service(agent).leaves()) {
      throw new RefusedChangeException("no agent named " + name + " is in service");
    }
    return agent;
  }

  private static String settingOf(String agent) {
    return SETTING + Unicode.composed(agent);
  }
}
