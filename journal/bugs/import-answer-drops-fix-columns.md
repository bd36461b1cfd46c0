# Answering `import`'s question about one column turned off the others

- **Found by** an independent tester (a model).
- **How it showed.** With `--column fix=status`, rows with `valid` false and no satellites counted as fixes, and a cell was Clear.
- **Cause.** A chosen column replaced the usual ones. The other answer that the question offered, `none`, ignores them all.
- **Fix.** A chosen column is one more. The question offers `fix=usual`, which keeps the usual ones.
- **Test.** `MisreadInputTest.anAnswerAboutOneColumnLeavesTheOthersInForce`.
- **Cost.** A usual column that means something else must be renamed.
