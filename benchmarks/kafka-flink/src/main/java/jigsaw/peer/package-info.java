/**
 * The same rules on Kafka and Flink, as a system to compare with. {@code PeerRun} starts both,
 * plays a workload into them and has the judge check the result.
 */
package jigsaw.peer;
