# A breach was paged again when a cut healed

**Found by** an earlier review.

**How it showed.** East proved a breach of west's zone during a cut, and acknowledged it. West then paged it too.

**Cause.** West paged before it had asked for notes, and would have paged with the note too.

**Fix.** A breach that is found over 5 s late, and involves another region, waits for that region's answer, for at most 3 s (`TwinWaits`). One that a copied note covers is not paged.

**Test.** `WholeViewTest`.
