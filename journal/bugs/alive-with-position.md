# alive-with-position

- **Found by** an independent tester (a model).
- **How it showed.** A robot drove into a cell on `alive` lines, and the cell was Clear.
- **Cause.** Their coordinates were dropped.
- **Fix.** They count as a position. See [the design](../positive-word.md).
- **Test.** LineStreamTest and SourcesTest.
- **Cost.** None.
