/** What several commands share: options, standard output and notes to the user. */
package jigsaw.cli.io;
