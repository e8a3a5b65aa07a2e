# Imports the tables of legacy-schema.sql into the freight application's claim workflows.
# Every setting is described in docs/reference/import.md.
name: legacy-claims
streamPrefix: "claim/legacy:"

source:
  type: postgres
  url: jdbc:postgresql://localhost:5432/freight
  user: pinlog_import
  # Set this variable for the importer and for every node.
  passwordVariable: FREIGHT_DATABASE_PASSWORD

tables:
  - name: claims
    streamKey: id
  - name: claim_items
    streamKey: claim_id
  - name: claim_notes
    streamKey: claim_id
