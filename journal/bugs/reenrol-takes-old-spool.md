# reenrol-takes-old-spool

- **Found by** an independent tester (a model).
- **How it showed.** A new log went on from the old one's numbers.
- **Cause.** The spool did not say which log it held.
- **Fix.** It does, and another's is refused. See [the design](../positive-word.md).
- **Test.** only the tester's script, so far.
- **Cost.** Spool format 4.
