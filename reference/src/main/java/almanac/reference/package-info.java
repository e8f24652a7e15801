/**
 * How uploads meet edits, on plain maps and written from the API's description alone. The simulation, the checker and the
 * benchmark's tests judge the product by it. A row is a map from column to value, and null if it is absent.
 */
@NullMarked
package almanac.reference;

import org.jspecify.annotations.NullMarked;
