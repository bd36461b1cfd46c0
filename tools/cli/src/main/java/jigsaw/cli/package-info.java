/**
 * The {@code jigsaw} command. {@code Main} lists the subcommands, which lie in the packages below
 * by what they act on. They parse options and print; other modules do the work.
 */
package jigsaw.cli;
