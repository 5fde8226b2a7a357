# Inventories

Usage per user needs a listing of 25 billion keys, which no client can make daily. An inventory is a job whose tasks list spans into files.

- **Exactly once.** A file has a random name, and enters the manifest only through the stored state of its task. A name from the attempt and a sequence
  number was rejected: a retry within one attempt reuses it, and the earlier PUT can arrive last. Files of replaced attempts remain until they expire,
  so a reader must use the manifest and not a wildcard.
- **Expiry.** Three options. Letting each run delete older ones stops when the configuration is deleted, which is when nobody looks. Adding a lifecycle rule
  to the target changes a document that its owner manages: the next PUT removes it, and OpenTofu reports drift. The chosen one records the prefix in the
  target bucket before the first write, and a job of that bucket deletes the keys that match the generated names.
- **Fields.** Only those that a listing returns. Lock and encryption fields would take a read of each row, and are refused.
- **Parquet** is `parquet-go`, which sorts columns by name. DuckDB read the result, and summed the bytes per user with the manual's query.

Not measured: the rate of a run on a large bucket.
