/** The commands that write, check, test and change a mission. Most need no cluster. */
package jigsaw.cli.mission;
