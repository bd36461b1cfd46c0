package jigsaw.evidence.state;

/**
 * A squad's fold at one moment, from which any replica can go on.
 *
 * @param size how many events and markers it has folded, by which the later of two is told
 * @param fold what {@link jigsaw.summary.SquadFold#write} gave, with the exact ranges folded
 * @param open what the shards may lack of its facts. Snapshots that were taken together share it
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record FoldSnapshot(int squad, long size, byte[] fold, OpenReports open) {}
