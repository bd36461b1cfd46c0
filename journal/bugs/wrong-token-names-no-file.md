# A wrong token's refusal named no cause and no file

**Found by** a run of the console at the standard load (K64).

**How it showed.** `status` printed only "send one of this cluster's tokens as 'Authorization: Bearer'".

**Cause.** The message was written for HTTP clients, and the commands pass it on.

**Fix.** It names the causes and the two files.

**Test.** `HttpApiTest.everyRouteNeedsAToken`.

**Cost.** None.
