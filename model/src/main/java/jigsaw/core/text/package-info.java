/** Names and lengths of time as people write them. */
package jigsaw.core.text;
