-- The workload of mysql.jsonl and mariadb.jsonl. scripts/test-debezium runs its paragraphs one by one.
CREATE TABLE claims (id bigint PRIMARY KEY, amount int, status enum('OPEN', 'PAID'), price decimal(10, 2),
  detail json, history json, ratio float, volume float, distance double, filed datetime(3),
  paid timestamp(3) NULL, due date, scan blob, code char(5) CHARSET latin1, urgent boolean);
CREATE TABLE items (id int PRIMARY KEY, claim_id bigint NOT NULL, note varchar(20) DEFAULT 'none',
  FOREIGN KEY (claim_id) REFERENCES claims (id) ON DELETE CASCADE);
INSERT INTO claims VALUES (1, 100, 'OPEN', -12.50, '{"b": "é", "aa": [1e30, 2.0, 0.1]}',
  JSON_OBJECT('price', 1.50, 'time', CAST('2020-01-02 03:04:05.12' AS datetime(3))), 1.2345678, 12345678, -0.3,
  '2020-01-02 03:04:05.12', '2020-01-02 03:04:05.12', '1969-01-02', REPEAT('scan', 20), 'é', true);
INSERT INTO items VALUES (1, 1, 'crushed'), (2, 1, 'wet'), (3, 1, 'late');
CREATE TABLE payees (number int, claim_id int, `Name` varchar(9) CHARSET latin1, is_first boolean, share decimal(3, 2),
  rate double(10, 2), distance double, since date, iban varbinary(9), PRIMARY KEY (claim_id, number));
INSERT INTO payees VALUES (1, 1, 'é "a"|', true, 0.25, 1.36, -0.3, '2020-01-02', 'iban'), (2, 1, NULL, false, NULL, -0.07, 1.36, NULL, NULL),
  (3, 2, '', NULL, 0, 0, -1e-40, NULL, ''), (4, 2, '', NULL, 0, 99999999.99, 1.7e300, NULL, '');

BEGIN; UPDATE claims SET amount = 150; UPDATE claims SET amount = 100; UPDATE claims SET amount = 150; COMMIT;
INSERT INTO claims (id) VALUES (2);
UPDATE items SET claim_id = 2 WHERE id = 2;
DELETE FROM items WHERE id = 3;
ALTER TABLE items ADD weight int;
UPDATE payees SET is_first = NOT is_first;
UPDATE items SET note = 'last change' WHERE id = 1;

-- Debezium logs the default instead of NULL.
UPDATE items SET note = NULL WHERE id = 1;

-- The binlog has no events for the items.
DELETE FROM claims;
