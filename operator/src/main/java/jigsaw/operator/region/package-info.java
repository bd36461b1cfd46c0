/** Which regions of the roster each agent and place belongs to, whichever nodes hold it. */
package jigsaw.operator.region;
