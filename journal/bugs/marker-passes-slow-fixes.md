# Another client's `alive` let markers pass fixes that lagged

**Found by** an independent tester (a model).

**How it showed.** Fixes came 700 ms late, and a radio's client said `alive` on time. Neither had numbers. Of a cell's 21 windows, 16 were in doubt.

**Cause.** The radio's word let the marker be signed. The window's last fixes then became late records, with doubt about the position.

**Fix.** A sign of life moves the log no further than the last word of the client that gives the position, unless that is over 3 s behind.

**Test.** `SilentClientTest.anotherClientsSignOfLifeLetsNoMarkerPassFixesThatLag`, seen to fail.

**Cost.** A marker waits for that client's next line, for up to 3 s. Another client's event is still logged at once, so fixes that lag behind it are late records. Numbered feeds avoid that.
