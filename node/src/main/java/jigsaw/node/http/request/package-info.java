/**
 * What every route needs: who asks, what they may do, which regions they ask about, and how the
 * answer is written.
 */
package jigsaw.node.http.request;
