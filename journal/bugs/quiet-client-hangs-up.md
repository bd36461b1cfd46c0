# A client hung up before its first line, with no doubt

- **Found by** an independent tester (a model).
- **How it showed.** A camera that speaks only when it captures died, and the site was Clear.
- **Cause.** A seat needed a line.
- **Fix.** Such a hang-up leaves a vacant seat, which any new client may take. All share one, since a program that keeps crashing looks the same as several.
- **Test.** `SuccessionTest.aClientThatHangsUpBeforeItsFirstLineIsInDoubtUntilANewOneSpeaks`.
- **Cost.** A probe of the socket must say `end`, or it leaves doubt.
