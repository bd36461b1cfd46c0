# A joined robot's spool could not be imported

- **Found by** an independent tester (a model).
- **Showed.** `manual/found_spool_of_joined_robot_is_refused`.
- **Cause.** `--key-file` read a whole `agents.keys` as one key, and the folder's stale key was tried unchecked.
- **Fix.** `AgentKeyFiles.secretIn` reads both forms, and a stale key is refused with the way on.
- **Test.** Only that script.
- **Cost.** None.
- **Options.** The cluster's folder can never hold a key that the robot made.
