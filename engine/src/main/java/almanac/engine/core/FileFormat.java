package almanac.engine.core;

/** How an uploaded file holds its rows. */
public enum FileFormat {
    CSV,
    PARQUET,
    JSONL
}
