# A route that was added again dropped an undelivered breach

Found by an independent tester (a model), who renamed a rule while its receiver was down, and added the route again with the new name.
The same tester saw `watch --answer` hide a Clear that was put in question.

**Cause.** What earlier terms owed was sent only if the present rules passed it too. `watch` knew only one of a Clear's two marks.

**Fix.** The earlier terms' rules decide what is owed. Both marks pass.

**Test.** `PagingTest` and `FeedFilterTest`, which failed first.

**Cost and options.** The present regions still apply, since a narrowed route may lead to people who must not see the others.
