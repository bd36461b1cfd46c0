/**
 * Turns positions into stays, for every rule that counts presence. Start at {@link
 * jigsaw.rules.shared.presence.StaySummary}.
 */
package jigsaw.rules.shared.presence;
