CREATE TABLE shipments (id bigint PRIMARY KEY, port text, status text, description text);
-- The feed needs each row's old values, to remove its index entries.
ALTER TABLE shipments REPLICA IDENTITY FULL;
CREATE PUBLICATION tidemark FOR TABLE shipments;
