/** Holds a running node's files as they were at one moment, while a backup reads them. */
package jigsaw.node.backup;
