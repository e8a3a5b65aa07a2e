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

BEGIN; UPDATE claims SET amount = 150; UPDATE claims SET amount = 100; UPDATE claims SET amount = 150; COMMIT;
INSERT INTO claims (id) VALUES (2);
UPDATE items SET claim_id = 2 WHERE id = 2;
DELETE FROM items WHERE id = 3;
ALTER TABLE items ADD weight int;
UPDATE items SET note = 'last change' WHERE id = 1;

-- Debezium logs the default instead of NULL.
UPDATE items SET note = NULL WHERE id = 1;

-- The binlog has no events for the items.
DELETE FROM claims;
