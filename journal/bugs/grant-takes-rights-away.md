# A grant took rights away

**Found by** an independent tester (a model).

**How it showed.** Once his third group was made admin of the north, an operator lost the south (`people/regional_admin_locks_out_other_region`).

**Cause.** A person had one role, with the regions of the highest.

**Fix.** `Grants` gives, for the role that a request needs, all regions in which the caller has at least that.

**Test.** `GrantsTest`.

**Cost.** None.
