/**
 * What a node does for operators between their requests: it tracks incidents, sends alerts, and
 * shares people and routes with other regions.
 */
package jigsaw.node.http.duties;
