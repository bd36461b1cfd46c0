# A valid join token stopped working after `add-region` or a take-over

**Found by** independent testers (models): `takeover/join_token_ends_with_add_region` and `reports/join_token_dies_with_its_region`.

**Cause.** A token named only nodes of the robot's region, and only that region's present nodes took it.

**Fix.** Any node passes a robot's request to its home, and a token also names three nodes of the partner.

**Test.** `RelayedTakeOverTest` uses a token from before the take-over.

**Cost.** A token is some 70 characters longer. If all its nodes are gone, the message asks for a new one.

**Options.** Sending the robot on would tell addresses to callers with no valid token, and would not help robots of 0.6.0.
