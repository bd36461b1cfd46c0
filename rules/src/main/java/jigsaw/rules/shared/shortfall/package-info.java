/**
 * What the types with a least number share. Start at {@link
 * jigsaw.rules.shared.shortfall.ShortfallType}.
 */
package jigsaw.rules.shared.shortfall;
