# A loss of 255 or 256 MAVLink packets went unseen

- **Found by** an independent tester (a model).
- **Showed.** `specs/short_outage_wraps_packet_numbers`: a lost picture left its site Clear.
- **Cause.** Numbers were taken not to come round in 1.5 s, and a packet with the last number for a repeat.
- **Fix.** `PacketNumbers` doubts an equal number, and any silence in which half a round of packets would have come at the sender's last rate. True repeats are left out before it.
- **Test.** `SeveralSendersTest`.
- **Cost.** At 400 packets a second, a silence of 0.3 s is doubt.
- **Options.** A shorter fixed limit would doubt every camera that sends only heartbeats.
