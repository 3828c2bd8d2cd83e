CREATE KEYSPACE "Shop" WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 1};
COMMENT ON KEYSPACE "Shop" IS 'the shop''s data';
SECURITY LABEL ON KEYSPACE "Shop" IS 'internal';
CREATE TYPE "Shop".z_point (x int);
CREATE TYPE "Shop"."Address" ("Street" text, points frozen<list<frozen<z_point>>>);
CREATE TYPE "Shop".unused (tags set<text>);
COMMENT ON TYPE "Shop".unused IS 'no table uses this';
COMMENT ON FIELD "Shop".unused.tags IS 'free text';
CREATE FUNCTION "Shop".join_text(state text, "Next" text) CALLED ON NULL INPUT RETURNS text LANGUAGE java AS 'return state + "$$" + ''-'' + Next;';
CREATE FUNCTION "Shop".get_x(value z_point, factors list<int>) RETURNS NULL ON NULL INPUT RETURNS int LANGUAGE java AS 'return value.getInt(0);';
CREATE AGGREGATE "Shop".join_all(text) SFUNC join_text STYPE text INITCOND 'it''''s';

CREATE TABLE "Shop"."Orders" (region text, id int, "Line" int, at timestamp, owner text STATIC, "select" text, "a""b" int, p1d int,
  homes map<text, frozen<"Address">>, home "Address", pair tuple<int, frozen<z_point>>, embedding vector<float, 3>, tags set<text>, span duration,
  PRIMARY KEY ((region, id), "Line", at)) WITH CLUSTERING ORDER BY ("Line" DESC, at ASC) AND comment = 'mixed ''case''; $$'
  AND compaction = {'class': 'LeveledCompactionStrategy', 'sstable_size_in_mb': 32} AND compression = {'class': 'ZstdCompressor', 'chunk_length_in_kb': 4}
  AND caching = {'keys': 'NONE', 'rows_per_partition': 5} AND gc_grace_seconds = 7200 AND bloom_filter_fp_chance = 0.0005 AND crc_check_chance = 0.5
  AND speculative_retry = 'MAX(95p,50ms)' AND additional_write_policy = 'NEVER' AND read_repair = 'NONE' AND min_index_interval = 64
  AND max_index_interval = 512 AND memtable_flush_period_in_ms = 3600000 AND allow_auto_snapshot = false AND incremental_backups = false AND fast_path = 'simple';
COMMENT ON COLUMN "Shop"."Orders"."select" IS 'a reserved word';
SECURITY LABEL ON COLUMN "Shop"."Orders".owner IS 'PII';
SECURITY LABEL ON TABLE "Shop"."Orders" IS 'restricted';
INSERT INTO "Shop"."Orders" (region, id, "Line", at, owner, "select", "a""b", p1d, homes, home, pair, embedding, tags, span)
  VALUES ('north', 1, 1, 1000, 'ada', 's', 1, 2, {'main': {"Street": 'High', points: [{x: 1}]}}, {"Street": 'Low'}, (1, {x: 2}), [1, 2, 3], {'a', 'b'}, 1h) USING TIMESTAMP 42;
INSERT INTO "Shop"."Orders" (region, id, "Line", at, "select", tags) VALUES ('north', 1, 2, 1000, 'expiring', {'c'}) USING TTL 86400;
INSERT INTO "Shop"."Orders" (region, id, "Line", at, "select") VALUES ('north', 1, 7, 1000, 'deleted');

CREATE TABLE "Shop".drops (id int, line int, again text, gone frozen<z_point>, gone_list list<int>, gone_static int STATIC, PRIMARY KEY (id, line));
INSERT INTO "Shop".drops (id, line, again, gone, gone_list, gone_static) VALUES (1, 1, 'before the drop', {x: 1}, [1], 1);
CREATE TABLE "Shop".renamed_key (id int, line int, label text, value text, PRIMARY KEY (id, line));
INSERT INTO "Shop".renamed_key (id, line, label, value) VALUES (1, 2, 'dropped', 'kept');
CREATE TABLE "Shop".people (id int PRIMARY KEY, city text, name text, age int, tags set<text>);
CREATE INDEX lookup ON "Shop".people (city) USING 'sai';
CREATE INDEX "ByAge" ON "Shop".people (age) USING 'legacy_local_table';
CREATE INDEX by_tag ON "Shop".people (tags) USING 'sai';
CREATE MATERIALIZED VIEW "Shop"."ByCity" AS SELECT city, id, name FROM "Shop".people WHERE city IS NOT NULL AND id > 0
  PRIMARY KEY (city, id) WITH CLUSTERING ORDER BY (id DESC) AND comment = 'a view';
INSERT INTO "Shop".people (id, city, name, age, tags) VALUES (1, 'Oslo', 'Ada', 36, {'x'});
INSERT INTO "Shop".people (id, city, name, age) VALUES (2, 'Oslo', 'Bo', 36);
INSERT INTO "Shop".people (id, city, name, age) VALUES (3, 'Rome', 'Cy', 20);
FLUSH;

DELETE FROM "Shop"."Orders" WHERE region = 'north' AND id = 1 AND "Line" > 5;
ALTER TABLE "Shop".drops DROP (again, gone, gone_list, gone_static);
ALTER TABLE "Shop".drops ADD again text;
INSERT INTO "Shop".drops (id, line, again) VALUES (2, 1, 'after the drop');
ALTER TYPE "Shop".z_point ADD y int;
ALTER TYPE "Shop".z_point RENAME x TO "X";
INSERT INTO "Shop"."Orders" (region, id, "Line", at, home) VALUES ('south', 2, 1, 1000, {points: [{"X": 1, y: 2}]});
ALTER TABLE "Shop".renamed_key DROP label;
ALTER TABLE "Shop".renamed_key RENAME line TO label;
DROP INDEX "Shop".lookup;
CREATE INDEX lookup ON "Shop".people (name) USING 'sai' WITH OPTIONS = {'case_sensitive': 'false'};

CREATE TABLE "Shop".visits (id int PRIMARY KEY, total counter, gone counter);
UPDATE "Shop".visits SET total = total + 5, gone = gone + 1 WHERE id = 1;
ALTER TABLE "Shop".visits DROP gone;
CREATE TABLE "Shop".accounts (id int PRIMARY KEY, "Age" int, name text, card text MASKED WITH mask_inner(1, null), pin text)
  WITH default_time_to_live = 864000 AND compaction = {'class': 'SizeTieredCompactionStrategy', 'enabled': 'false'};
ALTER TABLE "Shop".accounts ALTER "Age" CHECK "Age" >= 18 AND "Age" < 150;
ALTER TABLE "Shop".accounts ALTER name CHECK NOT NULL AND LENGTH() < 20 AND REGEXP() = '[a-z'']+';
ALTER TABLE "Shop".accounts ALTER pin MASKED WITH mask_replace('it''''s hidden');
INSERT INTO "Shop".accounts (id, "Age", name, card, pin) VALUES (1, 30, 'ada', '4111', '1234');
CREATE TABLE "Shop".late_static (id int, line int, PRIMARY KEY (id, line));
CREATE MATERIALIZED VIEW "Shop".by_line AS SELECT * FROM "Shop".late_static WHERE id IS NOT NULL AND line IS NOT NULL PRIMARY KEY (line, id);
ALTER TABLE "Shop".late_static ADD owner text STATIC;
INSERT INTO "Shop".late_static (id, line, owner) VALUES (1, 2, 'ada');
CREATE TABLE "Shop".dense (id int, line text, PRIMARY KEY (id, line)) WITH COMPACT STORAGE;
INSERT INTO "Shop".dense (id, line) VALUES (1, 'x');

CREATE KEYSPACE system_x WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1} AND durable_writes = false;
CREATE TABLE system_x.sparse (id int PRIMARY KEY, value text, other int) WITH COMPACT STORAGE;
INSERT INTO system_x.sparse (id, value, other) VALUES (1, 'compact', 2);
CREATE KEYSPACE no_tables WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};
INSERT INTO system_auth.roles (role, can_login, is_superuser) VALUES ('analyst', false, false);
INSERT INTO system_auth.role_permissions (role, resource, permissions) VALUES ('analyst', 'data/Shop', {'SELECT'});
