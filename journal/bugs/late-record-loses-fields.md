# A late record lost fields of its action

**Found by** independent testers (models): `verdicts/late_emit_loses_its_kind`, `clients/late_emission_loses_its_kind`.

**How it showed.** Under `where: {kind: wifi}` an emission was a Violation on time, and Unknown for good as a late record.

**Cause.** `LateRecord` removed every name that any action uses for itself, and did so after adding the action's other fields.

**Fix.** It removes only those that the held type has a place for, and before it adds the others.

**Test.** `LateFieldsTest` demands that a late record holds just the event that would have come on time. Six of its eight names failed.

**Cost.** None. The stored records had the fields all along.
