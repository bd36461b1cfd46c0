# long-pause-tail-moved

- **Found by** an independent tester (a model).
- **How it showed.** Most lines of a 45 s stop were stamped as new.
- **Cause.** The pipe was taken to drain in 500 ms.
- **Fix.** A stream counts as empty only once a read shows that. See [the design](../positive-word.md).
- **Test.** LineStreamTest.
- **Cost.** Each undated line is a `blind`.
