-- The legacy tables that import.yaml maps, with one claim.
CREATE TABLE claims (
  id bigint PRIMARY KEY, shipment_id text, claimant text, status text,
  amount_cents bigint, filed_at_ms bigint, revision bigint);
CREATE TABLE claim_items (
  id bigint PRIMARY KEY, claim_id bigint NOT NULL, description text,
  amount_cents bigint, revision bigint);
CREATE TABLE claim_notes (
  id bigint PRIMARY KEY, claim_id bigint NOT NULL, author text, body text, revision bigint);
CREATE INDEX ON claim_items (claim_id);
CREATE INDEX ON claim_notes (claim_id);

INSERT INTO claims VALUES (1, 'SHP-1', 'Acme', 'OPEN', 125000, extract(epoch FROM now()) * 1000, 0);
INSERT INTO claim_items VALUES (1, 1, 'Crushed pallet', 125000, 0);
