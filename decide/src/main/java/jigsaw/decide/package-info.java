/**
 * Turns all squads' facts and coverage into verdicts. {@code Decider} is one shard's deterministic
 * state machine, with a {@code PlaceDecider} for each rule and place.
 *
 * <p>The packages below follow a decision: {@code facts} says whether a rule is broken, {@code
 * coverage} whose evidence is missing, and {@code gaps} what agents may have left unrecorded.
 * {@code settle} makes the records, {@code archive} takes old windows, and {@code urgency} finds
 * the places that are near their limit. Other regions come in through {@code extension}.
 */
package jigsaw.decide;
