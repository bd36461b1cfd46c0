# Four smaller faults of MAVLink

- **Found by** an independent tester (a model).
- **Showed.** `specs/used_camera_doubts_whole_flight`, `specs/unsigned_packet_costs_signed_one`, `specs/fast_clock_shuts_out_ground_station`, and a log whose doubt about a camera erased its heights.
- **Cause.** Numbers were expected from 0; a refused signature counted as lost alignment; the agent signed by its own clock; a moved blind copied no height.
- **Fix.** Numbers begin at the first total; a sound packet keeps alignment; stamps count on from the vehicle's; the blind has the last height.
- **Test.** Only those scripts.
- **Cost.** None known.
- **Options.** Signing by the cluster's time would still move a vehicle whose stamps are behind.
