# short-pause-moves-action

- **Found by** an independent tester (a model).
- **How it showed.** A stop of 1.8 s moved a picture, and gave a false `speed` Violation.
- **Cause.** Stalls under 2.5 s were ignored.
- **Fix.** The reader gives each line the interval since its stream was last seen empty. See [the design](../positive-word.md).
- **Test.** LineStreamTest and DatingTest.
- **Cost.** An action with no `t` is refused after a stall of over 250 ms.
