/** What several rule types share. */
package jigsaw.rules.shared;
