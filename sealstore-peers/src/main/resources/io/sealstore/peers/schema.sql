-- Concurrent definitions of one table or function would fail.
SELECT pg_advisory_xact_lock(0);

-- The free space in each page lets an update skip the index.
CREATE TABLE IF NOT EXISTS records (key bytea PRIMARY KEY, value bytea NOT NULL)
  WITH (fillfactor = 85);

-- Commits a transaction in one call, under READ COMMITTED.
--
-- The value of each of read_keys must start with the matching element of prefixes, where NULL
-- means that the key is absent. If one does not, the function changes and locks nothing, and
-- returns the current values. Otherwise it replaces each present value by the element of
-- new_values, where NULL deletes, inserts the new records, and returns NULL. Each write repeats
-- its comparison under the row lock, and raises serialization_failure if it lost a race.
CREATE OR REPLACE FUNCTION compare_and_write(
  read_keys bytea[], prefixes bytea[], new_values bytea[],
  inserted_keys bytea[], inserted_values bytea[])
RETURNS bytea[] LANGUAGE plpgsql AS $$
DECLARE
  current_values bytea[];
  is_match boolean;
BEGIN
  SELECT array_agg(value),
         bool_and(coalesce(substr(value, 1, length(prefix)) = prefix,
                           value IS NULL AND prefix IS NULL))
    INTO current_values, is_match
    FROM ROWS FROM (unnest(read_keys), unnest(prefixes)) AS expected (read_key, prefix)
    LEFT JOIN records ON key = read_key;
  IF NOT is_match THEN
    RETURN current_values;
  END IF;

  FOR i IN 1 .. cardinality(read_keys) LOOP
    CONTINUE WHEN prefixes[i] IS NULL;
    IF new_values[i] IS NULL THEN
      DELETE FROM records
        WHERE key = read_keys[i] AND substr(value, 1, length(prefixes[i])) = prefixes[i];
    ELSE
      UPDATE records SET value = new_values[i]
        WHERE key = read_keys[i] AND substr(value, 1, length(prefixes[i])) = prefixes[i];
    END IF;
    IF NOT FOUND THEN
      RAISE serialization_failure;
    END IF;
  END LOOP;
  IF cardinality(inserted_keys) > 0 THEN
    INSERT INTO records SELECT * FROM unnest(inserted_keys, inserted_values);
  END IF;
  RETURN NULL;
END
$$;
