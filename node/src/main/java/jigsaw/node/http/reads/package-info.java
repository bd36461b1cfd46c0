/** The routes that read verdicts, evidence, incidents and explanations. */
package jigsaw.node.http.reads;
