# A greeting was answered before its doubt was synced

- **Found by** an independent tester (a model), on real processes.
- **Showed.** A source crashed and lost its file, and its next run greeted with `"shows_crashes":false`. The agent was killed just after its answer. The lost picture's window was Clear.
- **Cause.** The doubt about the absence was not among the lines that wait for a sync, and the reply did not wait for it. Once answered, the client never says `false` again.
- **Fix.** Such a greeting is answered once that doubt is synced, or with `retry`.
- **Test.** `LostNumbersTest`, seen to fail. The tester's script now gives Unknown with both clients.
- **Cost.** One sync for a new source's first greeting, and for each return of a client that does not show its crashes.
