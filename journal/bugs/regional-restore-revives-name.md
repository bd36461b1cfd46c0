# A restore of all regions revived a removed name

**Found by** an independent tester (a model).

**How it showed.** Her token gave orders before the lost removal could be repeated (`suspects/regional_restore_revives_removed_admin`).

**Cause.** Regional nodes assumed that another region would give the removal back.

**Fix.** A node in doubt takes named tokens only once it has the list of a region that is not.

**Options.** Always waiting for `resume` would shut the shift out of a region that has just been taken over, though its partner has the list.

**Test.** Only the script.

**Cost.** Until then named tokens get 503.
