/**
 * What agents and nodes must agree on beyond single messages: the placement, squads' membership,
 * the feed's cursor, and timeouts that depend on each other.
 */
package jigsaw.wire;
