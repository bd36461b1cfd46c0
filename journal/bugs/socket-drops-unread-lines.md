# socket-drops-unread-lines

- **Found by** an independent tester (a model).
- **How it showed.** A client wrote two collects and hung up unread. Neither was stored, and the site was Clear.
- **Cause.** The first failed reply ended the stream.
- **Fix.** Replies have their own thread, and a stream is read to its end. See [the design](../positive-word.md).
- **Test.** LineStreamTest.
- **Cost.** Four threads for each client.
