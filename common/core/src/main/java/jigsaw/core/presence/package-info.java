/**
 * Turns positions into stays, for every rule that counts presence. Start at {@link
 * jigsaw.core.presence.StaySummary}.
 */
package jigsaw.core.presence;
