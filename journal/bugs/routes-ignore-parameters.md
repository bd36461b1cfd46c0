# Twelve routes ignored unknown parameters

**Found by** an independent tester (a model), on six of them.

**How it showed.** `/v1/cluster?region=zz` answered 200 with the whole cluster. The manual promises 400.

**Cause.** Only a route that read a parameter checked them.

**Fix.** The others go through `Parameters.none`.

**Test.** `HttpApiTest.everyRouteRefusesAnUnknownParameter` asks every route of `/v1/openapi`, so it covers later ones too.

**Cost.** A probe that adds a parameter of its own to `/v1/health` now gets 400.
