# A link whose first round trip took over 1.9 s never opened

- **Found by** a reading of the code.
- **How it showed.** In a unit test, an agent with a round trip of 2.2 s delivered nothing in two minutes.
- **Cause.** Every unanswered call was given up after about 1.5 s at most.
- **Fix.** Ever rarer calls wait 3 s and 6 s, for one replica at a time. Every other round of the search for moved replicas waits 8 s, which has no test.
- **Test.** `LongBacklogTest.aLinkOpensHoweverSlowItsFirstRoundTrip`.
- **Cost.** When a jam ends during such a call, that replica is reached up to about 4 s later; the other two are called as before. A round trip of over 7.5 s still opens no link.
