# second-client-hides-hangup

- **Found by** an independent tester (a model).
- **How it showed.** One client died while another talked, and the site was Clear.
- **Cause.** One flag stood for all clients.
- **Fix.** Each client has a seat, which is in doubt while it is vacant. See [the design](../positive-word.md).
- **Test.** SourcesTest.
- **Cost.** Any hang-up without `end` is doubt, however short.
