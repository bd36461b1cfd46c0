# A client that read no replies went unheard

- **Found by** an independent tester (a model).
- **How it showed.** After 33,000 lines its picture was not stored, and the site was Clear.
- **Cause.** A full queue of replies blocked the reading of its lines.
- **Fix.** The oldest replies shrink to one bit each, their outcome.
- **Test.** `RepliesTest`.
- **Cost.** Those replies lose `seq`, notes and the cause of a refusal. Such a client takes up to a bit of memory for each line.
