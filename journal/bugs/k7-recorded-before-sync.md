# k7-recorded-before-sync

- **Found by** a reading of the code.
- **How it showed.** A line that was answered could be lost.
- **Cause.** The reply preceded the sync.
- **Fix.** A JSON event is answered after it. See [the design](../positive-word.md).
- **Test.** ResentLinesTest.
- **Cost.** A client that awaits each reply pays a sync for each event.
