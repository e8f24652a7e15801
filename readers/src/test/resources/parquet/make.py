"""Writes this folder's files with DuckDB 1.5, PyArrow 25 and fastparquet. types.csv is DuckDB's own text for the values."""
import duckdb
import fastparquet
import pandas as pd
import pyarrow.parquet as pq

duckdb.sql("""
set TimeZone = 'UTC';
create table types as select
  'k' || i as id,
  case when i % 7 > 0 then ['007', '', ' é ', 'a,"b"', '漢😀'][i % 5 + 1] || (i // 40) end as text,
  case when i % 5 > 0 then i % 2 = 0 end as flag,
  (i - 60)::tinyint as tiny,
  (4294967295 - i)::uinteger as unsigned,
  (18446744073709551615 - i)::ubigint as huge,
  case when i = 1 then -9223372036854775808 else (i - 50) * 123456789012 end::bigint as big,
  case i when 1 then 'nan' when 2 then '-inf' when 3 then 1e7 when 4 then 1e20 when 5 then 1e-4
    else (i - 60) * 1.1 * pow(10, i % 41 - 20) end::double as double,
  ((i - 60) / 10)::float as float,
  ((i - 60) / 100)::decimal(5, 2) as price,
  ((i - 60) * 1234567.891)::decimal(30, 10) as wide,
  date '1969-11-01' + (i * i * 3)::int as day,
  time '00:00:00' + to_milliseconds(i * 654250) as clock,
  timestamp '1969-12-31 23:00:00' + to_microseconds(i * 100000250) as local,
  timestamptz '2024-02-29 12:00:00+02' + to_seconds(i) as instant,
  md5(i::text)::uuid as uuid,
  null::int as nothing
from range(120) t(i);
copy (select columns(*)::varchar from types) to 'types.csv';
copy types to 'duckdb-snappy.parquet';
copy types to 'duckdb-v2-zstd.parquet' (compression zstd, parquet_version v2);
copy types to 'duckdb-lz4.parquet' (compression lz4_raw);
copy types to 'duckdb-brotli.parquet' (compression brotli);
copy (select i id, case when i % 50 <> 7 then ('00000000-0000-0000-0000-' || lpad(i::text, 12, '0'))::uuid end u,
  case when i % 3 <> 0 and i // 600 <> 1 then i / 4 end d, case when i % 2 = 0 then date '2020-01-01' + (i % 9)::int end t
  from range(2000) r(i)) to 'duckdb-long-gaps.parquet' (compression zstd);
copy (select 'a' as id, [1, 2] as tags) to 'nested.parquet';
copy (select 'a' as id, '\\xff'::blob as picture) to 'binary.parquet';
""")
types = pq.read_table("duckdb-snappy.parquet")
plain = dict(store_schema=False, write_statistics=False)
pq.write_table(types, "arrow-gzip.parquet", compression="gzip", row_group_size=50, data_page_size=64,
               write_batch_size=20, write_page_checksum=True, **plain)
encodings = dict(id="DELTA_BYTE_ARRAY", text="DELTA_LENGTH_BYTE_ARRAY", big="DELTA_BINARY_PACKED", flag="RLE",
                 double="BYTE_STREAM_SPLIT", wide="DELTA_BYTE_ARRAY")
pq.write_table(types, "arrow-v2-plain.parquet", compression="none", data_page_version="2.0", row_group_size=70,
               use_dictionary=["tiny"], column_encoding=encodings, **plain)
pq.write_table(types.select(["id", "local"]), "arrow-int96.parquet", use_deprecated_int96_timestamps=True, **plain)

gaps = pd.DataFrame(dict(k=range(4), first=pd.Categorical([7, None, None, None]), last=pd.Categorical([None, None, "a", "b"]),
                         flag=pd.Categorical([True, False, None, True]), never=pd.Categorical([None] * 4)))
for version in (1, 2):
    fastparquet.writer.DATAPAGE_VERSION = version
    fastparquet.write(f"fastparquet-gaps-v{version}.parquet", gaps, row_group_offsets=2, stats=False)

hosts = pd.DataFrame(dict(team=["red", "blue", "red"], host=["a", "b", "c"], port=[1, 2, 3]))
hosts.set_index("host").to_parquet("pandas-index.parquet")
hosts.iloc[[2, 0, 1]].to_parquet("pandas-unnamed-index.parquet")
