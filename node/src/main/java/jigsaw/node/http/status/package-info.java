/** The routes that say how the mission, its agents and a node stand now. */
package jigsaw.node.http.status;
