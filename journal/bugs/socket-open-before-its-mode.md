# The agent's socket had the umask's mode for a moment

**Found by** an independent tester (a model), by reading.

**How it showed.** A test that watched the path saw mode 755 first. Under a looser umask another user could have connected then, and kept the connection.
No second user was tried.

**Cause.** `LocalSocket.serve` bound the socket and then set its mode.

**Fix.** It binds in a closed folder beside the path, sets the mode, and moves the socket into place.

**Test.** `LocalSocketTest`.

**Cost.** A kill in that moment leaves a hidden folder behind. A socket whose name has under seven bytes needs room for seven within the system's limit on its path.

**Options.** Java cannot set the umask. Checking each caller's user would shut out a group to which the owner has opened the socket.
