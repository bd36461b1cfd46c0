# Signing out left a tab working that had another token at another node

**Found by** an independent tester (a model), in Chromium.

**Cause.** Nodes knew one person's tabs by token and browser together.

**Fix.** The browser's random cookie is enough, for a token and for single sign-on alike. Hosts still share no cookie, so a token that was typed in under another host name needs its own signing out.

**Test.** `ConsoleTruthTest`, which failed first. `ConsoleAttentionTest` shows that a colleague's browser goes on.

**Cost.** It waits for `cluster finalize`. At first it did not, and a tester (a model) found that 0.6.0 could then match no sign-out (`sign_out_misses_other_release`).
