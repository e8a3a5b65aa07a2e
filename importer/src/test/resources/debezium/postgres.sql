-- The workload of postgres.jsonl. scripts/test-debezium runs its paragraphs one by one.
CREATE TYPE claim_status AS ENUM ('OPEN', 'PAID');
CREATE DOMAIN price AS numeric(10, 2);
CREATE TABLE claims (id numeric(10, 0) PRIMARY KEY, amount int, status claim_status, price price,
  weight numeric, detail jsonb, ratio real, distance float8, filed timestamp(3), paid timestamptz,
  due date, expires timestamp, token uuid, scan bytea, code char(5), urgent bool, fees numeric(5, 2)[]);
CREATE TABLE items (id int PRIMARY KEY, claim_id bigint NOT NULL, note text DEFAULT 'none');
ALTER TABLE claims REPLICA IDENTITY FULL;
ALTER TABLE items REPLICA IDENTITY FULL;
INSERT INTO claims VALUES (1, 100, 'OPEN', -12.50, 1500.50, '{"a": 1.50, "b": "é"}', 1.2345678, -0.3,
  '2020-01-02 03:04:05.12', '2020-01-02 03:04:05.12+02', '1969-01-02', 'infinity',
  '3eabd2d1-ce37-4a85-a0ba-774329501634', repeat('scan', 20)::bytea, 'ab', true, '{1.50,NULL}');
INSERT INTO items VALUES (1, 1, 'crushed'), (2, 1, 'wet'), (3, 1, 'late');
CREATE DOMAIN labels AS varchar(9)[];
CREATE TABLE payees (token uuid PRIMARY KEY, claim_id int NOT NULL, "Name" text, is_first bool, share numeric(3, 2), ratio real,
  distance float8, since date, iban bytea, tags labels, numbers bigint[], flags bool[], fees numeric(5, 2)[], rates real[],
  days date[], times timestamptz[], statuses claim_status[], tokens uuid[], scans bytea[], codes char(3)[], details jsonb[]);
ALTER TABLE payees REPLICA IDENTITY FULL;
INSERT INTO payees VALUES (md5('a')::uuid, 1, 'é "a"|', true, 0.25, 0.1, -0.3, '2020-01-02', 'iban', '{"a\",\"b",NULL,"NULL"}', '{2,1}',
  '{t,f}', '{1.50,NULL}', '{0.1}', '{2020-01-02}', '{2020-01-02 03:04:05.12+02}', '{PAID}', ARRAY[md5('')::uuid], '{scan}', '{ab}', '{"[1.50]"}');
INSERT INTO payees (token, claim_id, is_first, tags, fees) VALUES (md5('b')::uuid, 1, false, '{}', '{NULL}');
-- These keep the default replica identity.
CREATE TABLE deleted_items (id int PRIMARY KEY, claim_id bigint NOT NULL);
CREATE TABLE moved_items (LIKE deleted_items INCLUDING ALL);
CREATE TABLE text_arrays (id int PRIMARY KEY, amount int, value text[]);
CREATE TABLE integer_arrays (id int PRIMARY KEY, amount int, value bigint[]);
CREATE TABLE uuid_arrays (id int PRIMARY KEY, amount int, value uuid[]);
ALTER TABLE text_arrays ALTER value SET STORAGE EXTERNAL;
ALTER TABLE integer_arrays ALTER value SET STORAGE EXTERNAL;
ALTER TABLE uuid_arrays ALTER value SET STORAGE EXTERNAL;
INSERT INTO deleted_items VALUES (1, 1);
INSERT INTO moved_items VALUES (1, 1);
INSERT INTO text_arrays VALUES (1, 0, array_fill('a'::text, '{260}'));
INSERT INTO integer_arrays VALUES (1, 0, array_fill(1, '{260}'));
INSERT INTO uuid_arrays VALUES (1, 0, array_fill(md5('')::uuid, '{130}'));

BEGIN; UPDATE claims SET amount = 150; UPDATE claims SET amount = 100; UPDATE claims SET amount = 150; COMMIT;
INSERT INTO claims (id) VALUES (2);
DELETE FROM deleted_items;
UPDATE moved_items SET claim_id = 2;
UPDATE text_arrays SET amount = 1;
UPDATE integer_arrays SET amount = 1;
UPDATE uuid_arrays SET amount = 1;
UPDATE items SET claim_id = 2 WHERE id = 2;
DELETE FROM items WHERE id = 3;
UPDATE payees SET is_first = NOT is_first;
UPDATE items SET note = 'last change' WHERE id = 1;

-- Debezium logs the default instead of NULL.
UPDATE items SET note = NULL WHERE id = 1;

-- Debezium logs nothing.
TRUNCATE items;
