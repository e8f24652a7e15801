/**
 * Reads and writes Parquet on parquet-java's structures and decoders, without its Hadoop layer. The decoders allocate
 * whatever a file tells them to, so every size is checked here first.
 */
@NullMarked
package almanac.readers.parquet;

import org.jspecify.annotations.NullMarked;
