name: dock-1 # as in the roster's column 'gateway'
broker: mqtt://127.0.0.1:1883
spool: spool
topics:
  - {format: lines, topic: "fleet/{agent}/events"}
  - {format: vda5050, topic: "uagv/v2/acme/{agent}"}
maps:
  hall-1: {lat: 53.992, lon: -1.542, rotation: 0}
actions:
  scanRadio: {type: collect, kind: radio_metadata}
