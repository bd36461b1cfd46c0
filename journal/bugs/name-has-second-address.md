# Only the first address of a name was ever dialled

**Found by** a reading of the code.

**How it showed.** A node that listened on the second address of its name was never reached.

**Cause.** `NameLookups` asked the resolver for one address.

**Fix.** It asks for all. For each name and port it keeps to one until an attempt ends with no greeting, and then takes the next.

**Test.** `AgentLinkTest.aNodeIsReachedAtTheSecondAddressOfItsNameAndThatOneIsKept`, on real sockets, seen to fail.

**Cost.** One failed attempt for each dead address.
