name: first-mission
starts: STARTS
window: 10s
roster: roster.csv
rules:
  # The fleet may not hold both kinds of data on one site.
  - name: jigsaw
    type: collection
    places: sites.geojson
    kinds: [imagery, radio_metadata]
    within: 1h
  # Its emissions in a zone must add up to less than this in any minute.
  - name: radio-budget
    type: budget
    places: zones.geojson
    under: 1000
    within: 60s
  - name: crowding
    type: occupancy
    places: zones.geojson
    at_most: 2
