# Bad input got a crash, a slow refusal or no note

**Found by** an independent tester (a model): `sizes/nested_mission_file_exits_as_violation`, `sizes/misnamed_permits_take_minutes_to_refuse`, `specs/damaged_packet_gets_no_note`, `reports/join_token_saved_on_windows_is_refused`.

**How it showed.** Deep brackets ended `check` with 1, which means Violation. Misnamed permits took a minute to refuse. A packet with a bad checksum vanished. A token with a byte-order mark was "no join token".

**Cause.** The YAML library recurses with no limit, and Java exits 1 for an Error. A hint was sought for each row, though 50 are shown. Only lost alignment counted as damage. Small files bypassed `TextFile`.

**Fix.** Nesting is counted before composing, and any Error exits 70. Only shown errors get hints. A bad checksum begins a damaged range. Join tokens, signing keys and secrets go through `TextFile`.

**Test.** `OneChangeOfMissionTest`, `TlogTest`; the token has only its script.

**Cost.** None.

**Options and wrong guesses.** Catching the stack overflow would have given no line.
