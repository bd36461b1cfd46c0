# A zip archive with a bad checksum was used

**Found by** an independent tester (a model).

**How it showed.** One flipped bit moved a zone's side, and a drone 350 m inside was Clear.

**Cause.** The JDK's `ZipFile` checks no CRC; only `ZipInputStream` does.

**Fix.** `TextFile.unzip` compares the CRC of what it read with the entry's.

**Test.** `MisreadInputTest.aZipArchiveThatFailsItsChecksumIsRefused`.

**Cost.** None.
