# Imports the two claims in changes.jsonl, a Debezium change log that ends with a fence marker.
name: logged-claims
streamPrefix: "claim/logged:"

source:
  type: changelog
  path: changes.jsonl
  # Declares that no write has followed the marker with this ID. Omit it for a running database.
  firstCutoverId: sample

tables:
  - name: claims
    streamKey: id
  - name: claim_items
    streamKey: claim_id
  - name: claim_notes
    streamKey: claim_id
