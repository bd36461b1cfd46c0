# A file that was cut where an optional part begins passed for one of 0.6.0

**Found by** a reading of the code. Outside a node's folder, a mission could lose its tolerance, a placement its format, and an atlas its last regions, or all.

**Cause.** [The seal](folder-files-had-no-seal.md) is at the end, and a file with none is taken for an old one.

**Fix.** The start says that a seal follows (`SealNotice`). A mission's or placement's first number has a leading zero, and an atlas begins with an empty unknown field.
`status`, `mission export`, `agent retire` and `agent run` of 0.6.0 were run on such a folder, and worked.

**Test.** `DamagedFolderTest.norACutWhereAnOptionalPartBegins` cuts the three at every length, and failed for each. The test of all files now cuts those outside a node's folder too.

**Cost.** One byte, or three. A file that 0.6.0 wrote has no seal until `cluster ready` gives it one.
