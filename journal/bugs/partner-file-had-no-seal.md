# Damage in `partner.bin` went unnoticed

- **Found by** a reading of the code, and shown by `DamagedFolderTest`.
- **Showed.** A flipped bit in the region's name, a host or a port was believed. A robot that had never linked could then miss its region's take-over.
- **Cause.** 0.6.0 refuses any byte after the addresses, so the file could not take the seal of the others.
- **Fix.** `PartnerFile` repeats the first address, with the checksum as its node number. 0.6.0 takes that for one more way to the same node. A file of 0.6.0 is told by its numbers, which all follow from the names, so damage cannot pass for age. A relay's `heard-nodes.bin` had no seal either, and gets the usual one.
- **Test.** `DamagedFolderTest` flips every bit. On real processes, an agent of 0.6.0 ran from a folder with the new file, and this release's refused a changed host by the file's name.
- **Not covered.** The region, hosts and ports in a file that 0.6.0 wrote, and a file with no address.
