# A renamed site forgot the other region's collects

An independent tester (a model) found it, with `borders/renamed_site_forgets_guests_collects`. Broken sites turned Clear under their new names.

**Cause.** The old name ended among a neighbour's far sites when that heard of it, often a window after the order. At the new site's first window it was still there, so the collects that named it counted for no other.

**Fix.** A statement dates each name that orders have added or ended, and the neighbour takes those times however late it hears (`FarNames`). A copy of a site that begins after the site also goes by the name's own start, and by all versions of its rule, since a slice may hold them in any order (`SiteNames`).

**Test.** `RegionsAsOneTest`.

**Cost and options.** Fencing every region for each change of a name would let one far cut stop all orders about sites. A region that is cut off still reads a name as it last knew it.
