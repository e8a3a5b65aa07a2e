# Imports the two claims in changes.jsonl, a Debezium change log that ends with a fence marker.
name: logged-claims
streamPrefix: "claim/logged:"

source:
  type: changelog
  path: changes.jsonl

tables:
  - name: claims
    streamKey: id
  - name: claim_items
    streamKey: claim_id
  - name: claim_notes
    streamKey: claim_id
