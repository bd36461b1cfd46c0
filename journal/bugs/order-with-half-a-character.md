# An order with half an emoji was refused and carried out, or repeated

**Found by** an independent tester (a model): `sizes/refused_order_with_cut_emoji_is_carried_out`, `sizes/order_with_cut_emoji_in_id_repeats`.

**How it showed.** A retirement got 409 and took effect. One acknowledgement left over a thousand audit entries.

**Cause.** UTF-8 cannot store half a surrogate pair. The stored order had `?` there, so the node never found the order that it had just committed.

**Fix.** `Order` holds its texts as they will be stored.

**Test.** `RepeatedOrderTest.oneWhoseTextIsCutInsideACharacterIsFoundInTheStoredLog`, which failed first.

**Options.** A refusal in the HTTP layer would miss a name that comes from a sign-on provider, and would refuse an urgent order for its reason's last character.
