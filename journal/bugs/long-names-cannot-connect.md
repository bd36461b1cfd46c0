# An agent with long names could not deliver

**Found by** an independent tester (a model).

**Cause.** Names may have 200 characters, of up to four bytes each, and a Hello holds two of them in at most 1,024 bytes. The default spool's folder was the URL-encoded
name, which passed the 255 bytes of a file's name.

**Fix.** A Hello may have 2,048 bytes. A name that is too long for a folder is replaced by its SHA-256; no existing spool has such a name.

**Test.** `LongNamesTest`, seen to fail for the folder. The tester's script failed for both, and now passes.

**Cost.** A caller with no key can make a node hold 1 KiB more for each pending handshake.
