# A proof shows only its own place

An independent tester (a model) wanted to give one client a proof, and found every other client's sites and permits in it. The fingerprint was the hash of the whole mission, so the whole mission had to go along.

## Options

| option | result |
|---|---|
| Two nodes sign that an excerpt belongs to the fingerprint | It would keep the fingerprint of 0.7.0. But a Violation would then rest on nodes' keys, and today it rests on agents' alone. Rejected |
| A fingerprint for each place | The auditor would have to fetch another for each proof, by a new command. Rejected |
| The fingerprint covers a salted hash of each place | Chosen. The fingerprint of a mission changes once, with this release. An old proof has the whole mission, so it fits both |

The hashes are a flat, sorted list, at 47 bytes of JSON each. A tree would be shorter, but a place's outline took more than that before. The salts come from a hash of the whole mission, so nothing new is stored
and every node and command gets the same ones. Without salts a reader could confirm a guess at a name and a published outline.

## What other places do to a verdict

The first idea was that they do nothing. Reading the fold showed three ways.

1. **A collect that names another site counts only there.** If that site is simply withheld, the name is unknown and the collect counts for every site in range. A forger could so turn a Clear into a Violation.
   So each site's name has a hash of its own, and `verify` rejects any collect whose name the proof does not settle. The rules then treat those names as a region treats far sites, by the same code.
   To show that a name is unknown takes all of the rule's names. They are then shown as unsalted hashes, which a guess can be checked against. Avoiding that too would take a verifiable random function.
2. **Climbs are limited once any place has heights.** That one time is part of the digest.
3. **A collect from beyond its sensor's range breaks `limits`.** A proof of that Violation shows the site. In a proof of a Clear elsewhere, `verify` no longer sees such a breach. That no breach of limits stands against a Clear was already
   the two nodes' word, since a cut in a log could hide one.

A fourth tie was missed at first, and found by an independent tester (a model): the record of a breach of limits lists the Clears that it contradicts. `verify` did not know their places, so no such breach could be proved.
A claim now leaves that list out. No proof had ever checked it.

Which names the logs hold is known only once they are read, and the header comes first. So the logs wait in a temporary file.

Other permits of the same place keep their holders and times, and lose only their names. The verdict is then worked out from exactly the terms that the cluster had, with no argument about margins.

## What cannot be withheld

An agent's events are chained under its signature, so one cannot be blanked. A log that passes by another client's site shows that. The roster and the areas' outlines are what excuses the absent agents.
