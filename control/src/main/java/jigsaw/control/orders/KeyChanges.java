package jigsaw.control.orders;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.wire.keys.KeyRing;
import jigsaw.wire.keys.RevokedKeys;

/** Orders that give agents new keys. Their logs carry on. */
public final class KeyChanges {
  private KeyChanges() {}

  /**
   * The new keys count at once, for every window. The old ones open links during the grace, and the
   * markers that they have signed by its end stay good for ever.
   *
   * @param keys public keys, by agent name
   */
  public static Administration.Change rotate(Map<String, String> keys, long graceMs) {
    return (current, nowMs) ->
        rotateUntil(keys, nowMs + graceMs, _ -> false).applyTo(current, nowMs);
  }

  /**
   * The same with the grace's end, which a repeat may date back into the lost time.
   *
   * @param sealedLater by log, whether the cluster has since taken an old key's word beyond that
   *     end
   */
  public static Administration.Change rotateUntil(
      Map<String, String> keys, long untilMs, IntPredicate sealedLater) {
    return (current, nowMs) -> {
      if (untilMs < Backdating.earliestMs(current, nowMs)) {
        throw Backdating.refusal("the end of a grace", untilMs, current);
      }
      Outcome replaced =
          replace(
              current,
              keys,
              untilMs,
              untilMs,
              "the old one works until " + Instant.ofEpochMilli(untilMs));
      Roster roster = new Roster(current.mission());
      Map<Integer, Long> overstayed = new TreeMap<>();
      keys.keySet().stream()
          .mapToInt(roster::agentNamed)
          .filter(sealedLater)
          .forEach(log -> overstayed.put(log, untilMs));
      return overstayed.isEmpty()
          ? replaced
          : new Outcome(
              MissionChanges.amending((known, _) -> new KeyTheft(overstayed).amend(known))
                  .applyTo(replaced.next(), nowMs)
                  .next(),
              replaced.changes());
    };
  }

  /**
   * The agent's earlier keys open no more links, and sign nothing valid after the theft. It is a
   * new version of the mission, so that each shard stops believing them at one entry of its log.
   */
  public static Administration.Change revoke(String agent, String newKey, long stolenMs) {
    return revoke(agent, newKey, stolenMs, new KeyTheft(Map.of()));
  }

  /** The same, with earlier times for those of its logs that owed markers at the theft. */
  public static Administration.Change revoke(
      String name, String newKey, long stolenMs, KeyTheft dated) {
    return (current, nowMs) -> {
      if (stolenMs > nowMs) {
        throw new RefusedChangeException("the time of the theft lies in the future");
      }
      Mission mission = current.mission();
      int agent = new Roster(mission).agentNamed(name);
      long fromMs = dated.fromMs().getOrDefault(agent, stolenMs);
      Outcome replaced =
          replace(
              current,
              Map.of(name, newKey),
              0,
              fromMs,
              "the earlier ones are " + revokedFrom(fromMs, stolenMs));
      Map<Integer, List<KeyRing.Key>> changed = new TreeMap<>(replaced.next().keys().changed());
      List<String> changes = new ArrayList<>(replaced.changes());
      Map<Integer, Long> logsFromMs = new TreeMap<>();
      for (int log : KeyTheft.logsOf(mission, agent)) {
        long logFromMs = dated.fromMs().getOrDefault(log, stolenMs);
        logsFromMs.put(log, logFromMs);
        if (log != agent) {
          changed.put(log, limited(current.keys().of(mission, log), 0, logFromMs));
          changes.add(
              "~ agent %s: the keys of its log %d are %s"
                  .formatted(name, mission.logNumber(log), revokedFrom(logFromMs, stolenMs)));
        }
      }
      Outcome amended =
          MissionChanges.amending((known, _) -> new KeyTheft(logsFromMs).amend(known))
              .applyTo(current.withKeys(new KeyRing(changed)), nowMs);
      return new Outcome(amended.next(), changes);
    };
  }

  private static String revokedFrom(long fromMs, long stolenMs) {
    return "revoked from "
        + Instant.ofEpochMilli(fromMs)
        + (fromMs < stolenMs ? ", since it was sealed no further at the theft" : "");
  }

  /**
   * Revokes again each of these keys that a restore has brought back, and puts in its successor.
   */
  public static Administration.Change revokeAgain(RevokedKeys revoked) {
    return (current, nowMs) -> {
      Configuration next = current;
      List<String> changes = new ArrayList<>();
      for (Map.Entry<Integer, RevokedKeys.Theft> entry :
          revoked.unknownTo(current.mission(), current.keys()).entrySet()) {
        int log = entry.getKey();
        long stolenMs = entry.getValue().stolenMs();
        KeyTheft theft = new KeyTheft(log, stolenMs);
        Map<Integer, List<KeyRing.Key>> changed = new TreeMap<>(next.keys().changed());
        changed.put(log, succeeded(next.keys().of(next.mission(), log), entry.getValue(), revoked));
        next =
            MissionChanges.amending((known, _) -> theft.amend(known))
                .applyTo(next.withKeys(new KeyRing(changed)), nowMs)
                .next();
        changes.add(
            "~ agent %s: its stolen keys are revoked from %s"
                .formatted(
                    next.mission().agents().get(log).name(), Instant.ofEpochMilli(stolenMs)));
      }
      if (changes.isEmpty()) {
        throw new RefusedChangeException("those keys are all revoked");
      }
      return new Outcome(next, changes);
    };
  }

  /** Keys that were given since the restore stay as they are. */
  private static List<KeyRing.Key> succeeded(
      List<KeyRing.Key> keys, RevokedKeys.Theft theft, RevokedKeys revoked) {
    List<KeyRing.Key> all = new ArrayList<>();
    for (KeyRing.Key key : keys) {
      RevokedKeys.Theft own = revoked.byKey().get(key.base64());
      all.add(own == null ? key : key.limitedTo(0, own.stolenMs()));
    }
    if (all.getFirst().isRevoked() && !revoked.byKey().containsKey(theft.successor())) {
      all.addFirst(KeyRing.Key.unlimited(theft.successor()));
    }
    return List.copyOf(all);
  }

  private static List<KeyRing.Key> limited(List<KeyRing.Key> keys, long linksMs, long markersMs) {
    return keys.stream().map(key -> key.limitedTo(linksMs, markersMs)).toList();
  }

  private static Outcome replace(
      Configuration current, Map<String, String> keys, long linksMs, long markersMs, String note) {
    Mission mission = current.mission();
    Roster roster = new Roster(mission);
    KeyRing ring = current.keys();
    Set<String> unused = new HashSet<>(keys.values());
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      ring.of(mission, agent).forEach(key -> unused.remove(key.base64()));
    }
    Map<Integer, List<KeyRing.Key>> changed = new TreeMap<>(ring.changed());
    List<String> changes = new ArrayList<>();
    keys.forEach(
        (name, key) -> {
          int agent = roster.agentNamed(name);
          if (agent < 0) {
            throw new RefusedChangeException("the roster has no agent named " + name);
          } else if (!unused.remove(key)) {
            throw new RefusedChangeException("the key for " + name + " has been used");
          }
          List<KeyRing.Key> all = new ArrayList<>(List.of(KeyRing.Key.unlimited(key)));
          all.addAll(limited(ring.of(mission, agent), linksMs, markersMs));
          changed.put(agent, List.copyOf(all));
          changes.add("~ agent " + name + ": key " + key + "; " + note);
        });
    return new Outcome(current.withKeys(new KeyRing(changed)), changes);
  }
}
