# Secrets in `data/` were readable by all users

**Found by** an independent tester (a model).

**How it showed.** The renewed read token and routes' secrets lay in files of mode 644 (`people/secrets_readable_in_data_folder`).

**Cause.** `data/` was made with the process's umask.

**Fix.** A node gives it mode 700 at each start, which also covers mirrors and folders of earlier releases.

**Options.** A mode for each file would miss the next file that holds the configuration.

**Test.** `NamedTokenTest`.

**Cost.** Other users can no longer copy it. If it belongs to another user, the node can only warn.
