# A parameter whose name could not be decoded was ignored

**Found by** an independent tester (a model).

**How it showed.** `/v1/verdicts?%zz=1` answered 200. The manual promises 400 for an unknown parameter.

**Cause.** The names were checked in Javalin's map, which leaves such a name out.

**Fix.** `Parameters` first decodes each name of the raw query.

**Test.** `HttpApiTest.aParameterWhoseNameCannotBeDecodedIsRefused`.

**Cost.** None.
