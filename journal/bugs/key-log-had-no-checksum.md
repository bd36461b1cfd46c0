# Damage to `key-logs.txt` went unnoticed

**Found** by a reading of the code. A flipped bit could give a repeated order another key.

**Fix.** Each write ends with a line that holds a checksum of all before it. **Test.** `ClusterFolderTest.noFlippedBitChangesWhatTheKeyLogSays`.

**Options.** The other files' seal would spoil the first line that 0.6.0 appends. `partner.bin` can take none, since 0.6.0 refuses any byte after it; it holds only addresses, which certificates must match.
