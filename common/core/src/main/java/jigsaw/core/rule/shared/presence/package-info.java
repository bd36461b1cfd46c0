/**
 * Turns positions into stays, for every rule that counts presence. Start at {@link
 * jigsaw.core.rule.shared.presence.StaySummary}.
 */
package jigsaw.core.rule.shared.presence;
