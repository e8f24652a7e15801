/**
 * Turns uploads into the sorted files of a base. A {@link CsvSource} cuts a file into chunks as it arrives. Each chunk
 * becomes a {@link Run}: its records grouped by the top bits of their hash. {@link SortMemory} moves runs to disk when
 * it must, and {@link PartitionSort} gathers one range of hashes from every run to make a file.
 */
@NullMarked
package almanac.server.sort;

import org.jspecify.annotations.NullMarked;
