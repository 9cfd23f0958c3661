# scribes-1: a converted store that had no timestamps gives unmarked nulls (open)

**Found by** the fixer of the reader library (a model), while fixing sextons-3.

**How it shows.** A job names `Stores.persistentKeyValueStore` for a global table, and later a store with headers under the same name. With the folder kept, a living person's name is null.

**Cause.** That of sextons-3. But these entries lie in RocksDB's default column family, which every store has, so the options don't show the conversion.

**Fix.** None has been tried. Each of RocksDB's table files names its family, which could show it.

**Test.** `testing/bugs/reader/scribes-1.py`.
